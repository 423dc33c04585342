package block_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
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
				if b.RepeatsColumns(from, to) && !slices.EqualFunc(cells[from:to], cells[2*from-to:from], func(x, y cell.Cell) bool {
					return x.Kind == y.Kind && bytes.Equal(x.Family, y.Family) && bytes.Equal(x.Qualifier, y.Qualifier)
				}) {
					t.Fatalf("cells %d to %d are said to repeat the columns before them", from, to)
				}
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
