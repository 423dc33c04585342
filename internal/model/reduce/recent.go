package reduce

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// Recent guesses where the last row under a prefix is, from what followed other prefixes in their last rows.
//
// Keys often end in a time, and most devices have reported lately. A scan of only the latest times passes over
// the older files unread, where a scan of the whole prefix would fetch a block from each. A wrong guess
// costs a second scan, of the rest.
type Recent struct {
	// Among like devices, the least of n suffixes is too high for one in n+1. A device that
	// fell silent long ago makes the next n guesses too low to help.
	suffixes [16][]byte
	seen     int
}

// Saw notes the last row under a prefix.
func (r *Recent) Saw(prefix, row []byte) {
	if suffix, ok := bytes.CutPrefix(row, prefix); ok {
		slot := &r.suffixes[r.seen%len(r.suffixes)]
		*slot = append((*slot)[:0], suffix...)
		r.seen++
	}
}

// Narrow returns the end of rows that is worth searching first. It is not empty.
func (r *Recent) Narrow(prefix []byte, rows keys.Range) keys.Range {
	if r.seen == 0 {
		return rows
	}
	least := slices.MinFunc(r.suffixes[:min(r.seen, len(r.suffixes))], bytes.Compare)
	if start := slices.Concat(prefix, least); rows.Contains(start) {
		rows.Start = start
	}
	return rows
}
