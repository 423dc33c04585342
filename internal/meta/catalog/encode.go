package catalog

import (
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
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

// WithoutContents returns a stored row with only its outline. One that cannot be read stays as it is, for its reader to report.
func WithoutContents(stored []byte) []byte {
	var o Outline
	if decode(stored, &o) != nil {
		return stored
	}
	return append([]byte{formatPlain}, codec.Marshal(&o)...)
}
