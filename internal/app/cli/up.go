package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/demo"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/app/node/logqueue"
	"github.com/terntables/tern/internal/base/backoff"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on loopback, each node its own process, until Ctrl-C.
It restarts no node. Run again on the same folder, it comes back with its data,
and by default with as many nodes as before.`,
		Example: `  tern up
  tern up --demo
  tern up --secure
  tern up --dir /tmp/trial --masters 3 --servers 6 --port 0`,
		SuggestFor: []string{"start", "run"},
		Args:       asInUse,
	}
	o := local.Options{ShareDisk: true}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", defaultDir, "the `FOLDER` for data, logs and "+local.ManifestName)
	flags.IntVar(&o.Port, "port", local.BigtablePort, "the first server's Bigtable port; 0 picks free ports for all")
	counts := map[string]*int{"masters": &o.Masters, "servers": &o.Servers, "stores": &o.Stores}
	flags.IntVar(&o.Masters, "masters", local.DefaultMasters, "how many masters: an odd number")
	flags.IntVar(&o.Servers, "servers", local.DefaultServers, "how many table servers")
	flags.IntVar(&o.Stores, "stores", local.DefaultStores, "how many storage nodes: three or more")
	flags.BoolVar(&o.Secure, "secure", false, "make certificates and an admin's token, and insist on them")
	flags.StringVar(&o.Bucket, "bucket", "", local.BucketUsage)
	from := addFromFlags(cmd)
	demo := flags.Bool("demo", false, "stream a demo fleet into the cluster, and show a device's last day")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.From, err = from(); err != nil {
			return err
		}
		for name, n := range counts {
			if !flags.Changed(name) {
				*n = 0 // The folder may remember another number than the default.
			} else if *n == 0 {
				return fmt.Errorf("a cluster cannot do without %s: ask for more than 0, or leave --%[1]s out", name)
			}
		}
		o.Log = logqueue.Stderr.Logger(logqueue.Text)
		return up(cmd.Context(), cmd.OutOrStdout(), o, *demo)
	}
	return cmd
}

func up(ctx context.Context, w io.Writer, o local.Options, demo bool) error {
	signal.Ignore(syscall.SIGPIPE) // The cluster outlives whoever was reading this.
	began := time.Now()
	cluster, err := local.Start(ctx, o)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	_, _ = fmt.Fprintf(w, `Tern is serving, after %.1f s: %s, %s, %s.

  Command line      export %s=%s
%s
`, time.Since(began).Seconds(), count(len(cluster.WithRole(local.Master)), "master"),
		count(len(cluster.WithRole(local.Server)), "table server"), count(len(cluster.WithRole(local.Store)), "storage node"),
		clusterVariable, cluster.ManifestPath(), waysIn(&cluster.Manifest))
	if cluster.Restore != nil {
		_, _ = fmt.Fprintln(w, describeRestore(cluster.Restore, o.From))
	}
	if demo {
		if err := runDemo(ctx, w, cluster); err != nil && ctx.Err() == nil {
			return fmt.Errorf("the demo failed: %w", err)
		}
	}
	showNeeds(ctx, w, cluster)
	_, _ = fmt.Fprintf(w, "Data and logs are in %s. Ctrl-C stops the cluster, so use it from another terminal.\n", cluster.Dir)
	<-ctx.Done()
	_, _ = fmt.Fprintln(w, "Stopping.")
	return nil
}

// showNeeds prints what `tern status` would ask of a person and, after a night switched off, how late cells expire.
func showNeeds(ctx context.Context, w io.Writer, cluster *local.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	client, err := cluster.Connect(ctx)
	if err != nil {
		return
	}
	defer client.Close()
	for _, need := range lastingNeeds(ctx, client.Status) {
		_, _ = fmt.Fprintf(w, "NEEDS A PERSON: %s\n\n", need)
	}
	if status, err := client.Status(ctx); err == nil && status.ExpiryLag > lagWorthTelling {
		_, _ = fmt.Fprintf(w, "Cells and backups expire up to %v late, because age counts only while the cluster runs.\n"+
			"To see what is overdue: tern confirm-time --expire %s\n\n",
			status.ExpiryLag.Round(time.Second), time.Now().UTC().Format(time.RFC3339))
	}
}

// lagWorthTelling is more than a reboot takes.
const lagWorthTelling = 5 * time.Minute

// settleTime is how long a need has to end by itself. The master may not yet have reached a node that has just started.
const settleTime = 2 * time.Second

// lastingNeeds asks until nothing needs a person, or it has asked settleTime after the first answer, or ctx ends. It returns the last answer.
func lastingNeeds(ctx context.Context, ask func(context.Context) (*tern.Status, error)) (needs []string) {
	var first time.Time
	for {
		settled := !first.IsZero() && time.Since(first) >= settleTime
		if status, err := ask(ctx); err == nil {
			needs = status.Needs
			if len(needs) == 0 || settled {
				return needs
			}
			if first.IsZero() {
				first = time.Now()
			}
		}
		if backoff.Sleep(ctx, 100*time.Millisecond) != nil {
			return needs // The cluster serves all the same.
		}
	}
}

func waysIn(m *local.Manifest) string {
	gateway, seed, console := m.WithRole(local.Server)[0].Bigtable, m.Seeds()[0], m.WithRole(local.Master)[0].HTTP
	api := m.WithRole(local.Server)[0].HTTP
	if m.CA == "" {
		return fmt.Sprintf(`  Bigtable clients  export BIGTABLE_EMULATOR_HOST=%s
  Go client         tern.Connect(ctx, %q)
  HTTP API          http://%s/v1/openapi.yaml
  Console           http://%s/
`, gateway, seed, api, console)
	}
	return fmt.Sprintf(`  Bigtable clients  %s, with TLS and a token: see docs/operating/security.md
  Go client         tern.Credentials{...}.Connect(ctx, %q)
  HTTP API          https://%s/v1/openapi.yaml
  Console           https://%s/ (any name, and a token for the password)
  Authority         %s
  An admin's token  %s
`, gateway, seed, api, console, m.CA, m.TokenFile)
}

func runDemo(ctx context.Context, w io.Writer, cluster *local.Cluster) error {
	client, err := cluster.Connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := demo.Run(ctx, client, &cluster.Manifest, w); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(w)
	return nil
}
