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
func (l *Lane) timeRecord() *clock.Record {
	r, _ := l.Clock.Record()
	return r
}

// adopt makes a row follow a table's definition. If that ends an era, the tablet must be stopped and flushed.
func (l *Lane) adopt(row *catalog.Row, table schema.Table) {
	r := l.timeRecord()
	row.Contents = row.Contents.Reach(r)
	row.Adopt(table, r.Horizon(row.Contents.Families.AppendAges(nil)).Micros)
}

// endEra pauses locked tablets, and commits an edit that may end their eras.
func (l *Lane) endEra(batch []*held, edit func(*maintenance.Revision)) error {
	return l.whilePaused(batch, pausing{commit: func(revisions []maintenance.Revision, _ *attempt) error {
		l.shutGates(batch, true) // No read may judge by a later horizon than the era ends with.
		return l.publishEdited(revisions, edit)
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
	f := &floor{steps: len(r.Steps), micros: math.MinInt64}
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
func (l *Lane) isBelowFloor(h *held, g *gate, r *clock.Record, timestamp int64) bool {
	if f := g.floor.Load(); f != nil && f.steps == len(r.Steps) && timestamp >= f.micros {
		return false
	}
	f := floorOf(h.Data.Contents(), r)
	if g.floor.Store(f); timestamp >= f.micros {
		return false
	}
	// The write's record may be older than the tablet's last commit, and only so make it seem ahead.
	if timestamp >= floorOf(h.Data.Contents(), l.timeRecord()).micros {
		return false
	}
	if h.rewinding.CompareAndSwap(false, true) {
		go func() {
			defer h.rewinding.Store(false)
			if l.rewind(h) != nil { // The next write tries again.
				_ = backoff.Sleep(l.ctx, restAfterPause)
			}
		}()
	}
	return true
}

// rewind begins an era at the cluster's horizon, if the tablet's is ahead of that and it is still here.
func (l *Lane) rewind(h *held) error {
	batch, _ := l.lockAll([]wire.Location{h.Row().Location})
	defer unlock(batch)
	return l.endEra(batch, func(r *maintenance.Revision) { r.Next.Contents = r.Next.Contents.Reach(l.timeRecord()).Rewound() })
}
