// Package chaos is `tern bench chaos`, which checks Tern's promises while nodes
// fail under load. It was written from the documents, without reading the code that
// it checks, and uses only what any client or operator could. See docs/developing/chaos.md.
//
// Package traffic makes the calls, history records them, faults does the damage,
// and verdict judges the record.
package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/faults"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
)

type options struct {
	seed        uint64
	seconds     float64
	rate        int
	kinds       []faults.Kind
	keep        bool
	secure      bool
	credentials tern.Credentials

	masters, servers, stores int      // Of a cluster that the run starts.
	bucket                   string   // Likewise.
	seeds, bigtable          []string // Of one that it is given.
}

// Command returns `tern bench chaos`.
func Command(connect scenario.Connect) *cobra.Command {
	var o options
	var masters string
	var kinds []string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a cluster under load, and check every answer against the promises",
		Long: `Record every call of clients of both APIs while nodes are killed, paused and damaged
and tablets split, move and merge. Then check the record, as docs/developing/chaos.md describes.
After a violation it exits with 1, and keeps the folder with the logs and the record.

It starts a cluster of its own unless one is named. To a cluster that is named it
does nothing but reshape: bring your own faults, and end them within --seconds.`,
		Example: `  tern bench chaos --masters 3 --seconds 120
  tern bench chaos --seed 7 --faults kill,rot --json
  tern bench chaos --masters 10.0.0.1:7001 --bigtable 10.0.0.4:8086,10.0.0.5:8086`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				o.seed = uint64(rand.Uint32())
			}
			if err := o.findCluster(cmd.Context(), masters, connect); err != nil {
				return err
			}
			if err := o.chooseFaults(kinds); err != nil {
				return err
			}
			if o.seconds <= 0 || o.rate <= 0 {
				return errors.New("--seconds and --rate must be above zero")
			}
			r := &report{Seed: o.seed}
			err := r.conclude(run(cmd.Context(), o, r, cmd.ErrOrStderr()))
			_, _ = fmt.Fprint(cmd.OutOrStdout(), r)
			if asJSON {
				err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(r))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&o.seed, "seed", 0, "decides the faults and the calls (default: a new one)")
	flags.Float64Var(&o.seconds, "seconds", 60, "how long the faults go on")
	flags.StringSliceVar(&kinds, "faults", nil, fmt.Sprintf("some of %v, or none (default: all that apply)", faults.Kinds()))
	flags.IntVar(&o.rate, "rate", 20_000, "rows a second written in bulk, at most")
	flags.StringVar(&masters, "masters", "1", "how many masters to start; or those of a running cluster, as host:port,...")
	flags.IntVar(&o.servers, "servers", 3, "how many table servers to start")
	flags.IntVar(&o.stores, "stores", 3, "how many storage nodes to start")
	flags.StringVar(&o.bucket, "bucket", "", "the `URL` under which the cluster that is started keeps sorted files")
	flags.StringSliceVar(&o.bigtable, "bigtable", nil, "the Bigtable addresses of a running cluster's servers, as `host:port,...`")
	flags.BoolVar(&o.secure, "secure", false, "start the cluster with TLS everywhere, and present a token")
	flags.BoolVar(&o.keep, "keep", false, "keep the folder even if all is well")
	flags.BoolVar(&asJSON, "json", false, "end with the result as one line of JSON")
	return cmd
}

// findCluster takes --masters for a number to start, or else for addresses.
func (o *options) findCluster(ctx context.Context, masters string, connect scenario.Connect) (err error) {
	if o.masters, err = strconv.Atoi(masters); err != nil {
		if o.seeds = strings.Split(masters, ","); len(o.bigtable) == 0 {
			return errors.New("with the addresses of --masters, give those of the servers' Bigtable API in --bigtable")
		}
	}
	given, err := connect(ctx, o.seeds...)
	if err != nil {
		return err
	}
	if given != nil {
		given.Client.Close()
		o.credentials = given.Credentials
	}
	if given != nil && given.File != "" {
		m, err := local.Load(given.File)
		if err != nil {
			return err
		}
		o.use(m)
	}
	if o.seeds == nil && len(o.bigtable) > 0 {
		return errors.New("--bigtable is for a running cluster: give the addresses of its --masters too")
	}
	return nil
}

func (o *options) use(m *local.Manifest) {
	o.seeds = m.Seeds()
	if len(o.bigtable) == 0 {
		for _, server := range m.WithRole(local.Server) {
			o.bigtable = append(o.bigtable, server.Bigtable)
		}
	}
}

func (o *options) chooseFaults(names []string) error {
	possible := faults.Kinds()
	if o.seeds != nil {
		possible = []faults.Kind{faults.Reshape}
	}
	if len(names) == 0 {
		o.kinds = possible
	}
	for _, name := range names {
		if kind := faults.Kind(name); slices.Contains(possible, kind) {
			o.kinds = append(o.kinds, kind)
		} else if name != "none" {
			return fmt.Errorf("%q is not a fault for this cluster: choose among %v, or none", name, possible)
		}
	}
	return nil
}
