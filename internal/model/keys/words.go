package keys

import (
	"encoding/binary"
	"math/bits"
)

// FirstWord pads a key with zeros. So a smaller word means a smaller key, and equal words leave it open.
func FirstWord(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var word [8]byte
	copy(word[:], key)
	return binary.BigEndian.Uint64(word[:])
}

// CountBelow returns how many of one or more sorted words are less than word. It has no branch that
// depends on them: rows come in no order, so the processor would guess half of those wrongly.
func CountBelow(words []uint64, word uint64) int {
	base := 0
	for n := len(words); n > 1; n -= n / 2 {
		_, below := bits.Sub64(words[base+n/2-1], word, 0)
		base += n / 2 & -int(below)
	}
	_, below := bits.Sub64(words[base], word, 0)
	return base + int(below)
}
