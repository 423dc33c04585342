package transfer

import (
	"bytes"
	"cmp"

	"github.com/terntables/tern"
)

// extent bounds the cells that one of several files has written, so that a later run can tell whether an earlier file may have replaced some.
type extent struct {
	First []byte         `json:"first,omitempty"` // The least key, or nil if there is none.
	Last  []byte         `json:"last,omitempty"`
	From  tern.Timestamp `json:"from,omitzero"`
	Until tern.Timestamp `json:"until,omitzero"`
	// Chosen says that the import chose some timestamps. To write the file again gives those cells a second version.
	Chosen bool `json:"chosen,omitzero"`
	// Reserved is the latest run that reserved any of those.
	Reserved int `json:"reserved,omitzero"`
	// Earliest is the first that reserved any for the file's present text. With a spare, that is before the run which began to write.
	Earliest int `json:"earliest,omitzero"`
	// Listed is the run from which on all that it has written is in its list of cells. It is zero if Tern 0.2.0 wrote the last.
	Listed int `json:"listed,omitzero"`
}

// add takes the good lines. It changes no bytes that a copy of x has.
func (x *extent) add(e *entries) {
	for l := range e.good {
		x.Chosen = x.Chosen || len(l.unstamped) > 0
		if x.First == nil || bytes.Compare(l.key, x.First) < 0 {
			x.First = l.key
		}
		if bytes.Compare(l.key, x.Last) > 0 {
			x.Last = l.key
		}
		for _, p := range l.prints {
			if x.Until == 0 || p.timestamp < x.From {
				x.From = p.timestamp
			}
			x.Until = max(x.Until, p.timestamp+1)
		}
	}
	x.First, x.Last = bytes.Clone(x.First), bytes.Clone(x.Last)
}

// noteReservation is told of the run whose timestamps the file is about to use.
func (x *extent) noteReservation(run int) {
	x.Reserved, x.Earliest = max(x.Reserved, run), cmp.Or(x.Earliest, run)
}

// trace is what a file has written, and the number of the last run that wrote any of it.
type trace struct {
	extent
	run   int
	cells string // The name of its list of cells.
	// isBlocked says that it cannot be written again after a drop, and that the user is told to import it by itself.
	isBlocked bool
}

// isListedAfter reports whether the file's list has all that it has written after some run.
func (x *trace) isListedAfter(run int) bool { return x.Listed > 0 && x.Listed <= run+1 }

// outranks reports whether a file may have replaced or hidden the cells of a later one, which wins up to some runs.
func (x *trace) outranks(y *extent, after cellRuns) bool {
	newer := x.run > after.written && y.Chosen && x.Reserved > after.reserved
	sameTimes := x.run > after.written && x.From < y.Until && y.From < x.Until
	return (newer || sameTimes) && bytes.Compare(x.First, y.Last) <= 0 && bytes.Compare(y.First, x.Last) <= 0
}
