package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/local"
)

// Setup is the flags that all scenarios have: the seed, and where things run.
type Setup struct {
	Seed                   uint64
	dir, bucket            string
	ServerCPUs, ClientCPUs string
	ServerFlags            []string
	secure                 bool

	// What the scenario wants of a cluster that is started for it.
	Masters, Servers, Stores int
	NodeCores                int // If not 0, the nodes share so many cores by default, where the generator then has twice as many.
	MasterArgs, ServerArgs   []string
	PerNode                  map[string]local.NodeOptions
}

func (s *Setup) addFlags(flags *pflag.FlagSet) {
	flags.Uint64Var(&s.Seed, "seed", 0, "decides every row and scan (default: a new one)")
	flags.StringVar(&s.dir, "dir", "", "where to make the cluster's temporary folder (default: the system's place for those)")
	flags.StringVar(&s.bucket, "bucket", "", local.BucketUsage)
	flags.StringVar(&s.ServerCPUs, "server-cpus", "", "cores that all nodes share, such as 0-11 (default: the first 12, if there are 16)")
	flags.StringVar(&s.ClientCPUs, "client-cpus", "", "cores of the load generator (default: up to 16 that the nodes do not have)")
	flags.BoolVar(&s.secure, "secure", false, "start the cluster with TLS everywhere, and present a token")
	flags.StringArrayVar(&s.ServerFlags, "server-flags", nil, "more flags for each table server, such as '--cache-bytes=1GiB --pprof'")
}

// Rig is a cluster to measure, and what is known of its processes.
type Rig struct {
	Progress io.Writer // For people who watch the run.

	Client      *tern.Client
	Credentials tern.Credentials
	Nodes       meter.Processes // All of them, or none if any is not on this machine.
	Gateways    []string        // The servers' Bigtable addresses, if known.
	Manifest    *local.Manifest // Nil if only its masters are known.

	ServerCPUs, ClientCPUs string // Empty if not pinned by us.
	SpareCores             []int  // Those that neither has, or nil.

	Own     *local.Cluster // Nil if the cluster was given,
	dir     string         // and then this is empty.
	options local.Options  // By which Own was started.
	level   slog.LevelVar  // Of the log that tells when a node has ended.
}

// openRig takes the cluster that the user named, or starts one. It also moves this
// process to the load generator's cores.
func openRig(ctx context.Context, connect Connect, s *Setup, progress io.Writer) (_ *Rig, err error) {
	serverCores, err := local.ParseCPUs(s.ServerCPUs)
	if err != nil {
		return nil, fmt.Errorf("--server-cpus: %w", err)
	}
	clientCores, err := local.ParseCPUs(s.ClientCPUs)
	if err != nil {
		return nil, fmt.Errorf("--client-cpus: %w", err)
	}
	given, err := connect(ctx)
	if err != nil {
		return nil, err
	}
	r := &Rig{Progress: progress}
	if given != nil {
		err = r.adopt(given, s)
	} else {
		if allowed := meter.AllowedCores(); s.NodeCores > 0 && serverCores == nil && clientCores == nil && len(allowed) >= 3*s.NodeCores {
			serverCores = allowed[:s.NodeCores]
		}
		serverCores, clientCores = meter.Divide(meter.AllowedCores(), serverCores, clientCores)
		r.ServerCPUs = meter.FormatCores(serverCores)
		for _, core := range meter.AllowedCores() {
			if clientCores != nil && !slices.Contains(serverCores, core) && !slices.Contains(clientCores, core) {
				r.SpareCores = append(r.SpareCores, core)
			}
		}
		err = r.start(ctx, s)
	}
	if err == nil && clientCores != nil { // Only now, or the nodes would inherit the cores.
		r.ClientCPUs, err = meter.FormatCores(clientCores), meter.PinSelf(clientCores)
	}
	if err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *Rig) adopt(given *Given, s *Setup) error {
	r.Client, r.Credentials = given.Client, given.Credentials
	if s.dir != "" || s.bucket != "" || s.ServerCPUs != "" || len(s.ServerFlags) > 0 || s.secure {
		return errors.New("--dir, --bucket, --server-cpus, --server-flags and --secure cannot apply to a cluster that is already running")
	}
	if given.File == "" {
		return nil
	}
	manifest, err := local.Load(given.File)
	if err != nil {
		return err
	}
	r.learn(manifest)
	for _, node := range manifest.Nodes {
		if !meter.Runs(node.PID, node.Argv) {
			r.Nodes = nil
		}
	}
	return nil
}

