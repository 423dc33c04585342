package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

func (a *app) confirmTimeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm-time TIME",
		Short: "Say that the machines' clocks are right, after a leap",
		Long: `Make the cluster go by its machines' clocks, when 'tern status' says that they have leapt.
TIME is the time now, in RFC 3339, to within ten minutes. Check it against a clock that you trust.

If the clocks are ahead, CELLS AND BACKUPS THAT HAVE EXPIRED BY THEN ARE DELETED, and this cannot
be undone. If they are behind, cells that had expired and are not yet deleted are returned again.`,
		Example: "  tern confirm-time 2027-03-01T09:30:00Z",
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		now, err := time.Parse(time.RFC3339, args[0])
		if err != nil {
			return fmt.Errorf("bad time %q: give the time now, as in 2027-03-01T09:30:00Z", args[0])
		}
		return out.done(c.ConfirmTime(ctx, now), "Cells and backups expire by the machines' clocks again.")
	})
}
