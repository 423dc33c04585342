package block

import (
	"encoding/binary"
	"math/bits"
)

// numbers decodes what appendNumbers wrote to count words of out, which start
// stride bytes apart, in order. It need write only the words from <= i < to.
func (d *decoder) numbers(out []byte, stride, count, from, to int) {
	p := d.packing()
	if p.flags&packJumps != 0 {
		d.readJumps(count)
	}
	packed := d.padded(packedBytes(count, p.width))
	if d.failed {
		return
	}
	var jumps []uint64
	if p.flags&packJumps != 0 {
		jumps = d.jumps[:to]
	}
	from &^= 7 // The residuals of eight numbers fill whole bytes.
	if from > 0 {
		packed, jumps = p.skip(packed, jumps, from)
		out = out[from*stride:]
	}
	count = to - from
	end := count * stride
	switch {
	case p.flags&packJumps != 0:
		p.unpackJumps(out, stride, packed, jumps)
	case p.width == 0:
		p.progression(out, stride, end)
		return
	case p.width == 64 && p.flags&(packDelta|packScaled) == 0:
		unpackWords(out, stride, packed[:count*wordBytes], p.origin)
	default:
		p.unpack(out, stride, packed, end)
	}
	for at := 0; p.flags&packBigEndian != 0 && at < end; at += stride {
		putWord(out, at, bits.ReverseBytes64(getWord(out, at)))
	}
}

// skip makes p the packing of the numbers after the first n, and returns their residuals and
// jumps. n is a multiple of eight.
func (p *packing) skip(packed []byte, jumps []uint64, n int) (restPacked []byte, restJumps []uint64) {
	sum := p.step * uint64(n)
	if p.flags&packDelta != 0 {
		sum += sumResiduals(packed, uint(p.width), n)
	}
	if p.flags&packJumps != 0 {
		for _, jump := range jumps[:n] {
			sum += jump
		}
		jumps = jumps[n:]
	}
	p.origin += sum * p.scale
	return packed[n*p.width/8:], jumps
}

// sumResiduals adds up the first n, which is a multiple of four.
func sumResiduals(packed []byte, width uint, n int) (sum uint64) {
	end, mask := uint(n)*width, uint64(1)<<width-1
	if width > maxEightsBits {
		for bit := uint(0); bit < end; bit += width {
			sum += getWord(packed, int(bit/8)) >> (bit % 8) & mask
		}
		return sum
	}
	for bit := uint(0); bit < end; bit += 4 * width {
		word := getWord(packed, int(bit/8)) >> (bit % 8)
		sum += word&mask + word>>(width&63)&mask + word>>(2*width&63)&mask + word>>(3*width&63)&mask
	}
	return sum
}

// readJumps sets d.jumps to what each of count residuals lacks, which for most is 0.
func (d *decoder) readJumps(count int) {
	d.jumps = resize(d.jumps, count)
	clear(d.jumps)
	jumps, rest := d.jumps, d.rest
	for at := 0; ; {
		gap, n := binary.Uvarint(rest)
		if !d.require(n > 0 && gap < uint64(count-at)) {
			return
		}
		rest = rest[n:]
		if gap == 0 {
			d.rest = rest
			return
		}
		zigzag, n := binary.Uvarint(rest)
		if !d.require(n > 0) {
			return
		}
		at, rest = at+int(gap), rest[n:]
		jumps[at] = zigzag>>1 ^ -(zigzag & 1)
	}
}

func (d *decoder) packing() packing {
	p := packing{flags: d.byte(), width: int(d.byte()), origin: uint64(d.varint()), scale: 1}
	if p.flags&packScaled != 0 {
		p.scale = d.uvarint()
	}
	if p.flags&packDelta != 0 {
		p.step = uint64(d.varint())
	}
	d.require(p.flags&^packFlags == 0 && (p.width <= maxPackedBits || p.width == 64))
	return p
}