func (r *Rig) start(ctx context.Context, s *Setup) (err error) {
	if s.dir != "" {
		if err := os.MkdirAll(s.dir, 0o755); err != nil {
			return err
		}
	}
	if r.dir, err = os.MkdirTemp(s.dir, "tern-bench-"); err != nil {
		return err
	}
	r.options = local.Options{
		Dir:        r.dir,
		CPUs:       r.ServerCPUs,
		Secure:     s.secure,
		Bucket:     s.bucket,
		Masters:    s.Masters,
		Servers:    s.Servers,
		Stores:     s.Stores,
		PerNode:    s.PerNode,
		MasterArgs: s.MasterArgs,
		ServerArgs: slices.Concat(s.ServerArgs, strings.Fields(strings.Join(s.ServerFlags, " "))),
		Log:        slog.New(slog.NewTextHandler(r.Progress, &slog.HandlerOptions{Level: &r.level})),
	}
	if err := r.StartNodes(ctx); err != nil {
		return err
	}
	r.Say("started a cluster: %s", r.Own.ManifestPath())
	if r.Credentials, err = r.Own.Credentials(); err != nil {
		return err
	}
	r.Client, err = r.Credentials.Connect(ctx, r.Own.Seeds()...)
	return err
}

// StartNodes starts the rig's own cluster, or starts it again after KillAll.
func (r *Rig) StartNodes(ctx context.Context) (err error) {
	if r.Own, err = local.Start(ctx, r.options); err != nil {
		return fmt.Errorf("starting a cluster: %w", err)
	}
	r.learn(&r.Own.Manifest)
	return nil
}

// KillAll ends the rig's own nodes, and gives them no time to save anything.
func (r *Rig) KillAll() {
	r.level.Set(slog.LevelError)
	for _, node := range r.Own.Nodes {
		_ = r.Own.Kill(node.Name) // It fails only for a name that is not the cluster's.
	}
	r.Own.Stop()
}

func (r *Rig) learn(manifest *local.Manifest) {
	r.Manifest, r.Nodes, r.Gateways = manifest, nil, nil
	for _, node := range manifest.Nodes {
		r.Nodes = append(r.Nodes, node.PID)
		if node.Bigtable != "" {
			r.Gateways = append(r.Gateways, node.Bigtable)
		}
	}
}

// Say prints a line of progress.
func (r *Rig) Say(format string, args ...any) {
	_, _ = fmt.Fprintf(r.Progress, format+"\n", args...) // Progress is not worth failing for.
}

// showLogs prints how the logs of the rig's own nodes end, since close deletes them.
func (r *Rig) showLogs() {
	const lines = 10
	if r.Own == nil {
		return
	}
	for _, node := range r.Own.Nodes {
		log, _ := os.ReadFile(node.Log) // The run's own error matters more.
		all := slices.Collect(strings.Lines(string(log)))
		_, _ = fmt.Fprintf(r.Progress, "--- the end of %s's log\n%s", node.Name, strings.Join(all[max(0, len(all)-lines):], ""))
	}
}

// close removes a cluster of the rig's own, with its data.
func (r *Rig) close() error {
	if r.Client != nil {
		r.Client.Close()
	}
	if r.Own != nil {
		r.KillAll()
	}
	if r.dir == "" {
		return nil
	}
	return os.RemoveAll(r.dir)
}
