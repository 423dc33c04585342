package transfer

import (
	_ "unsafe" // For go:linkname.

	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/format"
)

// libraryEncodings is the start of parquet-go's table of decoders. Its RegisterEncoding refuses to replace a standard one.
//
//go:linkname libraryEncodings github.com/parquet-go/parquet-go.encodings
var libraryEncodings [format.DeltaBinaryPacked + 1]encoding.Encoding

func init() { libraryEncodings[format.DeltaBinaryPacked] = new(wideDeltas) }

// wideDeltas decodes a column of 32 bits in 64, and keeps the low half. DuckDB computes such a column's deltas in 64 bits,
// so that they may take 33, and its first value may be unsigned. The library would give wrong numbers, with no error.
// Other writers wrap around at 32 bits, which gives the same low half.
type wideDeltas struct{ delta.BinaryPackedEncoding }

// DecodeInt32 implements encoding.Encoding.
func (e *wideDeltas) DecodeInt32(values []int32, page []byte) ([]int32, error) {
	wide, err := e.DecodeInt64(nil, page)
	values = values[:0]
	for _, n := range wide {
		values = append(values, int32(n))
	}
	return values, err
}
