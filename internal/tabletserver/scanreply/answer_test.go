package scanreply_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/scanreply"
)

var tablet = keys.Range{Start: []byte("a"), End: []byte("z")}

// cursor yields its cells in spans of the given sizes, alternately stored and not.
type cursor struct {
	cells []cell.Cell
	size  func() int
	delay time.Duration
	spans int
	block block.Block
}

func (c *cursor) Next() (block.Span, error) {
	if len(c.cells) == 0 {
		return block.Span{}, io.EOF
	}
	time.Sleep(c.delay)
	n := min(c.size(), len(c.cells))
	c.block.Reset()
	for _, one := range slices.Concat([]cell.Cell{{Row: []byte("unwanted")}}, c.cells[:n]) {
		c.block.Add(&one)
	}
	c.cells = c.cells[n:]
	span := block.Span{Block: &c.block, From: 1, To: 1 + n}
	if c.spans++; c.spans%2 == 0 {
		return span, nil
	}
	if err := c.block.Open(c.block.Encode(nil, block.Fast)); err != nil {
		return span, err
	}
	return span, c.block.LoadRows()
}

func (c *cursor) Close() {}

type result struct {
	cells    []cell.Cell
	last     wire.Chunk
	maxBytes int // Of a chunk.
}

func stream(t *testing.T, cur block.Cursor, request *wire.ReadRequest) (r result) {
	t.Helper()
	program, err := filter.Compile(context.Background(), request.Filter)
	if err != nil {
		t.Fatal(err)
	}
	var kept wire.Kept[*block.Block]
	err = scanreply.Stream(cur, request, program, tablet, make([]byte, scanreply.ScratchBytes), func(chunk *wire.Chunk) error {
		size := 0
		for _, part := range chunk.Parts {
			b := new(block.Block)
			if wire.IsKeptName(part.Block) {
				if b, _ = kept.Take(part.Block); b == nil {
					return errors.New("a part names a block that the caller does not have")
				}
			} else if err := b.Decode(bytes.Clone(part.Block)); err != nil {
				return err
			}
			kept.Keep(b, part.To, b.Len(), request.Keeps)
			for i := part.From; i < part.To; i++ {
				r.cells = append(r.cells, cell.Cell{})
				b.Cell(i, &r.cells[len(r.cells)-1])
			}
			size += len(part.Block)
		}
		r.last, r.maxBytes = *chunk, max(r.maxBytes, size)
		if chunk.Rest != nil {
			r.last.Rest = &keys.Range{Start: bytes.Clone(chunk.Rest.Start), End: bytes.Clone(chunk.Rest.End)}
		}
		return nil
	})
	if err != nil || !r.last.Last {
		t.Fatalf("the answer did not end: %v", err)
	}
	return r
}

func same(a, b []cell.Cell) bool {
	return slices.EqualFunc(a, b, func(a, b cell.Cell) bool { return cell.Compare(&a, &b) == 0 && bytes.Equal(a.Value, b.Value) })
}

func TestAnAnswerIsAPrefixOfWholeRowsAndRestIsTheRemainder(t *testing.T) {
	r := testkit.Rand(t)
	isYes := func(c cell.Cell) bool { return string(c.Value) == "yes" }
	yes := filter.Tree{Op: filter.ValueRegex, Text: []byte("yes")}
	filters := []struct {
		tree  *filter.Tree
		model func(row []cell.Cell) []cell.Cell
	}{
		{nil, func(row []cell.Cell) []cell.Cell { return row }},
		{&yes, func(row []cell.Cell) []cell.Cell {
			return slices.DeleteFunc(slices.Clone(row), func(c cell.Cell) bool { return !isYes(c) })
		}},
		{&filter.Tree{Op: filter.Condition, Parts: []filter.Tree{yes, {}, {Op: filter.BlockAll}}}, func(row []cell.Cell) []cell.Cell {
			if slices.ContainsFunc(row, isYes) {
				return row
			}
			return nil
		}},
	}
	synctest.Test(t, func(t *testing.T) {
		for range 1500 {
			rows := make([][]cell.Cell, r.IntN(20))
			for i := range rows {
				for q := range byte(1 + r.IntN(5)) {
					value := []string{"yes", "no", "no", "no"}[r.IntN(4)]
					rows[i] = append(rows[i], cell.Cell{Row: fmt.Appendf(nil, "r%02d", i), Qualifier: []byte{q}, Value: []byte(value), Kind: cell.Put})
				}
			}
			f := filters[r.IntN(len(filters))]
			request := &wire.ReadRequest{Reverse: r.IntN(2) == 0, Limit: r.Int64N(8), Filter: f.tree}
			if request.Reverse {
				slices.Reverse(rows)
			}
			delay := time.Duration(r.IntN(2)) * 300 * time.Millisecond
			got := stream(t, &cursor{cells: slices.Concat(rows...), size: func() int { return 1 + r.IntN(12) }, delay: delay}, request)

			var want []cell.Cell
			var seen, passed int64
			for _, row := range rows {
				if !got.last.Rest.Contains(row[0].Row) {
					want, seen, passed = append(want, f.model(row)...), seen+1, passed+int64(min(1, len(f.model(row))))
				}
			}
			early := seen < int64(len(rows))
			switch {
			case !same(got.cells, want) || got.last.Stats.RowsSeen != seen:
				t.Fatalf("%+v: got %v and %+v, want %v of %d rows", request, got.cells, got.last, want, seen)
			case request.Limit > 0 && passed > request.Limit:
				t.Fatalf("%+v: got %d rows", request, passed)
			case early && (seen == 0 || delay == 0 && (request.Limit == 0 || passed < request.Limit)):
				t.Fatalf("%+v: ended for no reason, after %d rows", request, seen)
			case !early && !got.last.Rest.Equal(*tablet.Beyond(request.Reverse)):
				t.Fatalf("%+v: Rest is %v at the end of the tablet", request, got.last.Rest)
			}
		}
	})
}

