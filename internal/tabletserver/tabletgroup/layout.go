package tabletgroup

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// held is a tablet whose catalog row names this lane's owner.
type held struct {
	maintenance.Tablet

	// gate is nil while the tablet takes neither writes nor reads. It is set
	// under Lane.mu, to a new pointer each time, so a request that finds the same
	// gate twice knows that nothing has happened to the tablet in between.
	gate      atomic.Pointer[gate]
	rewinding atomic.Bool // isBelowFloor has begun a rewind, which has not finished.
	// leaving is set while the gate is shut for a commit.
	leaving atomic.Pointer[leaving]
	// logged is the last of its rows that the lane's log was given, at loggedAt. Both are set under Lane.mu.
	logged   atomic.Pointer[catalog.Row]
	loggedAt ids.Position
	// loggedStamp is the latest timestamp that a record of this lane has carried, under Lane.mu. A refused write raises only Clock.
	loggedStamp int64
	// arrived is from late.Guard.Arrive: since then no other server has had any of its keys, and no drop
	// has begun but recentDrops. Both are guarded by Lane.mu.
	arrived     uint64
	recentDrops []recentDrop // Oldest first.
	// written is a late.Guard.Elapsed after which none of its rows has been written, or zero if that is not known.
	// Writes to the rows of withheld are refused. Both are guarded by Lane.mu.
	written  time.Duration
	withheld *withheld

	// Writes touch nothing below: see prefetch.

	// No drop is committed before respiteEnds, and those that come meanwhile wait. Both are guarded by Lane.mu.
	respiteEnds  time.Time
	waitingDrops []*waitingDrop
	missed       *missedPauses // Nil unless its latest pause was abandoned.
	splitting    splitting
}

// tabletID names a tablet by its table and its start key.
type tabletID struct {
	table ids.Table
	start string
}

// gate lets requests through to a tablet.
type gate struct {
	families schema.Families
	readOnly bool
	// floor is nil until the first write. It depends on the tablet's age limits, and so lasts no longer than the gate.
	floor atomic.Pointer[floor]
}

// prefetch starts to fetch what a write touches of the tablet: from the meter's counts to withheld.
func (h *held) prefetch() {
	const meterCountBytes = 32
	from := unsafe.Offsetof(h.Clock) - meterCountBytes
	prefetch.ForWrite(prefetch.Of(h)+prefetch.Address(from), unsafe.Offsetof(h.respiteEnds)-from)
}

// writeGate returns the gate, or nil if the tablet takes no writes.
func (h *held) writeGate() *gate {
	if g := h.gate.Load(); g != nil && !g.readOnly {
		return g
	}
	return nil
}

func newHeld(row *catalog.Row, data *tablet.Tablet) *held {
	h := new(held)
	h.Init(row, data)
	return h
}

// stored returns the tablets as maintenance knows them.
func stored(batch []*held) []*maintenance.Tablet {
	ts := make([]*maintenance.Tablet, len(batch))
	for i, h := range batch {
		ts[i] = &h.Tablet
	}
	return ts
}

// heldOf is the inverse of stored, for a locked tablet that has not gone.
func (l *Lane) heldOf(t *maintenance.Tablet) *held { return l.tablets(t.Table).holding(t.Keys.Start) }

// heldOfAll leaves out the tablets that have gone.
func (l *Lane) heldOfAll(ts []*maintenance.Tablet) (batch []*held) {
	for _, t := range ts {
		if !t.Gone {
			batch = append(batch, l.heldOf(t))
		}
	}
	return batch
}

func compareHeld(a, b *held) int { return maintenance.Compare(&a.Tablet, &b.Tablet) }

// openGate needs Lane.mu, unless h is not in the layout yet.
func (h *held) openGate() {
	h.gate.Store(&gate{families: sharedFamilies(h.Row().Contents.Families)})
}

var lastFamilies atomic.Pointer[schema.Families]

