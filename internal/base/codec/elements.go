package codec

import "encoding/binary"

// Major is the type of an item, and the top three bits of its first byte.
type Major byte

// The types that are read or written by hand.
const (
	Number Major = 0
	Bytes  Major = 2
	Text   Major = 3
	Array  Major = 4
)

// AppendHead appends a number, or the start of an item of length n, for those who
// cannot afford to have Marshal copy the rest. It needs 0 <= n < 1<<32.
func AppendHead(dst []byte, major Major, n int) []byte {
	const uint32Follows = 26
	if n < 24 {
		return append(dst, byte(major)<<5|byte(n))
	}
	return binary.BigEndian.AppendUint32(append(dst, byte(major)<<5|uint32Follows), uint32(n))
}

// Elements returns how many elements the arrays in data have in all. Each can be a
// single byte here and a large struct once decoded, so this tells what Unmarshal
// may allocate beyond the size of data. Whether data is well formed is left to that.
func Elements(data []byte) (n int) {
	for len(data) > 0 {
		major, argument := Major(data[0]>>5), uint64(data[0]&31)
		data = data[1:]
		if argument == 31 && major == Array { // It does not say how long it is.
			return n + len(data)
		}
		if argument >= 24 && argument < 28 {
			width := min(1<<(argument-24), len(data))
			argument = 0
			for _, b := range data[:width] {
				argument = argument<<8 | uint64(b)
			}
			data = data[width:]
		} else if argument >= 28 {
			continue
		}
		switch length := int(min(argument, uint64(len(data)))); major {
		case Bytes, Text:
			data = data[length:]
		case Array:
			n += length
		}
	}
	return n
}
