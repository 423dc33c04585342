package cellsort_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/cellsort"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// randomKeys returns keys of one style. The text styles use few letters, with zeros among them, so
// that keys tie in the bytes that an entry holds, repeat, and are prefixes of each other.
func randomKeys(r *rand.Rand) func() []byte {
	text := func(length int) (s []byte) {
		for range length {
			s = append(s, "\x00\x00a\xff"[r.IntN(4)])
		}
		return s
	}
	stems := make([][]byte, 1+r.IntN(4))
	for i := range stems {
		stems[i] = text(1 + r.IntN(60))
	}
	style, tail, distinct := r.IntN(4), 1+r.IntN(20), uint64(1)<<r.IntN(64)
	return func() []byte {
		stem := stems[r.IntN(len(stems))]
		switch style {
		case 0:
			return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Uint64N(50)), r.Uint64N(distinct))
		case 1:
			return text(1 + r.IntN(tail))
		case 2:
			return slices.Concat(stem, text(r.IntN(tail)))
		}
		return slices.Concat(stem[:1+r.IntN(len(stem))], make([]byte, r.IntN(tail)))
	}
}

// randomWrite returns the cells of one write to a row.
func randomWrite(r *rand.Rand, row []byte, mostCells, deletePercent int) []cell.Cell {
	cells := make([]cell.Cell, 1+r.IntN(mostCells))
	for i := range cells {
		family, qualifier, timestamp := []byte{byte('f' + r.IntN(2))}, []byte("abc")[:r.IntN(4)], r.Int64N(4)
		cells[i] = cell.Cell{Row: row, Family: family, Qualifier: qualifier, Timestamp: timestamp, Kind: cell.Put}
		cells[i].Value = binary.BigEndian.AppendUint64(nil, r.Uint64())[r.IntN(mostCells)%9:]
		if r.IntN(100) < deletePercent {
			cells[i] = []cell.Cell{
				{Row: row, Kind: cell.DeleteRow},
				{Row: row, Family: family, Kind: cell.DeleteFamily},
				cell.Deletion(row, family, qualifier, timestamp, timestamp+1+r.Int64N(3)),
			}[r.IntN(3)]
		}
	}
	if r.IntN(2) == 0 {
		slices.SortStableFunc(cells, func(a, b cell.Cell) int { return cell.Compare(&a, &b) })
	}
	return cells
}

// model is a table's puts, by row.
type model map[string][]cell.Cell

func hides(later, put *cell.Cell) bool {
	sameFamily := bytes.Equal(later.Family, put.Family)
	sameColumn := sameFamily && bytes.Equal(later.Qualifier, put.Qualifier)
	switch later.Kind {
	case cell.DeleteRow:
		return true
	case cell.DeleteFamily:
		return sameFamily
	case cell.DeleteCells:
		from, until := later.Deleted()
		return sameColumn && from <= put.Timestamp && put.Timestamp < until
	default:
		return sameColumn && later.Timestamp == put.Timestamp
	}
}

func (m model) apply(cells []cell.Cell) {
	for _, c := range cells {
		row := slices.DeleteFunc(m[string(c.Row)], func(put cell.Cell) bool { return hides(&c, &put) })
		if c.Kind == cell.Put {
			row = append(row, c)
		}
		m[string(c.Row)] = row
	}
}

// applyLayer applies the deletes first, because those of a layer do not touch its own puts.
func (m model) applyLayer(cells []cell.Cell) {
	m.apply(slices.DeleteFunc(slices.Clone(cells), func(c cell.Cell) bool { return c.Kind == cell.Put }))
	m.apply(slices.DeleteFunc(slices.Clone(cells), func(c cell.Cell) bool { return c.Kind != cell.Put }))
}

func (m model) cells() (all []cell.Cell) {
	for _, row := range m {
		all = append(all, row...)
	}
	return blocktest.Sort(all)
}

