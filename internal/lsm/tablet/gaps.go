package tablet

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// defaultGapCells is how many dead cells a scan must pass before its first row for the stretch to be remembered.
	defaultGapCells = 1024
	// maxGaps bounds what each write to the tablet is compared with.
	maxGaps = 8
)

// A gap is a stretch of keys that a scan has found to hold only dead cells, as the head of a queue does until it is compacted.
// Later scans start after it. A dead cell stays dead, so only a put can end a gap.
type gap struct {
	// No record after since has a put in watched: one that would cuts it short.
	watched keys.Range
	since   ids.Position
	// dead is nil, or begins as watched does and lies within it. A view with all the records up to
	// seen, which is not before since, has no live cell in it.
	dead *keys.Range
	seen ids.Position
}

// cutGaps is told of each record. It needs t.mu.
func (t *Tablet) cutGaps(b *block.Block, cells []int32) {
	var c cell.Cell
	for _, i := range cells {
		for n := 0; n < len(t.gaps); n++ {
			if !t.gaps[n].watched.Contains(b.Row(int(i))) {
				continue
			}
			if b.Cell(int(i), &c); c.Kind != cell.Put {
				break
			}
			t.gaps = slices.Clone(t.gaps)
			g := &t.gaps[n]
			if g.watched.End = bytes.Clone(c.Row); g.dead != nil {
				g.dead = new(g.dead.Intersect(g.watched))
			}
		}
	}
}

// noteGap takes word that a view has no live cell in r.
func (t *Tablet) noteGap(v *View, r keys.Range) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v.edition != t.edition {
		return
	}
	r = keys.Range{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}
	// The tablet mostly has records that the view lacks. A new gap is then only watched, for a later scan to confirm.
	g := gap{watched: keys.Range{Start: r.Start}, since: t.applied}
	if i := slices.IndexFunc(t.gaps, func(g gap) bool { return g.watched.Covers(r) }); i >= 0 {
		g.watched.End, g.since = t.gaps[i].watched.End, t.gaps[i].since
	}
	if g.since <= v.upTo {
		g.dead, g.seen = &r, min(v.upTo, t.applied)
	}
	others := slices.DeleteFunc(slices.Clone(t.gaps), func(old gap) bool {
		return old.dead == nil && bytes.Equal(old.watched.Start, r.Start) || old.dead != nil && g.dead != nil && r.Covers(*old.dead)
	})
	t.gaps, t.direct = slices.Insert(others[:min(len(others), maxGaps-1)], 0, g), nil
}

// scanPastGaps is scan for a range that is read forwards.
func (v *View) scanPastGaps(ctx context.Context, r keys.Range, o ScanOptions) block.Cursor {
	rest := r
	for i := range v.gaps {
		if g := &v.gaps[i]; g.dead != nil && g.seen <= v.upTo && g.dead.Contains(rest.Start) {
			if g.dead.Covers(rest) {
				return new(setCursor)
			}
			rest.Start = g.dead.End
		}
	}
	if o.Wanted != nil && !o.Wanted.HasEveryRow() {
		return v.scan(ctx, rest, o, v.horizon, nil)
	}
	c := &gapCursor{view: v, rows: r}
	c.Cursor = v.scan(ctx, rest, o, v.horizon, &c.dead)
	return c
}

// gapCursor notes a gap if it passes many dead cells before its first row.
type gapCursor struct {
	block.Cursor
	view *View // Nil after the first span.
	rows keys.Range
	dead int
}

func (c *gapCursor) Next() (block.Span, error) {
	s, err := c.Cursor.Next()
	if v := c.view; v != nil && c.dead >= v.t.env.gapCells && (err == nil || err == io.EOF) { // A wrapped EOF is a failure, not the end.
		if err == nil {
			c.rows.End = s.Block.Row(s.From)
		}
		v.t.noteGap(v, c.rows)
	}
	c.view = nil
	return s, err
}
