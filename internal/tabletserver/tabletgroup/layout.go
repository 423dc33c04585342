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

// tabletState is a tablet whose catalog row names this group's owner.
type tabletState struct {
	maintenance.Tablet

	// gate is nil while the tablet takes neither writes nor reads. It is set
	// under the commit lock, to a new pointer each time, so a request that finds the same
	// gate twice knows that nothing has happened to the tablet in between.
	gate      atomic.Pointer[gate]
	rewinding atomic.Bool // isBelowFloor has begun a rewind, which has not finished.
	// leaving is set while the gate is shut for a commit.
	leaving atomic.Pointer[leaving]
	// logged is the last of its rows that the group's log was given, at loggedAt. Both are set under the commit lock.
	logged   atomic.Pointer[catalog.Row]
	loggedAt ids.Position
	// loggedStamp is the latest timestamp that a record of this group has carried, under the commit lock. A refused write raises only Clock.
	loggedStamp int64
	// arrived is from late.Guard.Arrive: since then no other server has had any of its keys, and no drop
	// has begun but recentDrops. Both are guarded by the commit lock.
	arrived     uint64
	recentDrops []recentDrop // Oldest first.
	// written is a late.Guard.Elapsed after which none of its rows has been written, or zero if that is not known.
	// Writes to the rows in blocked are refused. Both are guarded by the commit lock.
	written time.Duration
	blocked *blockedRange

	// Writes touch nothing below: see prefetch.

	// No drop is committed before cooldownEnds, and those that come meanwhile wait. Both are guarded by the commit lock.
	cooldownEnds time.Time
	waitingDrops []*waitingDrop
	drops        dropHistory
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
	families  schema.Families
	version   uint64        // Of the table, unless it is readOnly.
	stream    ids.Stream    // The same.
	maxFuture int64         // The same, in microseconds.
	access    schema.Access // The same.
	readOnly  bool
	// floor is nil until the first write. It depends on the tablet's age limits, and so lasts no longer than the gate.
	floor atomic.Pointer[floor]
}

// prefetch starts to fetch what a write touches of the tablet: from the meter's counts to blocked.
func (tab *tabletState) prefetch() {
	const meterCountBytes = 32
	from := unsafe.Offsetof(tab.Clock) - meterCountBytes
	prefetch.ForWrite(prefetch.Of(tab)+prefetch.Address(from), unsafe.Offsetof(tab.cooldownEnds)-from)
}

// writeGate returns the gate, or nil if the tablet takes no writes.
func (tab *tabletState) writeGate() *gate {
	if g := tab.gate.Load(); g != nil && !g.readOnly {
		return g
	}
	return nil
}

func newTabletState(row *catalog.Row, data *tablet.Tablet) *tabletState {
	tab := new(tabletState)
	tab.Init(row, data)
	return tab
}

// stored returns the tablets as maintenance knows them.
func stored(batch []*tabletState) []*maintenance.Tablet {
	ts := make([]*maintenance.Tablet, len(batch))
	for i, tab := range batch {
		ts[i] = &tab.Tablet
	}
	return ts
}

// stateOf is the inverse of stored, for a locked tablet that has not gone.
func (tg *Group) stateOf(t *maintenance.Tablet) *tabletState {
	return tg.tablets(t.Table).holding(t.Keys.Start)
}

// statesOf leaves out the tablets that have gone.
func (tg *Group) statesOf(ts []*maintenance.Tablet) (batch []*tabletState) {
	for _, t := range ts {
		if !t.Gone {
			batch = append(batch, tg.stateOf(t))
		}
	}
	return batch
}

func compareTablets(a, b *tabletState) int { return maintenance.Compare(&a.Tablet, &b.Tablet) }

