// Package cli is the command line of tern. The commands that talk to a cluster do so
// through the public package alone, as any other program would. The kinds of command
// are in command.go, and newRoot lists them all.
package cli

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/terntables/tern/internal/app/bench"
	"github.com/terntables/tern/internal/app/bench/demo"
	"github.com/terntables/tern/internal/app/bench/scale"
	"github.com/terntables/tern/internal/app/node"
	"github.com/terntables/tern/internal/app/node/logqueue"
)

// Main runs the command line and returns the exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)   // A second signal ends the process at once.
	log.SetOutput(logqueue.Stderr) // For the lines of libraries.
	defer logqueue.Stderr.Flush()
	root := newRoot()
	root.SetArgs(args)
	if err := root.ExecuteContext(ctx); err != nil {
		logqueue.Stderr.WriteLast("tern: " + explain(ctx, err) + "\n") // Package local looks for this prefix.
		if node.NeedsAPerson(err) {
			return 3 // RestartPreventExitStatus in deploy/tern@.service.
		}
		return 1
	}
	return 0
}

// explain mends two messages that come from libraries.
func explain(ctx context.Context, err error) string {
	text := strings.TrimSpace(err.Error())
	if strings.HasPrefix(text, "unknown command") && !strings.Contains(text, "--help") {
		return text + "\nSee 'tern --help'."
	}
	if ctx.Err() != nil {
		return strings.ReplaceAll(text, context.Canceled.Error(), "interrupted")
	}
	return text
}

// app holds the flags that may come before the subcommand.
type app struct {
	cluster     string
	masters     []string
	json        bool
	credentials credentialFlags
}

func newRoot() *cobra.Command {
	a := new(app)
	root := &cobra.Command{
		Use:   "tern",
		Short: "Tern Tables: a Bigtable that anyone can run",
		Long: `Tern Tables: a Bigtable that anyone can run.

Keys, qualifiers and values are plain text, with \xNN for any other byte, both
in arguments and in what is printed.

--cluster, --masters, --ca, --certs and --token-file can also come from the
environment, as $TERN_MASTERS and so on.`,
		Example: `  tern up                                 # in a terminal of its own
  tern table create readings r:age=30d
  tern put readings truck-7#0900 r:speed=61
  tern scan readings --prefix truck-7#`,
		Version:           node.Version,
		PersistentPreRunE: a.fillConnection,
		SilenceErrors:     true,
		SilenceUsage:      true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.cluster, "cluster", "", "find the cluster by this cluster.json `FILE` (default $"+clusterVariable+")")
	flags.Lookup("cluster").Value = &onceFlag{Value: flags.Lookup("cluster").Value}
	flags.StringSliceVar(&a.masters, "masters", nil, "find the cluster by its masters, at `host:port,...`")
	flags.BoolVar(&a.json, "json", false, "print JSON, for scripts")
	a.credentials.add(flags)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w: see '%s --help'", err, cmd.CommandPath())
	})
	addGroup(root, "Run a cluster:", configurable(upCommand(), "dir"),
		configurable(masterCommand(), "peers"), configurable(serverCommand(), "cache-bytes"), configurable(storeCommand(nil), "dir"), a.initCommand())
	addGroup(root, "Work with data:", a.tableCommand(), a.putCommand(), a.addCommand(), a.getCommand(), a.scanCommand(), a.deleteCommand(),
		a.countCommand(), a.latestCommand(), a.seriesCommand(), a.streamCommand(), a.tailCommand(),
		a.importCommand(), a.ingestCommand(), a.exportCommand(), a.backupCommand(), a.offsiteCommand(), a.followCommand(), a.promoteCommand())
	addGroup(root, "Look after it:", a.statusCommand(), a.topCommand(), a.checkCommand(), a.safeToStopCommand(), a.safeToKeepOnlyCommand(), a.inspectCommand(),
		a.drainCommand(), a.forgetStoreCommand(), a.forgetDiskCommand(), a.removeMasterCommand(), a.acceptLossCommand(), a.confirmTimeCommand(),
		a.recoverMasterCommand(), a.confirmRecoveryCommand(),
		a.tabletsCommand(), a.splitCommand(), a.moveCommand(), a.mergeCommand(), a.flushCommand(), a.compactCommand(), a.settingsCommand())
	addGroup(root, "Keep strangers out:", certsCommand(), a.tokenCommand(), a.instanceCommand())
	benchmarks, storeWithPast := bench.Command(a.connectIfNamed), storeCommand(scale.WithPast)
	storeWithPast.Hidden, storeWithPast.Example = true, "  tern bench store --dir store-1 --etcd 127.0.0.1:7021" // It is for tern bench scale --history.
	benchmarks.AddCommand(storeWithPast)
	addGroup(root, "Try it:", demo.Command(a.connect), benchmarks)
	root.AddCommand(a.versionCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

func (a *app) versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version of this program", Example: "  tern version --json"}
	return a.plainCommand(cmd, func(_ context.Context, out *output, _ []string) error {
		out.either(map[string]string{"version": node.Version, "commit": node.Commit(), "go": runtime.Version()}, func() {
			out.printf("tern %s, commit %s, built with %s for %s/%s\n", node.Version, node.Commit(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		})
		return nil
	})
}
