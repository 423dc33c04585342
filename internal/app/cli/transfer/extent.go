package transfer

import (
	"bytes"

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

// trace is what a file has written, and the number of the last run that wrote any of it.
type trace struct {
	extent
	run   int
	cells string // The name of its list of cells.
}

// isListedAfter reports whether the file's list has all that it has written after some run.
func (x *trace) isListedAfter(run int) bool { return x.Listed > 0 && x.Listed <= run+1 }

// outranks reports whether a file may have replaced or hidden the cells of a later one, which began in some run.
func (x *trace) outranks(y *extent, began int) bool {
	newer := y.Chosen && x.Reserved > began
	sameTimes := x.run > began && x.From < y.Until && y.From < x.Until
	return (newer || sameTimes) && bytes.Compare(x.First, y.Last) <= 0 && bytes.Compare(y.First, x.Last) <= 0
}
