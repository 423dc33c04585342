package transfer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// largestWrite is an output that notes the most that it was given at once.
type largestWrite struct {
	text    []byte
	largest int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.text, w.largest = append(w.text, p...), max(w.largest, len(p))
	return len(p), nil
}

// A row that is held whole cannot pass 4 GiB. This one is small, to keep the test short, but must not be held whole either.
func TestBugExportHoldsARowWhole(t *testing.T) {
	r := newRig(t)
	job := r.job("wide", JSONLines)
	table := r.client.Table("wide")
	testkit.Check(t, table.Put(t.Context(), []byte("a"), "f", nil, []byte("before")))
	testkit.Check(t, table.Put(t.Context(), []byte("c"), "f", nil, []byte("after")))
	for i := range 40 {
		testkit.Check(t, table.Put(t.Context(), []byte("b"), "f", fmt.Append(nil, i), bytes.Repeat([]byte{'A' + byte(i%26)}, 1<<20)))
	}
	var out largestWrite
	testkit.Check(t, (&Export{Job: job, Workers: 1}).To(t.Context(), &out))
	if out.largest > 20<<20 {
		t.Errorf("the export held %d bytes at once", out.largest)
	}
	bad, err := r.importText(&Import{Job: r.job("again", JSONLines)}, string(out.text))
	if err != nil || len(bad) > 0 || !slices.Equal(r.cells("again"), r.cells("wide")) {
		t.Errorf("the rows did not come back: %v, %v", bad, err)
	}
}

func TestARowThatIsTakenBackLeavesNothingInAnExport(t *testing.T) {
	for _, size := range []int{1, heldRowBytes} {
		cell := func(key string, value []byte) tern.RowCell {
			return tern.RowCell{Key: []byte(key), Cell: tern.Cell{Family: "f", Value: value}}
		}
		var out strings.Builder
		var cells int64
		w := passageWriter{appendRow: appendCSV, send: func(p passage) error {
			cells += p.cells
			_, err := p.writeTo(&out)
			return err
		}}
		testkit.Check(t, w.writeAll(func(yield func(tern.RowCell, error) bool) {
			yield(cell("a", []byte("kept")), nil)
			for _, key := range []string{"b", "c"} { // The first is gone when it is read again.
				yield(cell(key, bytes.Repeat([]byte("x"), size)), nil)
				yield(cell(key, []byte("old")), nil)
				yield(tern.RowCell{}, tern.ErrRowRestarted)
			}
			yield(cell("c", []byte("new")), nil)
		}))
		if got := out.String(); got != "a,f,,0,kept\nc,f,,0,new\n" || cells != 2 {
			t.Errorf("with a cell of %d bytes, the export has %d cells: %.100q", size, cells, got)
		}
	}
}
