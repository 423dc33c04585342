package schemas

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// The values of --schema. All but the last are the designs in Bigtable's guide to time series.
const (
	eventColumns     = "event-columns"     // A row for each reading, and a column for each measurement.
	eventSerialized  = "event-serialized"  // A row for each reading, with one value.
	bucketCells      = "bucket-cells"      // A row for each day, a column for each measurement, and a version for each reading.
	bucketColumns    = "bucket-columns"    // A row for each day and measurement, whose values are the qualifiers.
	bucketSerialized = "bucket-serialized" // A row for each day, and a version of one column for each reading.
	latestState      = "latest"            // A row for each device, which each reading overwrites.
)

// Names lists the values of --schema.
var Names = []string{eventColumns, eventSerialized, bucketCells, bucketColumns, bucketSerialized, latestState}

var (
	measurements = [...][]byte{[]byte("fuel"), []byte("odometer"), []byte("speed"), []byte("temperature")}
	serialized   = []byte("reading")
)

// design makes cells of readings.
type design struct {
	name  string
	fleet fleet.Fleet

	cells  []cell.Cell
	memory []byte // Of their keys and values.
}

func (d *design) reset() { d.cells, d.memory = d.cells[:0], d.memory[:0] }

// keep takes d.memory with something appended, and returns that.
func (d *design) keep(longer []byte) []byte {
	start := len(d.memory)
	d.memory = longer
	return longer[start:len(longer):len(longer)]
}

// key returns the row that has a measurement of a device at some time.
func (d *design) key(device fleet.Device, millis int64, measurement int) []byte {
	key := fleet.Messy{Fleet: d.fleet}.AppendPrefix(d.memory, device)
	switch at := time.UnixMilli(millis).UTC(); d.name {
	case eventColumns, eventSerialized:
		key = at.AppendFormat(key, time.RFC3339)
	case bucketCells, bucketSerialized:
		key = at.AppendFormat(key, time.DateOnly)
	case bucketColumns:
		key = at.AppendFormat(append(append(key, measurements[measurement]...), '#'), time.DateOnly)
	}
	return d.keep(key)
}

// add appends the cells of reading n.
func (d *design) add(device fleet.Device, n int64) {
	var r fleet.Reading
	device.Read(&r, n)
	values := [len(measurements)]uint64{r.Fuel, r.Odometer, r.Speed, r.Temperature}
	c := cell.Cell{Row: d.key(device, device.Time(n), 0), Timestamp: device.Time(n) * 1000, Kind: cell.Put}
	if d.name == eventSerialized || d.name == bucketSerialized {
		message := d.memory
		for i, value := range values { // As Protocol Buffers would have it.
			message = binary.AppendUvarint(append(message, byte(i+1)<<3), value)
		}
		c.Qualifier, c.Value = serialized, d.keep(message)
		d.cells = append(d.cells, c)
		return
	}
	for i, value := range values {
		c.Qualifier, c.Value = measurements[i], d.keep(strconv.AppendUint(d.memory, value, 10))
		if d.name == bucketColumns {
			c.Row, c.Qualifier, c.Value = d.key(device, device.Time(n), i), c.Value, nil
		}
		d.cells = append(d.cells, c)
	}
}

// read returns the query for the readings from <= n < to, which are at most a day's, and what it must find.
func (d *design) read(device fleet.Device, from, to int64) (q *api.Query, want api.Digest) {
	for n := from; n < to; n++ {
		d.reset()
		d.add(device, n)
		for i := range d.cells {
			want.Add(&d.cells[i])
		}
	}
	start, end := device.Time(from), device.Time(to)
	if d.name == eventColumns || d.name == eventSerialized {
		return &api.Query{Range: keys.Range{Start: d.key(device, start, 0), End: d.key(device, end, 0)}}, want
	}
	q = &api.Query{Filter: api.Between(start*1000, end*1000)}
	for i := range measurements {
		if i == 0 || d.name == bucketColumns {
			q.Keys = append(q.Keys, d.key(device, start, i), d.key(device, end, i))
		}
	}
	return q, want
}
