// Package scenario is what the scenarios of `tern bench` share: their common
// flags and output, the cluster that they run on, and ways to arrange their phases.
package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
)

// Given is a cluster that the user named.
type Given struct {
	Client      *tern.Client     // The command closes it.
	File        string           // Its cluster.json, or "" if only its masters are known.
	Credentials tern.Credentials // That Client has.
}

// Connect yields the cluster that the user named, or nil if they named none. A command
// that has a --masters flag of its own passes on the addresses in that.
type Connect func(ctx context.Context, masters ...string) (*Given, error)

// ballastBytes of untouched memory make the generator's collector run once in
// that much garbage. With its tiny heap it would run hundreds of times a second.
const ballastBytes = 512 << 20

// Scenario is one kind of run.
type Scenario interface {
	// Prepare checks the flags, and completes the Setup.
	Prepare(flags *pflag.FlagSet) error
	// Run returns a report, which must also be fit for JSON.
	Run(context.Context, *Rig) (fmt.Stringer, error)
}

// Command makes cmd run s. The flags that all scenarios have go into setup. The
// report is printed for people and then, with --json, for scripts.
func Command(cmd *cobra.Command, connect Connect, setup *Setup, s Scenario) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "end with the result as one line of JSON")
	setup.addFlags(cmd.Flags())
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("seed") {
			setup.Seed = uint64(rand.Uint32()) // Small enough for any reader of JSON.
		}
		report, err := run(cmd, connect, setup, s)
		if err != nil && cmd.Context().Err() != nil {
			err = errors.New("interrupted")
		}
		if err != nil {
			if *asJSON {
				_ = json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{"ok": false, "seed": setup.Seed, "error": err.Error()})
			}
			return fmt.Errorf("bench %s, seed %d: %w", cmd.Name(), setup.Seed, err)
		}
		if _, err := fmt.Fprint(cmd.OutOrStdout(), report); err != nil || !*asJSON {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	return cmd
}

func run(cmd *cobra.Command, connect Connect, setup *Setup, s Scenario) (fmt.Stringer, error) {
	if err := s.Prepare(cmd.Flags()); err != nil {
		return nil, err
	}
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	rig, err := openRig(cmd.Context(), connect, setup, cmd.ErrOrStderr())
	if err != nil {
		return nil, err
	}
	report, err := s.Run(cmd.Context(), rig)
	if err != nil && cmd.Context().Err() == nil {
		rig.showLogs()
	}
	return report, errors.Join(err, rig.close())
}