func TestAWideRowIsSentWholeInSmallChunksAndEndsTheAnswer(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	cells := make([]cell.Cell, 1200)
	for i := range cells {
		cells[i] = cell.Cell{Row: []byte("b"), Qualifier: fmt.Appendf(nil, "%04d", i), Value: make([]byte, 10<<10), Kind: cell.Put}
		_, _ = random.Read(cells[i].Value)
	}
	sizes := []int{1, 1000, 1}
	next := func() (n int) {
		n, sizes = sizes[0], append(sizes[1:], 1)
		return n
	}
	got := stream(t, &cursor{cells: slices.Concat(cells, []cell.Cell{{Row: []byte("c"), Kind: cell.Put}}), size: next}, new(wire.ReadRequest))
	if !same(got.cells, cells) || got.maxBytes > 1<<20 || !got.last.Rest.Equal(keys.Range{Start: []byte("c")}) {
		t.Errorf("got %d cells in chunks of up to %d bytes, and Rest %v", len(got.cells), got.maxBytes, got.last.Rest)
	}
}

// stored yields the same stored block many times, as a scan of a file would.
type stored struct {
	encoded []byte
	left    int
	pass    bool // Otherwise the block is made to look as if it came from memory.
	block   block.Block
}

func (s *stored) Next() (block.Span, error) {
	if s.left--; s.left < 0 {
		return block.Span{}, io.EOF
	}
	err := errors.Join(s.block.Open(s.encoded), s.block.LoadRows())
	if err == nil && !s.pass {
		if err = s.block.Load(); err == nil {
			s.block.SetTimestamp(0, 0)
		}
	}
	return block.Span{Block: &s.block, To: s.block.Len()}, err
}

func (s *stored) Close() {}

func storedBlock(rows int) []byte {
	var b block.Block
	for i := range uint64(rows) {
		var value []byte
		for field := range uint64(10) {
			value = binary.LittleEndian.AppendUint64(value, i*field+testkit.Dice.Uint64N(1<<(2*field)))
		}
		b.Add(&cell.Cell{Row: binary.BigEndian.AppendUint64(make([]byte, 8), i*20_000), Value: value, Timestamp: int64(i * 20e6), Kind: cell.Put})
	}
	return b.Encode(nil, block.Small)
}

func TestAStoredBlockGoesOutAsItIs(t *testing.T) {
	cur := &stored{encoded: storedBlock(100), left: 1, pass: true}
	err := scanreply.Stream(cur, new(wire.ReadRequest), nil, tablet, nil, func(chunk *wire.Chunk) error {
		if len(chunk.Parts) != 1 || !bytes.Equal(chunk.Parts[0].Block, cur.encoded) {
			return errors.New("the block was made anew")
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func BenchmarkStream(b *testing.B) {
	const rows, blocks = 540, 8
	for _, pass := range []bool{true, false} {
		b.Run(fmt.Sprint("as-stored=", pass), func(b *testing.B) {
			cur := &stored{encoded: storedBlock(rows), pass: pass}
			for b.Loop() {
				cur.left = blocks
				if err := scanreply.Stream(cur, new(wire.ReadRequest), nil, tablet, nil, func(*wire.Chunk) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(rows*blocks), "ns/row")
		})
	}
}
