package compaction

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// tieredFleet is a fleet that has no cache, and whose bucket is down except inside withBucket.
type tieredFleet struct {
	*fleet
	env      *tablet.Env
	bucketUp bool
	uploaded int64 // In cells.
	lag      int64 // Of the horizon behind the time.
}

type bucketFile struct{ *fleet }

func (bucketFile) Name() ids.File { return ids.File{Volume: ids.FirstInBucket} }

func newTieredFleet(t *testing.T, tierAfter int64) *tieredFleet {
	f := &tieredFleet{fleet: newFleet(t, keptRule)}
	c := f.data.Contents()
	c.TierAfter = tierAfter
	f.env = tablet.NewEnv(sstable.NewCache(f, 0), func() int64 { return f.now - f.lag })
	f.data = tablet.Open(f.env, keys.Range{}, c)
	return f
}

func (f *tieredFleet) ReadAt(ctx context.Context, file ids.File, off int64, p []byte, verify func([]byte) error) error {
	if file.Volume.InBucket() && !f.bucketUp {
		return errors.New("the bucket is down")
	}
	return f.fleet.ReadAt(ctx, file, off, p, verify)
}

func (f *tieredFleet) withBucket(do func()) {
	f.bucketUp = true
	do()
	f.bucketUp = false
}

// prepare does the next step of tiering, and does not commit it.
func (f *tieredFleet) prepare() (done tablet.Compacted, ok bool) {
	view := f.data.CompactionView()
	defer view.Close()
	plan := PlanTiering(view.Contents(), f.now-f.lag, f.now)
	var err error
	f.withBucket(func() {
		switch {
		case len(plan.Upload) > 0:
			done, err = view.Copy(f.Context(), plan.Upload[0], bucketFile{f.fleet})
			f.uploaded += done.Inputs[0].Cells
		case len(plan.Download) > 0:
			done, err = view.Copy(f.Context(), plan.Download[0], f.fleet)
		case plan.Merge != nil:
			done, err = view.Compact(f.Context(), *plan.Merge, f.fleet)
		}
	})
	f.must(err)
	return done, len(done.Inputs) > 0
}

func (f *tieredFleet) commit(done tablet.Compacted) {
	c, _ := f.data.Contents().WithCompacted(keys.Range{}, done)
	f.data.Install(c, nil)
	f.settle()
}

func (f *tieredFleet) tier() {
	for range 8 * windowsPerRetention {
		done, ok := f.prepare()
		if !ok {
			return
		}
		f.commit(done)
	}
	f.Fatal("tiering does not come to rest")
}

func (f *tieredFleet) setTierAfter(age int64) {
	c := f.data.Contents()
	c.TierAfter = age
	f.data.Install(c, nil)
	f.tier()
}

// daysOnNodes takes the cells for a fleet's readings.
func (f *tieredFleet) daysOnNodes() (days float64) {
	for _, s := range f.data.Contents().Slices {
		if !s.InBucket() {
			days += float64(s.Cells) / devices / readingsPerDay
		}
	}
	return days
}

func (f *fleet) cells(r keys.Range, wanted *cell.Bounds) (found []string) {
	view := f.data.View(tablet.Latest)
	defer view.Close()
	cursor := view.Scan(f.Context(), keys.Set{r}, tablet.ScanOptions{Wanted: wanted})
	defer cursor.Close()
	for span, err := range block.Spans(cursor) {
		f.must(err)
		f.must(span.Block.Load())
		for i := span.From; i < span.To; i++ {
			var c cell.Cell
			if span.Block.Cell(i, &c); wanted == nil || !wanted.Misses(c.Timestamp, c.Timestamp) {
				found = append(found, fmt.Sprintf("%x %d %x", c.Row, c.Timestamp, c.Value))
			}
		}
	}
	return found
}

// recentCells reads the last days in both ways: by each device's keys, and by timestamps.
func (f *fleet) recentCells(days int64) (found []string) {
	from := f.now - days*day
	for device := range int64(devices) {
		found = append(found, f.cells(keys.Range{Start: reading{device, from}.key(), End: reading{device, f.now}.key()}, nil)...)
	}
	return append(found, f.cells(keys.Range{}, &cell.Bounds{From: from, Until: cell.Forever})...)
}

