package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/app/node"
	"github.com/terntables/tern/internal/app/node/bootstrap"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/secure"
	"github.com/terntables/tern/internal/rpc/wire"
)

func (a *app) initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster, once, on masters with empty folders",
		Long: `Found a cluster on masters that have just been started with empty folders. Nothing else founds one.
Name all the masters. With TLS, run it on one of the machines, with that machine's --certs.

It is refused if a master has data, or if a running storage node belongs to a cluster. So that
those can say so, it waits until three storage nodes with empty folders have reached the masters.
If it gives up, the masters go on waiting for them. It never deletes anything: storage nodes
take no orders from a cluster that is not their own.`,
		Example: "  tern init --masters 10.0.0.1:7001,10.0.0.2:7001,10.0.0.3:7001 --certs /etc/tern/certs",
	}
	timeout := cmd.Flags().Duration("timeout", time.Minute, "give up the founding after this long; a restore then takes as long as it needs")
	withoutStores := cmd.Flags().Bool("without-stores", false, "do not wait for storage nodes: you know that none has data")
	names := cmd.Flags().StringSlice("instance", nil, "take Bigtable calls under this `NAME` too; may be repeated (see 'tern instance --help')")
	fromFlags := addFromFlags(cmd)
	return a.plainCommand(cmd, func(ctx context.Context, out *output, _ []string) error {
		from, err := fromFlags()
		if err != nil {
			return err
		}
		if a.cluster != "" {
			return errors.New("a cluster that has a cluster.json has already been founded: name new masters with --masters")
		}
		instances, err := wire.Instances{}.Changed(wire.InstancesChange{Add: *names})
		if err != nil {
			return err
		}
		credentials, err := a.credentials.load(tern.Credentials{})
		if err != nil {
			return err
		}
		masters := a.masters
		if len(masters) == 0 {
			masters = []string{loopback(local.MasterPort)}
		}
		pool := rpc.NewPool(secure.Credentials(credentials).Over(rpc.TCP{}))
		defer pool.Close()
		founding, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		origin, err := from.Find(founding)
		if err != nil {
			return err
		}
		cluster, err := bootstrap.Init(founding, pool, masters, bootstrap.Options{WithoutStores: *withoutStores, Instances: instances, From: origin})
		if err != nil {
			return err
		}
		instance := wire.InstanceOf(cluster)
		result, restored := map[string]any{"cluster": cluster, "instance": instance}, ""
		if origin != nil {
			restore, err := from.AwaitRestore(ctx, pool, masters, func(why string) { cmd.PrintErrln("Still restoring:", why) })
			if err != nil {
				return err
			}
			result["restore"], restored = restore, describeRestore(restore, from)
		}
		out.either(result, func() {
			out.printf("Founded cluster %s.\nBigtable clients must name the instance %s, or one from --instance or 'tern instance add'.\n", cluster, instance)
			out.printf("%s", restored)
		})
		return nil
	})
}

func (a *app) recoverMasterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover-master FOLDER",
		Short: "Bring a cluster back from the folder of one master",
		Long: `Make the master that has this folder the only one of its cluster. Use it when most of the
masters' folders are gone for good, or when the masters must all have new addresses.

1. Stop all masters, and run this command on the newest folder that you have.
2. Start that master, at any address. The storage nodes check that its records are up to date.
3. Add the other masters again, each with an empty folder and --join.
4. Look at your tables, run 'tern check', and then 'tern confirm-recovery'. No file is deleted
   until you do, so you can still begin again with another folder.

If a storage node has seen later records than the folder has, the master does not serve, and says why.
--accept-loss makes it serve all the same, if it starts within 15 minutes. It then takes the latest
copy of the records that the storage nodes have saved, so have them all running. That copy is usually
complete, however old the folder is. 'tern status' says which was used. TABLES, BACKUPS AND ACKNOWLEDGED
WRITES THAT NEITHER THE FOLDER NOR THE COPY KNOWS OF ARE LOST.

If no master's folder is left at all, name a new one, with --accept-loss, --name and --cluster-id.
That master serves only once it has the storage nodes' copy.`,
		Example: `  tern recover-master /var/lib/tern/master
  tern recover-master --accept-loss --name master-1 --cluster-id ID /var/lib/tern/master`,
	}
	var r node.Recovery
	cmd.Flags().BoolVar(&r.AcceptLoss, "accept-loss", false, "go on from the folder or the storage nodes' copy, even if they have seen later records")
	cmd.Flags().StringVar(&r.Name, "name", "", "for a new folder, the `NAME` with which the master will start")
	cmd.Flags().StringVar(&r.Cluster, "cluster-id", "", "for a new folder, the `ID` that a storage node logs when it starts")
	return a.plainCommand(cmd, func(ctx context.Context, out *output, args []string) error {
		r.Dir = args[0]
		name, backup, err := node.RecoverMaster(ctx, r)
		if backup == "" {
			return out.done(err, "%s is now the only master: start it. It has no records, and will take the storage nodes' copy.", name)
		}
		return out.done(err, "%s is now the only master: start it. Its records as they were are in %s, which you may delete afterwards.", name, backup)
	})
}

func (a *app) confirmRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm-recovery",
		Short: "Say that a recovered, moved or restored cluster is as it should be",
		Long: `Say that the cluster is as it should be, after 'tern recover-master' or when 'tern status' asks for it. The masters then delete every
file that their records do not name. If the folder was an old one, THIS CANNOT BE UNDONE.
If most of the cluster's folders are copies, as after a move or a restore, it lets the cluster serve.
A cluster that may be a copy of another still deletes nothing from its bucket, until you give --claim-bucket. Nor does one whose bucket takes no writes.
That flag also ends the week for which the bucket's older files stay after every master has rebooted.
Never give that in a copy whose original is needed: the copy would delete the original's files there.`,
		Example: "  tern confirm-recovery",
	}
	claim := cmd.Flags().Bool("claim-bucket", false, "say instead that no other cluster will ever need the files in the bucket")
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
		if *claim {
			return out.done(c.ClaimBucket(ctx), "Files in the bucket that this cluster does not need are deleted again.")
		}
		return out.done(c.ConfirmRecovery(ctx), "The cluster serves, and files that nothing needs are deleted, unless tern status gives another reason.")
	})
}
