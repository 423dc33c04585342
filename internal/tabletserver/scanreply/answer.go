// Package scanreply turns the cells of one tablet into the answer to a read.
//
// Most cells of a long scan are never decoded here: a stored block that the
// answer needs much of goes out as it is, with a note of which cells count, unless the others may be dead.
package scanreply

import (
	"io"
	"math"
	"time"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// An answer ends at the first boundary between rows after this much work. That
// lets go of the tablet's snapshot, and shows the caller that it is getting on.
const (
	enoughBytes = 8 << 20
	enoughTime  = time.Second
)

// ScratchBytes is enough scratch for the blocks of a usual chunk.
const ScratchBytes = 128 << 10

// Patience returns one for the cursor of an answer.
func Patience() *block.Patience { return &block.Patience{Limit: enoughTime} }

// Bounded is a cursor that can end an answer early.
type Bounded interface{ Enough() bool }

// Stream sends the cells of cur that pass prog, which may be nil, up to the
// request's limit. cur yields the visible cells of the request's ranges within
// the tablet, and is the caller's to close. The last chunk has its Stats filled in, except for Files.
//
// A chunk's blocks are copied to scratch, if they must be copied and fit. So they are valid until send
// returns, and those of the last chunk for as long as scratch is. send may not keep the list of parts.
func Stream(
	cur block.Cursor, req *wire.ReadRequest, prog *filter.Program, tablet keys.Range, scratch []byte, send func(*wire.Chunk) error,
) error {
	a := answer{request: req, program: prog, began: time.Now(), out: newPacker(req, scratch, send)}
	defer a.out.release()
	bounded, _ := cur.(Bounded)
	for {
		a.enough = bounded != nil && bounded.Enough()
		span, err := cur.Next()
		if err == io.EOF { // A wrapped EOF is a failure, not the end.
			return a.finish(tablet.Beyond(req.Reverse))
		}
		if err != nil {
			return err
		}
		next, err := a.take(span)
		if err != nil {
			return err
		}
		if next != nil && req.Reverse {
			return a.finish(&keys.Range{End: keys.After(next)})
		} else if next != nil {
			return a.finish(&keys.Range{Start: next})
		}
	}
}

type answer struct {
	request *wire.ReadRequest
	program *filter.Program
	began   time.Time
	out     *packer

	seen   rowCounter // Before the filter.
	passed rowCounter // After it. Kept only if there is a filter.
	cells  int64      // Before the filter.

	enough bool           // The cursor has said so.
	late   bool           // It has taken enoughTime.
	timed  block.Identity // The block at whose start that was last checked.
}

// take answers with as much of a span as is wanted. If that is not all, the
// answer is complete, and take returns the key of the first row left out.
func (a *answer) take(s block.Span) (next []byte, err error) {
	if s.Mark {
		return s.Block.Row(s.From), nil
	}
	for {
		// A reverse scan has a span for each row, and only a new block or a filter can take long.
		if identity := s.Block.Identity(); identity != a.timed || a.program != nil {
			a.timed, a.late = identity, time.Since(a.began) >= enoughTime
		}
		end := a.seen.count(s, a.room())
		a.cells += int64(end - s.From)
		if end > s.From {
			if err := a.feed(block.Span{Block: s.Block, From: s.From, To: end, Private: s.Private}); err != nil {
				return nil, err
			}
		}
		if s.From = end; end == s.To {
			return nil, nil
		}
		// The rows so far would have reached the limit if they had all passed.
		if err := a.endRow(); err != nil {
			return nil, err
		}
		if a.room() == 0 {
			return s.Block.Row(end), nil
		}
	}
}

// room returns how many more rows may begin, without risk of passing the limit.
func (a *answer) room() int64 {
	switch {
	case a.seen.rows > 0 && (a.out.out.bytes >= enoughBytes || a.late || a.enough):
		return 0
	case a.request.Limit <= 0:
		return math.MaxInt64
	case a.program == nil:
		return a.request.Limit - a.seen.rows
	case a.seen.open:
		return max(0, a.request.Limit-a.passed.rows-1) // The open row may yet pass.
	}
	return a.request.Limit - a.passed.rows
}

func (a *answer) feed(s block.Span) error {
	if a.program == nil {
		return a.out.add(s)
	}
	whole, err := a.program.Sift(s, &a.out.filtered)
	if err != nil {
		return err
	} else if !whole {
		return a.drainFilter()
	}
	a.passed.count(s, math.MaxInt64)
	return a.out.add(s)
}

func (a *answer) endRow() error {
	a.seen.open = false
	if err := a.program.End(&a.out.filtered); err != nil {
		return err
	}
	return a.drainFilter()
}

func (a *answer) drainFilter() error {
	s := block.Span{Block: &a.out.filtered, To: a.out.filtered.Len()}
	if s.To == 0 {
		return nil
	}
	defer s.Block.Reset()
	a.passed.count(s, math.MaxInt64)
	return a.out.add(s)
}

func (a *answer) finish(rest *keys.Range) error {
	if err := a.endRow(); err != nil {
		return err
	}
	return a.out.finish(rest, wire.ReadStats{RowsSeen: a.seen.rows, CellsSeen: a.cells})
}

// rowCounter counts the rows in a series of spans.
type rowCounter struct {
	rows int64
	last []byte // The key of the last row, which may go on if open.
	open bool
}

// count counts at most room new rows, and returns where the last of them ends.
func (c *rowCounter) count(s block.Span, room int64) (end int) {
	b, left := s.Block, room
	if end = s.From; c.open {
		end = s.SkipRow(end, c.last)
	}
	for end < s.To && left > 0 {
		// So many cells cannot begin too many rows.
		to := end + int(min(left, int64(s.To-end)))
		end, left = b.RowEnd(to-1, s.To), left-int64(block.Span{Block: b, From: end, To: to}.CountRows())
	}
	if end > s.From {
		c.last, c.open = append(c.last[:0], b.Row(end-1)...), true
	}
	c.rows += room - left
	return end
}