func TestEachWindowIsUploadedOnceAndRecentScansNeverNeedIt(t *testing.T) {
	t.Parallel()
	f := newTieredFleet(t, 7*day)
	const days = 360
	for today := range days {
		f.live(1)
		if today/30 == 3 { // A month's outage. Flushes and compactions go on.
			continue
		}
		f.tier()
		if got := len(f.recentCells(7)); got != 2*min(today+1, 7)*devices*readingsPerDay {
			t.Fatalf("on day %d the last week has %d cells", today, got)
		}
		if local := f.daysOnNodes(); local > 7+8 {
			t.Fatalf("on day %d the storage nodes have %.1f days", today, local)
		}
	}
	if f.uploaded > f.flushed || f.uploaded < f.flushed*(days-15)/days {
		t.Errorf("%d cells of %d were uploaded", f.uploaded, f.flushed)
	}
	if c := f.data.Contents(); c.Slices[0].MaxTimestamp < f.now-keptDays*day {
		t.Error("a window in the bucket has outlived its cells")
	}
}

// Expiry can lag by an outage or a clock's error for a whole age limit. The storage nodes have no room for that.
func TestALagOfExpiryDelaysNoUpload(t *testing.T) {
	t.Parallel()
	f := newTieredFleet(t, 7*day)
	f.lag = 30 * day
	for today := range 45 {
		f.live(1)
		f.tier()
		if local := f.daysOnNodes(); local > 7+8 {
			t.Fatalf("on day %d the storage nodes have %.1f days", today, local)
		}
	}
}

// Each step of tiering is committed only after a flush and its compactions, as if the bucket were slow.
func TestATieredTabletAnswersAsAnyOther(t *testing.T) {
	t.Parallel()
	random := testkit.Rand(t)
	tiered, plain := newTieredFleet(t, 2*day), newFleet(t, keptRule)
	both := []*fleet{tiered.fleet, plain}
	for today := range 200 {
		pending, ok := tiered.prepare()
		now := plain.now + day
		cells := someDay(random, now, today)
		rule := schema.Rule{MaxAge: time.Duration(100+today) * 24 * time.Hour}
		for _, f := range both {
			f.now = now
			f.flush(cells)
			c := f.data.Contents()
			switch today % 45 {
			case 20:
				c = c.Without(keys.Prefix(reading{device: int64(today % devices)}.key()[:8]))
			case 44:
				c = c.WithFamilies(schema.Families{{Name: "f", Rule: rule}}, f.data.Horizon())
			}
			f.data.Install(c, nil)
		}
		if ok {
			tiered.commit(pending)
		}
		if today%3 == 0 {
			tiered.tier()
		}
		if !slices.Equal(tiered.recentCells(2), plain.recentCells(2)) {
			t.Fatalf("on day %d the last two days differ", today)
		}
		tiered.withBucket(func() {
			if today%10 == 9 && !slices.Equal(tiered.cells(keys.Range{}, nil), plain.cells(keys.Range{}, nil)) {
				t.Fatalf("on day %d the history differs", today)
			}
		})
	}
	if tiered.uploaded == 0 {
		t.Error("nothing was uploaded")
	}
}

// someDay returns a day's readings with late ones and deletes, or else an import of an earlier time.
func someDay(random *rand.Rand, now int64, today int) (cells []cell.Cell) {
	rows := readings(now-day, now)
	if back := random.Int64N(60) * day; random.IntN(8) == 0 {
		rows = readings(now-back-(1+random.Int64N(12))*day, now-back)
	}
	earlier := readings(now-4*day, now)
	for range random.IntN(2) {
		rows = append(rows, earlier[random.IntN(len(earlier))])
	}
	for _, r := range rows {
		cells = append(cells, cell.Cell{Row: r.key(), Family: []byte("f"), Timestamp: r.at, Value: []byte{byte(today)}, Kind: cell.Put})
	}
	for range random.IntN(4) / 3 {
		cells = append(cells, cell.Cell{Row: earlier[random.IntN(len(earlier))].key(), Kind: cell.DeleteRow})
	}
	return cells
}

