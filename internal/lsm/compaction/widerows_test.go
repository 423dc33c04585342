package compaction

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// wideFleet has one row for each device. Its readings are the versions of one column, or else columns named by their times.
type wideFleet struct {
	*fleet
	asColumns bool
	perDay    int64 // Readings of each device.
	written   int64
}

// withVersionLimit is keptRule with a limit that no column reaches. Wide rows under it get the tiered policy.
var withVersionLimit = schema.Rule{Union: []schema.Rule{keptRule, {MaxVersions: 1 << 30}}}

func wideKey(device int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(device)) }

func (f *wideFleet) qualifier(at int64) []byte {
	if !f.asColumns {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, uint64(at))
}

// writeFor flushes the readings of some time. One in 49 is up to three days late.
func (f *wideFleet) writeFor(span int64) {
	step := day / f.perDay
	var cells []cell.Cell
	for due := (f.now/step + 1) * step; due <= f.now+span; due += step {
		for device := range int64(devices) {
			at := due - device
			if f.written++; f.written%49 == 0 {
				at -= f.written*7919*minute%(3*day) + devices
			}
			value := binary.BigEndian.AppendUint64(nil, uint64(at)*0x9e3779b97f4a7c15)
			cells = append(cells, cell.Cell{Row: wideKey(device), Family: []byte("f"), Qualifier: f.qualifier(at), Timestamp: at, Value: value, Kind: cell.Put})
		}
	}
	f.now += span
	f.flush(cells)
}

// filesFor returns how many files a read of one device needs blocks from.
func (f *wideFleet) filesFor(wanted *cell.Bounds) int {
	view := f.data.View(tablet.Latest)
	defer view.Close()
	var stats sstable.ReadStats
	cursor := view.Scan(f.Context(), keys.Set{keys.Single(wideKey(2))}, tablet.ScanOptions{Stats: &stats, Wanted: wanted})
	defer cursor.Close()
	for _, err := range block.Spans(cursor) {
		f.must(err)
	}
	return int(stats.Sections.Load())
}

func (f *wideFleet) lastDay() *cell.Bounds {
	b := cell.Unbounded()
	if f.asColumns {
		b.Columns.Start = cell.ColumnKey([]byte("f"), f.qualifier(f.now-day))
	} else {
		b.From = f.now - day
	}
	return &b
}

// run counts cells, not bytes.
func (f *wideFleet) run(flushesPerDay int64) (costs historyCosts) {
	const days = 400
	dayCells := float64(f.perDay * devices)
	for today := range days {
		before := f.rewritten
		for range flushesPerDay {
			f.writeFor(day / flushesPerDay)
		}
		c := f.data.Contents()
		var stored int64
		for _, s := range c.Slices {
			stored += s.Cells
		}
		if today >= keptDays {
			costs.peak = max(costs.peak, float64(stored)/dayCells/keptDays)
		}
		costs.worstDay = max(costs.worstDay, float64(f.rewritten-before)/dayCells)
		costs.lastDayFiles = max(costs.lastDayFiles, f.filesFor(f.lastDay()))
		costs.slices = max(costs.slices, len(c.Slices))
	}
	costs.rewrites = float64(f.rewritten) / float64(f.flushed)
	f.Logf("%d readings a day: %.2f rewrites, peak %.3f, worst day %.1f, %d files in the last day, %d slices",
		f.perDay, costs.rewrites, costs.peak, costs.worstDay, costs.lastDayFiles, costs.slices)
	return costs
}

func TestOneWideRowForEachDeviceGetsWindows(t *testing.T) {
	t.Parallel()
	for name, asColumns := range map[string]bool{"versions": false, "columns": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &wideFleet{fleet: newFleet(t, keptRule), asColumns: asColumns, perDay: 144}
			if c := f.run(6); c.rewrites > 3.5 || c.peak > 1.1 || c.worstDay > 10 || c.lastDayFiles > 8 {
				t.Error("that costs too much")
			}
		})
	}
}

// Near minTimesPerRow some windows count as wide and others do not.
func TestRowsThatAreBarelyWideCostNoMoreThanTiered(t *testing.T) {
	t.Parallel()
	for _, perDay := range []int64{12, 24, 25, 28} {
		t.Run(fmt.Sprint(perDay), func(t *testing.T) {
			t.Parallel()
			tiered := (&wideFleet{fleet: newFleet(t, withVersionLimit), perDay: perDay}).run(3)
			got := (&wideFleet{fleet: newFleet(t, keptRule), perDay: perDay}).run(3)
			if tiered.slices > MaxDepth || got.rewrites > 1.25*tiered.rewrites || perDay == 12 && got != tiered {
				t.Errorf("got %+v, and %+v under a version limit", got, tiered)
			}
		})
	}
}

