// Package bench is `tern bench`. Each scenario is a package: headline (which is
// `tern bench fleet`), hotrange, overload, surge, recovery, scale, history, queries, gets and chaos.
//
// All but chaos are put together from the same parts, which know nothing of them:
//
//	scenario  gives them flags, and a cluster to run on
//	fleet     says what is sent and what must come back
//	load      sends it on schedule
//	api       carries it
//	audit     reads it all back
//	meter     says what it cost
//	report    holds the figures
package bench

import (
	"github.com/spf13/cobra"

	"github.com/terntables/tern/internal/app/bench/chaos"
	"github.com/terntables/tern/internal/app/bench/features"
	"github.com/terntables/tern/internal/app/bench/gets"
	"github.com/terntables/tern/internal/app/bench/headline"
	"github.com/terntables/tern/internal/app/bench/history"
	"github.com/terntables/tern/internal/app/bench/hotrange"
	"github.com/terntables/tern/internal/app/bench/overload"
	"github.com/terntables/tern/internal/app/bench/patterns"
	"github.com/terntables/tern/internal/app/bench/queries"
	"github.com/terntables/tern/internal/app/bench/recovery"
	"github.com/terntables/tern/internal/app/bench/scale"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/bench/surge"
)

// Command returns `tern bench`.
func Command(connect scenario.Connect) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench",
		Example: "  tern bench fleet --devices 1000 --rate 50000\n  tern bench chaos --seconds 60",
		Short:   "Measure a cluster under load, checking every answer",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(headline.Command(connect), hotrange.Command(connect), overload.Command(connect),
		recovery.Command(connect), scale.Command(connect), history.Command(connect), queries.Command(connect), chaos.Command(connect))
	cmd.AddCommand(features.Command(connect), patterns.Command(connect), surge.Command(connect), gets.Command(connect))
	cmd.AddCommand(headline.FloodCommand())
	return cmd
}
