package tabletgroup

import (
	"math"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// timeRecord returns the newest record of the cluster's time.
func (tg *Group) timeRecord() *clock.Record {
	r, _ := tg.Clock.Record()
	return r
}

// adopt makes a row follow a table's definition. If that ends a rule version, the tablet must be stopped and flushed.
func (tg *Group) adopt(row *catalog.Row, table schema.Table) {
	r := tg.timeRecord()
	row.Contents = row.Contents.Reach(r)
	row.Adopt(table, r.Horizon(row.Contents.Families.AppendAges(nil)).Micros)
}

// endRuleVersion pauses locked tablets, and commits an edit that may end their rule versions.
func (tg *Group) endRuleVersion(batch []*tabletState, edit func(*maintenance.Revision)) error {
	return tg.whilePaused(batch, pausing{commit: func(revisions []maintenance.Revision, _ *attempt) error {
		tg.shutGates(batch, true) // No read may judge by a later horizon than the rule version ends with.
		return tg.publishEdited(revisions, edit)
	}})
}

// floor is the timestamp before which a tablet might hide a new cell only because its horizon is ahead of the cluster's.
// That horizon stands still, so the floor holds until the cluster's time has another step. It may be too high.
type floor struct {
	steps  int
	micros int64
}

// noFloor is shared by the tablets that are not ahead, so that it stays in the processor's cache.
var noFloor atomic.Pointer[floor]

func floorOf(c tablet.Contents, r *clock.Record) *floor {
	f := &floor{steps: r.Count(), micros: math.MinInt64}
	if c = c.Reach(r); c.Ahead {
		for _, age := range c.Families.AppendAges(nil) {
			f.micros = max(f.micros, c.Reached.For(age)-age.Microseconds())
		}
		return f
	}
	if shared := noFloor.Load(); shared != nil && *shared == *f {
		return shared
	}
	noFloor.Store(f)
	return f
}

// isBelowFloor reports whether a tablet must be rewound before it takes a cell with this timestamp. If so, it sees to that soon.
// Most are never rewound: the cluster's horizon catches up, and no cell that is written meanwhile is that old.
func (tg *Group) isBelowFloor(tab *tabletState, g *gate, r *clock.Record, timestamp int64) bool {
	if f := g.floor.Load(); f != nil && f.steps == r.Count() && timestamp >= f.micros {
		return false
	}
	f := floorOf(tab.Data.Contents(), r)
	if g.floor.Store(f); timestamp >= f.micros {
		return false
	}
	// The write's record may be older than the tablet's last commit, and only so make it seem ahead.
	if timestamp >= floorOf(tab.Data.Contents(), tg.timeRecord()).micros {
		return false
	}
	if tab.rewinding.CompareAndSwap(false, true) {
		go func() {
			defer tab.rewinding.Store(false)
			if tg.rewind(tab) != nil { // The next write tries again.
				_ = backoff.Sleep(tg.ctx, restAfterPause)
			}
		}()
	}
	return true
}

// rewind begins a rule version at the cluster's horizon, if the tablet's is ahead of that and it is still here.
func (tg *Group) rewind(tab *tabletState) error {
	batch, _ := tg.lockAll([]wire.Location{tab.Row().Location})
	defer unlock(batch)
	return tg.endRuleVersion(batch, func(r *maintenance.Revision) { r.Next.Contents = r.Next.Contents.Reach(tg.timeRecord()).Rewound() })
}
