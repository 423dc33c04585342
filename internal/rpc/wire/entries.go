package wire

import (
	"slices"

	"github.com/terntables/tern/internal/base/codec"
)

// Entries has the number of cells in each entry of a write. A batch has hundreds, nearly always of a few cells. CBOR has each of
// those as one byte that equals it, so they are copied and not coded by reflection.
type Entries []int

const (
	maxOneByte = 23   // The greatest number that CBOR has as itself.
	longList   = 0x99 // It begins a list whose length takes two bytes.
)

// MarshalCBOR gives the list that the codec would, though it may take more bytes for its length.
func (e Entries) MarshalCBOR() ([]byte, error) {
	if len(e) <= maxOneByte || len(e) > 0xffff || slices.ContainsFunc(e, func(cells int) bool { return uint(cells) > maxOneByte }) {
		return codec.Marshal([]int(e)), nil
	}
	encoded := append(make([]byte, 0, 3+len(e)), longList, byte(len(e)>>8), byte(len(e)))
	for _, cells := range e {
		encoded = append(encoded, byte(cells))
	}
	return encoded, nil
}

// UnmarshalCBOR takes any list of numbers.
func (e *Entries) UnmarshalCBOR(data []byte) error {
	if len(data) < 4 || data[0] != longList || int(data[1])<<8|int(data[2]) != len(data)-3 || slices.Max(data[3:]) > maxOneByte {
		return codec.Unmarshal(data, (*[]int)(e))
	}
	*e = make(Entries, len(data)-3)
	for i, cells := range data[3:] {
		(*e)[i] = int(cells)
	}
	return nil
}

// IsZero leaves an empty list out of a request.
func (e Entries) IsZero() bool { return len(e) == 0 }
