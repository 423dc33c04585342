package patterns

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern"
)

type size struct {
	scale float64
	seed  uint64
}

// of scales a count, but leaves enough for every step to find its rows.
func (s size) of(n int) int { return max(int(float64(n)*s.scale), 2*tablets) }

var columns = [][]byte{[]byte("battery"), []byte("firmware"), []byte("place"), []byte("state")}

const (
	dayRows = 1440
	minute  = tern.Timestamp(time.Minute / time.Microsecond)
)

func all(s size) []pattern {
	return []pattern{
		randomKeys(s), documents(s), lateBursts(s),
		hotRows(s, "hot-one-version", tern.Rule{MaxVersions: 1}, true),
		hotRows(s, "hot-all-versions", tern.Rule{}, true),
		hotRows(s, "hot-one-timestamp", tern.Rule{}, false),
		wideRows(s, "wide-columns", true), wideRows(s, "wide-versions", false), wideUpdates(s),
		purges(s),
	}
}

func randomKeys(s size) pattern {
	const page = 50
	rows := s.of(1_500_000) + 100*page
	anyKey := func(r *rand.Rand) []byte { return hexKey(s.seed, r.IntN(rows)) }
	from := func(r *rand.Rand) tern.RowSet {
		return tern.Range(fmt.Appendf(nil, "%08x", r.Uint32N(0xf0000000)), nil)
	}
	return pattern{"random-keys", tern.Rule{MaxVersions: 1}, hexCuts(), []step{
		writes("batch", rows, flushes, func(b *tern.Batch, n int, _ *rand.Rand) {
			put(b, hexKey(s.seed, n), minute*tern.Timestamp(1+n/1000), columns...)
		}),
		gets("get", s.of(15_000), 1, len(columns), anyKey),
		gets("multi-get of 100", s.of(600), 100, len(columns), anyKey),
		gets("multi-get of 100 absent rows", s.of(1500), 100, 0, func(r *rand.Rand) []byte { return hexKey(s.seed, rows+r.IntN(rows)) }),
		scans("page of 50", s.of(6000), page, len(columns), from, tern.Limit(page)),
	}}
}

// documents has one long value in each row.
func documents(s size) pattern {
	rows := s.of(300_000)
	anyKey := func(r *rand.Rand) []byte { return hexKey(s.seed, r.IntN(rows)) }
	return pattern{"documents", tern.Rule{MaxVersions: 1}, hexCuts(), []step{
		writes("batch", rows, flushes, func(b *tern.Batch, n int, _ *rand.Rand) { put(b, hexKey(s.seed, n), minute, []byte(prose)) }),
		gets("multi-get of 100", s.of(600), 100, 1, anyKey),
	}}
}

// days is a day of each of some devices, whose keys are text.
type days struct {
	devices int
	began   tern.Timestamp
}

func newDays(devices int) days {
	return days{devices, tern.At(time.Now().Truncate(time.Hour).Add(-25 * time.Hour))}
}

func (days) prefix(device int) []byte           { return fmt.Appendf(nil, "sensor-%06d#", device) }
func (d days) at(n int) tern.Timestamp          { return d.began + tern.Timestamp(n)*minute }
func (d days) key(device, n int) []byte         { return fmt.Appendf(d.prefix(device), "%d", d.at(n)/1000) }
func (d days) put(b *tern.Batch, device, n int) { put(b, d.key(device, n), d.at(n), columns[:2]...) }
func (d days) anyDay(r *rand.Rand) tern.RowSet  { return tern.Prefix(d.prefix(r.IntN(d.devices))) }

func (d days) latest(calls, count int) step {
	return step{fmt.Sprintf("latest of %d", count), calls, func(ctx context.Context, t table, _ int, r *rand.Rand) error {
		rows, err := t.Latest(ctx, drawKeys(count, r, func(r *rand.Rand) []byte { return d.prefix(r.IntN(d.devices)) }))
		for _, row := range rows {
			if len(row.Cells) > 0 && row.Cells[0].Timestamp != d.at(dayRows-1) {
				return fmt.Errorf("row %q is not the latest", row.Key)
			}
		}
		return expect(listed(rows, err), count, 2)
	}}
}

