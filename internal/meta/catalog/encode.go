package catalog

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/lsm/tablet"
)

// The first byte of a stored row is its format: see docs/formats/catalog.md.
const (
	formatPlain = 1
	// formatPacked is the same but for its contents: see tablet.Contents.Packed.
	formatPacked = 2
)

// Encode returns the stored form of r.
func (r *Row) Encode() []byte {
	format := byte(formatPlain)
	if r.Contents.Packed() {
		format = formatPacked
	}
	return append([]byte{format}, codec.Marshal(r)...)
}

// Decode reads a stored row, or only its head.
func Decode[T Head | Row](stored []byte) (T, error) {
	var v T
	err := decode(stored, &v)
	return v, err
}

func decode(stored []byte, into any) error {
	if len(stored) == 0 || stored[0] != formatPlain && stored[0] != formatPacked {
		return errs.New(errs.Corrupt, "a catalog row is not of format %d or %d, which are all that this program knows", formatPlain, formatPacked)
	}
	if err := codec.Unmarshal(stored[1:], into); err != nil {
		return errs.New(errs.Corrupt, "a catalog row cannot be read: %w", err)
	}
	return nil
}

// usualContentsBytes is more than a year of time windows takes.
const usualContentsBytes = 8 << 10

// decodeUnread is Decode, but the row's contents are tablet.Unread, unless they take less memory decoded.
func decodeUnread(stored []byte) (Row, error) {
	var v struct {
		Row
		Encoded cbor.RawMessage `cbor:"10,keyasint"` // It takes the place of Row.Contents.
	}
	err := decode(stored, &v)
	v.Contents = tablet.Unread(v.Encoded)
	if len(v.Encoded) > usualContentsBytes {
		var decoded tablet.Contents
		if codec.Unmarshal(v.Encoded, &decoded) == nil && mostlyFamilies(decoded, len(v.Encoded)) {
			v.Contents = decoded
		}
	}
	return v.Row, err
}

// mostlyFamilies reports whether contents are smaller decoded, when a table's rows share their families and the rest takes four times as much.
func mostlyFamilies(c tablet.Contents, encodedBytes int) bool {
	return 4*(len(codec.Marshal(c.Slices))+len(codec.Marshal(c.Drops))) < encodedBytes
}
