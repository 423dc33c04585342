package memtable

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// end is a range from a late row on, with the only runs that have any of it.
type end struct {
	rows keys.Range
	runs [][]entry
}

// runsWith returns at least those runs that have some of r.
func (s *Snapshot) runsWith(r keys.Range) [][]entry {
	for i := range s.ends {
		if s.ends[i].rows.Equal(r) {
			return s.ends[i].runs
		}
	}
	return s.runs
}

// LateRows looks for a row near the end of each range for which rows has none yet, and puts it there. It
// may be one that is deleted. The rows are valid until the snapshot is closed, and scans from them on are quick.
func (s *Snapshot) LateRows(ranges []keys.Range, rows [][]byte, o sstable.ScanOptions) {
	s.findTails(len(ranges))
	searches := s.searchAll(ranges)
	runs := make([][]entry, 0, 2*len(ranges))
	s.ends = make([]end, 0, len(ranges))
	for i, r := range ranges {
		if rows[i] != nil {
			continue
		}
		found := searches[i*len(s.runs):][:len(s.runs)]
		if last := s.lastOf(found); last != nil && r.Contains(s.row(last.address())) {
			rows[i], runs = s.row(last.address()), runs[len(runs):]
			for j := range found {
				if e := found[j].result(); e != nil && !below(e, last) {
					runs = append(runs, s.runs[j])
				}
			}
			s.ends = append(s.ends, end{keys.Range{Start: rows[i], End: r.End}, runs})
		} else if tail := s.sortedTail(nil, r); len(tail) > 0 {
			rows[i] = s.row(tail[len(tail)-1].address())
		}
		for _, run := range slices.Backward(s.packed) {
			if rows[i] == nil && !run.Excludes(r) {
				rows[i] = block.FirstRow(run.Scan(r, o))
			}
		}
	}
}

// search looks in one run for the last entry before the end of a range.
type search struct {
	left []entry // That entry, if there is one, is among these.
	end  entry
}

// result is for a search that has ended. It is nil if there is no such entry.
func (q *search) result() *entry {
	if len(q.left) == 0 {
		return nil
	}
	return &q.left[0]
}

// searchAll returns the searches of each range in each run, ended.
//
// Nearly every step of a binary search in a long run misses the processor's cache. So all the
// searches take each step together, and their misses overlap.
func (s *Snapshot) searchAll(ranges []keys.Range) []search {
	searches := make([]search, 0, len(ranges)*len(s.runs))
	for _, r := range ranges {
		end := s.entry(r.End, 0)
		if len(r.End) == 0 {
			end = entry{hi: math.MaxUint64, lo: math.MaxUint64}
		}
		for _, run := range s.runs {
			searches = append(searches, search{run, end})
		}
	}
	for busy := true; busy; {
		busy = false
		for i := range searches {
			if q := &searches[i]; len(q.left) > 1 {
				half := len(q.left) / 2
				from := half * int(1-borrow(&q.end, &q.left[half]))
				q.left, busy = q.left[from:from+len(q.left)-half], true
				prefetch.Line(prefetch.Of(&q.left[len(q.left)/2]))
			}
		}
	}
	for i := range searches {
		switch q, run, key := &searches[i], s.runs[i%len(s.runs)], ranges[i/len(s.runs)].End; {
		case len(run) == 0 || len(key) == 0 || below(&q.left[0], &q.end):
		case tied(&q.left[0], &q.end): // Only the rows themselves can tell.
			n := s.search(run, key)
			q.left = run[max(n-1, 0):n]
		default:
			q.left = nil
		}
	}
	for found := range slices.Chunk(searches, max(len(s.runs), 1)) {
		if last := s.lastOf(found); last != nil {
			s.prefetch([]entry{*last})
		}
	}
	return searches
}

// lastOf returns the result with the greatest inline key, of those that the snapshot sees, or nil.
func (s *Snapshot) lastOf(searches []search) (last *entry) {
	for i := range searches {
		if e := searches[i].result(); e != nil && e.address() < s.limit && (last == nil || !below(e, last)) {
			last = e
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
