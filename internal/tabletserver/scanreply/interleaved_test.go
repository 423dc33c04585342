package scanreply_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/scanreply"
)

// spans is a cursor that yields a list.
type spans []block.Span

func (s *spans) Next() (next block.Span, err error) {
	if len(*s) == 0 {
		return next, io.EOF
	}
	next, *s = (*s)[0], (*s)[1:]
	return next, nil
}

func (s *spans) Close() {}

func appendCells(cells []cell.Cell, s block.Span) []cell.Cell {
	for i := s.From; i < s.To; i++ {
		cells = append(cells, cell.Cell{})
		s.Block.Cell(i, &cells[len(cells)-1])
	}
	return cells
}

func opened(t *testing.T, encoded []byte) *block.Block {
	b := new(block.Block)
	if err := b.Decode(bytes.Clone(encoded)); err != nil {
		t.Fatal(err)
	}
	return b
}

// sendSpans checks that an answer has the cells of a list, and returns how many the caller had to decode.
// The answer must be the same whether or not their blocks are borrowed.
func sendSpans(t *testing.T, list spans) (decoded int) {
	var want []cell.Cell
	for _, s := range list {
		want = appendCells(want, s)
	}
	var borrowed int
	synctest.Test(t, func(t *testing.T) { // By a real clock an answer may end early, after a second.
		borrowed = sendCursor(t, &borrower{spans: list, copies: map[*block.Block]*block.Block{}}, want)
		decoded = sendCursor(t, &list, want)
	})
	if borrowed != decoded {
		t.Errorf("the caller decoded %d cells of borrowed blocks, and %d of others", borrowed, decoded)
	}
	return decoded
}

// borrower yields a list from buffers that it overwrites once their blocks have no more spans.
type borrower struct {
	spans
	copies map[*block.Block]*block.Block
	last   *block.Block
}

func (b *borrower) Next() (block.Span, error) {
	if b.last != nil && !slices.ContainsFunc(b.spans, func(s block.Span) bool { return s.Block == b.last }) {
		clear(b.copies[b.last].Encoded())
	}
	s, err := b.spans.Next()
	if err != nil {
		return s, err
	}
	if b.last = s.Block; b.copies[s.Block] == nil {
		b.copies[s.Block] = new(block.Block)
		err = errors.Join(b.copies[s.Block].OpenVerified(bytes.Clone(s.Block.Encoded()), true), b.copies[s.Block].LoadRows())
	}
	s.Block = b.copies[s.Block]
	return s, err
}

func sendCursor(t *testing.T, cur block.Cursor, want []cell.Cell) (decoded int) {
	var got []cell.Cell
	var kept wire.Kept[*block.Block]
	request := &wire.ReadRequest{Ranges: keys.Set{tablet}, Keeps: 2}
	err := scanreply.Stream(cur, request, nil, tablet, make([]byte, scanreply.ScratchBytes), func(chunk *wire.Chunk) error {
		for _, part := range chunk.Parts {
			var b *block.Block
			if wire.IsKeptName(part.Block) {
				b, _ = kept.Take(part.Block)
			} else {
				b = opened(t, part.Block)
				decoded += b.Len()
			}
			kept.Keep(b, part.To, b.Len(), request.Keeps)
			got = appendCells(got, block.Span{Block: b, From: part.From, To: part.To})
		}
		return nil
	})
	if err != nil || !same(got, want) {
		t.Fatalf("got %d cells and %v, which are not the %d wanted", len(got), err, len(want))
	}
	return decoded
}

func TestABlockThatLateRowsCutIntoIsSentOnce(t *testing.T) {
	const blocks, rows, between = 40, 300, 20
	late := storedBlock(rows)
	list := spans{{Block: opened(t, storedBlock(rows)), To: rows}}
	for range blocks {
		b := opened(t, storedBlock(rows))
		for from := 0; from < rows; from += between {
			list = append(list, block.Span{Block: b, From: from, To: from + between, Private: true}, block.Span{Block: opened(t, late), From: 7, To: 8})
		}
	}
	if got, want := sendSpans(t, list), rows+blocks*(rows+rows/between); got != want {
		t.Errorf("the caller decoded %d cells, not %d", got, want)
	}
}

func TestLayersInterleavedAnyhowComeOutWhole(t *testing.T) {
	const rows = 100
	r := testkit.Rand(t)
	for range 50 {
		var list spans
		layers := make([]block.Span, 1+r.IntN(3))
		for range 200 {
			s := &layers[r.IntN(len(layers))]
			if s.Block == nil || s.To == rows {
				*s = block.Span{Block: opened(t, storedBlock(rows))}
			}
			s.From, s.To = s.To, min(rows, s.To+1+r.IntN(rows*2/3))
			list = append(list, *s)
		}
		sendSpans(t, list)
	}
}
