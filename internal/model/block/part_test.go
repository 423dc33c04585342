package block_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
)

// textRows has keys of text, and rows of so many columns, of which some may be missing.
func textRows(r *rand.Rand) []cell.Cell {
	cells, keys, columns, gaps := textCells(r, 1+r.IntN(300), randomText(r)), randomText(r), 1+r.IntN(3), r.IntN(2) == 0
	for i, column := 0, 0; i < len(cells); i, column = i+1, (column+1)%columns {
		if gaps && r.IntN(8) == 0 {
			column = 0
		}
		if cells[i].Row, cells[i].Qualifier = []byte(keys(r, i)), []byte{byte('a' + column)}; column > 0 {
			cells[i].Row = cells[i-1].Row
		}
	}
	return cells
}

func TestAPartHasItsCellsAndASearchSeesEveryRow(t *testing.T) {
	r, unloaded := testkit.Rand(t), 0
	var whole, part block.Block
	for trial := range 4000 {
		cells, effort := textRows(r), efforts[1+r.IntN(2)]
		if trial%2 == 0 {
			cells, effort = append(randomCells(r), cells[0]), efforts[r.IntN(len(efforts))]
		}
		must(t, whole.Open(blocktest.Block(cells).EncodeUpTo(nil, effort, block.Newest)))
		for range 4 {
			from := r.IntN(len(cells))
			to := from + 1 + r.IntN(len(cells)-from)>>r.IntN(6)
			must(t, part.OpenPart(&whole, from, to))
			if !bytes.Equal(part.Row(0), cells[from].Row) || part.Encoded() != nil || part.Summary() != whole.Summary() {
				t.Fatalf("a part from cell %d begins with row %q and has %+v, want %q and %+v", from, part.Row(0), part.Summary(), cells[from].Row, whole.Summary())
			}
			if r.IntN(2) == 0 {
				must(t, part.LoadKeys())
				last := to - from - 1
				if must(t, part.LoadValuesOf([]int{last})); !bytes.Equal(part.Value(last), cells[to-1].Value) {
					t.Fatalf("the last value is %q, want %q", part.Value(last), cells[to-1].Value)
				}
			}
			must(t, part.Load())
			check(t, &part, cells[from:to])
			must(t, whole.SearchRows(func(row func(int) []byte) {
				for _, i := range r.Perm(len(cells))[:min(len(cells), 20)] {
					if !bytes.Equal(row(i), cells[i].Row) {
						t.Fatalf("a search sees row %q in cell %d, want %q", row(i), i, cells[i].Row)
					}
				}
			}))
		}
		if !whole.HasRows() {
			unloaded++
		}
		must(t, whole.Load())
		check(t, &whole, cells)
	}
	if unloaded < 100 {
		t.Errorf("only %d blocks were searched without loading their rows", unloaded)
	}
}

// openHostilePart checks that a part of any opened block is either refused, or has all its cells, within the declared size.
func openHostilePart(t *testing.T, whole *block.Block, choice int) {
	if whole.Len() == 0 {
		return
	}
	from := choice % whole.Len()
	to := min(from+1+choice%5, whole.Len())
	var part block.Block
	if whole.SearchRows(func(row func(int) []byte) { row(from) }) != nil || part.OpenPart(whole, from, to) != nil || part.Load() != nil {
		return
	}
	size := 0
	for i := range to - from {
		var c cell.Cell
		part.Cell(i, &c)
		size += c.Size()
	}
	if size != part.Size() || size > whole.Size() {
		t.Fatalf("a part's cells take %d bytes, and it says %d, of a declared %d", size, part.Size(), whole.Size())
	}
}
