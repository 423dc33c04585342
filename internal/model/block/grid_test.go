package block_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
)

// nearlyAGrid returns rows of text with the same columns and one timestamp. In some calls a few are otherwise.
func nearlyAGrid(r *rand.Rand) (cells []cell.Cell) {
	values, key, sharing, oddOneIn := make([]func(*rand.Rand, int) string, 1+r.IntN(5)), randomText(r), 1+r.IntN(2)*r.IntN(200), 64<<r.IntN(12)
	for i := range values {
		values[i] = randomText(r)
	}
	odd := func() int { return 1 - min(r.IntN(oddOneIn), 1) }
	for n := range 64 + r.IntN(100) {
		row := fmt.Appendf(nil, "%d#%s", 1000+n-odd(), key(r, n))
		for i, value := range values[odd():] {
			cells = append(cells, cell.Cell{
				Kind: cell.Put - cell.Kind(odd()), Row: row, Family: fmt.Append(nil, i/3), Qualifier: fmt.Append(nil, i-odd()),
				Timestamp: int64(n/sharing + odd()), Value: []byte(value(r, n)),
			})
		}
	}
	return cells
}

// cellsOfGrid returns none if the grid turns out to be malformed.
func cellsOfGrid(g *block.Grid) (cells []cell.Cell) {
	for row := range g.Rows() {
		for _, c := range g.Columns {
			cells = append(cells, cell.Cell{Kind: cell.Put, Row: g.AppendKey(nil, row), Family: c.Family, Qualifier: c.Qualifier, Timestamp: g.Timestamp(row)})
		}
	}
	const lead = "more text than one piece has"
	for i, t := 0, &g.Tile; i < len(g.Columns); i++ {
		for row := 0; row < g.Rows(); row += len(t.Ends) {
			t.Begin(row, g.Rows()-row, len(lead)+g.Columns[i].Value.Longest)
			t.Text([]byte(lead)...)
			if t.Fill(&g.Columns[i].Value); !t.End() {
				return nil
			}
			for n, end := range t.Ends {
				cells[(row+n)*len(g.Columns)+i].Value = append([]byte(nil), t.Data[n*t.Slot+len(lead):end]...)
			}
		}
	}
	return cells
}

func TestAGridHasTheCellsOfItsBlock(t *testing.T) {
	r, grids := testkit.Rand(t), 0
	var b block.Block
	var g block.Grid
	const trials = 600
	for range trials {
		cells := nearlyAGrid(r)
		encoded := blocktest.Block(cells).EncodeUpTo(nil, efforts[r.IntN(len(efforts))], block.Newest)
		if must(t, b.Open(encoded)); g.Set(&b) {
			grids++
			check(t, blocktest.Block(cellsOfGrid(&g)), cells)
		}
		must(t, b.Load())
		check(t, &b, cells)

		for body, n := encoded[:len(encoded)-4], 0; n < 10; n++ { // A malformed one may give anything, but must stay within its memory.
			at := r.IntN(1 + r.IntN(len(body)))
			was := body[at]
			if body[at] = []byte{0, was + 1, was - 1, byte(r.Uint32())}[r.IntN(4)]; b.Open(withChecksum(body)) == nil && g.Set(&b) {
				cellsOfGrid(&g)
			}
			body[at] = was
		}
	}
	if grids < trials/4 || grids == trials {
		t.Errorf("%d blocks of %d were grids", grids, trials)
	}
}
