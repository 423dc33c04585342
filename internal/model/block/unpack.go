package block

import (
	"encoding/binary"
	"math/bits"

	"github.com/terntables/tern/internal/base/unchecked"
)

// numbers decodes a window of the count numbers that appendNumbers wrote, to words of out that start stride bytes apart.
// The window must be aligned.
func (d *decoder) numbers(out []byte, stride, count int, w window) {
	p := d.packing()
	var jumps []uint64
	if p.flags&packJumps != 0 {
		p.origin += d.readJumps(count, w) * p.scale
		jumps = d.jumps
	}
	packed := d.padded(packedBytes(count, p.width))
	if d.failed {
		return
	}
	if w.from > 0 {
		packed = p.skip(packed, w.from)
	}
	count = w.len()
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

// skip makes p the packing of the numbers after the first n, but for their jumps, and returns their residuals. n is a multiple of eight.
func (p *packing) skip(packed []byte, n int) []byte {
	sum := p.step * uint64(n)
	if p.flags&packDelta != 0 && p.width > 0 {
		sum += sumResiduals(packed, uint(p.width), n)
	}
	p.origin += sum * p.scale
	return packed[n*p.width/8:]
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

// readJumps sets d.jumps to what each residual of a window lacks, which for most is 0. It returns the sum of the jumps before those.
func (d *decoder) readJumps(count int, w window) (before uint64) {
	d.jumps = resize(d.jumps, w.len())
	clear(d.jumps)
	jumps, rest := d.jumps, d.rest
	for at := 0; ; {
		gap, n := binary.Uvarint(rest)
		if !d.require(n > 0 && gap < uint64(count-at)) {
			return 0
		}
		rest = rest[n:]
		if gap == 0 {
			d.rest = rest
			return before
		}
		zigzag, n := binary.Uvarint(rest)
		if !d.require(n > 0) {
			return 0
		}
		at, rest = at+int(gap), rest[n:]
		if jump := zigzag>>1 ^ -(zigzag & 1); at < w.from {
			before += jump
		} else if at < w.to {
			jumps[at-w.from] = jump
		}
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

// checkRoom panics unless a word can be read at each of count residuals, and written for each.
func (p *packing) checkRoom(out []byte, stride int, packed []byte, count int) (to, from unchecked.Pointer) {
	if count > 0 {
		_, _ = out[(count-1)*stride+wordBytes-1], packed[(count-1)*p.width/8+wordBytes-1]
	}
	return unchecked.First(out), unchecked.First(packed)
}

// unpack decodes a list without jumps. Narrow residuals are read four to a word.
func (p *packing) unpack(out []byte, stride int, packed []byte, end int) {
	to, from := p.checkRoom(out, stride, packed, end/stride)
	last, step, scale, width := p.origin, p.step*p.scale, p.scale, uint(p.width)
	at, bit, mask := 0, uint(0), uint64(1)<<width-1
	foursEnd := 0
	if width <= maxEightsBits {
		foursEnd = end - 3*stride
	}
	if p.flags&packDelta == 0 {
		for ; at < foursEnd; at, bit = at+stride, bit+4*width {
			word := unchecked.Word(from, int(bit/8)) >> (bit % 8)
			unchecked.PutWord(to, at, last+word&mask*scale)
			at, word = at+stride, word>>(width&63)
			unchecked.PutWord(to, at, last+word&mask*scale)
			at, word = at+stride, word>>(width&63)
			unchecked.PutWord(to, at, last+word&mask*scale)
			at, word = at+stride, word>>(width&63)
			unchecked.PutWord(to, at, last+word&mask*scale)
		}
		for ; at < end; at, bit = at+stride, bit+width {
			unchecked.PutWord(to, at, last+unchecked.Word(from, int(bit/8))>>(bit%8)&mask*scale)
		}
		return
	}
	for ; at < foursEnd; at, bit = at+stride, bit+4*width {
		word := unchecked.Word(from, int(bit/8)) >> (bit % 8)
		last += step + word&mask*scale
		unchecked.PutWord(to, at, last)
		at, word = at+stride, word>>(width&63)
		last += step + word&mask*scale
		unchecked.PutWord(to, at, last)
		at, word = at+stride, word>>(width&63)
		last += step + word&mask*scale
		unchecked.PutWord(to, at, last)
		at, word = at+stride, word>>(width&63)
		last += step + word&mask*scale
		unchecked.PutWord(to, at, last)
	}
	for ; at < end; at, bit = at+stride, bit+width {
		last += step + unchecked.Word(from, int(bit/8))>>(bit%8)&mask*scale
		unchecked.PutWord(to, at, last)
	}
}

func (p *packing) unpackJumps(out []byte, stride int, packed []byte, jumps []uint64) {
	to, from := p.checkRoom(out, stride, packed, len(jumps))
	last, step, scale, width := p.origin, p.step, p.scale, uint(p.width)
	at, bit, mask := 0, uint(0), uint64(1)<<width-1
	switch {
	case width == 0:
		for _, jump := range jumps {
			last += (step + jump) * scale
			unchecked.PutWord(to, at, last)
			at += stride
		}
	case p.flags&packDelta != 0:
		for _, jump := range jumps {
			last += (step + jump + unchecked.Word(from, int(bit/8))>>(bit%8)&mask) * scale
			unchecked.PutWord(to, at, last)
			at, bit = at+stride, bit+width
		}
	default: // The format allows it, though our encoder never writes it.
		for _, jump := range jumps {
			last += jump * scale
			unchecked.PutWord(to, at, last+unchecked.Word(from, int(bit/8))>>(bit%8)&mask*scale)
			at, bit = at+stride, bit+width
		}
	}
}
