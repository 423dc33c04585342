package tabletgroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// receiverLogTimeout is how long a handover waits, after its pause, for the receiver to log the rows.
// If it has not by then, the catalog is flushed before the next trim.
const receiverLogTimeout = time.Second

// Receiver is the server that tablets are handed over to.
type Receiver struct {
	// Table is the definition that it makes the tablets follow.
	Table schema.Table
	// Prepare has it call Group.PrepareToOpen, and Open has it call Group.Open.
	Prepare func(context.Context) error
	Open    func(context.Context, []catalog.Row) error
	// LogRows has it call Group.LogRows.
	LogRows func(context.Context) error
	// Resumed is called as soon as the pause is over, with the indexes of the tablets that the receiver
	// probably serves. Each of those has, or soon will have, a higher epoch. It may be called again, or never.
	Resumed func(moved []int)
}

// endsRuleVersion reports whether the receiver's claim brings a tablet a change of rules that it has not had.
func (to Receiver) endsRuleVersion(tab *tabletState) bool {
	row := tab.Row()
	return row.Schema < to.Table.Version && row.Contents.NeedsRuleVersion(to.Table.Families)
}

// HandOver moves up to a flush's worth of the tablets to another server, with nothing left to
// replay, and returns the indexes of those that have left. The others serve here as before.
// Optional is as for pause.History.Limit.
//
// The pause has one catalog write, which is the receiver's. These invariants make that safe:
//
//  1. The rows that the receiver is offered hold every write that this group has taken, in durable files.
//     From before they are offered, the tablets take no writes here, and no reads but those that the catalog confirms: see leaving.
//  2. The receiver's claim is conditional on the version of the row that this group last committed.
//  3. Whatever the receiver answers, this group then commits a row of its own on the same condition, and serves again only
//     if that is applied. At most one of the two ever is. An answer, an error or a timeout decides nothing.
//  4. Until then the last file counts as being written, and the log is kept. No claim can land after HandOver has
//     returned, unless the group has ended.
//
// If this server dies meanwhile, its recovery competes for the same version, and replays the log if it wins.
func (tg *Group) HandOver(tablets []wire.Location, to Receiver, optional bool) (moved []int, _ error) {
	batch, indexes := tg.lockAll(tablets[:tg.oneFlush(tablets)])
	defer unlock(batch)
	answered := false
	err := tg.whilePaused(batch, pausing{
		optional: optional,
		rehearse: to.Prepare,
		resumed:  func() { to.Resumed(nil) },
		commit: func(revisions []maintenance.Revision, a *attempt) error {
			tg.shutGates(batch, slices.ContainsFunc(batch, to.endsRuleVersion)) // Invariant 1.
			offer := func(ctx context.Context) error { return to.Open(ctx, tg.offeredRows(revisions)) }
			refusal := a.withinLimit(offer)
			if refusal == nil {
				answered = true
				to.Resumed(indexes)
			}
			err := tg.settleOffer(revisions)
			if errors.Is(err, errTooSlow) && errs.Is(refusal, errs.NotServing) {
				return refusal // The receiver is stopping. Nothing was slow, so the tablets rest only if the pause was long.
			}
			return err
		},
	})
	for i, tab := range batch {
		if tab.Gone {
			moved = append(moved, indexes[i])
		}
	}
	if answered && len(moved) > 0 && !tg.System {
		ctx, cancel := context.WithTimeout(tg.ctx, receiverLogTimeout)
		defer cancel()
		if to.LogRows(ctx) == nil {
			tg.keeper.forgetDeparted(batch)
		}
	}
	return moved, err
}

// offeredRows returns what the receiver is to claim. The rows have the versions that are stored.
func (tg *Group) offeredRows(revisions []maintenance.Revision) []catalog.Row {
	rows := make([]catalog.Row, len(revisions))
	for i, r := range revisions {
		rows[i] = r.Next
		tg.passCounter(&rows[i])
		disown(&rows[i])
	}
	return rows
}

// disown takes the row of a tablet that has nothing to replay.
func disown(row *catalog.Row) {
	row.Owner = wire.Owner{}
	row.Replay = catalog.Replay{}
}

// settleOffer commits the last flush of the tablets that the receiver has not claimed, after which
// it never can, and forgets the others. It returns errTooSlow if some stay.
func (tg *Group) settleOffer(revisions []maintenance.Revision) error {
	for i := range revisions {
		revisions[i].Next.Epoch++ // As a claim does, so that clients who were sent to the receiver come back.
	}
	claimed, err := tg.tryPublish(revisions)
	if err != nil {
		tg.giveUp(err) // The receiver's claim could still land.
		return errs.New(errs.Unknown, "%s does not know who has the tablets: %w", tg.Owner.Name, err)
	}
	tg.commits.Lock()
	tg.keeper.depart(claimed)
	tg.commits.Unlock()
	if len(claimed) < len(revisions) {
		return errTooSlow
	}
	return nil
}

// PrepareToOpen makes the calls that Open would for a tablet, but only reads. So the
// connections are there, and its caller has seen how long they take.
func (tg *Group) PrepareToOpen(ctx context.Context, at wire.Location) error {
	if err := tg.available(); err != nil {
		return err
	}
	if err := tg.confirmed(ctx, tg.Log.Confirm()); err != nil {
		return err
	}
	return tg.readCatalog(ctx, at)
}

// Release is HandOver with no receiver: the tablets' rows are left with no owner, for the master to assign.
func (tg *Group) Release(ctx context.Context, tablets []wire.Location, optional bool) ([]int, error) {
	return tg.each(ctx, tablets[:tg.oneFlush(tablets)], func(batch []*tabletState) error {
		return tg.whilePaused(batch, pausing{optional: optional, commit: func(revisions []maintenance.Revision, _ *attempt) error {
			tg.shutGates(batch, false)
			return tg.publishEdited(revisions, func(r *maintenance.Revision) { disown(&r.Next) })
		}})
	})
}
