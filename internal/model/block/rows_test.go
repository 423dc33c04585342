package block_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/base/unchecked"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
)

// regularRows mostly have the same columns, one timestamp and a key of their own.
func regularRows(r *rand.Rand) (rows [][]cell.Cell) {
	width, families, oddOneIn, value := 1+r.IntN(6), 1+r.IntN(2), 2<<r.IntN(14), randomItems(r)
	odd := func() int { return 1 - min(r.IntN(oddOneIn), 1) }
	for n := range 1 + r.IntN(60) {
		row := make([]cell.Cell, width+odd())
		key := fmt.Appendf(nil, "device#%d", n-odd())
		for i := range row {
			row[i] = cell.Cell{
				Kind: cell.Put - cell.Kind(odd()), Row: key, Family: fmt.Append(nil, i*families/width), Qualifier: fmt.Append(nil, 8+i-odd()),
				Timestamp: int64(n + odd()), Value: value(),
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func TestRowsWithMostlyTheSameColumns(t *testing.T) {
	r := testkit.Rand(t)
	var built, decoded block.Block
	for range 1000 {
		rows := regularRows(r)
		cells, some := slices.Concat(rows...), r.IntN(len(rows))
		built.Reset()
		for i, row := range rows {
			if i == some {
				must(t, decoded.Decode(built.EncodeUpTo(nil, efforts[r.IntN(len(efforts))], block.Newest)))
			}
			if built.AddRow(row); i >= some {
				decoded.AddRow(row)
			}
		}
		for _, b := range []*block.Block{&built, &decoded} {
			check(t, b, cells)
			from := r.IntN(len(cells))
			for to, count := from+1, 1; to <= len(cells); to++ {
				if to-from > 1 && !bytes.Equal(cells[to-1].Row, cells[to-2].Row) {
					count++
				}
				testkit.Equal(t, "rows", block.Span{Block: b, From: from, To: to}.CountRows(), count)
			}
		}
	}
}

// someRows returns a block of regular rows, in one of the shapes that it can have in memory, and its cells.
func someRows(t *testing.T, r *rand.Rand) (*block.Block, []cell.Cell) {
	cells := slices.Concat(regularRows(r)...)
	b := blocktest.Block(cells)
	if r.IntN(2) == 0 {
		must(t, b.Decode(b.EncodeUpTo(nil, efforts[r.IntN(len(efforts))], block.Newest)))
	}
	return b, cells
}

func TestCellsTakenTogetherAreAsTakenOneByOne(t *testing.T) {
	r, uniform, ordered := testkit.Rand(t), 0, 0
	for range 5000 {
		b, all := someRows(t, r)
		from := r.IntN(len(all))
		to := min(from+1+r.IntN(7), len(all))
		cells := all[from:to]
		size, same, inOrder, order := 0, true, true, block.Order{}
		for i, c := range cells {
			size += c.Size()
			same = same && c.Kind == cell.Put && bytes.Equal(c.Row, cells[0].Row) && bytes.Equal(c.Family, cells[0].Family) && c.Timestamp == cells[0].Timestamp
			if inOrder = inOrder && c.Kind == cell.Put && (i == 0 || cell.CompareInRow(&cells[i-1], &c) < 0); i > 0 {
				order.Versions = order.Versions || bytes.Equal(c.Family, cells[i-1].Family) && bytes.Equal(c.Qualifier, cells[i-1].Qualifier)
				order.TimestampChanges += int(min(max(c.Timestamp-cells[i-1].Timestamp, cells[i-1].Timestamp-c.Timestamp), 1))
			}
		}
		if end, rest := b.Representatives(from, to); end < to {
			uniform++
			testkit.Equal(t, "uniform, and sizes", fmt.Sprint(same, end, rest), fmt.Sprint(true, from+1, size-cells[0].Size()))
		}
		if b.RowEnd(from, to) < to {
			continue
		}
		testkit.Equal(t, "size", b.SizeOf(from, to), size)
		if got, ok := b.InOrder(from, to); ok {
			ordered++
			testkit.Equal(t, "order", fmt.Sprint(ok, got), fmt.Sprint(inOrder, order))
		}
	}
	if uniform == 0 || ordered == 0 {
		t.Errorf("%d were uniform, and %d in order", uniform, ordered)
	}
}

func TestColumnsWithManyVersionsSurviveEveryEffort(t *testing.T) {
	r := testkit.Rand(t)
	var b block.Block
	for range 300 {
		var cells []cell.Cell
		values := []func() []byte{randomItems(r), randomItems(r), randomItems(r)}
		for column := range 1 + r.IntN(9) {
			for version := range 1 + r.IntN(40) {
				cells = append(cells, cell.Cell{
					Kind: cell.Put, Row: fmt.Append(nil, column/3), Family: []byte("f"), Qualifier: fmt.Append(nil, column%3),
					Timestamp: int64(100 - version), Value: values[column%3](),
				})
			}
		}
		must(t, b.Decode(blocktest.Block(cells).EncodeUpTo(nil, efforts[r.IntN(len(efforts))], block.Newest)))
		check(t, &b, cells)
	}
}

func TestACellOverALimitIsNotRepresented(t *testing.T) {
	c := cell.Cell{Kind: cell.Put, Row: []byte("r"), Family: []byte("f")}
	long := c
	long.Qualifier = make([]byte, cell.MaxQualifierBytes+1)
	end, _ := blocktest.Block([]cell.Cell{c, long}).Representatives(0, 2)
	testkit.Equal(t, "end", end, 2)
}

func TestBorrowedAndLaidOutCellsAreTheSame(t *testing.T) {
	r := testkit.Rand(t)
	var borrowed, decoded block.Block
	var layout block.Layout
	for range 1000 {
		b, all := someRows(t, r)
		var indexes []int32
		var cells []cell.Cell
		for i, oneIn := 0, 1+r.IntN(3); i < len(all); i++ {
			if r.IntN(oneIn) == 0 {
				indexes, cells = append(indexes, int32(i)), append(cells, all[i])
			}
		}
		borrowed.Borrow(b, indexes)
		check(t, &borrowed, cells)
		must(t, decoded.Decode(borrowed.EncodeUpTo(nil, efforts[r.IntN(len(efforts))], block.Newest)))
		check(t, &decoded, cells)

		from := r.IntN(len(all))
		borrowed.AddSpan(block.Span{Block: b, From: from, To: len(all)})
		check(t, &borrowed, append(cells, all[from:]...))
		if check(t, b, all); !layout.Set(block.Span{Block: b, From: from, To: len(all)}) {
			continue
		}
		for i, want := range all[from:] {
			item := func(x block.Items) []byte {
				return x.Data[x.Places[i].Offset():][:x.Places[i].Len()+unchecked.SpillBytes][:x.Places[i].Len()]
			}
			got := cell.Cell{Kind: cell.Put, Row: item(layout.Rows), Family: item(layout.Families), Qualifier: item(layout.Qualifiers), Value: item(layout.Values)}
			if got.Timestamp = int64(binary.LittleEndian.Uint64(layout.Times[i*layout.TimeStride:])); !blocktest.Equal(got, want) {
				t.Fatalf("put %d is laid out as %v, want %v", i, got, want)
			}
		}
	}
}

func TestValuesAreDecodedAsTheyAreAskedFor(t *testing.T) {
	r, spared := testkit.Rand(t), 0
	var b block.Block
	for range 1000 {
		cells := slices.Concat(regularRows(r)...)
		must(t, b.Open(blocktest.Block(cells).EncodeUpTo(nil, block.Fast, block.Newest)))
		must(t, b.LoadKeys())
		for range 1 + r.IntN(3) {
			var c cell.Cell
			i := r.IntN(len(cells))
			must(t, b.LoadValuesOf([]int{i}))
			if b.Cell(i, &c); !blocktest.Equal(c, cells[i]) {
				t.Fatalf("cell %d is %v, want %v", i, c, cells[i])
			}
		}
		if len(b.Value(0)) < len(cells[0].Value) {
			spared++
		}
		must(t, b.Load())
		check(t, &b, cells)
	}
	if spared == 0 {
		t.Error("every value was always decoded")
	}
}
