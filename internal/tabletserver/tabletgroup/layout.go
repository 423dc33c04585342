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

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
	"github.com/terntables/tern/internal/tabletserver/split"
)

// held is a tablet whose catalog row names this lane's owner.
type held struct {
	table ids.Table
	keys  keys.Range
	data  *tablet.Tablet
	// replaying says that a dead server's log is still being turned into slices.
	// Such a tablet has nothing in its buffers, and is replaced before it serves.
	replaying bool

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
	// clock chooses the timestamps of its cells, under Lane.mu.
	clock clock.Sequence
	// loggedStamp is the latest of those that a record of this lane has carried, under Lane.mu. A refused write raises only clock.
	loggedStamp int64
	// arrived is from late.Guard.Arrive: since then no other server has had any of its keys, and no drop
	// has begun but recentDrops. Both are guarded by Lane.mu.
	arrived     uint64
	recentDrops []recentDrop // Oldest first.
	// No drop is committed before respiteEnds, and those that come meanwhile wait. Both are guarded by Lane.mu.
	respiteEnds  time.Time
	waitingDrops []*waitingDrop
	// written is a late.Guard.Elapsed after which none of its rows has been written, or zero if that is not known.
	// Writes to the rows of withheld are refused. Both are guarded by Lane.mu.
	written  time.Duration
	withheld *withheld

	changing chan struct{}               // The change lock: held by sending.
	row      atomic.Pointer[catalog.Row] // As last committed. Set under the change lock.
	gone     bool                        // Out of the layout. Guarded by the change lock.

	packing   atomic.Bool // packSoon has been called, and has not finished.
	merging   merging
	dropping  dropping
	missed    *missedPauses // Nil unless its latest pause was abandoned.
	splitting splitting
	lastFlush lastFlush
	meter     split.Meter
	misplaced atomic.Int64                          // The bytes that are due to move to or from the bucket.
	throttle  atomic.Pointer[backpressure.Throttle] // Nil unless merging is behind.

	tieringFails atomic.Bool // Its latest step to or from the bucket has failed.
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

// writeGate returns the gate, or nil if the tablet takes no writes.
func (h *held) writeGate() *gate {
	if g := h.gate.Load(); g != nil && !g.readOnly {
		return g
	}
	return nil
}

func newHeld(row *catalog.Row, data *tablet.Tablet) *held {
	h := &held{table: row.Table, keys: row.Range, data: data, changing: make(chan struct{}, 1)}
	h.row.Store(row)
	h.clock.Resume(row.Clock)
	h.merging.turn = make(chan struct{}, 1)
	h.merging.changed(row.Contents)
	return h
}

// openGate needs Lane.mu, unless h is not in the layout yet.
func (h *held) openGate() {
	h.gate.Store(&gate{families: sharedFamilies(h.row.Load().Contents.Families)})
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

func compareHeld(a, b *held) int {
	return cmp.Or(cmp.Compare(a.table, b.table), bytes.Compare(a.keys.Start, b.keys.Start))
}

// layout is the lane's tablets by table. It is replaced, never modified.
type layout map[ids.Table]*router

// tablets are of one table, disjoint and in key order.
type tablets []*held

func (l *Lane) tablets(table ids.Table) tablets { return l.layout.Load().of(table).tablets }

var noTablets = newRouter(nil)

func (l layout) of(table ids.Table) *router { return cmp.Or(l[table], noTablets) }

// roundEvery returns the pause between two looks at every tablet. It is longer than
// least if they are many: the looking would otherwise be much of a quiet server's work.
func (l *Lane) roundEvery(least time.Duration) time.Duration {
	const perTablet, longest = 250 * time.Microsecond, time.Second
	tablets := 0
	for _, r := range *l.layout.Load() {
		tablets += len(r.tablets)
	}
	return min(max(least, perTablet*time.Duration(tablets)), longest)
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
	return sort.Search(len(ts), func(i int) bool { return bytes.Compare(ts[i].keys.Start, row) > 0 })
}

// index returns where the tablet that holds row is, or -1.
func (ts tablets) index(row []byte) int {
	if i := ts.startingAfter(row) - 1; i >= 0 && keys.Below(row, ts[i].keys.End) {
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
	i, _ := slices.BinarySearchFunc(ts, end, func(h *held, end []byte) int { return keys.CompareEnds(h.keys.End, end) })
	if i < len(ts) && keys.Below(ts[i].keys.Start, end) {
		return ts[i]
	}
	return nil
}

func (ts tablets) overlapping(r keys.Range) tablets {
	from := ts.startingAfter(r.Start)
	if from > 0 && ts[from-1].keys.Overlaps(r) {
		from--
	}
	to := from
	for to < len(ts) && ts[to].keys.Overlaps(r) {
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
		h.gone, leaving[h] = true, true
		h.data.Close()
		changed[h.table] = nil
	}
	for _, h := range in {
		h.arrived = arrived
		changed[h.table] = append(changed[h.table], h)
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
	l.admission.Freed()
	l.compactDue.Raise()
}

// replace is rearrange for a caller that does not hold l.mu.
func (l *Lane) replace(out, in []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rearrange(out, in)
}

// lock takes the change locks of tablets that are in the order of compareHeld,
// and returns those that have not gone.
func lock(batch []*held) (locked []*held) {
	for _, h := range batch {
		if h.changing <- struct{}{}; h.gone {
			<-h.changing
		} else {
			locked = append(locked, h)
		}
	}
	return locked
}

// tryLock takes the change lock if it is free and the tablet has not gone.
func (h *held) tryLock() bool {
	select {
	case h.changing <- struct{}{}:
		if !h.gone {
			return true
		}
		<-h.changing
	default:
	}
	return false
}

func unlock(batch []*held) {
	for _, h := range batch {
		<-h.changing
	}
}

// lockCurrent locks the tablets that find returns, looking again if some are
// replaced meanwhile.
func lockCurrent(find func() []*held) []*held {
	for {
		found := find()
		slices.SortFunc(found, compareHeld)
		found = slices.Compact(found)
		locked := lock(found)
		if len(locked) == len(found) {
			return locked
		}
		unlock(locked)
	}
}
