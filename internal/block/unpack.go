package block

import "math/bits"

// numbers decodes what appendNumbers wrote to count words of out, which start
// stride bytes apart, in order.
func (d *decoder) numbers(out []byte, stride, count int) {
	p := d.packing()
	jumps := reader{rest: d.rest}
	for p.flags&packJumps != 0 && d.uvarint() != 0 {
		d.varint()
	}
	packed := d.padded(packedBytes(count, p.width))
	if d.failed {
		return
	}
	from, last := 0, p.origin
	for p.flags&packJumps != 0 {
		gap := jumps.int(count - 1 - from)
		if !d.require(!jumps.failed) || gap == 0 {
			break
		}
		last = p.unpack(out, stride, packed, from, from+gap, last) + uint64(jumps.varint())*p.scale
		from += gap
	}
	p.unpack(out, stride, packed, from, count, last)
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

// unpack decodes the numbers from <= i < to, given the one before them or the
// origin, and returns what to give it next.
func (p *packing) unpack(out []byte, stride int, packed []byte, from, to int, last uint64) uint64 {
	at, end := from*stride, to*stride
	step, scale, width := p.step*p.scale, p.scale, uint(p.width)
	bit, mask := uint(from)*width, uint64(1)<<width-1
	bigEndian := p.flags&packBigEndian != 0
	switch {
	case width == 0 && bigEndian: // The times in keys, which every scan decodes.
		for ; at < end; at += stride {
			last += step
			putWord(out, at, bits.ReverseBytes64(last))
		}
		return last
	case width == 0:
		for ; at < end; at += stride {
			last += step
			putWord(out, at, last)
		}
	case p.flags&packDelta != 0:
		for ; at < end; at, bit = at+stride, bit+width {
			last += step + getWord(packed, int(bit/8))>>(bit%8)&mask*scale
			putWord(out, at, last)
		}
	default:
		for ; at < end; at, bit = at+stride, bit+width {
			putWord(out, at, last+getWord(packed, int(bit/8))>>(bit%8)&mask*scale)
		}
	}
	for at = from * stride; bigEndian && at < end; at += stride {
		putWord(out, at, bits.ReverseBytes64(getWord(out, at)))
	}
	return last
}
