package commit

import (
	"container/heap"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
)

// stepsAtOnce bounds the work of one hold of inFlight.mu, to about a millisecond. A step looks at one flight, cancellation or cell.
const stepsAtOnce = 2048

// indexEvery is how often given-up flights are indexed though nobody reads. The first read after a long stall of the log would otherwise wait for them all.
const indexEvery = 250 * time.Millisecond

// flight is a change with terms that can no longer be refused, and is not known to be durable: a record or a drop of rows.
type flight struct {
	table    ids.Table
	validity *late.Validity
	shares   Shares // Unless it is nil, it takes the place of validity.

	position ids.Position // Of a record that has been appended.
	cells    *block.Block
	indexed  int // How many of the cells are in inFlight.rows.

	drop *droppedRange // Unless it is nil, it takes the place of position and cells.

	// ends is the late.Guard.Elapsed before which its callers still wait, unless they cancel it. It is zero once one has given up.
	ends time.Duration

	// One more than its index in inFlight.byEnd and inFlight.unnamed, or zero.
	inHeap, inUnnamed int
	names             []late.Name // Under which it is in inFlight.byName.
}

func (f *flight) hasTerms() bool { return f.validity != nil || f.shares != nil }

// terms yields those of each attempt in the flight.
func (f *flight) terms(yield func(late.Validity) bool) {
	if f.shares == nil {
		yield(*f.validity)
		return
	}
	for i := range f.shares.Len() {
		if share, _ := f.shares.Share(i); share != nil && !yield(share.Validity()) {
			return
		}
	}
}

// inFlight knows which flights have been given up. A flight that becomes durable in time only enters byEnd and unnamed, and leaves them.
// Any other work is done once for each flight, when a read first needs it or within indexEvery.
type inFlight struct {
	guard *late.Guard
	log   Log

	mu sync.Mutex // Guards the fields below, and the flights. A flight's cells and terms are read only under it, and only if it is not durable.

	// placing is the record whose terms are being checked, or that has passed the check and has no position yet.
	placing      *flight
	placingSince uint64 // The guard's count of cancellations before the check.
	placements   uint64 // Counts the records that have ceased to be placing, each of which signals placed.
	placed       sync.Cond

	// byEnd has each flight until it is durable or all its rows are in rows or drops.
	byEnd   flightHeap
	ofTable map[ids.Table]int // Counts those.
	// Each flight of byEnd is in unnamed or byName. It moves when the guard has counted more cancellations than unnamedSince.
	unnamed      []*flight
	unnamedSince uint64
	byName       map[late.Name]map[*flight]struct{}
	cancelled    late.CancelFeed // Zero while byName is empty.

	// These have the rows of the flights that were given up.
	rows  rowIndex
	drops map[ids.Table][]droppedRange // Disjoint, and in key order.

	timer *time.Timer // Calls tick. Nil before the first flight.
	armed bool        // It is while byEnd has any.

	caughtUp chan struct{} // Nil unless a goroutine is doing the steps that were too many for a read. It closes this.
	steps    int           // How many have ever been done.
}

// droppedRange has rows of the drops that share one commit.
type droppedRange struct {
	keys.Range
	ended chan struct{}
}

func (in *inFlight) init(guard *late.Guard, log Log) {
	in.guard, in.log, in.placed.L = guard, log, &in.mu
	in.ofTable = map[ids.Table]int{}
	in.byName, in.drops = map[late.Name]map[*flight]struct{}{}, map[ids.Table][]droppedRange{}
}

