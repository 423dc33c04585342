package tablet

import (
	"bytes"
	"context"
	"slices"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// ScanForClient is Scan, but returns no cell whose expiry is overdue, and sets block.Span.Private.
//
// A scan shows only that the cells of a span are live. For the rest of its block,
// package mergeiter has seen that no cell is past its age limit. Anything else that can kill a cell makes the span private.
func (v *View) ScanForClient(ctx context.Context, set keys.Set, o ScanOptions) block.Cursor {
	return &privateCursor{Cursor: v.refuseOverdue(v.Scan(ctx, set, o), o.Wanted), view: v}
}

type privateCursor struct {
	block.Cursor
	view *View

	// around is the result of View.stretchAt for some recent block, and mostly serves for the next.
	around        keys.Range
	found, intact bool

	judged  block.Identity // The last block,
	private bool           // and the verdict on it.
}

func (c *privateCursor) Next() (block.Span, error) {
	s, err := c.Cursor.Next()
	if err != nil || s.Private || s.To-s.From == s.Block.Len() || s.Block.Encoded() == nil {
		return s, err
	}
	if s.Block.Identity() == c.judged {
		s.Private = c.private
		return s, nil
	}
	first, last := s.Block.Row(0), s.Block.Row(s.Block.Len()-1)
	if !c.found || !c.around.Contains(first) {
		c.around, c.intact = c.view.stretchAt(first)
		c.found = true
	}
	s.Private = !c.intact || !c.around.Contains(last) || c.view.mayOverwrite(first, last, s.Block.Summary())
	c.judged, c.private = s.Block.Identity(), s.Private
	return s, nil
}

// mayOverwrite reports whether a put with the same timestamp may have replaced a cell of a block with these rows:
// a memtable may have such times, or a second slice beside the block's own.
func (v *View) mayOverwrite(first, last []byte, times block.Summary) bool {
	for i := range v.buffers {
		if v.buffers[i].MayReachBackTo(times.MaxTimestamp) {
			return true
		}
	}
	found := 0
	for i := range v.edition.Slices {
		s := &v.edition.Slices[i]
		if s.MinTimestamp <= times.MaxTimestamp && times.MinTimestamp <= s.MaxTimestamp &&
			bytes.Compare(s.Range.Start, last) <= 0 && keys.Below(first, s.Range.End) {
			found++
		}
	}
	return found > 1
}

// stretchAt returns a range around a row, and whether its stored cells can have died only of age: no delete, drop or version
// limit reaches them. It crosses no end of the tablet or of a slice, since a section may go on with rows that a drop or a split took away.
func (v *View) stretchAt(row []byte) (around keys.Range, intact bool) {
	c := &v.edition.Contents
	ranked := func(f schema.Family) bool { return f.Rule.CountsVersions() }
	if v.memtableDeletes || slices.ContainsFunc(c.Families, ranked) ||
		slices.ContainsFunc(c.Retired, func(e RuleVersion) bool { return slices.ContainsFunc(e.Families, ranked) }) {
		return keys.Range{}, false
	}
	// within narrows around to the row's side of both ends of r.
	within := func(r keys.Range) bool {
		switch {
		case bytes.Compare(row, r.Start) < 0:
			around = around.Intersect(keys.Range{End: r.Start})
		case !keys.Below(row, r.End):
			around = around.Intersect(keys.Range{Start: r.End})
		default:
			around = around.Intersect(r)
			return true
		}
		return false
	}
	intact = within(v.t.r)
	for _, dropped := range v.edition.droppedAround(row) {
		intact = !within(dropped) && intact
	}
	for i := range c.Slices {
		if within(c.Slices[i].Range) && c.Slices[i].Deletes > 0 {
			intact = false
		}
	}
	return around, intact
}
