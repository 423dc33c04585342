package fleet

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/model/keys"
)

// Arrival says on which keys the load of a Surge falls.
type Arrival string

// The arrivals. Splitting can help with the first two only.
const (
	Together Arrival = "together" // All the devices start at once.
	Rising   Arrival = "rising"   // They come on line in the order of their IDs.
	Edge     Arrival = "edge"     // There is one device, so the keys only grow.
	OneRow   Arrival = "row"      // Every reading is a new version of one row.
)

// Surge is the shape of a batch of new devices, whose IDs run on from First. Its
// rows are as Tidy's, but for a time in the key that is fine enough to be unique.
type Surge struct {
	Tidy
	Arrival Arrival
	First   int
	Ramp    int64 // The simulated time in which all have come on line, if Rising.
}

// Fill implements Shape.
func (s Surge) Fill(row *Row, d Device, n int64) {
	s.Tidy.Fill(row, d, n)
	devices, since := int64(s.Fleet.Devices), d.Time(n)-Epoch
	id, tick := uint64(0), uint64(since*devices)+uint64(d.ID)
	switch s.Arrival {
	case Together:
		id = uint64(d.ID)
	case Rising:
		id = mix(tick) % uint64(min(devices, 1+since*devices/s.Ramp))
	case OneRow:
		row.Micros, tick = int64(tick), 0
	}
	binary.BigEndian.PutUint64(row.Key, uint64(s.First)+id)
	binary.BigEndian.PutUint64(row.Key[8:], tick)
}

// Start returns a key that is after those of the devices below First, and before the surge's.
func (s Surge) Start() []byte { return binary.BigEndian.AppendUint64(nil, uint64(s.First)) }

// Digest stands for a set of cells, too many to keep, in whatever order they are added.
type Digest struct {
	Cells int64
	Sum   uint64
}

// Add takes one cell.
func (d *Digest) Add(key []byte, micros int64, value []byte) {
	d.Cells++
	d.Sum += mix(mix(xxhash.Sum64(key)+uint64(micros)) + xxhash.Sum64(value))
}

// ReadBack is the Digest of a scan, which must be in order.
type ReadBack struct {
	got    Digest
	key    []byte
	micros int64
}

// Cell takes the next cell of the answer.
func (r *ReadBack) Cell(key []byte, micros int64, value []byte) error {
	if order := bytes.Compare(key, r.key); order < 0 || order == 0 && micros >= r.micros {
		return fmt.Errorf("%w: row %s at %d came after row %s at %d", ErrWrong, keys.Quote(key), micros, keys.Quote(r.key), r.micros)
	}
	r.key, r.micros = append(r.key[:0], key...), micros
	r.got.Add(key, micros, value)
	return nil
}

// End judges the whole answer.
func (r *ReadBack) End(want Digest) error {
	if r.got != want {
		return fmt.Errorf("%w: %d cells were acknowledged, and the %d read back are not the same", ErrWrong, want.Cells, r.got.Cells)
	}
	return nil
}