// beginPlacing comes before the check of a record's terms. They may run out between that check and the record's append.
func (in *inFlight) beginPlacing(f *flight) {
	if !f.hasTerms() {
		return
	}
	f.ends = math.MaxInt64
	for t := range f.terms {
		f.ends = min(f.ends, t.EarliestEnd())
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.placing, in.placingSince = f, in.guard.Cancellations()
}

// endPlacing is given the record's position, or zero if it was refused.
func (in *inFlight) endPlacing(f *flight, position ids.Position) {
	f.position = position
	if !f.hasTerms() {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.placing = nil
	in.placements++
	in.placed.Broadcast()
	if position == 0 {
		return
	}
	// Records whose calls ended early go faster than they come, also if nobody reads.
	durable := in.log.Durable()
	for i := 0; i < 2 && len(in.byEnd) > 0 && in.byEnd[0].durableAt(durable); i++ {
		in.remove(in.byEnd[0])
	}
	in.rows.forget(durable)
	in.add(f, in.placingSince)
}

// awaitPlacing waits for the record that is being placed, if it may have been given up. It needs in.mu, which it may release.
func (in *inFlight) awaitPlacing() {
	if f := in.placing; f == nil || in.guard.Elapsed() < f.ends && in.guard.Cancellations() == in.placingSince {
		return
	}
	for before := in.placements; in.placements == before; {
		in.placed.Wait()
	}
}

func (f *flight) durableAt(durable ids.Position) bool { return f.drop == nil && f.position <= durable }

func (in *inFlight) release(f *flight) bool {
	if f.position > in.log.Durable() {
		return false
	}
	if f.position != 0 && f.hasTerms() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.remove(f)
	}
	return true
}

// add is given the guard's count of cancellations from before the flight's terms were checked. It needs in.mu.
func (in *inFlight) add(f *flight, cancellations uint64) {
	heap.Push(&in.byEnd, f)
	in.ofTable[f.table]++
	in.arm()
	if len(in.unnamed) == 0 || cancellations < in.unnamedSince {
		in.unnamedSince = cancellations
	}
	in.unnamed = append(in.unnamed, f)
	f.inUnnamed = len(in.unnamed)
}

// remove may be called more than once. It needs in.mu.
func (in *inFlight) remove(f *flight) {
	if f.inHeap != 0 {
		heap.Remove(&in.byEnd, f.inHeap-1)
		if in.ofTable[f.table]--; in.ofTable[f.table] == 0 {
			delete(in.ofTable, f.table)
		}
	}
	in.leaveUnnamed(f)
	for _, name := range f.names {
		if delete(in.byName[name], f); len(in.byName[name]) == 0 {
			delete(in.byName, name)
		}
	}
	if f.names = nil; len(in.byName) == 0 {
		in.cancelled = late.CancelFeed{}
	}
}

func (in *inFlight) leaveUnnamed(f *flight) {
	if f.inUnnamed == 0 {
		return
	}
	n := len(in.unnamed) - 1
	last := in.unnamed[n]
	in.unnamed[f.inUnnamed-1], last.inUnnamed = last, f.inUnnamed
	in.unnamed[n], f.inUnnamed = nil, 0
	in.unnamed = in.unnamed[:n]
}

// advance indexes the flights that have been given up. It reports false if stepsAtOnce were not enough. It needs in.mu.
func (in *inFlight) advance() bool {
	durable := in.log.Durable()
	if in.rows.forget(durable); len(in.byEnd) == 0 {
		return true
	}
	now, cancellations := in.guard.Elapsed(), in.guard.Cancellations()
	for limit := in.steps + stepsAtOnce; in.steps < limit; in.steps++ {
		if name, found := in.cancelled.Next(); found {
			for f := range in.byName[name] {
				in.setEnd(f, 0)
				in.steps++
			}
		} else if len(in.unnamed) > 0 && cancellations > in.unnamedSince {
			in.name(in.unnamed[len(in.unnamed)-1], durable)
		} else if len(in.byEnd) > 0 && in.byEnd[0].ends <= now {
			in.indexDue(in.byEnd[0], durable)
		} else {
			return true
		}
	}
	return false
}

// index is advance, with a goroutine for the steps that are left. It needs in.mu.
func (in *inFlight) index() {
	if in.caughtUp == nil && !in.advance() {
		in.caughtUp = make(chan struct{})
		go in.catchUp()
	}
}

// arm needs in.mu.
func (in *inFlight) arm() {
	if in.timer == nil {
		in.timer = time.AfterFunc(indexEvery, in.tick)
	} else if !in.armed {
		in.timer.Reset(indexEvery)
	}
	in.armed = true
}

func (in *inFlight) tick() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.armed = false
	if in.index(); len(in.byEnd) > 0 {
		in.arm()
	}
}

// catchUp does the steps that advance has left, and lets commits in between.
func (in *inFlight) catchUp() {
	for done := false; !done; {
		in.mu.Lock()
		if done = in.advance(); done {
			close(in.caughtUp)
			in.caughtUp = nil
		}
		in.mu.Unlock()
	}
}

// name moves a flight to byName, where later cancellations find it. It asks the guard about earlier ones.
func (in *inFlight) name(f *flight, durable ids.Position) {
	if f.durableAt(durable) {
		in.remove(f)
		return
	}
	in.leaveUnnamed(f)
	if len(in.byName) == 0 {
		in.cancelled = in.guard.CancelFeed()
	}
	for t := range f.terms {
		if in.byName[t.Name] == nil {
			in.byName[t.Name] = map[*flight]struct{}{}
		}
		in.byName[t.Name][f] = struct{}{}
		f.names = append(f.names, t.Name)
	}
	in.review(f)
}

// review asks the guard when a flight ends. A flight that has been given up stays so.
func (in *inFlight) review(f *flight) {
	if f.ends == 0 {
		return
	}
	ends := time.Duration(math.MaxInt64)
	for t := range f.terms {
		ends = min(ends, in.guard.End(&t))
		in.steps++
	}
	in.setEnd(f, ends)
}

func (in *inFlight) setEnd(f *flight, ends time.Duration) {
	f.ends = ends
	heap.Fix(&in.byEnd, f.inHeap-1)
}

// indexDue does one step for a flight whose end has come, unless it has been renewed.
func (in *inFlight) indexDue(f *flight, durable ids.Position) {
	switch {
	case f.durableAt(durable):
		in.remove(f)
	case f.ends != 0:
		in.review(f)
	case f.drop != nil:
		in.indexDrop(f.table, *f.drop)
		in.remove(f)
	case f.indexed < f.cells.Len():
		in.rows.add(f.table, f.cells.Row(f.indexed), f.position, durable)
		f.indexed++
	default:
		in.remove(f)
	}
}

// indexDrop merges a range with those that it overlaps. They are of the same tablet, and so of the same commit.
func (in *inFlight) indexDrop(table ids.Table, d droppedRange) {
	from, to := overlapping(in.drops[table], d.Range)
	if ranges := in.drops[table]; from < to {
		d.Range = keys.NewSet(d.Range, ranges[from].Range, ranges[to-1].Range)[0]
	}
	in.drops[table] = slices.Replace(in.drops[table], from, to, d)
}

// flightHeap has the flight that ends first on top.
type flightHeap []*flight

func (h *flightHeap) Len() int           { return len(*h) }
func (h *flightHeap) Less(i, j int) bool { return (*h)[i].ends < (*h)[j].ends }

func (h *flightHeap) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].inHeap, s[j].inHeap = i+1, j+1
}

func (h *flightHeap) Push(x any) {
	f := x.(*flight)
	*h = append(*h, f)
	f.inHeap = len(*h)
}

func (h *flightHeap) Pop() any {
	s := *h
	f := s[len(s)-1]
	s[len(s)-1], f.inHeap = nil, 0
	*h = s[:len(s)-1]
	return f
}
