package master

import (
	"context"

	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/rpc/wire"
)

// changesRecords has the calls whose success must outlast a recovery of the masters. A drain sees to that itself.
var changesRecords = []string{
	string(wire.CreateTable), string(wire.AlterTable), string(wire.DropTable), string(wire.CreateToken), string(wire.RevokeToken),
	string(wire.CreateBackup), string(wire.ExpireBackup), string(wire.DeleteBackup), string(wire.RestoreTable),
	string(wire.StartOffsite), string(wire.StopOffsite), string(wire.RestoreFromPoint), string(wire.ReleaseSources),
	string(wire.EnableStream), string(wire.DisableStream), string(wire.ClaimReplica), string(wire.AdvanceReplica), string(wire.Promote),
	string(wire.SetSettings), string(wire.ChangeSettings), string(wire.ChangeInstances),
	string(wire.ForgetStore), string(wire.ForgetDisk), string(wire.AcceptLoss), string(wire.ConfirmRecovery), string(wire.ClaimBucket),
}

// durably makes a change to the records, and returns once storage nodes have saved it, and would object to records that lack it.
// With most storage nodes down, a repair is acknowledged without that, since it may be what brings them back.
func (l *leader) durably(ctx context.Context, repair bool, change func(context.Context) error) error {
	ctx, receipts := l.AsLeader.WithReceipts(ctx)
	defer receipts.Release()
	if err := change(ctx); err != nil {
		return err
	}
	if storesDown := repair && (!l.Files.View().Writable() || l.Files.CheckTimeline(ctx) != nil); storesDown {
		return lead.Halfway(ctx.Err())
	}
	if err := l.Files.Anchor(ctx); err != nil {
		return lead.Halfway(err)
	}
	return lead.Halfway(receipts.Check(ctx))
}
