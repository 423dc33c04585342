package tablet

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// A reverse scan of a range opens a block in every layer. But if its keys end in a time, a scan that starts at a late row passes over
// the older layers unread. So a search for the last row first takes a row from the newest layer that has any, and scans only from there.
// That is only a guess: the row may be dead, and then the rest of the range is scanned too.

// LateBufferedRows returns such a row, or nil, for each range. They are valid until the view is closed.
func (v *View) LateBufferedRows(ctx context.Context, ranges []keys.Range) [][]byte {
	rows := make([][]byte, len(ranges))
	for i := range slices.Backward(v.buffers) {
		v.buffers[i].LateRows(ranges, rows, ScanOptions{Reverse: true, Rows: 1, Account: charge.Of(ctx)})
	}
	return rows
}

// LateStoredRow returns such a row from the files, or nil.
func (v *View) LateStoredRow(ctx context.Context, r keys.Range, o ScanOptions) (row []byte) {
	o.Reverse, o.Account = true, charge.Of(ctx)
	// With only the oldest left, there is nothing to pass over.
	for i := len(v.edition.Slices) - 1; i > 0 && row == nil; i-- {
		if s := &v.edition.Slices[i]; s.Range.Overlaps(r) && !s.misses(o.Wanted) {
			row = block.FirstRow(v.t.env.cache.Scan(ctx, s.Section, r.Intersect(s.Range), o))
			// A scan reads from all the files side by side, which is quicker than to go on one by one.
			if len(v.edition.Slices)-i >= maxGuesses {
				break
			}
		}
	}
	return row
}

// maxGuesses is how many of the newest files LateStoredRow looks into.
const maxGuesses = 3