// openGate needs the commit lock, unless tab is not in the layout yet.
func (tab *tabletState) openGate() {
	row := tab.Row()
	tab.gate.Store(&gate{
		families: sharedFamilies(row.Contents.Families), version: row.Schema, stream: row.StreamID(), maxFuture: row.Contents.MaxFuture, access: row.Access,
	})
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

// layout is the group's tablets by table. It is replaced, never modified.
type layout map[ids.Table]*router

// tablets are of one table, disjoint and in key order.
type tablets []*tabletState

func (tg *Group) tablets(table ids.Table) tablets { return tg.layout.Load().of(table).tablets }

var noTablets = newRouter(nil)

func (l layout) of(table ids.Table) *router { return cmp.Or(l[table], noTablets) }

func (l layout) count() (tablets int) {
	for _, r := range l {
		tablets += len(r.tablets)
	}
	return tablets
}

// tabletsPerStint take a few hundred microseconds to look at, mostly in cache misses.
const tabletsPerStint = 128

func (tg *Group) all() iter.Seq[*tabletState] { return tg.allOf(tg.layout.Load()) }

// allOf gives way to requests now and then, so the caller must hold no mutex.
func (tg *Group) allOf(l *layout) iter.Seq[*tabletState] {
	return func(yield func(*tabletState) bool) {
		n := 0
		for _, r := range *l {
			for _, tab := range r.tablets {
				if n++; n%tabletsPerStint == 0 {
					tg.Scheduler.GiveWay()
				}
				if !yield(tab) {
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
func (ts tablets) holding(row []byte) *tabletState {
	if i := ts.index(row); i >= 0 {
		return ts[i]
	}
	return nil
}

// holdingJustBelow returns the tablet that holds the last keys before a range's end, or nil.
func (ts tablets) holdingJustBelow(end []byte) *tabletState {
	i, _ := slices.BinarySearchFunc(ts, end, func(tab *tabletState, end []byte) int { return keys.CompareEnds(tab.Keys.End, end) })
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
// holds the commit lock, and the change locks of those that go.
func (tg *Group) rearrange(out, in []*tabletState) {
	next := maps.Clone(*tg.layout.Load())
	changed := map[ids.Table]tablets{}
	leaving := map[*tabletState]bool{}
	var arrived uint64 // Tablets that replace others have no keys but theirs.
	if len(out) == 0 && len(in) > 0 {
		arrived = tg.Late.Arrive()
	}
	for _, tab := range out {
		arrived = max(arrived, tab.lastArrival())
		tab.gate.Store(nil)
		tab.Gone, leaving[tab] = true, true
		tab.Data.Close()
		changed[tab.Table] = nil
	}
	for _, tab := range in {
		tab.arrived = arrived
		tg.takeCounter(tab.Row())
		changed[tab.Table] = append(changed[tab.Table], tab)
	}
	for table, ts := range changed {
		ts = slices.DeleteFunc(inserted(next.of(table).tablets, ts), func(tab *tabletState) bool { return leaving[tab] })
		next[table] = newRouter(ts)
		if len(ts) == 0 {
			delete(next, table)
		}
	}
	tg.layout.Store(&next)
	tg.maintenance.Arrived(stored(in))
	tg.rearranged.Raise()
	tg.keeper.rowsDue.Raise()
	tg.changed()
	tg.maintenance.Changed()
}

// inserted returns a new sorted list, and sorts more. Writes wait meanwhile, and a recovery adds to thousands of tablets many times over.
func inserted(sorted, more tablets) tablets {
	slices.SortFunc(more, compareTablets)
	all := make(tablets, 0, len(sorted)+len(more))
	for _, tab := range more {
		before, _ := slices.BinarySearchFunc(sorted, tab, compareTablets)
		all, sorted = append(append(all, sorted[:before]...), tab), sorted[before:]
	}
	return append(all, sorted...)
}

// replace is rearrange for a caller that does not hold the commit lock.
func (tg *Group) replace(out, in []*tabletState) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	tg.rearrange(out, in)
}

func unlock(batch []*tabletState) {
	for _, tab := range batch {
		tab.Unlock()
	}
}