// read returns the sorted cells of adjacent ranges. Each block goes through its encoding, which checks its header.
func read(t *testing.T, s *cellsort.Sorter, cuts [][]byte, blockBytes int) (cells []cell.Cell) {
	t.Helper()
	var out, decoded block.Block
	bounds := slices.Concat([][]byte{nil}, cuts, [][]byte{nil})
	for i := range len(bounds) - 1 {
		within := keys.Range{Start: bounds[i], End: bounds[i+1]}
		s.Blocks(within, blockBytes, &out, func(b *block.Block) {
			testkit.Check(t, decoded.Decode(b.Encode(nil, block.Fast)))
			var c cell.Cell
			for j := range decoded.Len() {
				decoded.Cell(j, &c)
				if !within.Contains(c.Row) {
					t.Fatalf("row %q is not in %v", c.Row, within)
				}
				cells = append(cells, c.Clone())
			}
			if decoded.Len() == 0 || decoded.Size()-c.Size() >= blockBytes {
				t.Fatalf("a block has %d cells and %d bytes, for a limit of %d", decoded.Len(), decoded.Size(), blockBytes)
			}
		})
	}
	for i := 1; i < len(cells); i++ {
		if order := cell.Compare(&cells[i-1], &cells[i]); order > 0 || order == 0 && cells[i].Kind == cell.Put {
			t.Fatalf("%v follows %v", cells[i], cells[i-1])
		}
	}
	return cells
}

// add gives the sorter a decoded batch, less some of its cells, and returns those that it gave.
func add(t *testing.T, r *rand.Rand, s *cellsort.Sorter, batch []cell.Cell) (added []cell.Cell) {
	t.Helper()
	var decoded block.Block
	testkit.Check(t, decoded.Decode(blocktest.Block(batch).Encode(nil, block.Fast)))
	var picked []int32
	skipPercent := r.IntN(2) * r.IntN(100)
	for i, c := range batch {
		if r.IntN(100) >= skipPercent {
			picked, added = append(picked, int32(i)), append(added, c)
		}
	}
	s.Add(&decoded, picked)
	return added
}

func TestSortedCellsHaveTheEffectOfTheWrites(t *testing.T) {
	r := testkit.Rand(t)
	s := &cellsort.Sorter{Limit: 100 << 10}
	for round := range 300 {
		s.Reset()
		key, mostCells, deletePercent := randomKeys(r), 1+r.IntN(2)*r.IntN(12), r.IntN(2)*r.IntN(40)
		want, got := model{}, model{}
		for range 100 { // An older layer, for the deletes to act on.
			older := randomWrite(r, key(), 8, 0)
			want.apply(older)
			got.apply(older)
		}
		for range r.IntN(12) {
			var batch []cell.Cell
			for range 1 + r.IntN(1<<r.IntN(10)) {
				batch = append(batch, randomWrite(r, key(), mostCells, deletePercent)...)
			}
			want.apply(add(t, r, s, batch))
		}
		s.Sort()
		cuts := [][]byte{key(), key(), key()}
		slices.SortFunc(cuts, bytes.Compare)
		got.applyLayer(read(t, s, cuts[:r.IntN(4)], 1<<r.IntN(16)))
		if !slices.EqualFunc(got.cells(), want.cells(), blocktest.Equal) {
			t.Fatalf("round %d: the sorted cells leave %d puts, and the writes %d, or other ones", round, len(got.cells()), len(want.cells()))
		}
	}
}

func TestRowWithMoreCellsThanAnEntryCounts(t *testing.T) {
	var batch []cell.Cell
	var all []int32
	for i := range int32(math.MaxUint16 + 10) {
		qualifier := fmt.Appendf(nil, "%06d", i%(math.MaxUint16+5)) // The last five overwrite the first.
		batch = append(batch, cell.Cell{Row: []byte("wide"), Family: []byte("f"), Qualifier: qualifier, Value: fmt.Append(nil, i), Kind: cell.Put})
		all = append(all, i)
	}
	var s cellsort.Sorter
	s.Add(blocktest.Block(batch), all)
	s.Sort()
	if got := read(t, &s, nil, 32<<10); !slices.EqualFunc(got, blocktest.Sort(batch[5:]), blocktest.Equal) {
		t.Fatalf("got %d cells, and want the last %d of the write in order", len(got), len(batch)-5)
	}
}