func wideHistory(t *testing.T) *wideFleet {
	f := &wideFleet{fleet: newFleet(t, keptRule), perDay: 48}
	for range 200 {
		f.writeFor(day)
	}
	if n := len(f.data.Contents().Slices); n < 3*MaxDepth {
		t.Fatalf("there are only %d slices", n)
	}
	return f
}

func TestAVersionLimitEndsTheWindowsOfWideRowsAndStopsNoWriter(t *testing.T) {
	t.Parallel()
	f := wideHistory(t)
	f.setRule(schema.Rule{Union: []schema.Rule{keptRule, {MaxVersions: 1000}}})
	if depth := Depth(f.data.Contents()); depth > MaxDepth {
		t.Errorf("the depth has jumped to %d", depth)
	}
	if f.wait(day); len(f.data.Contents().Slices) > MaxDepth {
		t.Errorf("%d slices are left", len(f.data.Contents().Slices))
	}
}

func TestDeletedWideRowsAreRewrittenOnlyIfTheyAreMany(t *testing.T) {
	t.Parallel()
	f := wideHistory(t)
	f.wait(2 * week)
	f.rewritten = 0
	f.flush([]cell.Cell{{Row: wideKey(0), Kind: cell.DeleteRow}})
	if f.wait(4 * week); f.rewritten > f.flushed/10 {
		t.Errorf("%d cells of %d were rewritten for one device", f.rewritten, f.flushed)
	}
	before := f.data.Contents().Bytes()
	f.flush([]cell.Cell{{Row: wideKey(1), Kind: cell.DeleteRow}, {Row: wideKey(2), Kind: cell.DeleteRow}})
	if f.wait(day); f.data.Contents().Bytes() > before/2 {
		t.Errorf("%d bytes of %d are left, though three devices of five were deleted", f.data.Contents().Bytes(), before)
	}
}

func TestAFewDeletedSessionsRewriteNoWindow(t *testing.T) {
	t.Parallel()
	f := newFleet(t, keptRule)
	session := func(n int64) []byte { return wideKey(n * 0x1e3779b97f4a7c15) }
	for today := range int64(200) {
		var cells []cell.Cell
		for event := range int64(200) {
			cells = append(cells, cell.Cell{Row: session(today), Family: []byte("f"), Timestamp: f.now + event*day/200, Kind: cell.Put})
		}
		f.now += day
		f.flush(cells)
	}
	f.wait(2 * week)
	f.rewritten = 0
	f.flush([]cell.Cell{{Row: session(10), Kind: cell.DeleteRow}, {Row: session(20), Kind: cell.DeleteRow}, {Row: session(30), Kind: cell.DeleteRow}})
	if f.wait(day); f.rewritten > f.flushed/10 {
		t.Errorf("%d cells of %d were rewritten for three rows of 200", f.rewritten, f.flushed)
	}
}

// Rows with many columns that are written together are not a time series.
func TestRowsOfManyColumnsWithOneTimestampGetNoWindows(t *testing.T) {
	t.Parallel()
	f := newFleet(t, keptRule)
	for today := range int64(120) {
		f.now += day
		var cells []cell.Cell
		for row := range int64(4) {
			key := wideKey((today*4 + row) * 0x1e3779b97f4a7c15)
			for column := range 4 * 128 {
				cells = append(cells, cell.Cell{Row: key, Family: []byte("f"), Qualifier: fmt.Append(nil, column), Timestamp: f.now, Kind: cell.Put})
			}
		}
		f.flush(cells)
	}
	if n := depth(rangesOf(f.data.Contents().Slices)); n > MaxDepth {
		t.Errorf("a row may be in %d slices", n)
	}
}

// A read of such a row that names no time needs every window, and that includes a read of its newest cell.
func TestWindowsOfWideRowsStayOutOfTheBucket(t *testing.T) {
	t.Parallel()
	f := wideHistory(t)
	c := f.data.Contents()
	c.TierAfter = day
	c.Slices[0].Suffix = &sstable.TimeSuffix{} // A sample can seem to show this.
	if plan := PlanTiering(c, f.now, f.now); len(plan.Upload) > 0 {
		t.Errorf("slices %v would be uploaded", plan.Upload)
	}
}
