package reduce

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/cell"
)

// Encodings lists the ways in which a value can hold a number, for help and messages.
const Encodings = "text, int8, uint8, or one of int16, int32, int64, uint16, uint32, uint64, float32 and float64 followed by be or le"

type numberKind uint8

const (
	decimal numberKind = iota
	signed
	unsigned
	floating
)

// Number says where and how a value holds a number.
type Number struct {
	kind      numberKind
	width     int // In bytes. Zero for text, which runs to the end of the value.
	bigEndian bool
	offset    int
}

var encodings = func() map[string]Number {
	known := map[string]Number{"": {}, "text": {}, "int8": {kind: signed, width: 1}, "uint8": {kind: unsigned, width: 1}}
	for name, kind := range map[string]numberKind{"int": signed, "uint": unsigned, "float": floating} {
		for _, width := range []int{2, 4, 8} {
			if sized := name + strconv.Itoa(8*width); sized != "float16" {
				known[sized+"le"], known[sized+"be"] = Number{kind: kind, width: width}, Number{kind: kind, width: width, bigEndian: true}
			}
		}
	}
	return known
}()

// NumberAt returns the Number that has one of the Encodings, and starts at an offset. The empty encoding is text.
func NumberAt(encoding string, offset int) (Number, error) {
	n, ok := encodings[encoding]
	if !ok {
		return n, errs.New(errs.Invalid, "%.40q is no encoding of a number: give %s", encoding, Encodings)
	}
	if n.offset = offset; offset < 0 || offset >= cell.MaxValueBytes {
		return n, errs.New(errs.Invalid, "the offset %d lies outside every value", offset)
	}
	return n, nil
}

// In returns the number in a value, and whether there is one. A NaN or an infinity is none.
func (n *Number) In(value []byte) (float64, bool) {
	x := n.read(value)
	return x, finite(x)
}

func finite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }

const wordBytes = 8

// read returns what is not finite if there is no number.
func (n *Number) read(value []byte) float64 {
	if len(value) < n.offset+n.width {
		return math.NaN()
	}
	if n.kind == decimal {
		if x, ok := parseDecimal(value[n.offset:]); ok {
			return x
		}
		return math.NaN()
	}
	var padded [wordBytes]byte
	if len(value) < wordBytes {
		copy(padded[:], value)
		value = padded[:]
	}
	return n.appendEach(make([]float64, 0, 1), value, len(value))[0]
}

// end returns the offset after the number, or zero if it runs to the end of the value.
func (n *Number) end() int {
	if n.kind == decimal {
		return 0
	}
	return n.offset + n.width
}

// fits reports whether appendEach can take values of a width.
func (n *Number) fits(width int) bool {
	return n.kind != decimal && width >= max(n.offset+n.width, wordBytes)
}

// appendEach is read for values that lie end to end.
func (n *Number) appendEach(numbers []float64, values []byte, width int) []float64 {
	// A word that holds the number is shifted up, to lose the bytes above it, and then down.
	first, kind, bigEndian, single := min(n.offset, width-wordBytes), n.kind, n.bigEndian, n.width == 4
	up, down := uint(8*(n.offset-first)), uint(8*(wordBytes-n.width))&63
	if !bigEndian {
		up = down - up
	}
	for at := first; at < len(values); at += width {
		word := binary.LittleEndian.Uint64(values[at:])
		if bigEndian {
			word = bits.ReverseBytes64(word)
		}
		var x float64
		switch word <<= up & 63; {
		case kind == signed:
			x = float64(int64(word) >> down)
		case kind == unsigned:
			x = float64(word >> down)
		case single:
			x = float64(math.Float32frombits(uint32(word >> down)))
		default:
			x = math.Float64frombits(word)
		}
		numbers = append(numbers, x)
	}
	return numbers
}

// exactDigits is how many decimal digits a float64 always holds exactly.
const exactDigits = 15

var powersOfTen = [exactDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// parseDecimal reads the usual short number itself: the quotient of two exact floats is rightly rounded.
func parseDecimal(text []byte) (float64, bool) {
	digits, sign := text, 1.0
	if len(digits) > 0 && digits[0] == '-' {
		digits, sign = digits[1:], -1
	}
	if len(digits) == 0 || len(digits) > exactDigits {
		return parseUnusual(text)
	}
	var whole int64
	decimals := 0
	for i, b := range digits {
		switch {
		case b-'0' <= 9:
			whole = 10*whole + int64(b-'0')
		case b == '.' && decimals == 0 && i < len(digits)-1:
			decimals = len(digits) - 1 - i
		default:
			return parseUnusual(text)
		}
	}
	return sign * float64(whole) / powersOfTen[decimals], true
}

const whiteSpace = " \t\r\n"

func parseUnusual(text []byte) (float64, bool) {
	const maxBytes = 1100 // Any float64, written out in full.
	// ParseFloat would also take words such as "inf", hexadecimal and underscores.
	if text = bytes.Trim(text, whiteSpace); len(text) > maxBytes || len(bytes.TrimLeft(text, "0123456789+-.eE")) > 0 {
		return 0, false
	}
	x, err := strconv.ParseFloat(string(text), 64)
	return x, err == nil
}
