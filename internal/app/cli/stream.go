package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/rowtext"
)

func (a *app) streamCommand() *cobra.Command {
	enable := &cobra.Command{
		Use:   "enable TABLE",
		Short: "Begin a table's change stream, or change how long it keeps changes",
		Long: `Begin a table's change stream. It has every write that is sent after this command has returned.
If the table has a stream already, only --keep changes.`,
		Example: "  tern stream enable readings --keep 3d",
	}
	keepText := enable.Flags().String("keep", "", "keep changes for at least this `DURATION`, from 1m to 366d (default 24h)")
	disable := &cobra.Command{
		Use:     "disable TABLE",
		Short:   "Delete a table's change stream, with the changes that it keeps",
		Example: "  tern stream disable readings",
	}
	return parentCommand(&cobra.Command{Use: "stream", Short: "Begin and end the change stream of a table", Example: enable.Example},
		a.parsingCommand(enable, func(args []string) (_ action, err error) {
			var keep time.Duration
			if enable.Flags().Changed("keep") {
				if keep, err = rowtext.ParseDuration(*keepText); err != nil || keep <= 0 {
					return nil, fmt.Errorf("bad --keep %q: give from 1m to 366d, such as 24h", *keepText)
				}
			}
			return func(ctx context.Context, c *tern.Client, out *output) error {
				return out.done(c.EnableStream(ctx, args[0], keep), "Table %s has a change stream: tern tail reads it.", args[0])
			}, nil
		}),
		a.clientCommand(disable, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
			return out.done(c.DisableStream(ctx, args[0]), "Table %s has no change stream.", args[0])
		}))
}
