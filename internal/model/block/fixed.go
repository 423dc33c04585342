package block

import (
	"math"
	"math/bits"
)

// Items of one width are often records of numbers that change little from one
// item to the next. Lanes cut each item into words, and store the nth word of
// every item as one list of numbers. That is the smallest and fastest encoding
// when fields and words line up. When they do not, planes do the same for single
// bytes, and leave it to a compressor to notice which of them are dull.

func (e *encoder) lanes(dst []byte, c *column) []byte {
	dst = appendInt(append(dst, asLanes), c.width)
	e.numbers = resize(e.numbers, c.count)
	for at := 0; at < c.width; at += wordBytes {
		gather(e.numbers, c, at)
		var flags byte
		if looksBigEndian(e.numbers) {
			flags = packBigEndian
			for i, x := range e.numbers {
				e.numbers[i] = bits.ReverseBytes64(x)
			}
		}
		dst = e.appendNumbers(dst, e.numbers, flags)
	}
	return dst
}

// gather reads the word at one offset of every item. A word that the end of the
// item cuts short is filled up with zeros.
func gather(words []uint64, c *column, at int) {
	data, stride := c.data, c.stride
	if at+wordBytes <= c.width {
		for i := range words {
			words[i] = getWord(data, at)
			at += stride
		}
		return
	}
	mask := uint64(math.MaxUint64) >> (8 * (at + wordBytes - c.width))
	for i := range words {
		if at+wordBytes <= len(data) {
			words[i] = getWord(data, at) & mask
		} else {
			var word [wordBytes]byte
			copy(word[:], data[at:])
			words[i] = getWord(word[:], 0) & mask
		}
		at += stride
	}
}

// looksBigEndian reports whether a sample of the words lie closer together with
// their bytes reversed. Low bits that never change are free, thanks to the scale.
func looksBigEndian(words []uint64) bool {
	const samples = 16
	var little, big uint64 // The bits in which any distance is not 0.
	var littleSum, bigSum int
	distance := func(x, y uint64) uint64 { return uint64(max(int64(x-y), int64(y-x))) }
	previous := words[len(words)-1]
	for i := 0; i < len(words); i += len(words)/samples + 1 {
		l := distance(words[i], previous)
		b := distance(bits.ReverseBytes64(words[i]), bits.ReverseBytes64(previous))
		little, big = little|l, big|b
		littleSum += bits.Len64(l)
		bigSum += bits.Len64(b)
		previous = words[i]
	}
	littleBits := bits.Len64(little) - bits.TrailingZeros64(little)
	bigBits := bits.Len64(big) - bits.TrailingZeros64(big)
	if max(littleBits-bigBits, bigBits-littleBits) > 8 {
		return bigBits < littleBits
	}
	return bigSum < littleSum
}

// lanes decodes an aligned window of count items, end to end.
func (d *decoder) lanes(out []byte, width, count int, w window) {
	full := width &^ (wordBytes - 1)
	for at := 0; at < full && !d.failed; at += wordBytes {
		if d.field.needsLane(at) {
			d.numbers(out[at:], width, count, w)
		} else {
			d.skipNumbers(count)
		}
	}
	if full == width {
		return
	}
	words := d.listPart(&d.words, count, w)
	for i := range w.len() {
		copy(out[i*width+full:(i+1)*width], words[i*wordBytes:])
	}
}

func (e *encoder) planes(dst []byte, c *column) []byte {
	e.bytes = resize(e.bytes, len(c.data))
	data, stride := c.data, c.stride
	for p := range c.width {
		plane := e.bytes[p*c.count:][:c.count]
		at, previous := p, byte(0)
		for i := range plane {
			b := data[at]
			plane[i], previous = b-previous, b
			at += stride
		}
	}
	return e.blob(appendInt(append(dst, asPlanes), c.width), e.bytes)
}

func (d *decoder) planes(c *column) {
	d.words = resize(d.words, len(c.data))
	d.blob(d.words)
	data, stride := c.data, c.stride
	for p := range c.width {
		at, b := p, byte(0)
		for _, step := range d.words[p*c.count:][:c.count] {
			b += step
			data[at] = b
			at += stride
		}
	}
}
