package block_test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// wideRow opens scans of itself, and counts them and the cells that they yield.
type wideRow struct {
	cells        []cell.Cell
	scans, given int
}

type wideRowScan struct {
	row  *wideRow
	left []cell.Cell
}

// scan begins a cell early and never ends, as a scan may.
func (r *wideRow) scan(b *cell.Bounds) block.Cursor {
	r.scans++
	from, _ := b.ColumnsAmong(len(r.cells), func(i int) *cell.Cell { return &r.cells[i] })
	return &wideRowScan{r, r.cells[max(from-1, 0):]}
}

func (s *wideRowScan) Next() (block.Span, error) {
	n := min(len(s.left), 100)
	if n == 0 {
		return block.Span{}, io.EOF
	}
	b := blocktest.Block(s.left[:n])
	s.left, s.row.given = s.left[n:], s.row.given+n
	return block.Span{Block: b, To: n}, nil
}

func (*wideRowScan) Close() {}

func newWideRow(columns, versions int) *wideRow {
	r := new(wideRow)
	for i := range columns * versions {
		r.cells = append(r.cells, cell.Cell{
			Row: []byte("r"), Family: []byte("f"), Qualifier: fmt.Appendf(nil, "%06d", i/versions), Timestamp: int64(versions - i%versions), Kind: cell.Put,
		})
	}
	return r
}

func column(number int, from, until int64) cell.Bounds {
	return cell.Bounds{From: from, Until: until, Columns: keys.Single(cell.ColumnKey([]byte("f"), fmt.Appendf(nil, "%06d", number)))}
}

// require compares a sparse scan with a look at every cell.
func (r *wideRow) require(t *testing.T, wanted []cell.Bounds, scans int) {
	t.Helper()
	var got, want []string
	for _, c := range r.cells {
		key := cell.ColumnKey(c.Family, c.Qualifier)
		if slices.ContainsFunc(wanted, func(b cell.Bounds) bool { return b.Columns.Contains(key) && !b.Misses(c.Timestamp, c.Timestamp) }) {
			want = append(want, fmt.Sprint(string(c.Qualifier), "@", c.Timestamp))
		}
	}
	for c, err := range block.Cells(block.Sparse(wanted, scans, r.scan)) {
		testkit.Check(t, err)
		got = append(got, fmt.Sprint(string(c.Qualifier), "@", c.Timestamp))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("it yields %v, and not %v", got, want)
	}
}

func TestASparseScanYieldsJustTheWantedCells(t *testing.T) {
	random := testkit.Rand(t)
	for range 100 {
		columns, versions := 1+random.IntN(3000), 1+random.IntN(3)
		var wanted []cell.Bounds
		for range random.IntN(20) {
			number, at := random.IntN(columns+2), random.Int64N(5)
			if b := column(number, 0, cell.Forever); number%2 == 0 {
				wanted = append(wanted, b, b)
			} else {
				wanted = append(wanted, column(number, at, at+1), column(number, at+1, at+2))
			}
		}
		newWideRow(columns, versions).require(t, wanted, 1+random.IntN(8))
	}
}

// B1136
func TestBugAFewColumnsOfAWideRowCostAllBetweenThem(t *testing.T) {
	const columns = 100_000
	for _, n := range []int{2, 20} {
		var wanted []cell.Bounds
		for i := range n {
			wanted = append(wanted, column(i*(columns-1)/(n-1), 0, cell.Forever))
		}
		r := newWideRow(columns, 1)
		if r.require(t, wanted, 1); r.given > n*2000 {
			t.Errorf("%d columns cost %d cells", n, r.given)
		}
	}
	narrow := newWideRow(100, 1)
	narrow.require(t, []cell.Bounds{column(0, 0, 9), column(50, 0, 9), column(99, 0, 9)}, 1)
	testkit.Equal(t, "the scans of a narrow row", narrow.scans, 1)
}

// B1266.
func TestBugScansThatCannotSeekPassARowOnlyAFewTimes(t *testing.T) {
	const columns = 50_000
	for _, step := range []int{1, 600} {
		var wanted []cell.Bounds
		for number := 1000; number < columns && len(wanted) < 200; number += step {
			wanted = append(wanted, column(number, 0, cell.Forever))
		}
		r, found := newWideRow(columns, 1), 0
		for _, err := range block.Cells(block.Sparse(wanted, 1, func(*cell.Bounds) block.Cursor { return &wideRowScan{r, r.cells} })) {
			testkit.Check(t, err)
			found++
		}
		if found != len(wanted) || r.given > 4*columns {
			t.Errorf("%d of %d columns, %d apart, were found among %d cells", found, len(wanted), step, r.given)
		}
	}
}
