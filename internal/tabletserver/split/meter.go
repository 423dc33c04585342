// Package split measures the load on a tablet and, when that is too much, decides
// where to cut it, from a sample of its requests. It does no I/O, and is told the time.
package split

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/top"
)

const (
	// Period is how often the counts of a busy server become rates, and decisions follow them.
	Period = 250 * time.Millisecond
	// smoothing is the weight of the latest Period in a rate.
	smoothing = 0.3
	// loadScale keeps the fractions of a load. Most tablets of a large server have one or two, and their sum decides moves.
	loadScale = 1 << 10
	// ReadLoad is what it costs to begin a read.
	ReadLoad = top.ReadLoad

	// After a split whose load has moved on, the next must wait: four times as long each time.
	maxVainWait   = 15 * time.Minute
	maxVainSplits = 8 // More would make no wait longer.
	// Where load is spreading to new keys, the piece at that edge is weighed for what
	// it will carry when it can next be split and moved: this many samples later.
	// The guess fades by growthFade in each period, as the load itself shows up.
	lookAhead  = 4
	growthFade = 0.85
)

// Meter follows one tablet. The zero value is ready. One goroutine calls EndPeriod,
// Watch and Rates, and any may call the rest.
type Meter struct {
	load              atomic.Int64 // See Load. It is multiplied by loadScale.
	growth            atomic.Int64 // What load is expected to rise by.
	unwritten, unused atomic.Int64 // For how many nanoseconds.

	due, taken atomic.Pointer[decision] // Before and after TakeCuts.
	origin     *decision                // That made this tablet, if it is its first or last piece.

	periods    int
	rates      Rates
	latest     int64   // The load of the last period,
	latestPerS float64 // and the same as a rate.

	// Requests touch only these. They come last, next to what else of a tablet requests touch.
	scanned, writes, bytes, reads atomic.Int64            // In the present period.
	scanLoad                      atomic.Int64            // The load of what has been scanned, and may be again.
	sampler                       atomic.Pointer[sampler] // Only while the tablet is busy.
}

// Rates are smoothed over a few periods.
type Rates struct{ WritesPerS, BytesPerS, ReadsPerS, ReadBytesPerS float64 }

// Work has all of the reads, even those that add nothing to a Load.
func (r Rates) Work() top.Work {
	return top.Work{Writes: r.WritesPerS, Reads: r.ReadsPerS, ReadBytes: r.ReadBytesPerS}
}

// Plus returns the sum of two.
func (r Rates) Plus(o Rates) Rates {
	return Rates{r.WritesPerS + o.WritesPerS, r.BytesPerS + o.BytesPerS, r.ReadsPerS + o.ReadsPerS, r.ReadBytesPerS + o.ReadBytesPerS}
}

// decision is that to split a tablet for its load.
type decision struct {
	cuts   [][]byte
	busy   keys.Range // Where the load was.
	growth [2]int64   // Expected of the first and the last piece.
	vain   int        // Splits in a row that led here, and whose load moved on.
}

// Inherit starts the ith of the n children of a split from what is known of its
// parent. It comes before any other use of m.
func (m *Meter) Inherit(parent *Meter, i, n int) {
	m.load.Store(parent.load.Load() / int64(n))
	if d := parent.taken.Load(); d != nil && (i == 0 || i == n-1) {
		m.origin = d
		m.growth.Store(d.growth[min(i, 1)])
	}
}

// Wrote counts some cells. It may call anyKey for the row of a random one.
func (m *Meter) Wrote(cells, bytes int, anyKey func() []byte) {
	m.writes.Add(int64(cells))
	m.bytes.Add(int64(bytes))
	if s := m.sampler.Load(); s != nil {
		s.observe(int64(cells), anyKey)
	}
}

// Read counts a read that begins at key.
func (m *Meter) Read(key []byte) {
	m.reads.Add(1)
	if s := m.sampler.Load(); s != nil {
		s.observe(ReadLoad, func() []byte { return key })
	}
}

// Scanned counts the bytes that a read has gone through from key on, and returns their load. A read that is
// made only once, such as an export's, has none: it would be over before a split or a move had helped.
func (m *Meter) Scanned(key []byte, bytes int64, once bool) (load int64) {
	m.scanned.Add(bytes)
	if load = bytes / top.BytesPerLoad; load == 0 || once {
		return 0
	}
	m.scanLoad.Add(load)
	if s := m.sampler.Load(); s != nil {
		s.observe(load, func() []byte { return key })
	}
	return load
}

// Load returns the recent load, in cells written a second or what costs as much.
func (m *Meter) Load() int64 { return m.load.Load() / loadScale }

// Expected returns the load to plan for.
func (m *Meter) Expected() float64 {
	return float64(m.load.Load())/loadScale + float64(m.growth.Load())
}

// Rates returns those as of the last EndPeriod.
func (m *Meter) Rates() Rates { return m.rates }

