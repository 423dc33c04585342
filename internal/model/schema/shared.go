package schema

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"unsafe"
	"weak"

	"github.com/fxamacker/cbor/v2"
)

// sharedBytes is the encoded size from which a list of families is worth sharing. Decoded, it takes four times that.
const sharedBytes = 1 << 10

// shared has the large lists that are in use, as sharedList by the SHA-256 of their encoding. Every tablet's
// row has its table's families, and a server has thousands of tablets.
var shared sync.Map

type sharedList struct {
	first weak.Pointer[Family]
	count int
}

// UnmarshalCBOR implements cbor.Unmarshaler. Equal lists that are large share their memory.
func (fs *Families) UnmarshalCBOR(encoded []byte) error {
	if len(encoded) < sharedBytes {
		*fs = nil // What it had may be shared.
		return cbor.Unmarshal(encoded, (*[]Family)(fs))
	}
	key := sha256.Sum256(encoded)
	if known, ok := shared.Load(key); ok {
		list := known.(sharedList)
		if first := list.first.Value(); first != nil {
			*fs = unsafe.Slice(first, list.count)
			return nil
		}
	}
	var decoded []Family
	if err := cbor.Unmarshal(encoded, &decoded); err != nil {
		return err
	}
	if *fs = decoded[:len(decoded):len(decoded)]; len(decoded) > 0 {
		list := sharedList{weak.Make(&decoded[0]), len(decoded)}
		shared.Store(key, list)
		runtime.AddCleanup(&decoded[0], func(list sharedList) { shared.CompareAndDelete(key, list) }, list)
	}
	return nil
}
