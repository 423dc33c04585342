package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/model/cell"
)

func TestNarrowedValuesHaveTheirFieldAndRowsAreCounted(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var built, opened Block
		columns, width := 1+r.IntN(3), 9+r.IntN(40)
		for row := range 1 + r.IntN(200) {
			for q := range 1 + r.IntN(columns) {
				var value []byte
				for lane := 0; len(value) < width+q; lane++ {
					value = binary.LittleEndian.AppendUint64(value, uint64(lane*row+r.IntN(4)+row/50<<30))
				}
				built.Add(&cell.Cell{
					Row: fmt.Appendf(nil, "device#%04d", row), Family: []byte("f"), Qualifier: []byte{byte(q)}, Value: value[:width+q], Timestamp: int64(row), Kind: cell.Put,
				})
			}
		}
		from, first := r.IntN(width), r.IntN(built.Len())
		to, end := min(from+1+r.IntN(8), width), first+1+r.IntN(built.Len()-first)
		if err := opened.Open(built.Encode(nil, Small)); err != nil {
			t.Fatal(err)
		}
		opened.Narrow(first, end)
		opened.NarrowValues(nil, from, to)
		if err := opened.Load(); err != nil {
			t.Fatal(err)
		}
		rows := map[string]bool{}
		for i := first; i < end; i++ {
			rows[string(built.Row(i))] = true
			if !bytes.Equal(opened.PutValue(i)[from:to], built.PutValue(i)[from:to]) || opened.Timestamp(i) != built.Timestamp(i) {
				t.Fatalf("bytes %d to %d of cell %d differ: %x, want %x", from, to, i, opened.PutValue(i), built.PutValue(i))
			}
		}
		for _, b := range []*Block{&built, &opened} {
			if got := (Span{Block: b, From: first, To: end}).CountRows(); got != len(rows) {
				t.Fatalf("counted %d rows, want %d", got, len(rows))
			}
		}
	}
}

// The parts of a template lie at other offsets than they do in the value.
func TestNarrowedTextHasItsFieldAndNarrowedCellsTheirValues(t *testing.T) {
	var built Block
	for row := range 300 {
		record := fmt.Appendf(nil, "serial: KLMNOP%c%cQRSTUVWX, and then a long and fixed ending", 'A'+row%299/23, 'A'+row%23)
		for q, value := range [][]byte{record, fmt.Appendf(nil, `{"id":"%016x","n":%d,"tag":"%s"}`, row*7919, 1000+row, record[8:24]), fmt.Append(nil, row)} {
			built.Add(&cell.Cell{Row: fmt.Appendf(nil, "%04d", row), Family: []byte("f"), Qualifier: []byte{byte(q)}, Value: value, Kind: cell.Put})
		}
	}
	encoded := built.EncodeUpTo(nil, Small, Newest)
	for from := range 180 {
		var opened Block
		if err := cmp.Or(opened.Open(encoded), opened.LoadKeys()); err != nil {
			t.Fatal(err)
		}
		cells := Span{Block: &opened, To: opened.Len()}.AppendColumn(nil, []byte("f"), []byte{byte(from % 3)})
		opened.NarrowValues(cells, from/3, from/3+1)
		if err := opened.Load(); err != nil || len(cells) != 300 {
			t.Fatalf("%d cells, %v", len(cells), err)
		}
		for _, i := range cells {
			if got, want := opened.PutValue(i), built.PutValue(i); len(got) != len(want) || from/3 < len(want) && got[from/3] != want[from/3] {
				t.Fatalf("byte %d of cell %d differs: %q, want %q", from/3, i, got, want)
			}
		}
	}
}
