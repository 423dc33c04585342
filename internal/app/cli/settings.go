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
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
		change := tern.SettingsChange{
			Automatic:           ifGiven(cmd, "automatic", &given.Automatic),
			TabletBytes:         ifGiven(cmd, "tablet-bytes", &given.TabletBytes),
			MergeAfter:          ifGiven(cmd, "merge-after", &given.MergeAfter),
			CompactionBytesPerS: ifGiven(cmd, "compaction-rate", &given.CompactionBytesPerS),
			Pushback:            ifGiven(cmd, "pushback", &given.Pushback),
		}
		s, err := c.Settings(ctx)
		if err == nil && change != (tern.SettingsChange{}) {
			s, err = c.ChangeSettings(ctx, change)
		}
		if err != nil {
			return err
		}
		out.either(s, func() {
			out.printf("automatic        %t\ntablet-bytes     %s\nmerge-after      %v\ncompaction-rate  %s\npushback         %t\n",
				s.Automatic, size(s.TabletBytes), s.MergeAfter, rateLimit(s.CompactionBytesPerS), s.Pushback)
		})
		return nil
	})
}

// ifGiven returns nil unless the flag is on the command line.
func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

func rateLimit(bytesPerS int64) string {
	if bytesPerS == 0 {
		return "no limit"
	}
	return size(bytesPerS) + " a second"
}
