package fleet

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// Scattered is Tidy with keys that say nothing of time or of neighbours: a hash
// of the device, and then a hash of the reading. Every file then has rows in
// every range, so no scan can pass over any.
type Scattered struct{ Tidy }

// stretchRows is about how many rows a scan of Scattered keys asks for.
const stretchRows = 1000

func scatteredKey(key []byte, d Device, place uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, d.base), place)
}

// place is the second half of a reading's key. No two of a device share one.
func (d Device) place(n int64) uint64 { return mix(^d.base + uint64(n)) }

// Fill implements Shape.
func (s Scattered) Fill(row *Row, d Device, n int64) {
	s.Tidy.Fill(row, d, n)
	row.Key = scatteredKey(row.Key[:0], d, d.place(n))
}

// Cuts implements Shape.
func (Scattered) Cuts(tablets int) (cuts [][]byte) {
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, binary.BigEndian.AppendUint64(nil, math.MaxUint64/uint64(tablets)*uint64(i)))
	}
	return cuts
}

// stretch is the places [from, to) of one device.
type stretch struct {
	device   Device
	from, to uint64
}

func newStretch(d Device, rows int64) *stretch {
	width := math.MaxUint64 / uint64(rows) * stretchRows
	from := mix(d.base+uint64(rows)) % (math.MaxUint64 - width)
	return &stretch{d, from, from + width}
}

func (s *stretch) keys() (start, end []byte) {
	return scatteredKey(nil, s.device, s.from), scatteredKey(nil, s.device, s.to)
}

// readings returns, in key order, those of the first rows that fall in the stretch.
func (s *stretch) readings(rows int64) (found []int64) {
	for n := range rows {
		if place := s.device.place(n); s.from <= place && place < s.to {
			found = append(found, n)
		}
	}
	slices.SortFunc(found, func(a, b int64) int { return cmp.Compare(s.device.place(a), s.device.place(b)) })
	return found
}
