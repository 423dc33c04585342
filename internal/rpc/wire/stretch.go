package wire

import (
	"encoding/binary"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// MaxStretches is the most that a server answers in one look-up.
const MaxStretches = 64

// Stretch is some adjacent tablets whose bounds a client knows. After a server's death it needs only their new owners.
type Stretch struct {
	_       struct{} `cbor:",toarray"`
	Start   []byte
	Tablets int    // Up to MaxLocations.
	Ends    uint64 // The sum of HashEnd over them.
}

// HashEnd returns a tablet's part of Stretch.Ends.
func HashEnd(end []byte) uint64 { return xxhash.Sum64(end) }

// Tenure is a tablet's epoch, and the index of its owner in LocateReply.Addrs.
type Tenure struct{ Epoch, Owner uint64 }

// Tenures are those of a stretch, packed as varints.
type Tenures []byte

// Append adds the next tablet's.
func (packed Tenures) Append(t Tenure) Tenures {
	return binary.AppendUvarint(binary.AppendUvarint(packed, t.Epoch), t.Owner)
}

// All stops where the packing is malformed.
func (packed Tenures) All() iter.Seq2[int, Tenure] {
	return func(yield func(int, Tenure) bool) {
		r := unpacker{rest: packed}
		for i := 0; ; i++ {
			if t := (Tenure{r.number(), r.number()}); r.failed || !yield(i, t) {
				return
			}
		}
	}
}
