package sstable

import (
	"io"

	"github.com/terntables/tern/internal/model/keys"
)

// A Resident is written without tails, since most are never the better for them. Searches for last rows are: each would open
// a block of every Resident in vain. rowsPerSearch makes tails due once searches have wasted a few per cent of what those cost to find.
const rowsPerSearch = 4096

// TailsDue counts some searches for last rows, and reports whether FindTails is now worth calling.
func (r *Resident) TailsDue(searches int) bool {
	return r.tails.Load() == nil && r.searches.Add(int64(searches))*rowsPerSearch >= r.Rows
}

// FindTails reads every key, so that Excludes can say more. Only the first call does anything.
func (r *Resident) FindTails() {
	if !r.tails.CompareAndSwap(nil, new(tails)) {
		return
	}
	var builder tailsBuilder
	var last []byte
	cells := r.Scan(keys.Range{}, ScanOptions{})
	defer cells.Close()
	for {
		s, err := cells.Next()
		if err == io.EOF { // A wrapped EOF is a failure, not the end.
			r.tails.Store(new(builder.finish(last)))
			return
		} else if err != nil { // Scans will report it.
			return
		}
		previous := last
		for i := s.From; i < s.To; i = s.SkipRow(i, previous) {
			row := s.Block.Row(i)
			if shared := keys.Shared(row, previous); shared < len(row) {
				builder.add(row, previous, shared)
			}
			previous = row
		}
		last = append(last[:0], previous...)
	}
}

// Excludes reports whether the section is known to have none of the rows.
func (r *Resident) Excludes(rows keys.Range) bool {
	if t := r.tails.Load(); t != nil && t.exclude(rows) {
		return true
	}
	return !r.Range.Overlaps(rows)
}
