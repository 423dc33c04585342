package transfer

import (
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// fromUTF16 turns what is invalid in UTF-16 into what is invalid in UTF-8, so that its line is bad.
// The decoder of x/text would give U+FFFD, which a sound file may have too.
type fromUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (f fromUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		r, size := f.decode(src[read:])
		switch {
		case size == 0 && !atEOF:
			return written, read, transform.ErrShortSrc
		case len(dst)-written < utf8.UTFMax:
			return written, read, transform.ErrShortDst
		case size == 0 || utf16.IsSurrogate(r):
			dst[written] = 0xff
			written, read = written+1, min(read+2, len(src))
		default:
			written, read = written+utf8.EncodeRune(dst[written:], r), read+size
		}
	}
	return written, read, nil
}

// decode returns a surrogate if it lacks its partner, and a size of zero if the text ends within the character.
func (f fromUTF16) decode(text []byte) (r rune, size int) {
	if len(text) < 2 {
		return 0, 0
	}
	if r = rune(f.order.Uint16(text)); !utf16.IsSurrogate(r) {
		return r, 2
	}
	if len(text) < 4 {
		return 0, 0
	}
	if pair := utf16.DecodeRune(r, rune(f.order.Uint16(text[2:]))); pair != utf8.RuneError {
		return pair, 4
	}
	return r, 2
}
