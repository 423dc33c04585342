package tabletgroup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// commitRows makes changes to the catalog. If it fails, either none was made, or
// the group has ended: it no longer knows its rows, and leaves them to recovery.
func (tg *Group) commitRows(changes []catalog.Change) ([]catalog.Outcome, error) {
	outcomes, err := tg.Catalog.Commit(tg.ctx, changes)
	if errs.Is(err, errs.Unknown) {
		tg.giveUp(err)
	}
	if err != nil || !tg.System {
		return outcomes, err
	}
	// Its rows are in etcd. Older ones would send a recovery to a log that lacks the later writes.
	stand := false
	err = backoff.Steps(tg.ctx,
		func() error { return tg.Log.Anchor(tg.ctx) },
		func() (err error) { stand, err = tg.Catalog.RootsStand(tg.ctx, changes, outcomes); return err },
	)
	if err != nil || !stand {
		err = errs.New(errs.Unknown, "the masters' records may lack a change to the catalog's own tablets: %w",
			cmp.Or(err, errors.New("they have gone back, or this server has been replaced")))
		tg.giveUp(err)
		return nil, err
	}
	return outcomes, nil
}

// giveUp ends the group, unless it has ended.
func (tg *Group) giveUp(because error) {
	if tg.ctx.Err() == nil {
		tg.Logger.Error("giving up all tablets", "because", because)
		tg.Log.Close()
		<-tg.ctx.Done()
	}
}

// publish commits revisions of locked tablets and installs them. It fails as
// commitRows does.
func (tg *Group) publish(revisions []maintenance.Revision) error {
	lost, err := tg.tryPublish(revisions)
	tg.abandon(lost)
	return err
}

// tryPublish is publish, but returns the tablets whose rows somebody else has changed.
func (tg *Group) tryPublish(revisions []maintenance.Revision) (lost []*tabletState, _ error) {
	changes := make([]catalog.Change, len(revisions))
	for i := range revisions {
		r := &revisions[i]
		if !atItsPoint(&r.Next) {
			r.Next.Contents = r.Next.Contents.Reach(tg.timeRecord())
		}
		tg.passCounter(&r.Next)
		changes[i] = catalog.Replace([]catalog.Row{*r.Row()}, []*catalog.Row{&r.Next})
	}
	outcomes, err := tg.commitRows(changes)
	if err != nil {
		return nil, err
	}
	for i, r := range revisions {
		if outcomes[i] == catalog.Applied {
			r.Install()
		} else if !r.Gone {
			lost = append(lost, tg.stateOf(r.Tablet))
		}
	}
	tg.keeper.rowsDue.Raise()
	tg.changed()
	tg.maintenance.Changed()
	return lost, nil
}

// abandon forgets locked tablets whose rows are not as this group left them. If their table is being dropped, nobody needs
// what is in their memtables. Otherwise this incarnation is sealed, or the catalog has gone back and still names it.
// So the group ends first, and its log is kept for the recovery.
func (tg *Group) abandon(lost []*tabletState) {
	if len(lost) == 0 {
		return
	}
	var ready []schema.Table
	_ = backoff.Until(tg.ctx, func() (err error) { ready, err = tg.Catalog.Tables(tg.ctx, registry.Ready); return err })
	for _, table := range ready {
		if slices.ContainsFunc(lost, func(tab *tabletState) bool { return tab.Table == table.ID }) {
			tg.giveUp(fmt.Errorf("the catalog's rows for table %q are not those that this server committed", table.Name))
		}
	}
	tg.Logger.Info("tablets are no longer this server's", "table", lost[0].Table, "tablets", len(lost))
	tg.replace(lost, nil)
}

var errStraddles = errs.New(errs.Precondition, "the catalog is itself cut between these tablets, so they cannot be joined")

// reshape replaces the rows of locked, adjacent tablets by others for the same keys.
func (tg *Group) reshape(batch []*tabletState, next []*catalog.Row) (applied bool, _ error) {
	old := make([]catalog.Row, len(batch))
	for i, tab := range batch {
		old[i] = *tab.Row()
	}
	outcomes, err := tg.commitRows([]catalog.Change{catalog.Replace(old, next)})
	switch {
	case err != nil:
		return false, err
	case outcomes[0] == catalog.Straddles:
		return false, errStraddles
	case outcomes[0] == catalog.Conflict:
		tg.abandon(batch)
	}
	return outcomes[0] == catalog.Applied, nil
}
