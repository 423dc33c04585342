package stream

import (
	"encoding/binary"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// KeyBytes is the length of every row key of a hidden table.
const KeyBytes = 1 + 8 + 8 + 4

// Key names a piece. Keys sort as their fields do, and that is the order of a row's changes.
type Key struct {
	Partition uint8
	Batch     Stamp
	Writer    ids.Incarnation // Whose log has the batch.
	Number    uint32          // Counts the batch's pieces in the partition, from zero.
}

// Append appends the piece's row key. With a zero Writer, that is before all the pieces of the batch.
func (k Key) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, k.Partition), uint64(k.Batch))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, uint64(k.Writer)), k.Number)
}

// ParseKey is the inverse of Append.
func ParseKey(row []byte) (Key, error) {
	if len(row) != KeyBytes {
		return Key{}, errs.New(errs.Corrupt, "the key of a stream's piece has %d bytes, and not %d", len(row), KeyBytes)
	}
	return Key{
		Partition: row[0],
		Batch:     Stamp(binary.BigEndian.Uint64(row[1:])),
		Writer:    ids.Incarnation(binary.BigEndian.Uint64(row[9:])),
		Number:    binary.BigEndian.Uint32(row[17:]),
	}, nil
}
