package reduce

import (
	"bytes"
	"errors"

	"github.com/terntables/tern/internal/model/block"
)

// Counter counts rows. It decodes nothing but their keys.
type Counter struct {
	Rows int64
	last []byte // The key of the last row counted in this range, or empty.
}

// Begin implements Reducer.
func (c *Counter) Begin() { c.last = c.last[:0] }

// Add implements Reducer.
func (c *Counter) Add(s block.Span) error {
	if c.Rows += int64(s.CountRows()); bytes.Equal(s.Block.Row(s.From), c.last) {
		c.Rows--
	}
	c.last = append(c.last[:0], s.Block.Row(s.To-1)...)
	return nil
}

// FirstRows is full at fullBytes, and takes no row over maxRowBytes. With its encoded
// copy it then stays within what a call may hold uncharged.
const (
	fullBytes   = 96 << 10
	maxRowBytes = 64 << 10
)

// ErrLargeRow says that a row is too large for FirstRows, and must be read by a scan, which streams it.
var ErrLargeRow = errors.New("the row is too large for a reduction's answer")

// FirstRows keeps the first row of each range. In a reverse scan, that has the range's last key.
type FirstRows struct {
	// Cells holds the rows. Between them may lie the beginnings of rows that were too large.
	Cells block.Block
	// From is where the present range's row begins.
	From      int
	fromBytes int
}

// Begin implements Reducer.
func (r *FirstRows) Begin() { r.From, r.fromBytes = r.Cells.Len(), r.Cells.Size() }

// Found reports whether the present range has had a row.
func (r *FirstRows) Found() bool { return r.Cells.Len() > r.From }

// Full reports whether the rows are enough for one answer.
func (r *FirstRows) Full() bool { return r.Cells.Size() >= fullBytes }

// Add implements Reducer.
func (r *FirstRows) Add(s block.Span) error {
	if err := s.Block.Load(); err != nil {
		return err
	}
	size := r.Cells.Size() - r.fromBytes
	for i := s.From; i < s.To; i++ {
		if size += s.Block.CellSize(i); size > maxRowBytes {
			return ErrLargeRow
		}
	}
	r.Cells.AddSpan(s)
	return nil
}
