package features

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// dataset is a table, and the reads that are timed on it.
type dataset struct {
	name    string
	stages  []stage
	queries []query
}

// stage is some writes, which a flush may follow.
type stage struct {
	rows  iter.Seq[[]cell.Cell]
	flush bool
}

// query draws a read at random, with what it must find.
type query struct {
	name string
	draw func(*rand.Rand) (api.Query, []cell.Cell)
}

func rowsOf(count int, row func(n int) []cell.Cell) iter.Seq[[]cell.Cell] {
	return func(yield func([]cell.Cell) bool) {
		for n := 0; n < count && yield(row(n)); {
			n++
		}
	}
}

// readings is a day of each of some devices.
type readings struct {
	shape   fleet.Shape
	devices []fleet.Device
}

func (t readings) row(d fleet.Device, n int) (cells []cell.Cell) {
	row := fleet.NewRow(t.shape)
	t.shape.Fill(row, d, int64(n))
	for i, column := range t.shape.Columns() {
		cells = append(cells, cell.Cell{Row: row.Key, Qualifier: []byte(column), Value: row.Values[i], Timestamp: row.Micros, Kind: cell.Put})
	}
	return cells
}

func (t readings) anyDevice(r *rand.Rand) fleet.Device { return t.devices[r.IntN(len(t.devices))] }

func (t readings) gets(name string, count int, oneDevice bool) query {
	return query{name, func(r *rand.Rand) (q api.Query, want []cell.Cell) {
		d := t.anyDevice(r)
		for _, n := range r.Perm(fleet.DayRows)[:count] {
			if !oneDevice {
				d = t.anyDevice(r)
			}
			row := t.row(d, n)
			q.Keys, want = append(q.Keys, row[0].Row), append(want, row...)
		}
		return q, want
	}}
}

// day reads the last so many readings of a device as q says, which finds the cells that pass, if that is not nil.
func (t readings) day(name string, q api.Query, last int, pass func(cell.Cell) bool) query {
	return query{name, func(r *rand.Rand) (api.Query, []cell.Cell) {
		d := t.anyDevice(r)
		var want []cell.Cell
		for n := fleet.DayRows - last; n < fleet.DayRows; n++ {
			want = append(want, t.row(d, n)...)
		}
		q.Range = keys.Range{Start: t.row(d, 0)[0].Row, End: t.row(d, fleet.DayRows)[0].Row}
		return q, slices.DeleteFunc(want, func(c cell.Cell) bool { return pass != nil && !pass(c) })
	}}
}

func fleetDataset(seed uint64, messy bool, devices int, flush bool) dataset {
	const many, all = 500, fleet.DayRows
	f := fleet.Fleet{Seed: seed, Devices: devices}
	t, name := readings{shape: fleet.Tidy{Fleet: f}}, "tidy"
	if messy {
		t.shape, name = fleet.Messy{Fleet: f}, "messy"
	}
	for id := range devices {
		t.devices = append(t.devices, f.Device(id))
	}
	rows := rowsOf(devices*all, func(n int) []cell.Cell { return t.row(t.devices[n%devices], n/devices) })
	d := dataset{name, []stage{{rows, flush}}, []query{
		t.gets("get", 1, true),
		t.gets("multi-get of 500", many, false),
		t.gets("multi-get of 500, one device", many, true),
		t.day("last row", api.Query{Reverse: true, Limit: 1}, 1, nil),
		t.day("day", api.Query{}, all, nil),
		t.day("day reversed", api.Query{Reverse: true}, all, nil),
		t.day("day, newest versions", api.Query{Filter: api.Newest(1)}, all, nil),
	}}
	if messy {
		d.queries = append(d.queries,
			t.day("day, one column", api.Query{Filter: api.ColumnsMatching("speed")}, all,
				func(c cell.Cell) bool { return string(c.Qualifier) == "speed" }),
			t.day("day, by value", api.Query{Filter: api.ValuesMatching("idle|parked")}, all,
				func(c cell.Cell) bool { return string(c.Value) == "idle" || string(c.Value) == "parked" }),
			t.day("day, by key", api.Query{Filter: api.RowsMatching(".*#180001.*")}, all,
				func(c cell.Cell) bool { return bytes.Contains(c.Row, []byte("#180001")) }))
	}
	return d
}

// extremeDatasets are a long column, a wide row, and queues whose heads have been deleted.
func extremeDatasets(count int, flush bool) []dataset {
	put := func(row, column, version int) []cell.Cell {
		return []cell.Cell{{
			Row: fmt.Appendf(nil, "row%09d", row), Qualifier: fmt.Appendf(nil, "c%09d", column),
			Timestamp: int64(version+1) * 1000, Value: fmt.Append(nil, row+column+version), Kind: cell.Put,
		}}
	}
	one := func(name string, q api.Query, want []cell.Cell) []query {
		return []query{{name, func(*rand.Rand) (api.Query, []cell.Cell) { return q, want }}}
	}
	first := [][]byte{put(0, 0, 0)[0].Row}
	puts := stage{rowsOf(count+10, func(n int) []cell.Cell { return put(n, 0, 0) }), flush}
	deletes := rowsOf(count, func(n int) []cell.Cell { return []cell.Cell{{Row: put(n, 0, 0)[0].Row, Kind: cell.DeleteRow}} })
	head := one("first row", api.Query{Limit: 1}, put(count, 0, 0))
	return []dataset{
		{"versions", []stage{{rowsOf(count, func(n int) []cell.Cell { return put(0, 0, n) }), flush}},
			one("latest cell", api.Query{Keys: first, Filter: api.Newest(1)}, put(0, 0, count-1))},
		{"columns", []stage{{rowsOf(count, func(n int) []cell.Cell { return put(0, n, 0) }), flush}},
			one("first cell", api.Query{Keys: first, Filter: api.FirstCells(1)}, put(0, 0, 0))},
		{"deletes", []stage{puts, {deletes, false}}, head},
	}
}
