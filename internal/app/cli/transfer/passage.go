package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// heldRowBytes is how much of a row is kept in memory. The rest waits in a
	// temporary file, since a scan may take a row back until it has given all of it.
	heldRowBytes = 16 << 20
	// heldCellBytes is about what a cell takes beside its qualifier and value.
	heldCellBytes = 80
)

// passage is some whole rows of a piece of the table, as text.
type passage struct {
	piece int
	spill *os.File // Unless it is nil, it has the text that comes first.
	text  []byte
	cells int64
	next  []byte // Where the piece goes on, or nil at its end.
}

// writeTo closes the spill.
func (p *passage) writeTo(out io.Writer) error {
	defer p.dropSpill()
	if p.spill != nil {
		if _, err := p.spill.Seek(0, io.SeekStart); err != nil {
			return err
		}
		if _, err := io.Copy(out, p.spill); err != nil {
			return err
		}
	}
	_, err := out.Write(p.text)
	return err
}

func (p *passage) dropSpill() {
	if p.spill != nil {
		_ = p.spill.Close() // It has no name.
		p.spill = nil
	}
}

// passageWriter makes passages of a scan's cells.
type passageWriter struct {
	appendRow func([]byte, tern.Row) []byte
	wide      *wideLines // In its place.
	send      func(passage) error
	spare     []byte // send may leave the text here, if it has done with it.

	passage passage  // If it has a spill, that is the beginning of row, and it has nothing else.
	row     tern.Row // The latest, less the cells that have been spilled.
	held    []byte   // The qualifiers and values of row.
}

func (w *passageWriter) writeAll(cells iter.Seq2[tern.RowCell, error]) error {
	defer w.passage.dropSpill()
	for c, err := range cells {
		if errors.Is(err, tern.ErrRowRestarted) {
			w.forgetRow()
			continue
		}
		if err == nil {
			err = w.add(&c)
		}
		if err != nil {
			return err
		}
	}
	if err := w.formatRow(); err != nil {
		return err
	}
	return w.sendBefore(nil)
}

func (w *passageWriter) add(c *tern.RowCell) error {
	if !bytes.Equal(c.Key, w.row.Key) {
		if err := w.formatRow(); err != nil {
			return err
		}
		if len(w.passage.text) >= chunkBytes || w.passage.spill != nil {
			if err := w.sendBefore(c.Key); err != nil {
				return err
			}
		}
		w.row.Key = append(w.row.Key[:0], c.Key...)
	}
	from := len(w.held)
	w.held = append(append(w.held, c.Qualifier...), c.Value...)
	kept := c.Cell
	kept.Qualifier, kept.Value = w.held[from:][:len(c.Qualifier)], w.held[from+len(c.Qualifier):]
	w.row.Cells = append(w.row.Cells, kept)
	switch size := len(w.held) + len(w.row.Cells)*(heldCellBytes+len(c.Key)); {
	case size >= wideRowBytes && w.wide != nil:
		return fmt.Errorf("row %s: %w", keys.Quote(c.Key), errRowTooWide)
	case size >= heldRowBytes && w.wide == nil:
		return w.spillRow()
	}
	return nil
}

// formatRow moves the cells that are held to the passage's text.
func (w *passageWriter) formatRow() (err error) {
	if w.wide != nil {
		w.passage.text, err = w.wide.appendRow(w.passage.text, w.row)
	} else if len(w.row.Cells) > 0 {
		w.passage.text = w.appendRow(w.passage.text, w.row)
	}
	w.passage.cells += int64(len(w.row.Cells))
	w.row.Cells, w.held = w.row.Cells[:0], w.held[:0]
	return err
}

func (w *passageWriter) spillRow() (err error) {
	if w.passage.spill == nil {
		if err := w.sendBefore(w.row.Key); err != nil {
			return err
		}
		w.passage.spill, err = namelessFile()
	}
	if err = cmp.Or(err, w.formatRow()); err == nil {
		_, err = w.passage.spill.Write(w.passage.text)
		w.passage.text = w.passage.text[:0]
	}
	if err != nil {
		return fmt.Errorf("keeping a large row in a temporary file (TMPDIR says where): %w", err)
	}
	return nil
}

func (w *passageWriter) forgetRow() {
	if w.passage.spill != nil {
		w.passage.dropSpill()
		w.passage.cells = 0
	}
	w.row.Cells, w.held = w.row.Cells[:0], w.held[:0]
}

// sendBefore sends the passage, which has all of the piece's rows before a key.
func (w *passageWriter) sendBefore(next []byte) error {
	w.passage.next = bytes.Clone(next)
	if err := w.send(w.passage); err != nil {
		return err
	}
	w.passage, w.spare = passage{piece: w.passage.piece, text: slices.Grow(w.spare[:0], chunkBytes+chunkBytes/8)}, nil
	return nil
}
