package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

func (a *app) confirmTimeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm-time TIME",
		Short: "Say that the machines' clocks are right, and end the lag of expiry",
		Long: `Make timestamps follow the machines' clocks, when 'tern status' says that they have moved too far.
TIME is the time now, in RFC 3339, to within ten minutes. Check it against a clock that you trust.
That deletes nothing.

Age counts only while the cluster runs, so cells and backups outlive their limits after an outage.
With --expire, the command lists those and changes nothing. With --expire --yes, IT DELETES THEM,
and this cannot be undone. They may include young cells that were stamped by a slow clock.`,
		Example: "  tern confirm-time 2027-03-01T09:30:00Z\n  tern confirm-time --expire 2027-03-01T09:30:00Z",
	}
	expire := cmd.Flags().Bool("expire", false, "list the cells and backups that have outlived their limits")
	yes := cmd.Flags().Bool("yes", false, "with --expire, delete them")
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		now, err := time.Parse(time.RFC3339, args[0])
		switch {
		case err != nil:
			return fmt.Errorf("bad time %q: give the time now, as in 2027-03-01T09:30:00Z", args[0])
		case *yes && !*expire:
			return errors.New("--yes goes with --expire")
		case !*expire:
			return out.done(c.ConfirmTime(ctx, now), "Timestamps follow the machines' clocks.")
		}
		ask, verb := c.Overdue, "Would delete"
		if *yes {
			ask, verb = c.ExpireOverdue, "Deleted"
		}
		overdue, err := ask(ctx, now)
		if err == nil {
			out.either(overdue, func() { printOverdue(out, overdue, verb, *yes) })
		}
		return err
	})
}

func printOverdue(out *output, overdue *tern.Overdue, verb string, done bool) {
	for _, c := range overdue.Cells {
		out.printf("%s the cells of table %s, family %s, that its age limit of %v covers, with timestamps from %s to %s.\n",
			verb, c.Table, c.Family, c.MaxAge, c.From.Format(time.RFC3339), c.Until.Format(time.RFC3339))
	}
	for _, name := range overdue.Backups {
		out.printf("%s backup %s.\n", verb, name)
	}
	if len(overdue.Cells)+len(overdue.Backups) == 0 {
		out.printf("Nothing has outlived its limit.\n")
	} else if !done {
		out.printf("Nothing has been changed. Add --yes to delete them for good.\n")
	}
}
