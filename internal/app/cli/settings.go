package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

func (a *app) settingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "settings",
		Short:   "Show or change how tablets split, move and merge",
		Long:    "Show the cluster's settings, after changing those that are given. Changes need no restart.",
		Example: "  tern settings\n  tern settings --tablet-bytes 256MiB\n  tern settings --automatic=false",
	}
	var given tern.Settings
	flags := cmd.Flags()
	flags.BoolVar(&given.Automatic, "automatic", false, "let tablets split, move and merge by themselves")
	flags.Var(sizeFlag{&given.TabletBytes}, "tablet-bytes", "stored size at which a tablet splits")
	flags.DurationVar(&given.MergeAfter, "merge-after", 0, "how long small neighbours go unused before they merge")
	flags.Var(limitFlag{sizeFlag{&given.CompactionBytesPerS}}, "compaction-rate", "most that each server's compaction writes in a second; 0 for no limit")
	flags.BoolVar(&given.Pushback, "pushback", false, "slow the writers to tablets whose compaction is behind")
	flags.BoolVar(&given.TrustNTP, "trust-ntp", false, "count outages towards the age of cells if the kernels show NTP; a wrong time then deletes live cells")
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
		s, err := c.Settings(ctx)
		if err != nil {
			return err
		}
		was := *s
		take(flags.Changed("automatic"), &s.Automatic, given.Automatic)
		take(flags.Changed("tablet-bytes"), &s.TabletBytes, given.TabletBytes)
		take(flags.Changed("merge-after"), &s.MergeAfter, given.MergeAfter)
		take(flags.Changed("compaction-rate"), &s.CompactionBytesPerS, given.CompactionBytesPerS)
		take(flags.Changed("pushback"), &s.Pushback, given.Pushback)
		take(flags.Changed("trust-ntp"), &s.TrustNTP, given.TrustNTP)
		if *s != was {
			if err := c.SetSettings(ctx, s); err != nil {
				return err
			}
		}
		out.either(s, func() {
			out.printf("automatic        %t\ntablet-bytes     %s\nmerge-after      %v\ncompaction-rate  %s\npushback         %t\ntrust-ntp        %t\n",
				s.Automatic, size(s.TabletBytes), s.MergeAfter, rateLimit(s.CompactionBytesPerS), s.Pushback, s.TrustNTP)
		})
		return nil
	})
}

func take[T any](given bool, setting *T, value T) {
	if given {
		*setting = value
	}
}

func rateLimit(bytesPerS int64) string {
	if bytesPerS == 0 {
		return "no limit"
	}
	return size(bytesPerS) + " a second"
}
