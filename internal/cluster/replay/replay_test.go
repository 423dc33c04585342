package replay

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
)

const now = 1_800_000_000_000_000

// record puts a cell into each row. A row's key is one letter.
func record(table ids.Table, rows string) []byte {
	var cells []cell.Cell
	for _, row := range []byte(rows) {
		cells = append(cells, cell.Cell{Row: []byte{row}, Family: []byte("f"), Timestamp: cell.ServerTime, Kind: cell.Put})
	}
	r := Record{Table: table, Now: now}
	return blocktest.Block(cells).Encode(r.AppendHeader(nil), block.Raw)
}

func rowsOf(t *testing.T, r Record) (rows string) {
	var b block.Block
	if err := b.Decode(r.Cells); err != nil || r.Now != now {
		t.Fatalf("a record of the time %d: %v", r.Now, err)
	}
	for i := range b.Len() {
		rows += string(b.Row(i))
	}
	return rows
}

func TestGoldenRecord(t *testing.T) {
	stored := testkit.Golden(t, "testdata/record", record(300, "bab"))
	r, err := Parse(stored)
	if err != nil || r.Table != 300 || rowsOf(t, r) != "bab" || !bytes.Equal(append(r.AppendHeader(nil), r.Cells...), stored) {
		t.Fatalf("read %+v, %v", r, err)
	}
	for n := range len(stored) - len(r.Cells) {
		if _, err := Parse(stored[:n]); !errs.Is(err, errs.Corrupt) {
			t.Errorf("its first %d bytes gave %v", n, err)
		}
	}
	if _, err := Parse(append([]byte{formatStreamed + 1}, stored[1:]...)); !errs.Is(err, errs.Corrupt) {
		t.Errorf("a later format gave %v", err)
	}
}

var mark = stream.Mark{Version: 200, Stream: 41, Stamp: now + 300, Batch: now}

func streamed(table ids.Table, rows string) []byte {
	r, _ := Parse(record(table, rows))
	r.Mark = mark
	return append(r.AppendHeader(nil), r.Cells...)
}

func drop(table ids.Table, rows keys.Range) []byte {
	return (&Record{Table: table, Mark: mark, Dropped: &rows}).AppendHeader(nil)
}

func TestGoldenStreamedRecords(t *testing.T) {
	stored := testkit.Golden(t, "testdata/record-streamed-3", streamed(300, "bab"))
	r, err := Parse(stored)
	if err != nil || r.Table != 300 || r.Mark != mark || r.Dropped != nil || rowsOf(t, r) != "bab" {
		t.Fatalf("read %+v, %v", r, err)
	}
	for n := range len(stored) - len(r.Cells) {
		if _, err := Parse(stored[:n]); !errs.Is(err, errs.Corrupt) {
			t.Errorf("its first %d bytes gave %v", n, err)
		}
	}
	r, err = Parse(testkit.Golden(t, "testdata/record-drop-3", drop(300, span("b", "d"))))
	if err != nil || r.Table != 300 || r.Mark != mark || r.Cells != nil || !r.Dropped.Equal(span("b", "d")) {
		t.Fatalf("read %+v, %v", r, err)
	}
}

func TestStreamedRecordsWithoutAVersionAreStillRead(t *testing.T) {
	unversioned := mark
	unversioned.Version = 0
	for _, name := range []string{"testdata/record-streamed", "testdata/record-drop"} {
		stored, err := os.ReadFile(name)
		testkit.Check(t, err)
		r, err := Parse(stored)
		if err != nil || r.Table != 300 || r.Mark != unversioned || r.Dropped != nil && !r.Dropped.Equal(span("b", "d")) || r.Dropped == nil && rowsOf(t, r) != "bab" {
			t.Errorf("%s: read %+v, %v", name, r, err)
		}
	}
}

func TestAReplayGivesEachTabletTheStampsOfItsWritesAndDrops(t *testing.T) {
	ls := newSplitter(plan, everyWorker)
	for i, stored := range [][]byte{streamed(5, "b"), drop(5, span("e", "f"))} {
		testkit.Check(t, ls.add(ids.Position(i+1), stored))
	}
	ls.sort()
	edits := recoveredEdits{editSets: map[int]*EditSet{0: {}, 1: {}, 2: {}}}
	edits.add(slices.Concat(ls.pieces...), 2)
	written, dropped := edits.editSets[2], edits.editSets[1]
	if written.Stamp != mark.Stamp || len(written.Layers()) != 1 || dropped.Stamp != mark.Stamp || len(dropped.Layers()) != 0 {
		t.Errorf("the tablet that was written has %+v, and that of the drop %+v", written, dropped)
	}
}

func span(start, end string) keys.Range { return keys.Range{Start: []byte(start), End: []byte(end)} }

var plan = &Plan{Workers: make([]string, 2), Assignments: []Assignment{
	{Table: 5, Range: span("m", ""), After: 2, WorkerIndex: 0},
	{Table: 5, Range: span("d", "g"), WorkerIndex: 1},
	{Table: 5, Range: span("b", "d"), WorkerIndex: 0},
}}

func TestEachHeirGetsJustTheCellsThatAreInNoFile(t *testing.T) {
	log := [][]byte{record(5, "zdcab"), record(5, "ng"), record(6, "bdm"), record(5, "ymfh")}
	want := []string{"2:bc 0:my ", "1:df "}
	for _, asked := range []int{everyWorker, 0, 1} {
		ls := newSplitter(plan, asked)
		for i, stored := range log {
			if err := ls.add(ids.Position(i+1), stored); err != nil {
				t.Fatal(err)
			}
		}
		ls.sort()
		for worker, p := range ls.pieces {
			got := ""
			for _, r := range p {
				got += fmt.Sprintf("%d:%s ", r.Assignment, rowsOf(t, Record{Now: r.Clock, Cells: r.Blocks[0]}))
			}
			if wanted := asked == everyWorker || asked == worker; wanted && got != want[worker] || !wanted && got != "" {
				t.Errorf("cutting for %d gave heir %d %q", asked, worker, got)
			}
		}
	}
}

func TestATimeInTheFutureGoesOnlyToTheTabletThatWasWritten(t *testing.T) {
	ahead, _ := Parse(record(5, "e"))
	ahead.Now = now + 1000
	ls := newSplitter(plan, everyWorker)
	ls.now = now
	for i, stored := range [][]byte{append(ahead.AppendHeader(nil), ahead.Cells...), record(5, "be")} {
		testkit.Check(t, ls.add(ids.Position(i+1), stored))
	}
	ls.sort()
	if b, e := ls.pieces[0][0].Clock, ls.pieces[1][0].Clock; b != now || e != ahead.Now {
		t.Errorf("the tablets' clocks are %d and %d, and should be %d and %d", b, e, now, ahead.Now)
	}
}

func TestADamagedRecordIsNeverPassedOver(t *testing.T) {
	stored := record(5, "b")
	for n := range stored {
		if newSplitter(plan, everyWorker).add(1, stored[:n]) == nil {
			t.Errorf("its first %d bytes were accepted", n)
		}
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(record(5, "bdm"))
	f.Add(streamed(5, "bdm"))
	f.Add(drop(5, span("c", "")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if ls := newSplitter(plan, everyWorker); ls.add(9, data) == nil {
			ls.sort()
		}
		if r, err := Parse(data); err == nil {
			if again, err := Parse(append(r.AppendHeader(nil), r.Cells...)); err != nil || !reflect.DeepEqual(again, r) {
				t.Fatalf("%+v became %+v, %v", r, again, err)
			}
		}
	})
}