// sharedFamilies returns fs, or an equal list that another tablet has. Every written cell is
// checked against its tablet's families, and one list for a table stays in the processor's cache.
func sharedFamilies(fs schema.Families) schema.Families {
	if last := lastFamilies.Load(); last != nil && last.Equal(fs) {
		return *last
	}
	lastFamilies.Store(&fs)
	return fs
}

// layout is the lane's tablets by table. It is replaced, never modified.
type layout map[ids.Table]*router

// tablets are of one table, disjoint and in key order.
type tablets []*held

func (l *Lane) tablets(table ids.Table) tablets { return l.layout.Load().of(table).tablets }

var noTablets = newRouter(nil)

func (l layout) of(table ids.Table) *router { return cmp.Or(l[table], noTablets) }

func (l layout) count() (tablets int) {
	for _, r := range l {
		tablets += len(r.tablets)
	}
	return tablets
}

func (l *Lane) all() iter.Seq[*held] {
	return func(yield func(*held) bool) {
		for _, r := range *l.layout.Load() {
			for _, h := range r.tablets {
				if !yield(h) {
					return
				}
			}
		}
	}
}

// startingAfter returns the index of the first tablet that starts after row.
func (ts tablets) startingAfter(row []byte) int {
	return sort.Search(len(ts), func(i int) bool { return bytes.Compare(ts[i].Keys.Start, row) > 0 })
}

// index returns where the tablet that holds row is, or -1.
func (ts tablets) index(row []byte) int {
	if i := ts.startingAfter(row) - 1; i >= 0 && keys.Below(row, ts[i].Keys.End) {
		return i
	}
	return -1
}

// holding returns the tablet that holds row, or nil.
func (ts tablets) holding(row []byte) *held {
	if i := ts.index(row); i >= 0 {
		return ts[i]
	}
	return nil
}

// holdingJustBelow returns the tablet that holds the last keys before a range's end, or nil.
func (ts tablets) holdingJustBelow(end []byte) *held {
	i, _ := slices.BinarySearchFunc(ts, end, func(h *held, end []byte) int { return keys.CompareEnds(h.Keys.End, end) })
	if i < len(ts) && keys.Below(ts[i].Keys.Start, end) {
		return ts[i]
	}
	return nil
}

func (ts tablets) overlapping(r keys.Range) tablets {
	from := ts.startingAfter(r.Start)
	if from > 0 && ts[from-1].Keys.Overlaps(r) {
		from--
	}
	to := from
	for to < len(ts) && ts[to].Keys.Overlaps(r) {
		to++
	}
	return ts[from:to]
}

// rearrange takes some tablets out of the layout and puts others in. The caller
// holds l.mu, and the change locks of those that go.
func (l *Lane) rearrange(out, in []*held) {
	next := maps.Clone(*l.layout.Load())
	changed := map[ids.Table]tablets{}
	leaving := map[*held]bool{}
	var arrived uint64 // Tablets that replace others have no keys but theirs.
	if len(out) == 0 && len(in) > 0 {
		arrived = l.Late.Arrive()
	}
	for _, h := range out {
		arrived = max(arrived, h.lastArrival())
		h.gate.Store(nil)
		h.Gone, leaving[h] = true, true
		h.Data.Close()
		changed[h.Table] = nil
	}
	for _, h := range in {
		h.arrived = arrived
		changed[h.Table] = append(changed[h.Table], h)
	}
	for table, ts := range changed {
		ts = slices.DeleteFunc(append(ts, next.of(table).tablets...), func(h *held) bool { return leaving[h] })
		slices.SortFunc(ts, compareHeld)
		next[table] = newRouter(ts)
		if len(ts) == 0 {
			delete(next, table)
		}
	}
	l.layout.Store(&next)
	l.rowsDue.Raise()
	l.changed()
	l.maintenance.Changed()
}

// replace is rearrange for a caller that does not hold l.mu.
func (l *Lane) replace(out, in []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rearrange(out, in)
}

func unlock(batch []*held) {
	for _, h := range batch {
		h.Unlock()
	}
}
