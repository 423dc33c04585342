package memtable

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// end is a range from a late row on, with short runs that have all its unpacked cells.
type end struct {
	rows keys.Range
	runs [][]entry
}

// runsWith returns runs that have the sorted entries of r, and whether they have those of the tail too.
func (s *Snapshot) runsWith(r keys.Range) (_ [][]entry, all bool) {
	for i := range s.ends {
		if s.ends[i].rows.Equal(r) {
			return s.ends[i].runs, true
		}
	}
	return s.runs, false
}

// LateRows looks for a row near the end of each range for which rows has none yet, and puts it there. It
// may be one that is deleted. The rows are valid until the snapshot is closed, and scans from them on are quick.
func (s *Snapshot) LateRows(ranges []keys.Range, rows [][]byte, o sstable.ScanOptions) {
	s.findTails(len(ranges))
	runs := append(append(make([][]entry, 0, 4*fanIn), s.runs...), s.tailNear(ranges))
	scratch := searchLists.Get().(*[]search)
	searches := s.searchAll((*scratch)[:0], runs, ranges)
	defer func() {
		clear(searches)
		*scratch = searches
		searchLists.Put(scratch)
	}()
	short := make([][]entry, 0, 2*len(ranges))
	s.ends = make([]end, 0, len(ranges))
	for i, r := range ranges {
		found := searches[i*len(runs):][:len(runs)]
		if last := s.lastOf(found); rows[i] == nil && last != nil && r.Contains(s.row(last.address())) {
			rows[i] = s.row(last.address())
		}
		for _, run := range slices.Backward(s.packed) {
			if rows[i] == nil && !run.Excludes(r) {
				rows[i] = block.FirstRow(run.Scan(r, o))
			}
		}
		if rows[i] == nil {
			continue
		}
		start := s.entry(rows[i], 0)
		short = short[len(short):]
		for j := range found {
			if run := found[j].from(&start); len(run) > 0 {
				short = append(short, run)
			}
		}
		s.ends = append(s.ends, end{keys.Range{Start: rows[i], End: r.End}, short})
	}
}

func (s *Snapshot) endOf(r keys.Range) entry {
	if len(r.End) == 0 {
		return entry{hi: math.MaxUint64, lo: math.MaxUint64}
	}
	return s.entry(r.End, 0)
}

// tailNear returns a run of the tail's entries that lie in the ranges, and of some that lie near them. It looks
// at each entry once: their first words are cut into slots, and those that a range reaches are marked.
func (s *Snapshot) tailNear(ranges []keys.Range) []entry {
	const slotBits = 10
	least, most := uint64(math.MaxUint64), uint64(0)
	for _, r := range ranges {
		least, most = min(least, s.entry(r.Start, 0).hi), max(most, s.endOf(r).hi)
	}
	var marked [1<<slotBits + 1]bool // The last is for all that lie outside.
	shift := uint(max(bits.Len64(most-least)-slotBits, 0)) & 63
	for _, r := range ranges {
		for slot, last := (s.entry(r.Start, 0).hi-least)>>shift, (s.endOf(r).hi-least)>>shift; slot <= last; slot++ {
			marked[slot] = true
		}
	}
	list := make([]entry, 0, 256)
	for i := range s.tail {
		if e := &s.tail[i]; marked[min((e.hi-least)>>shift, 1<<slotBits)] && e.address() < s.limit {
			list = append(list, *e)
		}
	}
	return s.sorted(append([]entry(nil), list...)) // The list itself then stays on the stack.
}

// search looks for where a range ends in a run.
type search struct {
	run []entry
	end entry
	// The first at entries are before the end, and so may be the next doubtful ones.
	at, doubtful int
}

// from is for a search that has ended. It returns the entries from a start to the end, and perhaps some before them.
func (q *search) from(start *entry) []entry {
	for n := 0; n < q.at; n = 4*n + 1 {
		if below(&q.run[q.at-n-1], start) {
			return q.run[q.at-n : q.at]
		}
	}
	return q.run[:q.at]
}

var searchLists = sync.Pool{New: func() any { return new([]search) }}

// searchAll fills an empty list with the searches of each range in each run, ended.
//
// Nearly every step of a binary search in a long run misses the processor's cache. So all the
// searches take each step together, and their misses overlap.
func (s *Snapshot) searchAll(searches []search, runs [][]entry, ranges []keys.Range) []search {
	for _, r := range ranges {
		end := s.endOf(r)
		for _, run := range runs {
			searches = append(searches, search{run: run, end: end, doubtful: len(run)})
		}
	}
	for busy := true; busy; {
		busy = false
		for i := range searches {
			if q := &searches[i]; q.doubtful > 0 {
				half := q.doubtful / 2
				q.at += (q.doubtful - half) * int(borrow(&q.run[q.at+half], &q.end))
				q.doubtful, busy = half, true
				prefetch.Line(prefetch.End(q.run, q.at+half/2))
			}
		}
	}
	for i := range searches {
		if q, key := &searches[i], ranges[i/len(runs)].End; len(key) == 0 {
			q.at = len(q.run)
		} else if q.at < len(q.run) && tied(&q.run[q.at], &q.end) { // Only the rows themselves can tell.
			q.at += s.search(q.run[q.at:], key)
		}
	}
	for found := range slices.Chunk(searches, len(runs)) {
		if last := s.lastOf(found); last != nil {
			s.prefetch([]entry{*last})
		}
	}
	return searches
}

// lastOf returns the entry with the greatest inline key, of those at which searches have ended and that the snapshot sees. It may be nil.
func (s *Snapshot) lastOf(searches []search) (last *entry) {
	for i := range searches {
		if q := &searches[i]; q.at > 0 {
			if e := &q.run[q.at-1]; e.address() < s.limit && (last == nil || !below(e, last)) {
				last = e
			}
		}
	}
	return last
}

// tailFinders counts the goroutines of findTails, in the whole process.
var tailFinders atomic.Int32

const maxTailFinders = 2

// findTails counts some searches, and has tails found for the packed runs that are due. The reader does not wait for that.
func (s *Snapshot) findTails(searches int) {
	var due []*sstable.Resident
	for _, run := range s.packed {
		if run.TailsDue(searches) {
			due = append(due, run)
		}
	}
	if len(due) == 0 || tailFinders.Load() >= maxTailFinders {
		return
	}
	tailFinders.Add(1)
	go func() {
		defer tailFinders.Add(-1)
		for _, run := range due {
			run.FindTails()
		}
	}()
}
