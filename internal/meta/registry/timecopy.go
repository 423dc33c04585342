package registry

// The masters can lose their last revisions unnoticed, and cells that had expired by those would return. So storage nodes
// get a copy of each record of the time before it is published, and hand the latest back with their votes.

import (
	"cmp"
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// TimeCopy is what a node was about to publish.
type TimeCopy struct {
	Timeline timeline.ID
	Record   clock.Record
	Time     Time
}

// Over returns what a storage node keeps if it has old, and gets c.
func (c TimeCopy) Over(old TimeCopy) (_ TimeCopy, changed bool) {
	if c.supersedes(old) {
		return c.withRollCallOf(old), true
	}
	kept := old.withRollCallOf(c)
	return kept, kept.Record.RollCall != old.Record.RollCall
}

// withRollCallOf keeps a roll call that another node may have published. It holds only beside the steps that went with it.
func (c TimeCopy) withRollCallOf(other TimeCopy) TimeCopy {
	if its := other.Record.RollCall; c.Timeline == other.Timeline && its.Heard > c.Record.Heard && other.Record.Count() <= c.Record.Count() {
		c.Record.RollCall = c.Record.RollCall.Latest(its)
	}
	return c
}

// supersedes puts Heard first, since two nodes may race to publish, and either may rely on its copy.
// But one that is far ahead of a later leader or step was never published: its server had counted an outage, and the cluster has not.
func (c TimeCopy) supersedes(old TimeCopy) bool {
	own, its := c.Record, old.Record
	abandoned := its.Heard > own.Run+clock.MaxOffset.Microseconds() && (own.Term > its.Term || own.Count() > its.Count())
	return c.Timeline != old.Timeline || abandoned || cmp.Or(cmp.Compare(own.Heard, its.Heard), cmp.Compare(own.Run, its.Run)) > 0
}

// with returns c, and what another knows beyond it. The other may never have been published, so it can take no step away.
func (c TimeCopy) with(other TimeCopy) TimeCopy {
	own, its := c.Record, other.Record
	switch {
	case its.StrictFrom != own.StrictFrom || its.Term < own.Term || its.Heard < own.Heard:
	case own.VouchedFrom != 0 && its.VouchedFrom != own.VouchedFrom:
	case its.Run > own.Run && its.Extends(own.History):
		return other
	case its.Term == own.Term && its.Count() <= own.Count(): // The copy was slow, and the record went out with less.
		c.Record.Heard, c.Time.Heard = min(its.Heard, own.Run), max(c.Time.Heard, other.Time.Heard)
	}
	return c
}

// withAll is with for several, which it sorts. A step that was drafted again does not hide the copies that have its later form.
func (c TimeCopy) withAll(copies []TimeCopy) TimeCopy {
	slices.SortFunc(copies, func(a, b TimeCopy) int { return cmp.Compare(a.Record.Run, b.Record.Run) })
	best := c
	for _, other := range copies {
		own, its := best.Record, c.with(other).Record
		if its.Run > own.Run && its.Term >= own.Term && its.Heard >= own.Heard && its.Count() >= own.Count() {
			best = other
		} else {
			best = best.with(other)
		}
	}
	for _, other := range copies {
		other.Timeline = best.Timeline
		best = best.withRollCallOf(other)
	}
	best.Record.RollCall.Heard = min(best.Record.RollCall.Heard, best.Record.Run) // Timestamps may go on from there.
	return best
}

// DecodeTimeCopy returns zero if there is none.
func DecodeTimeCopy(stored []byte) TimeCopy {
	c, err := decode[TimeCopy](kv.Entry{Value: stored})
	if err != nil {
		return TimeCopy{}
	}
	return c
}

// RegainTime returns the changes that bring the time up to the voters' copies. They must be made together with the confirmation of the timeline.
func (r *Registry) RegainTime(ctx context.Context, on Identity, votes []timeline.Vote) ([]kv.Op, error) {
	if len(on.Past) == 0 {
		return nil, nil
	}
	ctx = kv.Unchecked(ctx)
	last := on.Past[len(on.Past)-1].ID
	restored, _, err := get[[]timeline.Ended](ctx, r, keyspace.RestoredKey)
	if err != nil {
		return nil, err
	}
	var copies []TimeCopy
	for _, v := range votes {
		// One of an earlier timeline comes too late: the cluster has served without it.
		c := DecodeTimeCopy([]byte(v.Time))
		if c.Timeline == last || on.Cause == timeline.AcceptedLoss && len(restored) > 0 && c.Timeline == restored[len(restored)-1].ID {
			copies = append(copies, c)
		}
	}
	if len(copies) == 0 {
		return nil, nil
	}
	old, err := r.Watermark(ctx)
	if err != nil {
		return nil, err
	}
	left, _, err := r.Time(ctx)
	best := TimeCopy{Record: old.Record, Time: left}.withAll(copies)
	if err != nil || best.Record.Run == old.Run && best.Record.Heard == old.Heard && best.Record.RollCall == old.RollCall {
		return nil, err
	}
	return append(putWatermark(old, best.Record), put(keyspace.TimeKey, best.Time)), nil
}
