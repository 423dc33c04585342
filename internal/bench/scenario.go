package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/bench/fleet"
)

const (
	// ballastBytes of untouched memory make the generator's collector run once in
	// that much garbage. With its tiny heap it would run hundreds of times a second.
	ballastBytes = 512 << 20
	// tidyTimeout bounds each step of leaving a cluster as it was found.
	tidyTimeout = 30 * time.Second
)

// scenarioCommand gives cmd what all scenarios share: a seed, and a report that
// is printed for people and then, with --json, for scripts.
func scenarioCommand(cmd *cobra.Command, seed *uint64, run func(ctx context.Context, progress io.Writer) (fmt.Stringer, error)) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "end with the result as one line of JSON")
	cmd.Flags().Uint64Var(seed, "seed", 0, "decides every row and scan (default: a new one)")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("seed") {
			*seed = uint64(rand.Uint32()) // Small enough for any reader of JSON.
		}
		report, err := run(cmd.Context(), cmd.ErrOrStderr())
		if err != nil && cmd.Context().Err() != nil {
			err = errors.New("interrupted")
		}
		if err != nil {
			if *asJSON {
				_ = json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{"ok": false, "seed": *seed, "error": err.Error()})
			}
			return fmt.Errorf("bench %s, seed %d: %w", cmd.Name(), *seed, err)
		}
		if _, err := fmt.Fprint(cmd.OutOrStdout(), report); err != nil || !*asJSON {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	return cmd
}

// onRig opens a rig for as long as run takes.
func onRig(ctx context.Context, connect Connect, o rigOptions, progress io.Writer, run func(*rig) error) error {
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	rig, err := openRig(ctx, connect, o, progress)
	if err != nil {
		return err
	}
	if err = run(rig); err != nil && ctx.Err() == nil {
		rig.showLogs(progress)
	}
	return errors.Join(err, rig.close())
}

// withTable makes a table for readings, and takes it through some phases. On a
// cluster that was given, it then drops the table.
func (r *rig) withTable(ctx context.Context, name string, cuts [][]byte, phases ...func(context.Context) error) (err error) {
	schema := tern.Schema{Name: name, Families: []tern.Family{{Name: fleet.Family}}}
	if err := r.client.CreateTable(ctx, schema, cuts...); err != nil {
		return fmt.Errorf("creating table %s: %w", name, err)
	}
	for i := 0; i < len(phases) && err == nil; i++ {
		err = phases[i](ctx)
	}
	return errors.Join(err, r.tidy(ctx, "dropping table "+name, func(ctx context.Context) error { return r.client.DropTable(ctx, name) }))
}

// tidy undoes something on a cluster that was given, even if ctx has ended.
func (r *rig) tidy(ctx context.Context, what string, undo func(context.Context) error) error {
	if r.own != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyTimeout)
	defer cancel()
	if err := undo(ctx); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
