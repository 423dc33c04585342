package transfer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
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
			err := p.writeTo(&out)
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

// replacedOutput does something when it is first written to.
type replacedOutput struct {
	bytes.Buffer
	first func()
}

func (o *replacedOutput) Write(p []byte) (int, error) {
	o.first()
	return o.Buffer.Write(p)
}

// The table is dropped and made again while the export waits for its output.
// An export that succeeds must be of one table.
func TestBugExportGoesOnInALaterTable(t *testing.T) {
	const rows = 40
	r := newRig(t)
	var cuts [][]byte
	var batch tern.Batch
	for i := range rows {
		cuts = append(cuts, fmt.Appendf(nil, "%02d", i))
		batch.Put(cuts[i], "f", nil, 1000, []byte("v"))
	}
	job := r.job("t", JSONLines, cuts[1:]...)
	testkit.Check(t, r.client.Table("t").Write(t.Context(), &batch))

	out := &replacedOutput{first: sync.OnceFunc(func() {
		for _, err := range r.client.Table("t").Scan(t.Context(), tern.All()) { // Time for the worker to get as far as it can.
			testkit.Check(t, err)
		}
		testkit.Check(t, r.client.DropTable(t.Context(), "t"))
		r.job("t", JSONLines)
	})}
	err := (&Export{Job: job, Workers: 1}).To(t.Context(), out)
	if got := bytes.Count(out.Bytes(), []byte("\n")); err == nil && got != rows {
		t.Errorf("the export succeeded with %d rows, of a table that had %d and then none", got, rows)
	}
}
