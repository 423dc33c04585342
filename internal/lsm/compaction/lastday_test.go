package compaction

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// layout is a way to make a key of a device and a time.
type layout struct {
	device  func(d int64) []byte
	time    func(at int64) []byte
	falling bool
}

func (l layout) key(d, at int64) []byte { return append(l.device(d), l.time(at)...) }

func bigEndian(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// binaryDevice makes device 2 end in 0xff, so that the next differs in two bytes.
func binaryDevice(d int64) []byte { return bigEndian(0xfd + d) }
func textDevice(d int64) []byte   { return fmt.Appendf(nil, "truck-%d#", d*d*7) }

var layouts = map[string]layout{
	"binary":          {binaryDevice, bigEndian, false},
	"binary, falling": {binaryDevice, func(at int64) []byte { return bigEndian(math.MaxInt64 - at) }, true},
	"text":            {textDevice, func(at int64) []byte { return fmt.Append(nil, at) }, false},
	"text, falling":   {textDevice, func(at int64) []byte { return fmt.Append(nil, math.MaxInt64-at) }, true},
}

// tieredHistory has 40 days, of which most are in the bucket.
func tieredHistory(t *testing.T, key func(device, at int64) []byte) *tieredFleet {
	f := newTieredFleet(t, 2*day)
	for range 40 {
		f.now += day
		var cells []cell.Cell
		for _, r := range readings(f.now-day, f.now) {
			cells = append(cells, cell.Cell{Row: key(r.device, r.at), Family: []byte("f"), Timestamp: r.at, Kind: cell.Put})
		}
		f.flush(cells)
		f.tier()
	}
	if days := f.daysOnNodes(); days > 10 {
		t.Fatalf("%.0f days are on the storage nodes", days)
	}
	return f
}

// firstRows reads one row beyond the limit, as a server does.
func (f *fleet) firstRows(r keys.Range, o tablet.ScanOptions, limit int) (rows [][]byte, _ error) {
	view := f.data.View(tablet.Latest)
	defer view.Close()
	cursor := view.Scan(f.Context(), keys.Set{r}, o)
	defer cursor.Close()
	for c, err := range block.Cells(cursor) {
		if err != nil || len(rows) == limit {
			return rows, err
		}
		if o.Wanted == nil || !o.Wanted.Misses(c.Timestamp, c.Timestamp) {
			rows = append(rows, bytes.Clone(c.Row))
		}
	}
	return rows, nil
}

// requireLastDay reads as many rows as a device has in a day. The bucket is down.
func (f *tieredFleet) requireLastDay(name string, r keys.Range, o tablet.ScanOptions, want [][]byte) {
	f.Helper()
	got, err := f.firstRows(r, o, len(want))
	slices.SortFunc(got, bytes.Compare)
	if err != nil || !slices.EqualFunc(got, slices.SortedFunc(slices.Values(want), bytes.Compare), bytes.Equal) {
		f.Errorf("%s: got %d rows of %d, or the wrong ones: %v", name, len(got), len(want), err)
	}
}

func TestEveryWayToScanADevicesLastDayLeavesTheBucketAlone(t *testing.T) {
	t.Parallel()
	const device = 2
	for name, l := range layouts {
		t.Run(name, func(t *testing.T) {
			f := tieredHistory(t, l.key)
			var want [][]byte
			for _, r := range readings(f.now-day, f.now) {
				if r.device == device {
					want = append(want, l.key(device, r.at))
				}
			}
			prefix, dayAgo, now := keys.Prefix(l.device(device)), l.key(device, f.now-day), l.key(device, f.now)
			ranges := map[string]keys.Range{"from a day ago to now": {Start: dayAgo, End: now}, "to the end of the prefix": {Start: dayAgo, End: prefix.End}}
			if l.falling {
				ranges = map[string]keys.Range{"from now to a day ago": {Start: now, End: dayAgo}, "from the prefix": {Start: prefix.Start, End: dayAgo}}
			}
			if name == "binary" {
				ranges["to the next device"] = keys.Range{Start: dayAgo, End: l.device(device + 1)}
				ranges["to the next device's time zero"] = keys.Range{Start: dayAgo, End: l.key(device+1, 0)}
			}
			since := &cell.Bounds{From: f.now - day, Until: cell.Forever}
			for _, reverse := range []bool{false, true} {
				for name, r := range ranges {
					f.requireLastDay(name, r, tablet.ScanOptions{Reverse: reverse}, want)
				}
				f.requireLastDay("by timestamps", prefix, tablet.ScanOptions{Reverse: reverse, Wanted: since}, want)
			}

			newestFirst := tablet.ScanOptions{Reverse: !l.falling}
			f.requireLastDay("newest first, with a limit", prefix, newestFirst, want)
			if _, err := f.firstRows(prefix, newestFirst, math.MaxInt); err == nil {
				t.Error("the whole device was read without the bucket")
			}
			f.withBucket(func() {
				if rows, err := f.firstRows(prefix, newestFirst, math.MaxInt); len(rows) != 40*readingsPerDay {
					t.Errorf("the device has %d rows: %v", len(rows), err)
				}
			})
		})
	}
}

func TestTheLastDayOfKeysThatBeginWithTheTimeLeavesTheBucketAlone(t *testing.T) {
	t.Parallel()
	key := func(device, at int64) []byte { return reading{at, device}.key() }
	f := tieredHistory(t, key)
	var want [][]byte
	for _, r := range readings(f.now-day, f.now) {
		want = append(want, key(r.device, r.at))
	}
	f.requireLastDay("with no end", keys.Range{Start: key(0, f.now-day)}, tablet.ScanOptions{}, want)
	f.requireLastDay("newest first, with a limit", keys.Range{}, tablet.ScanOptions{Reverse: true}, want)
}

// After two tablets are merged, a recent slice can lie before one in the bucket.
func TestOldDeletesInTheBucketAreNotReadBecauseOfOtherRows(t *testing.T) {
	t.Parallel()
	f := newTieredFleet(t, day)
	old := reading{1, f.now - week}
	f.put([]reading{old})
	f.put([]reading{{0, f.now}})
	f.flush([]cell.Cell{{Row: old.key(), Kind: cell.DeleteRow}})
	c := f.data.Contents()
	c.Slices[2].Section.File = bucketFile{}.Name()
	f.data.Install(c, nil)
	since := &cell.Bounds{From: f.now - day, Until: cell.Forever}
	f.requireLastDay("by timestamps", keys.Range{}, tablet.ScanOptions{Wanted: since}, [][]byte{reading{0, f.now}.key()})
}
