package tern

import (
	"context"
	"iter"
	"time"

	"github.com/terntables/tern/internal/client/changes"
	"github.com/terntables/tern/internal/model/cell"
)

// EnableStream begins a table's change stream, which has every write that is sent after it returns. Changes can be read
// for at least keep, which is from a minute to 366 days. If the table has a stream, only that changes. Zero leaves it as it is, or else means 24 hours.
func (c *Client) EnableStream(ctx context.Context, table string, keep time.Duration) error {
	return classifiedWrite(c.inner.EnableStream(ctx, table, keep))
}

// DisableStream deletes a table's change stream, if it has one, with all the changes that it keeps.
func (c *Client) DisableStream(ctx context.Context, table string) error {
	return classifiedWrite(c.inner.DisableStream(ctx, table))
}

// ErrChangesLost means that some changes after a bookmark can never be read: they are older than the stream keeps, or
// the stream has ended. A copy of the table must then be made again. Such an error is also [ErrPrecondition], or [ErrNotFound] if the table has gone.
var ErrChangesLost = changes.ErrLost

// Bookmark is a place in a table's change stream. The zero Bookmark is before the oldest change that is kept.
type Bookmark struct{ inner changes.Bookmark }

// MarshalText returns one short line, with a checksum.
func (b Bookmark) MarshalText() ([]byte, error) { return []byte(b.inner.String()), nil }

// UnmarshalText fails with [ErrInvalid] if the text is damaged, and then leaves b as it is.
func (b *Bookmark) UnmarshalText(text []byte) error {
	parsed, err := changes.ParseBookmark(string(text))
	if err == nil {
		b.inner = parsed
	}
	return classified(err)
}

// LatestBookmark returns one after which is every change that is sent from now on.
// To copy a table, take this, scan the table, and then apply the changes after it.
func (t *Table) LatestBookmark(ctx context.Context) (Bookmark, error) {
	b, err := changes.Latest(ctx, t.inner.Client(), t.inner.Name())
	return Bookmark{b}, classified(err)
}

// ChangesOption adjusts [Table.Changes].
type ChangesOption func(*changesOptions)

type changesOptions struct{ untilNow bool }

// UntilNow ends the loop once it has had every change that was acknowledged before it began.
func UntilNow() ChangesOption { return func(o *changesOptions) { o.untilNow = true } }

// Changes follows the table's change stream from a bookmark, until ctx ends. If it fails, the last pair holds the error.
//
// Every write that was applied comes once, and those of one row come in order. Those of different rows do not.
// The first page is empty, and so is one every few seconds while nothing changes. Save those pages' bookmarks too, or the last one will expire.
func (t *Table) Changes(ctx context.Context, from Bookmark, options ...ChangesOption) iter.Seq2[ChangePage, error] {
	var o changesOptions
	for _, option := range options {
		option(&o)
	}
	return func(yield func(ChangePage, error) bool) {
		for page, err := range changes.Read(ctx, t.inner.Client(), t.inner.Name(), from.inner, o.untilNow) {
			if err != nil {
				yield(ChangePage{}, classified(err))
			} else if !yield(ChangePage{Bookmark{page.Bookmark}, page}, nil) {
				return
			}
		}
	}
}

// ChangePage is some changes. It is the caller's to keep, or to hand to another goroutine.
type ChangePage struct {
	// Bookmark is just after this page. Save it once this page and all before it have been dealt with.
	Bookmark Bookmark

	inner *changes.Page
}

// RowChange is what one or more writes did to a row at one instant, or else a drop of rows.
type RowChange struct {
	Key []byte
	// Stamp is near the time of the write, whatever the cells' timestamps. It never falls within a row, but writes that were made together share one.
	Stamp Timestamp
	Edits []Edit // In the order in which they were applied.
}

// Edit is one step of a [RowChange]. Its Kind says which fields it has.
type Edit struct {
	Kind      EditKind
	Family    string
	Qualifier []byte
	Timestamp Timestamp
	Value     []byte
	Until     Timestamp
	End       []byte
}

// EditKind is what an [Edit] does.
type EditKind uint8

// The kinds of edit. Increments, appends and additions appear as puts of their results.
const (
	EditPut            EditKind = iota + 1 // Sets Value as the version of Family and Qualifier at Timestamp.
	EditDeleteVersions                     // Deletes the versions of Family and Qualifier from Timestamp, and before Until.
	EditDeleteFamily                       // Deletes the row's cells in Family.
	EditDeleteRow                          // Deletes all its cells.
	EditDropRows                           // Deletes every row from the change's Key, and before End. Either is empty for an open end.
)

// All yields the page's changes in order. Their bytes are read-only. Edits is valid only until the next iteration.
func (p ChangePage) All() iter.Seq[RowChange] {
	return func(yield func(RowChange) bool) {
		if p.inner == nil {
			return
		}
		var change RowChange
		var families names
		for part := range p.inner.Changes() {
			if change.Stamp = Timestamp(part.Stamp); part.Dropped != nil {
				change.Key, change.Edits = part.Dropped.Start, append(change.Edits, Edit{Kind: EditDropRows, End: part.Dropped.End})
			}
			var c cell.Cell
			for i := part.Cells.From; i < part.Cells.To; i++ {
				part.Cells.Block.Cell(i, &c)
				change.Key, change.Edits = c.Row, append(change.Edits, editOf(&c, &families))
			}
			if part.Continued {
				continue
			}
			if !yield(change) {
				return
			}
			change.Edits = change.Edits[:0]
		}
	}
}

func editOf(c *cell.Cell, families *names) Edit {
	if string(c.Family) != families.family {
		families.family = families.intern(c.Family)
	}
	switch c.Kind {
	case cell.DeleteRow:
		return Edit{Kind: EditDeleteRow}
	case cell.DeleteFamily:
		return Edit{Kind: EditDeleteFamily, Family: families.family}
	case cell.DeleteCells:
		from, until := c.Deleted()
		return Edit{Kind: EditDeleteVersions, Family: families.family, Qualifier: c.Qualifier, Timestamp: Timestamp(from), Until: Timestamp(until)}
	}
	return Edit{Kind: EditPut, Family: families.family, Qualifier: c.Qualifier, Timestamp: Timestamp(c.Timestamp), Value: c.Value}
}