// padded takes n bytes, and returns them followed by a word of anything.
func (d *decoder) padded(n int) []byte {
	rest := d.rest
	b := d.bytes(n)
	if len(rest) >= n+wordBytes {
		return rest
	}
	d.padding = append(append(d.padding[:0], b...), make([]byte, wordBytes)...)
	return d.padding
}

// progression decodes a list without residuals, such as the times in keys, which every scan decodes.
func (p *packing) progression(out []byte, stride, end int) {
	last, step := p.origin, p.step*p.scale
	if p.flags&packBigEndian != 0 {
		for at := 0; at < end; at += stride {
			last += step
			putWord(out, at, bits.ReverseBytes64(last))
		}
		return
	}
	for at := 0; at < end; at += stride {
		last += step
		putWord(out, at, last)
	}
}

func unpackWords(out []byte, stride int, packed []byte, origin uint64) {
	for at, from := 0, 0; from <= len(packed)-wordBytes; at, from = at+stride, from+wordBytes {
		putWord(out, at, origin+binary.LittleEndian.Uint64(packed[from:]))
	}
}

// unpack decodes a list without jumps. Narrow residuals are read four to a word.
func (p *packing) unpack(out []byte, stride int, packed []byte, end int) {
	last, step, scale, width := p.origin, p.step*p.scale, p.scale, uint(p.width)
	at, bit, mask := 0, uint(0), uint64(1)<<width-1
	foursEnd := 0
	if width <= maxEightsBits {
		foursEnd = end - 3*stride
	}
	if p.flags&packDelta == 0 {
		for ; at < foursEnd; at, bit = at+stride, bit+4*width {
			word := getWord(packed, int(bit/8)) >> (bit % 8)
			putWord(out, at, last+word&mask*scale)
			at, word = at+stride, word>>(width&63)
			putWord(out, at, last+word&mask*scale)
			at, word = at+stride, word>>(width&63)
			putWord(out, at, last+word&mask*scale)
			at, word = at+stride, word>>(width&63)
			putWord(out, at, last+word&mask*scale)
		}
		for ; at < end; at, bit = at+stride, bit+width {
			putWord(out, at, last+getWord(packed, int(bit/8))>>(bit%8)&mask*scale)
		}
		return
	}
	for ; at < foursEnd; at, bit = at+stride, bit+4*width {
		word := getWord(packed, int(bit/8)) >> (bit % 8)
		last += step + word&mask*scale
		putWord(out, at, last)
		at, word = at+stride, word>>(width&63)
		last += step + word&mask*scale
		putWord(out, at, last)
		at, word = at+stride, word>>(width&63)
		last += step + word&mask*scale
		putWord(out, at, last)
		at, word = at+stride, word>>(width&63)
		last += step + word&mask*scale
		putWord(out, at, last)
	}
	for ; at < end; at, bit = at+stride, bit+width {
		last += step + getWord(packed, int(bit/8))>>(bit%8)&mask*scale
		putWord(out, at, last)
	}
}

func (p *packing) unpackJumps(out []byte, stride int, packed []byte, jumps []uint64) {
	last, step, scale, width := p.origin, p.step, p.scale, uint(p.width)
	at, bit, mask := 0, uint(0), uint64(1)<<width-1
	switch {
	case width == 0:
		for _, jump := range jumps {
			last += (step + jump) * scale
			putWord(out, at, last)
			at += stride
		}
	case p.flags&packDelta != 0:
		for _, jump := range jumps {
			last += (step + jump + getWord(packed, int(bit/8))>>(bit%8)&mask) * scale
			putWord(out, at, last)
			at, bit = at+stride, bit+width
		}
	default: // The format allows it, though our encoder never writes it.
		for _, jump := range jumps {
			last += jump * scale
			putWord(out, at, last+getWord(packed, int(bit/8))>>(bit%8)&mask*scale)
			at, bit = at+stride, bit+width
		}
	}
}