func (d days) series(calls, devices int) step {
	return step{fmt.Sprintf("series of %d days", devices), calls, func(ctx context.Context, t table, _ int, r *rand.Rand) error {
		first := r.IntN(d.devices - devices + 1)
		series, err := t.Series(ctx, tern.Range(d.prefix(first), d.prefix(first+devices)), tern.SeriesQuery{Family: family, Qualifier: columns[0], Bucket: time.Hour})
		var count int64
		for _, b := range series.Buckets {
			count += b.Count
		}
		if err == nil && count != int64(devices*dayRows) {
			return fmt.Errorf("the series has %d readings, not %d", count, devices*dayRows)
		}
		return err
	}}
}

// lateBursts has each device send a third of its day after all the rest, as one does that was out of reach.
func lateBursts(s size) pattern {
	const late = dayRows / 3
	d := newDays(s.of(1500))
	gap := func(device int) int { return device * 7919 % (dayRows - late) }
	anyKey := func(r *rand.Rand) []byte { return d.key(r.IntN(d.devices), r.IntN(dayRows)) }
	return pattern{"late-bursts", tern.Rule{MaxAge: 30 * 24 * time.Hour}, cutsOf(d.devices, d.prefix), []step{
		writes("batch", d.devices*(dayRows-late), flushes, func(b *tern.Batch, n int, _ *rand.Rand) {
			device, at := n%d.devices, n/d.devices
			if at >= gap(device) {
				at += late
			}
			d.put(b, device, at)
		}),
		writes("late batch", d.devices*late, 0, func(b *tern.Batch, n int, _ *rand.Rand) {
			device := int(int64(n/late) * 1_000_003 % int64(d.devices))
			d.put(b, device, gap(device)+n%late)
		}),
		scans("day", s.of(4000), dayRows, 2, d.anyDay),
		gets("multi-get of 100", s.of(600), 100, 2, anyKey),
		d.latest(s.of(8000), 1), d.latest(s.of(200), 500), d.series(s.of(3000), 1), d.series(s.of(60), min(100, d.devices)),
	}}
}

// hotRows overwrites rows of which a few are far busier than the rest, and reads their newest cells.
func hotRows(s size, name string, rule tern.Rule, newTimes bool) pattern {
	const page = 100
	rows := s.of(20_000) + page
	key := func(n int) []byte { return fmt.Appendf(nil, "state/%08d", n) }
	busy := func(r *rand.Rand) []byte { // The chance of a row is as one over its rank.
		return key(int(int64(math.Pow(float64(rows), r.Float64())) * 1_000_003 % int64(rows)))
	}
	overwrite := func(name string, count, first int) step {
		return writes(name, count, 0, func(b *tern.Batch, n int, r *rand.Rand) {
			if !newTimes {
				n = -first
			}
			put(b, busy(r), tern.Timestamp(2+first+n)*1000, columns...)
		})
	}
	from := func(r *rand.Rand) tern.RowSet { return tern.Range(key(r.IntN(rows-page)), nil) }
	newest, count := tern.Where(tern.Newest(1)), s.of(1_000_000)
	get, many := gets("get", s.of(15_000), 1, len(columns), busy, newest), gets("multi-get of 100", s.of(600), 100, len(columns), busy, newest)
	return pattern{name, rule, cutsOf(rows, key), []step{
		writes("fill", rows, 1, func(b *tern.Batch, n int, _ *rand.Rand) { put(b, key(n), 2000, columns...) }),
		overwrite("batch", count, 0),
		mixed("batch, 4 gets and a multi-get", overwrite("", count/4, count), get, get, get, get, many),
		get, many,
		scans("page of 100", s.of(2000), page, len(columns), from, newest, tern.Limit(page)),
	}}
}