func TestARaisedTierAgeBringsWindowsBack(t *testing.T) {
	t.Parallel()
	f := newTieredFleet(t, day)
	f.live(100)
	f.tier()
	f.setTierAfter(50 * day)
	if got := len(f.recentCells(50)); got != 2*50*devices*readingsPerDay || f.daysOnNodes() > 58 {
		t.Errorf("the last 50 days have %d cells, and %.1f days are on the storage nodes", got, f.daysOnNodes())
	}
}

func TestAWindowThatRecentScansWouldReadStaysOnTheNodes(t *testing.T) {
	t.Parallel()
	for name, odd := range map[string]func(now int64) cell.Cell{
		"a timestamp in the future": func(now int64) cell.Cell {
			return cell.Cell{Row: reading{1, now + 60*day}.key(), Family: []byte("f"), Timestamp: now + 60*day, Kind: cell.Put}
		},
		"a key in the future": func(now int64) cell.Cell {
			return cell.Cell{Row: reading{1, now + 60*day}.key(), Family: []byte("f"), Timestamp: now, Kind: cell.Put}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTieredFleet(t, day)
			f.live(3)
			f.flush([]cell.Cell{odd(f.now)})
			for range 50 {
				f.live(1)
				f.tier()
				f.recentCells(1)
			}
			if local := f.daysOnNodes(); local > 16 {
				t.Errorf("it keeps %.1f days there, and not just its own window", local)
			}
		})
	}
}

func deletesOf(rows []reading) (cells []cell.Cell) {
	for _, r := range rows {
		cells = append(cells, cell.Cell{Row: r.key(), Kind: cell.DeleteRow})
	}
	return cells
}

func TestAnImportThatDeletesARecentRowStaysOnTheNodesAsLongAsThatRow(t *testing.T) {
	t.Parallel()
	f := newTieredFleet(t, 5*day)
	f.live(30)
	f.tier()
	cells := deletesOf(readings(f.now-day, f.now)[:1])
	for _, r := range readings(f.now-100*day, f.now-99*day) {
		cells = append(cells, cell.Cell{Row: r.key(), Family: []byte("f"), Timestamp: r.at, Kind: cell.Put})
	}
	f.flush(cells)
	for range 20 {
		f.live(1)
		f.tier()
		f.recentCells(5)
	}
	imported := func(s tablet.Slice) bool { return s.InBucket() && s.MinTimestamp < f.now-100*day }
	if !slices.ContainsFunc(f.data.Contents().Slices, imported) {
		t.Error("it has not moved since")
	}
}

func TestDeletingMostOfWhatIsInTheBucketFreesIt(t *testing.T) {
	t.Parallel()
	f := newTieredFleet(t, day)
	f.live(60)
	f.tier()
	before := f.data.Contents().BucketBytes()
	f.flush(deletesOf(readings(f.now-60*day, f.now-15*day)))
	f.wait(minute) // Compaction comes to rest without the bucket.
	f.tier()
	if after := f.data.Contents().BucketBytes(); after == 0 || after > before/3 {
		t.Errorf("the bucket had %d bytes, and has %d", before, after)
	}
}

func TestSplitsAndDropsAreMeasuredWithoutTheBucket(t *testing.T) {
	t.Parallel()
	f := newTieredFleet(t, day)
	for range 40 {
		f.now += day
		var rows []reading
		for device := range int64(20) {
			for i := range int64(500) {
				rows = append(rows, reading{device * device, f.now - day + i*day/500})
			}
		}
		f.put(rows)
	}
	f.tier()
	whole := f.data.Contents()
	view := f.data.View(tablet.Latest)
	defer view.Close()
	cuts, err := view.Cuts(f.Context(), 3)
	f.must(err)
	quarter := keys.Range{End: cuts[0]}
	for _, part := range []tablet.Contents{whole.Restrict(quarter), whole.Without(quarter)} {
		guessed, err := f.env.MeasurePart(f.Context(), whole, part)
		f.must(err)
		var measured tablet.Contents
		f.withBucket(func() { measured, err = f.env.Measure(f.Context(), part) })
		f.must(err)
		if got, want := guessed.BucketBytes(), measured.BucketBytes(); want == 0 || math.Abs(float64(got)/float64(want)-1) > 0.2 {
			t.Errorf("it has %d bytes in the bucket, not %d", want, got)
		}
	}
}
