package client

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// chunk is a wire.Chunk whose blocks stay in the connection's buffer.
type chunk struct {
	wire.Chunk
	Parts []struct {
		_        struct{} `cbor:",toarray"`
		Block    borrowed
		From, To int
	} `cbor:"1,keyasint"`
}

type borrowed struct{ bytes []byte }

// UnmarshalBinary keeps data instead of copying it.
func (b *borrowed) UnmarshalBinary(data []byte) error {
	b.bytes = data
	return nil
}

// receive gives the sink the answer to one call.
func (s *scan) receive(l *subScan) error {
	s.forgetBlocks()
	l.call.Charge(s.memory.Account)
	for hopeless := s.judge(l.server); ; {
		s.chunk = chunk{Parts: s.chunk.Parts[:0]}
		began := time.Now()
		l.watch.start(hopeless)
		err := l.watch.stop(l.call.RecvValue(&s.chunk))
		if errors.Is(err, io.EOF) {
			err = errs.New(errs.Unknown, "%s ended its answer early", l.server.Addr)
		}
		if rpc.IsNoRoom(err) { // To try again here would keep the room that others wait for.
			s.fatal = err
		}
		if err != nil {
			if time.Since(began) >= s.silence {
				s.silence *= 2
			}
			return err
		}
		_ = l.pass.leave(l.watch.ctx, nil)
		if len(s.chunk.Parts) == 0 && !s.chunk.Last { // A pulse, which even a replaced server may send for a table that is long gone.
			continue
		}
		s.tablets = l.tablets
		s.table.client.directory.Read(s.chunk.Logged)
		for _, part := range s.chunk.Parts {
			if err := s.give(part.Block.bytes, part.From, part.To); err != nil {
				return err
			}
		}
		if s.chunk.Last {
			return s.finish(l, hopeless)
		}
	}
}

// decoded is the memory of one block of an answer.
type decoded struct {
	block.Block
	charged bool // It has held a block of over largeBlockBytes.

	// If grid has rows, the block is loaded only once some part of it is not whole rows.
	grid    block.Grid
	encoded []byte // A copy for those two.
}

// spareBlocks are pooled apart from scans, so that the thousands that wait in a surge hold none.
var spareBlocks = sync.Pool{New: func() any { return new(decoded) }}

func (s *scan) forgetBlocks() {
	s.spare = append(s.spare, s.kept...)
	s.kept = slices.Delete(s.kept, 0, len(s.kept))
}

// decode returns the block of a part.
func (s *scan) decode(encoded []byte) (*decoded, error) {
	if wire.IsKeptName(encoded) {
		if b, found := s.kept.Take(encoded); found {
			return b, nil
		}
		return nil, errs.New(errs.Corrupt, "an answer names a block that it has not sent")
	}
	if len(s.spare) == 0 {
		s.spare = append(s.spare, spareBlocks.Get().(*decoded))
	}
	b := s.spare[len(s.spare)-1]
	_, takesGrids := s.sink.(GridSink)
	if takesGrids = takesGrids && !s.query.Reverse && len(encoded) <= maxCopiedBytes; takesGrids {
		b.encoded = append(b.encoded[:0], encoded...)
		encoded = b.encoded
	}
	b.grid.Reset()
	if err := b.Open(encoded); err != nil {
		return nil, err
	}
	if b.Size() > largeBlockBytes && !b.charged {
		b.charged, s.charged = true, s.charged+1
	}
	if s.fatal = s.memory.Fit(b.Size(), max(s.charged, 2)); s.fatal != nil {
		return nil, s.fatal
	}
	s.spare, s.large = s.spare[:len(s.spare)-1], s.large || b.Size() > keptBlockBytes
	if b.TrustSummary(); takesGrids && b.grid.Set(&b.Block) {
		return b, nil
	}
	return b, b.Load()
}

// giveRows gives the sink a part of a grid, and reports false if that is not whole rows.
func (s *scan) giveRows(g *block.Grid, from, to int) bool {
	width := len(g.Columns)
	if g.Rows() == 0 || from%width != 0 || to%width != 0 {
		return false
	}
	from, to = from/width, to/width
	if s.nextRow = g.AppendKey(s.nextRow[:0], from); s.open && bytes.Equal(s.nextRow, s.lastRow) {
		return false
	}
	if s.lastRow, s.nextRow, s.open = s.nextRow, s.lastRow, true; to-from > 1 {
		s.lastRow = g.AppendKey(s.lastRow[:0], to-1)
	}
	if s.query.Limit > 0 {
		s.rows += int64(to - from)
	}
	s.fatal = s.sink.(GridSink).Rows(g, from, to, s.lastRow)
	return true
}

// giveCells gives the sink any part.
func (s *scan) giveCells(b *block.Block, from, to int) error {
	if err := b.Load(); err != nil {
		return err
	}
	for span := range wire.PartSpans(b, from, to) {
		if err := s.giveSpan(span.Block, span.From, span.To); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) give(encoded []byte, from, to int) error {
	b, err := s.decode(encoded)
	if err != nil {
		return err
	}
	if min(from, to) < 0 || from == to || max(from, to) > b.Len() || from > to && !s.query.Reverse {
		return errs.New(errs.Corrupt, "an answer names cells %d to %d of a block of %d", from, to, b.Len())
	}
	if !s.giveRows(&b.grid, from, to) {
		err = s.giveCells(&b.Block, from, to)
	}
	if err = cmp.Or(err, s.fatal); err != nil {
		return err
	}
	if dropped, found := s.kept.Keep(b, to, b.Len(), wire.MaxKeeps); found {
		s.spare = append(s.spare, dropped)
	}
	return nil
}

func (s *scan) giveSpan(b *block.Block, from, to int) error {
	if s.query.Limit > 0 {
		if s.rows += int64(block.Span{Block: b, From: from, To: to}.CountRows()); s.open && bytes.Equal(b.Row(from), s.lastRow) {
			s.rows--
		}
	}
	s.lastRow, s.open = append(s.lastRow[:0], b.Row(to-1)...), true
	s.fatal = s.sink.Cells(block.Span{Block: b, From: from, To: to})
	return s.fatal
}

// finish acts on the last chunk of an answer.
func (s *scan) finish(l *subScan, hopeless judge) error {
	s.stats.Add(s.chunk.Stats)

	// The server speaks of its tablet, which may reach beyond what it was asked for.
	rest := s.chunk.Rest
	if rest == nil || !rest.Overlaps(l.window) {
		rest = l.window.Beyond(s.query.Reverse)
	}
	if _, more := s.first(rest); !more || s.query.Limit > 0 && s.rows >= s.query.Limit {
		rest = nil
	}
	s.rest, s.open, s.moved = rest, false, true

	// Reading on to the end of the call lets its connection be used again.
	l.watch.start(hopeless)
	_, err := l.call.Recv()
	_ = l.watch.stop(err)

	if s.memory.Account != nil && s.memory.Large() {
		s.kept, s.spare, s.charged = nil, nil, 0
		s.memory.Shed()
	}
	s.fatal = s.sink.Whole(rest)
	return s.fatal
}
