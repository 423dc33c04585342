package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

const progressEvery = time.Second

func (a *app) drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Empty a server or a storage node, so that it can be removed",
		Long: `Move every tablet off a server, or every copy off a storage node, and show the progress.
The command ends when the node can be stopped for good. Clients notice nothing.

The cluster carries on if the command is interrupted. A node of that name gets nothing
more, even after a restart, until --cancel.`,
		Example: "  tern drain server-2\n  tern drain store-4\n  tern drain store-4 --cancel",
	}
	cancel := cmd.Flags().Bool("cancel", false, "put the node to use again")
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		if *cancel {
			return out.done(c.CancelDrain(ctx, args[0]), "%s is in use again.", args[0])
		}
		return followDrain(ctx, c, out, args[0])
	})
}

func followDrain(ctx context.Context, c *tern.Client, out *output, node string) error {
	for shown, ask := "", c.Drain; ; ask = c.DrainProgress {
		left, err := ask(ctx, node)
		if err != nil {
			return err
		}
		line := drainage(node, left)
		if left.WaitsFor != "" {
			line += "; " + left.WaitsFor
		}
		if line != shown {
			shown = line
			out.either(left, func() { out.printf("%s\n", line) })
		}
		if err := out.flush(); err != nil || left.Empty {
			return err
		}
		if err := backoff.Sleep(ctx, progressEvery); err != nil {
			return fmt.Errorf("%w; the drain goes on: run the command again to follow it, or with --cancel to end it", err)
		}
	}
}

func drainage(node string, left *tern.Drainage) string {
	switch {
	case left.Empty:
		return node + " is empty, and can be stopped for good."
	case left.Tablets > 0:
		return fmt.Sprintf("%s: %s to go", node, count(left.Tablets, "tablet"))
	case left.Files+left.Volumes > 0:
		return fmt.Sprintf("%s: %s in %s and %s to go", node, size(left.Bytes), count(left.Files, "file"), count(left.Volumes, "volume"))
	}
	return node + ": nothing to go"
}

func (a *app) removeMasterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove-master NAME",
		Short: "Take a master out of the cluster for good",
		Long: `Take a master, running or not, out of those that vote. One that is running then stops.
It is refused unless most of the rest are running. To add a master, start it with --join.`,
		Example: "  tern remove-master master-3",
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.RemoveMaster(ctx, args[0]), "Removed %s. Take it out of --peers, --etcd and --masters wherever they name it.", args[0])
	})
}

func (a *app) forgetStoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget-store NAME",
		Short: "Give up on a storage node that is down",
		Long: `Declare a storage node that is down to be lost, without waiting for the masters' --lost-after.
Its copies are then rebuilt on other nodes. If it does come back, it is used again.`,
		Example: "  tern forget-store store-4",
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.ForgetStore(ctx, args[0]), "Gave up on %s. Its copies will be rebuilt on other nodes.", args[0])
	})
}

func (a *app) forgetDiskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget-disk NAME",
		Short: "Confirm a storage node's new folder, and give up the disk that it had before",
		Long: `Say that the folder which a storage node runs on is meant, after its disk has been replaced or put back.
Until then the folder is unconfirmed: it is refilled and used, but never trusted alone, and 'tern status' asks for this.
IF THE EARLIER DISK STILL EXISTS, AND THE NODE LEFT IT BY MISTAKE, START THE NODE ON IT INSTEAD.
Run 'tern check --wait' first: what only the earlier disks had cannot be read afterwards.`,
		Example: "  tern forget-disk store-2",
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.ForgetDisk(ctx, args[0]), "The folder that %s runs on counts as its own. tern check lists what is missing.", args[0])
	})
}

func (a *app) acceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss SERVER",
		Short: "Give up a dead server's last writes, when two disks have gone for good",
		Long: `Serve a dead server's tablets again, when 'tern check' says that where its log ends is in doubt
and the storage nodes that it names will never return. Run 'tern forget-store' on those first.
If every copy of a record in the middle of that log is damaged or gone, it gives up that record
and the sound ones after it: the rest of its segment (up to 32 MiB), or of the catalog's log.
Given an off-site copy's URL for SERVER, it gives up the objects of log that a restore cannot read.
ACKNOWLEDGED WRITES THAT ONLY THEY HAD ARE LOST, and this cannot be undone.`,
		Example: "  tern accept-loss server-2",
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.AcceptLoss(ctx, args[0]), "What the log of %s lacked has been given up.", args[0])
	})
}
