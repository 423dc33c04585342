package admission

import (
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/terntables/tern/internal/model/cell"
)

// maxCopiedBytes bounds the copies of row keys that requests make, beyond their own size. Each
// mutation becomes a cell with the key of its row, so four bytes can stand for four thousand.
const maxCopiedBytes = 32 << 20

// copiedKeys returns the bytes of those copies, as far as a request is well formed.
func copiedKeys(method string, encoded []byte) (bytes int64) {
	const entries, entryKey, entryMutations, rowKey, rowMutations = 2, 1, 2, 2, 3 // Numbers of fields.
	switch method {
	case bigtablepb.Bigtable_MutateRows_FullMethodName:
		for rest := encoded; len(rest) > 0; {
			var number protowire.Number
			var entry []byte
			if number, entry, rest = nextField(rest); number == entries {
				bytes += copiesIn(entry, entryKey, entryMutations)
			}
		}
	case bigtablepb.Bigtable_MutateRow_FullMethodName:
		bytes = copiesIn(encoded, rowKey, rowMutations)
	}
	return bytes
}

func copiesIn(write []byte, key, mutations protowire.Number) int64 {
	var keyBytes, count int64
	for len(write) > 0 {
		number, value, rest := nextField(write)
		switch write = rest; number {
		case key:
			keyBytes = max(keyBytes, int64(len(value)))
		case mutations:
			count++
		}
	}
	return min(keyBytes, cell.MaxRowKeyBytes) * max(count-1, 0)
}

// nextField returns the value only of a field that has a length, and no rest if the field is malformed.
func nextField(encoded []byte) (_ protowire.Number, value, rest []byte) {
	number, kind, tagBytes := protowire.ConsumeTag(encoded)
	if tagBytes < 0 {
		return 0, nil, nil
	}
	var n int
	if encoded = encoded[tagBytes:]; kind == protowire.BytesType {
		value, n = protowire.ConsumeBytes(encoded)
	} else {
		n = protowire.ConsumeFieldValue(number, kind, encoded)
	}
	if n < 0 {
		return 0, nil, nil
	}
	return number, value, encoded[n:]
}
