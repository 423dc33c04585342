package tablet

import (
	"math"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// maxPlainSlices is well over the 32 slices that a tablet without time windows rests at.
const maxPlainSlices = 48

// The writer has no limits of its own, so these are beyond all that a server could hold and encode.
// A row that could be written but not read would cost its tablet.
const (
	maxUnpackedBytes = 4 << 30
	maxListLength    = math.MaxInt32
)

// The first three bits of a CBOR item are its type.
const (
	cborTypeShift  = 5
	cborByteString = 2
)

// These are safe for concurrent use. Their options are constant, so making them cannot fail.
var (
	packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxUnpackedBytes))
	decoding, _ = cbor.DecOptions{MaxArrayElements: maxListLength}.DecMode()
)

// plainContents is encoded field by field.
type plainContents Contents

// Packed reports whether c is encoded as a compressed byte string, and not as a map.
// That keeps a long list of windows small. It also makes a program that knows nothing of Drops
// refuse such contents, in the catalog or in a call. It would otherwise show the dropped rows.
func (c Contents) Packed() bool {
	return len(c.Drops) > 0 || len(c.Slices) > maxPlainSlices && c.Retention() > 0
}

func isPacked(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0]>>cborTypeShift == cborByteString
}

// MarshalCBOR implements cbor.Marshaler.
func (c Contents) MarshalCBOR() ([]byte, error) {
	plain, err := cbor.Marshal(plainContents(c))
	if err != nil || !c.Packed() {
		return plain, err
	}
	return cbor.Marshal(packer.EncodeAll(plain, nil))
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *Contents) UnmarshalCBOR(encoded []byte) (err error) {
	if isPacked(encoded) {
		var packed []byte
		if err := cbor.Unmarshal(encoded, &packed); err != nil {
			return err
		}
		if encoded, err = unpacker.DecodeAll(packed, nil); err != nil {
			return err
		}
	}
	return decoding.Unmarshal(encoded, (*plainContents)(c))
}
