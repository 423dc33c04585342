package schema

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
)

// Positions is a list in JSON, but for the masters' records, which have it packed into a quarter of the bytes.
type Positions []Position

// Pack returns four varints for each position: its partition less that of the one before, its Next, its Epoch and its Sum.
func (ps Positions) Pack() (packed []byte) {
	var before int32
	for _, p := range ps {
		packed = binary.AppendVarint(packed, int64(p.Partition-before))
		packed = binary.AppendVarint(packed, p.Next)
		packed = binary.AppendVarint(packed, int64(p.Epoch))
		packed = binary.AppendVarint(packed, int64(p.Sum))
		before = p.Partition
	}
	return packed
}

// UnmarshalJSON takes a list, or the bytes of Pack.
func (ps *Positions) UnmarshalJSON(data []byte) error {
	if len(data) == 0 || data[0] != '"' {
		return json.Unmarshal(data, (*[]Position)(ps))
	}
	// The records of all tables are decoded often, and json.Unmarshal would check these bytes a second time.
	packed, err := base64.StdEncoding.AppendDecode(nil, bytes.Trim(data, `"`))
	if err != nil {
		return err
	}
	varints := 0
	for _, b := range packed {
		varints += int(^b >> 7) // Each ends with a byte whose top bit is clear.
	}
	*ps = slices.Grow(Positions(nil), varints/4)
	for partition := int32(0); len(packed) > 0; {
		var numbers [4]int64
		for i := range numbers {
			number, size := binary.Varint(packed)
			if size <= 0 {
				return errors.New("the packed positions of some offsets are malformed")
			}
			numbers[i], packed = number, packed[size:]
		}
		partition += int32(numbers[0])
		*ps = append(*ps, Position{Partition: partition, Next: numbers[1], Epoch: int32(numbers[2]), Sum: uint32(numbers[3])})
	}
	return nil
}
