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
// the lane has ended: it no longer knows its rows, and leaves them to recovery.
func (l *Lane) commitRows(changes []catalog.Change) ([]catalog.Outcome, error) {
	outcomes, err := l.Catalog.Commit(l.ctx, changes)
	if errs.Is(err, errs.Unknown) {
		l.giveUp(err)
	}
	if err != nil || !l.Vital {
		return outcomes, err
	}
	// Its rows are in etcd. Older ones would send a recovery to a log that lacks the later writes.
	stand := false
	err = backoff.Steps(l.ctx,
		func() error { return l.Log.Anchor(l.ctx) },
		func() (err error) { stand, err = l.Catalog.RootsStand(l.ctx, changes, outcomes); return err },
	)
	if err != nil || !stand {
		err = errs.New(errs.Unknown, "the masters' records may lack a change to the catalog's own tablets: %w",
			cmp.Or(err, errors.New("they have gone back, or this server has been replaced")))
		l.giveUp(err)
		return nil, err
	}
	return outcomes, nil
}

// giveUp ends the lane, unless it has ended.
func (l *Lane) giveUp(because error) {
	if l.ctx.Err() == nil {
		l.Logger.Error("giving up all tablets", "because", because)
		l.Log.Close()
		<-l.ctx.Done()
	}
}

// publish commits revisions of locked tablets and installs them. It fails as
// commitRows does.
func (l *Lane) publish(revisions []maintenance.Revision) error {
	lost, err := l.tryPublish(revisions)
	l.abandon(lost)
	return err
}

// tryPublish is publish, but returns the tablets whose rows somebody else has changed.
func (l *Lane) tryPublish(revisions []maintenance.Revision) (lost []*held, _ error) {
	changes := make([]catalog.Change, len(revisions))
	for i := range revisions {
		r := &revisions[i]
		r.Next.Contents = r.Next.Contents.Reach(l.timeRecord())
		changes[i] = catalog.Replace([]catalog.Row{*r.Row()}, []*catalog.Row{&r.Next})
	}
	outcomes, err := l.commitRows(changes)
	if err != nil {
		return nil, err
	}
	for i, r := range revisions {
		if outcomes[i] == catalog.Applied {
			r.Install()
		} else if !r.Gone {
			lost = append(lost, l.heldOf(r.Tablet))
		}
	}
	l.rowsDue.Raise()
	l.changed()
	l.maintenance.Changed()
	return lost, nil
}

// abandon forgets locked tablets whose rows are not as this lane left them. If their table is being dropped, nobody needs
// what is in their buffers. Otherwise this incarnation is sealed, or the catalog has gone back and still names it.
// So the lane ends first, and its log is kept for the recovery.
func (l *Lane) abandon(lost []*held) {
	if len(lost) == 0 {
		return
	}
	var ready []schema.Table
	_ = backoff.Until(l.ctx, func() (err error) { ready, err = l.Catalog.Tables(l.ctx, registry.Ready); return err })
	for _, table := range ready {
		if slices.ContainsFunc(lost, func(h *held) bool { return h.Table == table.ID }) {
			l.giveUp(fmt.Errorf("the catalog's rows for table %q are not those that this server committed", table.Name))
		}
	}
	l.Logger.Info("tablets are no longer this server's", "table", lost[0].Table, "tablets", len(lost))
	l.replace(lost, nil)
}

// reshape replaces the rows of locked, adjacent tablets by others for the same keys.
func (l *Lane) reshape(batch []*held, next []*catalog.Row) (applied bool, _ error) {
	old := make([]catalog.Row, len(batch))
	for i, h := range batch {
		old[i] = *h.Row()
	}
	outcomes, err := l.commitRows([]catalog.Change{catalog.Replace(old, next)})
	switch {
	case err != nil:
		return false, err
	case outcomes[0] == catalog.Straddles:
		return false, errs.New(errs.Precondition, "the catalog is itself cut between these tablets, so they cannot be joined")
	case outcomes[0] == catalog.Conflict:
		l.abandon(batch)
	}
	return outcomes[0] == catalog.Applied, nil
}