// Unwritten returns how long the tablet has had no write.
func (m *Meter) Unwritten() time.Duration { return time.Duration(m.unwritten.Load()) }

// Unused returns how long it has had neither a write nor a read.
func (m *Meter) Unused() time.Duration { return time.Duration(m.unused.Load()) }

// EndPeriod turns the counts since the last call into rates.
func (m *Meter) EndPeriod(elapsed time.Duration) {
	writes, reads := m.writes.Swap(0), m.reads.Swap(0)
	m.latest = writes + ReadLoad*reads + m.scanLoad.Swap(0)
	weight := min(smoothing*elapsed.Seconds()/Period.Seconds(), 1)
	if m.periods++; m.periods <= 2 {
		weight = 1 // There is no past, and the tablet was here for only part of the first.
	}
	smooth := func(rate *float64, count int64) { *rate += weight * (float64(count)/elapsed.Seconds() - *rate) }
	smooth(&m.rates.WritesPerS, writes)
	smooth(&m.rates.BytesPerS, m.bytes.Swap(0))
	smooth(&m.rates.ReadsPerS, reads)
	smooth(&m.rates.ReadBytesPerS, m.scanned.Swap(0))
	if m.periods > 1 {
		load := float64(m.load.Load())
		smooth(&load, m.latest*loadScale)
		m.load.Store(int64(load))
	}
	m.growth.Store(int64(growthFade * float64(m.growth.Load())))
	if m.unwritten.Add(int64(elapsed)); writes > 0 {
		m.unwritten.Store(0)
	}
	if m.unused.Add(int64(elapsed)); writes+reads > 0 {
		m.unused.Store(0)
	}
	m.latestPerS = float64(m.latest) / elapsed.Seconds()
}

// Watch follows EndPeriod. It samples the keys of a tablet whose load is over piece, and
// once that is twice as much, finds cuts for TakeCuts. If there are none, the note tells
// a person why. Judging says that the tablet has just become too busy, and the
// sample is not yet complete.
func (m *Meter) Watch(tablet keys.Range, piece float64) (judging bool, note string) {
	load := float64(m.Load())
	var earlier, later [][]byte
	switch s := m.sampler.Load(); {
	case max(load, m.latestPerS) <= piece:
		m.sampler.Store(nil)
	case s == nil:
		m.sampler.Store(newSampler(m.latest))
	default:
		earlier, later = s.endPeriod(m.latest)
	}
	switch {
	case load <= 2*piece:
		return false, ""
	case later == nil:
		return m.origin == nil, ""
	}
	obstacle, near := m.decide(tablet, earlier, later, int(load/piece+1))
	switch {
	case load > 2*(m.rates.WritesPerS+ReadLoad*m.rates.ReadsPerS): // Long reads are sampled only where they begin, which says little of their keys.
	case obstacle == hotRow:
		note = fmt.Sprintf("row %s gets most of a tablet's load of %.0f a second, and a row cannot be split: "+
			"other tablets are moved out of its way; spread its traffic over several rows", keys.Quote(near), load)
	case obstacle == movingEdge:
		note = fmt.Sprintf("a load of %.0f a second falls on keys that keep moving on, now near %s, so splitting would not help: "+
			"other tablets are moved out of its way; begin the keys with something other than a time or a counter", load, keys.Quote(near))
	}
	return false, note
}

// decide makes a decision due, or returns the obstacle and a key near it.
func (m *Meter) decide(tablet keys.Range, earlier, later [][]byte, pieces int) (_ obstacle, near []byte) {
	cuts, obstacle, near := findCuts(earlier, later, pieces)
	// A reverse scan is sampled at its end, which may be the tablet's.
	cuts = slices.DeleteFunc(cuts, func(cut []byte) bool { return !tablet.Contains(cut) || slices.Equal(cut, tablet.Start) })
	if len(cuts) == 0 {
		return obstacle, near
	}
	d := &decision{cuts: cuts, busy: keys.Range{Start: later[0], End: keys.After(later[len(later)-1])}}
	// Keys can move on too slowly for two samples to show it. The load has then left
	// all the keys that the last split divided.
	if m.origin != nil && !slices.ContainsFunc(later, m.origin.busy.Contains) {
		d.vain = min(m.origin.vain+1, maxVainSplits)
		if time.Duration(m.periods)*Period < min(time.Second<<(2*d.vain), maxVainWait) {
			return movingEdge, cuts[len(cuts)/2]
		}
	}
	below, above := outgrowth(earlier, later)
	load := float64(m.Load())
	d.growth = [2]int64{int64(lookAhead * below * load), int64(lookAhead * above * load)}
	m.due.Store(d)
	return noObstacle, nil
}

// TakeCuts returns the keys at which the tablet should be split for its load, if Watch
// has found any since the last call.
func (m *Meter) TakeCuts() [][]byte {
	d := m.due.Swap(nil)
	if d == nil {
		return nil
	}
	m.taken.Store(d)
	return d.cuts
}
