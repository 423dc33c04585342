package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/app/node/logqueue"
)

const sourceTokenVariable = "TERN_SOURCE_TOKEN"

// sourceFlags say where the other cluster is, and who a command is there. Nothing is shared with this one's, so no token goes to the wrong site.
type sourceFlags struct {
	where       []string
	credentials credentialFlags
}

func addSource(cmd *cobra.Command, usage string) *sourceFlags {
	f := &sourceFlags{credentials: credentialFlags{prefix: "source-", flags: cmd.Flags()}}
	cmd.Flags().StringSliceVar(&f.where, "source", nil, usage+", by its masters at `host:port,...`, or by its cluster.json")
	cmd.Flags().StringVar(&f.credentials.ca, "source-ca", "", "use TLS with the source, and trust the authority in this `FILE`")
	cmd.Flags().StringVar(&f.credentials.tokenFile, "source-token-file", "", "present the token in this `FILE` to the source (default: $"+sourceTokenVariable+")")
	return f
}

func (f *sourceFlags) connect(ctx context.Context) (*tern.Client, error) {
	t := target{addrs: f.where}
	if info, err := os.Stat(f.where[0]); err == nil && len(f.where) == 1 {
		if t = (target{file: f.where[0]}); info.IsDir() {
			t.file = filepath.Join(t.file, local.ManifestName)
		}
	}
	given, err := t.connect(ctx, f.credentials)
	if err != nil { // Its advice names this cluster's flags.
		return nil, errors.New("--source: " + strings.NewReplacer("--cluster or --masters", "--source", "--masters", "--source", "--ca", "--source-ca",
			"--token-file", "--source-token-file", tokenVariable, sourceTokenVariable).Replace(err.Error()))
	}
	return given.Client, nil
}

func (a *app) followCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow TABLE",
		Short: "Keep a table up to date from another cluster",
		Long: `Keep a table of this cluster up to date from the table of that name in the source, which needs a change stream.
It makes the table if need be, copies the source's rows, and follows until it is interrupted or the table is promoted.
The table serves reads once it has been copied, and refuses all other writers.

Started again, anywhere, it goes on. While one follower is at work, any other stands by.
It needs admin rights on the table here, and the right to follow it at the source.`,
		Example: "  tern follow readings --masters west-1:7001 --source east-1:7001,east-2:7001",
	}
	source := addSource(cmd, "the cluster to follow")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		if len(source.where) == 0 {
			return nil, errors.New("name the cluster to follow with --source")
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			from, err := source.connect(ctx)
			if err != nil {
				return err
			}
			defer from.Close()
			err = c.Follow(ctx, args[0], from, logqueue.Stderr.Logger(logqueue.Text))
			if cmd.Context().Err() != nil { // That is the usual way to stop it.
				return nil
			}
			return out.done(err, "Table %s has been promoted, and follows no more.", args[0])
		}, nil
	})
}

func (a *app) promoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote TABLE",
		Short: "Fail over to a table that follows another cluster's",
		Long: `Fence a table's follower, and let writers in. Run it against the second site.

With --source it loses nothing: it first makes the source's table read-only, and waits until the follower
has caught up. That needs admin rights on the table at both sites.

Without, it needs nothing of the source, and says from when on writes may be lost.`,
		Example: `  tern promote readings --masters west-1:7001 --source east-1:7001   # planned
  tern promote readings --masters west-1:7001                        # the source is lost`,
	}
	source := addSource(cmd, "first close this cluster's table, and wait for all its writes")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		if len(source.where) == 0 && (cmd.Flags().Changed("source") || source.credentials.ca+source.credentials.tokenFile != "") {
			return nil, errors.New("--source is empty: name the source, or leave out all its flags to do without its last writes")
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			promotion, err := promote(ctx, c, args[0], source)
			if err == nil {
				out.either(promotion, func() { out.promotion(args[0], promotion) })
			}
			return err
		}, nil
	})
}

func promote(ctx context.Context, c *tern.Client, table string, source *sourceFlags) (*tern.Promotion, error) {
	if len(source.where) == 0 {
		return c.Promote(ctx, table)
	}
	from, err := source.connect(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w\nIf the source is lost, promote without --source", err)
	}
	defer from.Close()
	return c.FailOver(ctx, table, from)
}

func (o *output) promotion(table string, p *tern.Promotion) {
	if o.printf("Table %s takes writes.", table); p.Lossless {
		o.printf(" It has all that its source had, which is now read-only.\n")
		return
	}
	o.printf(" It may lack what its source acknowledged after %s, which was %.1f s before the promotion.\n", p.CompleteUntil.Format(time.RFC3339Nano), p.LagS)
	o.printf("That goes for a longer age limit too: check its families with 'tern table describe %s'.\n", table)
	if p.Broken != "" {
		o.printf("It may lack earlier writes too, since %s.\n", p.Broken)
	}
	o.printf("If the source comes back, keep writers from it: 'tern table alter %s --read-only' there.\n", table)
}

func (o *output) replica(r *tern.ReplicaStatus) {
	switch {
	case r.Broken != "": // It has a note.
	case r.Seeding:
		o.printf("Table %s is being copied from cluster %s, and cannot be read yet.\n", r.Table, r.Source)
	case r.Mending:
		o.printf("Table %s follows cluster %s, and cannot be read until its follower has mended it.\n", r.Table, r.Source)
	default:
		o.printf("Table %s follows cluster %s, and is %.1f s behind.\n", r.Table, r.Source, r.LagS)
	}
}
