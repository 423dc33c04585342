package wire

import (
	"bytes"
	"sync"

	"github.com/terntables/tern/internal/model/keys"
)

// Hints are adjacent locations with only their ranges, epochs and owners' addresses, which is all that a client's cache keeps.
//
// They are packed as their number and the first start, and then for each its end, epoch and owner. Owners are numbered as
// they first appear, and there the address follows. Numbers are varints, and so are the lengths before keys and addresses.
type Hints []Location

// After a server's death every client asks for most of the table's locations, which would otherwise be gigabytes of garbage.
var spareHints = sync.Pool{New: func() any { return new(Hints) }}

// BorrowHints returns an empty list, which may have room already.
func BorrowHints() *Hints { return spareHints.Get().(*Hints) }

// GiveBack ends the use of a borrowed list. Its keys stay valid.
func (hints *Hints) GiveBack() {
	*hints = (*hints)[:0]
	spareHints.Put(hints)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (hints Hints) MarshalBinary() ([]byte, error) {
	if len(hints) == 0 {
		return nil, nil
	}
	b := appendNumbers(make([]byte, 0, len(hints)*(8+min(len(hints[0].Range.End), 64))), uint64(len(hints)))
	b = appendBytes(b, hints[0].Range.Start)
	owners := map[string]uint64{}
	for i := range hints {
		l := &hints[i]
		owner, seen := owners[l.Owner.Addr]
		if !seen {
			owner = uint64(len(owners))
			owners[l.Owner.Addr] = owner
		}
		if b = appendNumbers(appendBytes(b, l.Range.End), l.Epoch, owner); !seen {
			b = appendBytes(b, []byte(l.Owner.Addr))
		}
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (hints *Hints) UnmarshalBinary(b []byte) error {
	if *hints = (*hints)[:0]; len(b) == 0 {
		return nil
	}
	r := unpacker{rest: bytes.Clone(b)}
	*hints = append(*hints, make(Hints, min(r.number(), MaxLocations))...)
	start := r.bytes()
	var owners []string
	for i := range *hints {
		l := &(*hints)[i]
		l.Range = keys.Range{Start: start, End: r.bytes()}
		l.Epoch, start = r.number(), l.Range.End
		owner := r.number()
		if owner == uint64(len(owners)) {
			owners = append(owners, string(r.bytes()))
		} else if owner > uint64(len(owners)) {
			return errBadPacking
		}
		l.Owner.Addr = owners[owner]
	}
	return r.end()
}
