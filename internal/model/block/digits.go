package block

import "math/bits"

// A number in text is stored as its value without the point, and its shape: the count of
// digits before the point, plus fractionShape times the count of those after it.
const fractionShape = 32

var powersOfTen = [maxDigits/2 + 1]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// parseNumber reads the number that begins a text. Its length is 0 if there is none, or it is a negative zero.
func parseNumber(text []byte, withPoint bool) (value, shape uint64, length int) {
	start := 0
	if len(text) > 0 && text[0] == '-' {
		start = 1
	}
	n := start
	for ; n < len(text) && isDigit(text[n]); n++ {
		value = value*10 + uint64(text[n]-'0')
	}
	if shape = uint64(n - start); shape == 0 || shape > maxDigits {
		return 0, 0, 0
	}
	if withPoint && shape <= maxDigits/2 && n < len(text) && text[n] == '.' {
		longer, end := value, n+1
		for ; end < len(text) && isDigit(text[end]); end++ {
			longer = longer*10 + uint64(text[end]-'0')
		}
		if digits := end - n - 1; digits > 0 && digits <= maxDigits/2 {
			value, shape, n = longer, shape+uint64(digits)*fractionShape, end
		}
	}
	if start == 0 {
		return value, shape, n
	} else if value == 0 {
		return 0, 0, 0
	}
	return -value, shape, n
}

func isNumber(text []byte, withPoint bool) bool {
	_, _, n := parseNumber(text, withPoint)
	return n > 0 && n == len(text)
}

// nibbles has one more than the value of each hexadecimal digit, and 0 for other bytes.
var nibbles = func() (table [256]byte) {
	for i, digit := range []byte("0123456789abcdef") {
		table[digit] = byte(i + 1)
	}
	return table
}()

func parseHex(text []byte) (value uint64, length int) {
	text = text[:min(len(text), hexDigits)]
	for i, b := range text {
		if nibbles[b] == 0 {
			return value, i
		}
		value = value<<4 | uint64(nibbles[b]-1)
	}
	return value, len(text)
}

func isHex(text []byte) bool {
	for _, b := range text {
		if nibbles[b] == 0 {
			return false
		}
	}
	return true
}

// putDigits writes the last n <= maxDigits digits of x, which has no more, and up to 8 bytes of anything after them.
func putDigits(out []byte, at int, x uint64, n int) {
	switch {
	case n <= 3 && x < uint64(len(threeDigits)):
		putWord(out, at, uint64(threeDigits[x]>>(8*uint(3-n)&31)))
	case n <= wordBytes:
		putWord(out, at, eightDigits(x)>>(8*uint(wordBytes-n)&63))
	default:
		putDigits(out, at, x/1e8, n-wordBytes)
		putWord(out, at+n-wordBytes, eightDigits(x%1e8))
	}
}

// threeDigits has the text of each number, with the first digit in the low byte.
var threeDigits = func() (table [1000]uint32) {
	for i := range uint32(len(table)) {
		table[i] = 0x303030 | i/100 | i/10%10<<8 | i%10<<16
	}
	return table
}()

// fourDigitTable is like threeDigits. Numbers that change slowly keep the part of it that they need in the processor's cache.
var fourDigitTable = func() (table [1 << 14]uint32) {
	for i := range uint32(1e4) {
		table[i] = 0x30303030 | i/1000 | i/100%10<<8 | i/10%10<<16 | i%10<<24
	}
	return table
}()

func fourDigits(x uint64) uint64 { return uint64(fourDigitTable[x%uint64(len(fourDigitTable))]) }

// eightDigits gives anything for an x that has more.
func eightDigits(x uint64) uint64 {
	high := uint64(uint32(x) / 1e4)
	return fourDigits(high) | fourDigits(x-high*1e4)<<32
}

func eightNibbles(x uint64) uint64 {
	const ones = 0x01010101_01010101
	x = (x | x<<16) & 0x0000ffff_0000ffff
	x = (x | x<<8) & 0x00ff00ff_00ff00ff
	x = (x | x<<4) & (0xf * ones)
	return bits.ReverseBytes64(x + '0'*ones + (x+6*ones)>>4&ones*('a'-'0'-10))
}
