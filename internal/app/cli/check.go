package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	recheckEvery = 500 * time.Millisecond
	// lastCheckGrace lets a check that began within --wait come to its verdict.
	lastCheckGrace = 10 * time.Second
)

func (a *app) checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Verify that all data is served and has all its copies",
		Long: `Verify that tablets cover every table exactly, that all are served, and that every
file and log segment that they need has all its copies, with right checksums.
The exit code is 0 only then. What is found wrong is queued for repair.`,
		Example: "  tern check\n  tern check --wait 120s",
	}
	wait := cmd.Flags().Duration("wait", 0, "check again until all is well, for up to this long")
	return a.plainCommand(cmd, func(ctx context.Context, out *output, _ []string) error {
		report, err := a.checkUntil(ctx, *wait)
		if err != nil {
			return err
		}
		report.Problems = orEmpty(report.Problems)
		out.either(report, func() { out.report(report) })
		if n := len(report.Problems); n > 0 {
			return fmt.Errorf("found %s; those that can be repaired will be, and --wait waits for that", count(n, "problem"))
		}
		return nil
	})
}

// checkUntil waits out a cluster that cannot be reached, too: it may be restarting.
func (a *app) checkUntil(ctx context.Context, wait time.Duration) (*tern.CheckReport, error) {
	deadline := time.Now().Add(wait)
	if wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, wait+lastCheckGrace)
		defer cancel()
	}
	for {
		report, err := a.check(ctx)
		sound := err == nil && len(report.Problems) == 0
		hopeless := err != nil && !errors.Is(err, tern.ErrUnavailable) && !errors.Is(err, tern.ErrUnknown)
		if sound || hopeless || time.Now().After(deadline) || backoff.Sleep(ctx, recheckEvery) != nil {
			return report, err
		}
	}
}

func (a *app) check(ctx context.Context) (*tern.CheckReport, error) {
	given, err := a.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer given.Client.Close()
	return given.Client.Check(ctx)
}

func (o *output) report(r *tern.CheckReport) {
	for _, problem := range r.Problems {
		o.printf("%s\n", problem)
	}
	o.printf("Checked %s, %s and %s.", count(r.Tables, "table"), count(r.Tablets, "tablet"), count(r.Files, "file"))
	if len(r.Problems) == 0 {
		o.printf(" All is well.")
	}
	o.printf("\n")
}
