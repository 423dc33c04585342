package wire

// The lists that a large cluster sends by the million are packed by hand, as CBOR byte strings.

import (
	"encoding/binary"
	"errors"
)

var errBadPacking = errors.New("a packed list is cut short, too long or out of range")

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendBytes(b, item []byte) []byte { return append(appendNumbers(b, uint64(len(item))), item...) }

// unpacker reads what those have written. After a failure it gives zeros.
type unpacker struct {
	rest   []byte
	failed bool
}

func (u *unpacker) fail() { u.rest, u.failed = nil, true }

func (u *unpacker) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	if size <= 0 {
		u.fail()
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

func (u *unpacker) bytes() (item []byte) {
	if n := u.number(); n > uint64(len(u.rest)) {
		u.fail()
	} else if n > 0 {
		item, u.rest = u.rest[:n:n], u.rest[n:]
	}
	return item
}

// end returns an error unless exactly all has been read.
func (u *unpacker) end() error {
	if u.failed || len(u.rest) > 0 {
		return errBadPacking
	}
	return nil
}
