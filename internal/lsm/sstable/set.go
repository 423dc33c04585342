package sstable

import (
	"context"
	"io"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// ScanSet is Scan for several ranges, which must be at least one. What it has fetched
// for one range also serves the next.
func (c *Cache) ScanSet(ctx context.Context, s Section, set keys.Set, o ScanOptions) block.Cursor {
	cur := &setCursor{left: set, backward: o.Reverse}
	cur.cursor = c.newCursor(ctx, s, cur.takeRange(), o)
	return cur
}

type setCursor struct {
	*cursor
	left     keys.Set
	backward bool
}

func (c *setCursor) Next() (block.Span, error) {
	for {
		span, err := c.cursor.Next()
		if err != io.EOF || len(c.left) == 0 { // A wrapped EOF is a failure, not the end.
			return span, err
		}
		c.rows, c.err = c.takeRange(), nil
		c.reverse = c.backward && !c.rows.IsSingle()
		if c.top != nil {
			c.startWalk(c.rows, c.reverse)
		}
	}
}

func (c *setCursor) takeRange() (r keys.Range) {
	if last := len(c.left) - 1; c.backward {
		r, c.left = c.left[last], c.left[:last]
	} else {
		r, c.left = c.left[0], c.left[1:]
	}
	return r
}
