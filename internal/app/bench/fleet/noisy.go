package fleet

import "encoding/binary"

// Noisy has the keys of Tidy, and values that no compression can shorten.
type Noisy struct {
	Tidy
	ValueBytes int
}

// Fill implements Shape.
func (s Noisy) Fill(row *Row, d Device, n int64) {
	if len(row.Key) != tidyKeyBytes {
		row.Key, row.Values[0] = make([]byte, tidyKeyBytes), make([]byte, 0, s.ValueBytes+8)
	}
	t := d.Time(n)
	row.Micros = t * 1000
	binary.BigEndian.PutUint64(row.Key, uint64(d.ID))
	binary.BigEndian.PutUint64(row.Key[8:], uint64(t))
	value := row.Values[0][:0]
	for x := mix(d.base ^ uint64(n)); len(value) < s.ValueBytes; x++ {
		value = binary.LittleEndian.AppendUint64(value, mix(x))
	}
	row.Values[0] = value[:s.ValueBytes]
}
