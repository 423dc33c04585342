package fleet

import "encoding/binary"

// Family is the one column family of every shape.
const Family = "r"

// Row is a reading as a store sees it. Its slices are reused from row to row.
type Row struct {
	Key    []byte
	Micros int64    // The timestamp of every cell.
	Values [][]byte // One for each of the shape's Columns.
}

// Bytes returns how many bytes the row counts as ingested: its key and values.
func (r *Row) Bytes() int {
	n := len(r.Key)
	for _, v := range r.Values {
		n += len(v)
	}
	return n
}

// NewRow returns a Row that the shape can fill.
func NewRow(s Shape) *Row { return &Row{Values: make([][]byte, len(s.Columns()))} }

// Shape says how readings become rows, and how orderly their arrival is. For
// dashboards, the keys of one device must be adjacent and, unless Scattered, sort by time.
type Shape interface {
	// Columns returns the qualifiers of every row, in order.
	Columns() []string
	// Fill makes row reading n of d.
	Fill(row *Row, d Device, n int64)
	// Fate says how reading n of d is delivered.
	Fate(d Device, n int64) Fate
	// Cuts returns up to tablets-1 distinct keys that part the devices evenly.
	Cuts(tablets int) [][]byte
}

// Fate is how a reading is delivered.
type Fate uint8

const (
	// OnTime is sent once, when it is taken.
	OnTime Fate = iota
	// Late is sent once, hours after it is taken.
	Late
	// Twice is sent when it is taken, and again with the device's next reading.
	Twice
)

// lateness is how many readings a device takes while a Late one waits: from one
// hour's to six hours'. Were it not fixed for the device, a Stream would have to
// remember every reading that it holds back.
func (d Device) lateness() int64 {
	const hour = 3_600_000
	return (hour + int64(d.base>>20%(5*hour))) / d.period
}

// Tidy is the shape of the headline: a binary key, and one value of ten integers.
type Tidy struct{ Fleet Fleet }

const (
	tidyKeyBytes   = 16
	tidyValueBytes = 80
)

// Columns implements Shape.
func (Tidy) Columns() []string { return []string{"v"} }

// Fate implements Shape.
func (Tidy) Fate(Device, int64) Fate { return OnTime }

// Fill implements Shape.
func (Tidy) Fill(row *Row, d Device, n int64) {
	if len(row.Key) != tidyKeyBytes {
		row.Key, row.Values[0] = make([]byte, tidyKeyBytes), make([]byte, tidyValueBytes)
	}
	t := d.Time(n)
	row.Micros = t * 1000
	binary.BigEndian.PutUint64(row.Key, uint64(d.ID))
	binary.BigEndian.PutUint64(row.Key[8:], uint64(t))

	var r Reading
	d.Read(&r, n)
	v := (*[tidyValueBytes]byte)(row.Values[0])
	binary.LittleEndian.PutUint64(v[0:], r.Firmware)
	binary.LittleEndian.PutUint64(v[8:], r.Sequence)
	binary.LittleEndian.PutUint64(v[16:], r.Odometer)
	binary.LittleEndian.PutUint64(v[24:], r.Latitude)
	binary.LittleEndian.PutUint64(v[32:], r.Longitude)
	binary.LittleEndian.PutUint64(v[40:], r.Speed)
	binary.LittleEndian.PutUint64(v[48:], r.Heading)
	binary.LittleEndian.PutUint64(v[56:], r.Fuel)
	binary.LittleEndian.PutUint64(v[64:], r.Temperature)
	binary.LittleEndian.PutUint64(v[72:], r.Signature)
}

// Cuts implements Shape.
func (s Tidy) Cuts(tablets int) [][]byte {
	tablets = min(tablets, s.Fleet.Devices)
	var cuts [][]byte
	for i := 1; i < tablets; i++ {
		key := make([]byte, tidyKeyBytes)
		binary.BigEndian.PutUint64(key, uint64(i)*uint64(s.Fleet.Devices)/uint64(tablets))
		cuts = append(cuts, key)
	}
	return cuts
}
