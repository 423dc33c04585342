package codec

// CBOR's major types, which are the top three bits of an item's first byte.
const (
	majorBytes = 2
	majorText  = 3
	majorArray = 4
)

// Elements returns how many elements the arrays in data have in all. Each can be a
// single byte here and a large struct once decoded, so this tells what Unmarshal
// may allocate beyond the size of data. Whether data is well formed is left to that.
func Elements(data []byte) (n int) {
	for len(data) > 0 {
		major, argument := data[0]>>5, uint64(data[0]&31)
		data = data[1:]
		if argument == 31 && major == majorArray { // It does not say how long it is.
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
		case majorBytes, majorText:
			data = data[length:]
		case majorArray:
			n += length
		}
	}
	return n
}
