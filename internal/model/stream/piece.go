package stream

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// Family is the only one of a hidden table. A piece is the values of all the cells of its row, end to end. There are two if it is huge.
const Family = "p"

// The format is the first byte of a piece, and its kind the second.
const (
	formatUnversioned = 1
	format            = 2
)

const (
	kindCells     = iota
	kindContinued // Its last change goes on in the next piece.
	kindDrop
)

// Change is what one log record did to one row, or a drop of rows.
type Change struct {
	Stamp   Stamp
	Version uint64 // As in Mark.
	// Cells are puts and deletes of one row, in the order in which they were applied. A drop has none.
	Cells block.Span
	// Continued says that the first change of the next piece has more of this one's cells.
	Continued bool
	// Dropped, unless it is nil, has the rows that were deleted. They are all in the piece's partition.
	Dropped *keys.Range
}

// Piece is some changes of one batch in one partition. It keeps its memory when it is reused.
type Piece struct {
	kind    byte
	runs    []run // A drop has one, of no cells.
	cells   block.Block
	dropped keys.Range
}

// run is the cells of a piece that one record has given it.
type run struct {
	stamp   Stamp
	version uint64
	end     int
}

func (p *Piece) reset() {
	p.kind, p.runs, p.dropped = kindCells, p.runs[:0], keys.Range{}
	p.cells.Reset()
}

// Size returns about how much memory it takes.
func (p *Piece) Size() int { return p.cells.Size() + len(p.dropped.Start) + len(p.dropped.End) }

// Changes yields them in order, each with its index. They are valid until the next Decode.
func (p *Piece) Changes() iter.Seq2[int, Change] {
	return func(yield func(int, Change) bool) {
		if p.kind == kindDrop {
			yield(0, Change{Stamp: p.runs[0].stamp, Version: p.runs[0].version, Dropped: &p.dropped})
			return
		}
		index, from := 0, 0
		for _, r := range p.runs {
			for ; from < r.end; index++ {
				to := p.cells.RowEnd(from, r.end)
				continued := p.kind == kindContinued && to == p.cells.Len()
				if !yield(index, Change{Stamp: r.stamp, Version: r.version, Cells: block.Span{Block: &p.cells, From: from, To: to}, Continued: continued}) {
					return
				}
				from = to
			}
		}
	}
}

func (p *Piece) encode(dst []byte, batch Stamp) []byte {
	dst = binary.AppendUvarint(append(dst, format, p.kind), uint64(len(p.runs)))
	last := run{stamp: batch}
	for _, r := range p.runs {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.stamp-last.stamp)), uint64(r.end-last.end))
		dst = binary.AppendUvarint(dst, r.version)
		last = r
	}
	if p.kind == kindDrop {
		return AppendRange(dst, p.dropped)
	}
	return p.cells.Encode(dst, block.Fast)
}

// Decode reads the piece that is stored under a key. It keeps stored, and never writes to it. On an error the piece is left empty.
func (p *Piece) Decode(key Key, stored []byte) error {
	p.reset()
	if err := p.decode(key.Batch, stored); err != nil {
		p.reset()
		return errs.New(errs.Corrupt, "piece %+v of a stream cannot be read: %w", key, err)
	}
	return nil
}

var errMalformed = errs.New(errs.Corrupt, "it is cut short, or its lengths do not add up")

func (p *Piece) decode(batch Stamp, stored []byte) (err error) {
	if len(stored) < 2 || stored[0] != format && stored[0] != formatUnversioned || stored[1] > kindDrop {
		return errs.New(errs.Corrupt, "it is not of format %d or %d, which are all that this program knows", formatUnversioned, format)
	}
	p.kind = stored[1]
	rest := bytes.NewBuffer(stored[2:])
	count, err := binary.ReadUvarint(rest)
	if err != nil || count == 0 || p.kind == kindDrop && count != 1 {
		return errMalformed
	}
	last := run{stamp: batch}
	for range count {
		later, errLater := binary.ReadUvarint(rest)
		cells, errCells := binary.ReadUvarint(rest)
		if errLater != nil || errCells != nil || later >= uint64(BatchSpan) || cells > block.MaxCells || (cells == 0) != (p.kind == kindDrop) {
			return errMalformed
		}
		last = run{stamp: last.stamp + Stamp(later), end: last.end + int(cells)}
		if stored[0] == format {
			if last.version, err = binary.ReadUvarint(rest); err != nil {
				return errMalformed
			}
		}
		p.runs = append(p.runs, last)
	}
	if p.kind == kindDrop {
		p.dropped, err = ParseRange(rest.Bytes())
		return err
	}
	if err := p.cells.Decode(rest.Bytes()); err != nil {
		return err
	}
	if last.end != p.cells.Len() {
		return errMalformed
	}
	return nil
}

// AppendRange appends the rows of a drop, as they end a piece or a log record.
func AppendRange(dst []byte, r keys.Range) []byte {
	return append(append(binary.AppendUvarint(dst, uint64(len(r.Start))), r.Start...), r.End...)
}

// ParseRange is the inverse of AppendRange. The result shares memory with stored.
func ParseRange(stored []byte) (keys.Range, error) {
	size, n := binary.Uvarint(stored)
	if n <= 0 || size > uint64(len(stored)-n) {
		return keys.Range{}, errMalformed
	}
	cut := n + int(size)
	return keys.Range{Start: stored[n:cut:cut], End: stored[cut:]}, nil
}
