// Package codec turns messages and catalog rows into bytes and back, as CBOR.
package codec

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

const (
	maxNesting  = 64      // A row filter may be 20 deep, at up to three levels each.
	maxElements = 1 << 20 // Of one array or map.
)

var decoding = must(cbor.DecOptions{
	MaxNestedLevels:  maxNesting,
	MaxArrayElements: maxElements,
	MaxMapPairs:      maxElements,
	UTF8:             cbor.UTF8DecodeInvalid, // Error messages quote what clients sent.
}.DecMode())

// Raw is a value that is passed on as it was encoded.
type Raw = cbor.RawMessage

// Marshal encodes v. Equal values without maps in them give equal bytes. It
// panics if v's type cannot be encoded, which no input can cause.
func Marshal(v any) []byte { return must(cbor.Marshal(v)) }

// MarshalTo is Marshal into a buffer, which spares a large value a copy and an allocation.
func MarshalTo(buffer *bytes.Buffer, v any) { must(buffer, cbor.MarshalToBuffer(v, buffer)) }

// Unmarshal decodes data into v, which then shares no memory with data.
func Unmarshal(data []byte, v any) error { return decoding.Unmarshal(data, v) }

// Unpack is the UnmarshalCBOR of a type that travels as a byte string. Without one, the decoder
// would also fill the type from a list or a map, and so skip the checks of its UnmarshalBinary.
func Unpack(data []byte, v encoding.BinaryUnmarshaler) error {
	var packed []byte
	if err := Unmarshal(data, &packed); err != nil {
		return err
	}
	return v.UnmarshalBinary(packed)
}

// OverLimit reports whether Unmarshal failed because its data is nested too deeply, or has too long a list.
func OverLimit(err error) bool {
	if err == nil { // The targets below are allocated.
		return false
	}
	return errors.As(err, new(*cbor.MaxNestedLevelError)) || errors.As(err, new(*cbor.MaxArrayElementsError)) || errors.As(err, new(*cbor.MaxMapPairsError))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("codec: %v", err))
	}
	return v
}