// wideRows has a row for each device, with a week of readings as columns or as versions.
func wideRows(s size, name string, asColumns bool) pattern {
	const week, hour = 7 * dayRows, 60
	d := newDays(s.of(300))
	d.began -= week * minute
	column := func(n int) []byte {
		if asColumns {
			return number(nil, int(d.at(n)))
		}
		return columns[0]
	}
	lastHour := tern.Between(d.at(week-hour), d.at(week))
	if asColumns {
		lastHour = tern.Columns(family, column(week-hour), column(week))
	}
	anyKey := func(r *rand.Rand) []byte { return d.prefix(r.IntN(d.devices)) }
	return pattern{name, tern.Rule{}, cutsOf(d.devices, d.prefix), []step{
		writes("batch", d.devices*week, flushes, func(b *tern.Batch, n int, _ *rand.Rand) {
			put(b, d.prefix(n%d.devices), d.at(n/d.devices), column(n/d.devices))
		}),
		gets("whole row", s.of(1500), 1, week, anyKey),
		gets("last hour", s.of(8000), 1, hour, anyKey, tern.Where(lastHour)),
		gets("first cell", s.of(6000), 1, 1, anyKey, tern.Where(tern.FirstCells(1))),
		gets("first cells of 100", s.of(150), 100, 1, anyKey, tern.Where(tern.FirstCells(1))),
	}}
}

// wideUpdates has rows of a thousand columns, of which each write changes a few.
func wideUpdates(s size) pattern {
	const width, changed, few = 1000, 8, 20
	rows := s.of(1000)
	key := func(n int) []byte { return fmt.Appendf(nil, "user%07d", n) }
	anyKey := func(r *rand.Rand) []byte { return key(r.IntN(rows)) }
	names := make([][]byte, width)
	for i := range names {
		names[i] = fmt.Appendf(nil, "item-%04d", i)
	}
	update := func(count, flushes, first int) step {
		return writes("batch", count, flushes, func(b *tern.Batch, n int, r *rand.Rand) {
			put(b, anyKey(r), tern.Timestamp(2+first+n)*1000, drawKeys(changed, r, func(r *rand.Rand) []byte { return names[r.IntN(width)] })...)
		})
	}
	count := s.of(300_000)
	whole := gets("whole row", s.of(2000), 1, width, anyKey)
	some := gets("20 columns", s.of(6000), 1, few, anyKey, tern.Where(tern.Columns(family, names[width/2], names[width/2+few])))
	return pattern{"wide-updates", tern.Rule{MaxVersions: 1}, cutsOf(rows, key), []step{
		writes("fill", rows*width, 1, func(b *tern.Batch, n int, _ *rand.Rand) { put(b, key(n/width), 1000, names[n%width]) }),
		update(count, 2, 0), mixed("batch, a whole row and 20 columns of 4", update(count/2, 0, count), whole, some, some, some, some), whole, some,
	}}
}

// purges deletes three quarters of each day row by row, and then drops every other device.
func purges(s size) pattern {
	const gone = dayRows * 3 / 4
	d := newDays(s.of(600) &^ 1)
	left := func(name string) step {
		return scans(name, s.of(3000), dayRows-gone, 2, func(r *rand.Rand) tern.RowSet { return tern.Prefix(d.prefix(r.IntN(d.devices) &^ 1)) })
	}
	whole := func(name string, devices int) step {
		return scans(name, tablets, devices*(dayRows-gone), 2, func(*rand.Rand) tern.RowSet { return tern.All() })
	}
	return pattern{"purges", tern.Rule{}, cutsOf(d.devices, d.prefix), []step{
		writes("batch", d.devices*dayRows, flushes, func(b *tern.Batch, n int, _ *rand.Rand) { d.put(b, n%d.devices, n/d.devices) }),
		writes("batch of deletes", d.devices*gone, 0, func(b *tern.Batch, n int, _ *rand.Rand) { b.Add(d.key(n/gone, n%gone), tern.DeleteRow()) }),
		left("day after deletes"), whole("table after deletes", d.devices),
		{"drop of a device", d.devices / 2, func(ctx context.Context, t table, n int, _ *rand.Rand) error {
			return t.client.DropRows(ctx, t.name, tern.Prefix(d.prefix(2*n+1)))
		}},
		left("day after drops"), whole("table after drops", d.devices/2),
	}}
}
