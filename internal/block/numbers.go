package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A list of 64-bit numbers is stored as residuals of one width in bits:
//
//	number[i] = origin      + scale*residual[i]
//	number[i] = number[i-1] + scale*(step + residual[i])    with packDelta
//
// In the second form number[-1] is the origin, and a few differences that would
// widen all the residuals can be listed apart as jumps. All arithmetic wraps, so
// it does not matter whether the numbers are signed.
const (
	packBigEndian = 1 << iota // How the numbers are laid out once decoded.
	packDelta
	packScaled
	packJumps
	packFlags = 1<<iota - 1
)

const (
	wordBytes = 8

	// maxPackedBits is what one unaligned word is sure to hold. Wider residuals
	// take 64 bits.
	maxPackedBits = 56

	jumpOverheadBits = 16 // What a jump costs besides its own bits.
)

// packing says how to store one list.
type packing struct {
	flags               byte
	width               int
	origin, scale, step uint64
}

// interval is the numbers from least to most, read as signed.
type interval struct{ least, most int64 }

func (v interval) extent() uint64 { return uint64(v.most - v.least) }

func (v interval) contains(x uint64) bool { return x-uint64(v.least) <= v.extent() }

func (v interval) width() int {
	if n := bits.Len64(v.extent()); n <= maxPackedBits {
		return n
	}
	return 64
}

// appendNumbers encodes a list that is not empty, and overwrites it.
func appendNumbers(dst []byte, numbers []uint64, flags byte) []byte {
	values, steps := measure(numbers)
	p := packing{flags: flags, origin: numbers[0] + uint64(values.least), scale: 1}
	if values.extent() == 0 {
		return p.appendHeader(dst)
	}
	if steps.extent() != 0 {
		p.scale = commonDivisor(numbers, p.origin)
	}
	offset := p.origin
	if p.scale > 1 {
		p.flags |= packScaled
		divide(numbers, p.origin, p.scale)
		values, steps = measure(numbers)
		offset = 0
	}
	usual, cost := usualSteps(numbers, steps, values.width())
	if cost >= values.width()*len(numbers) {
		p.width = values.width()
		return pack(p.appendHeader(dst), numbers, offset, p.width)
	}

	p.flags |= packDelta
	p.width, p.step = usual.width(), uint64(usual.least)
	p.origin += p.scale * (numbers[0] - offset - p.step)
	if usual == steps && p.width == 0 {
		return p.appendHeader(dst)
	}
	for i := len(numbers) - 1; i > 0; i-- {
		numbers[i] -= numbers[i-1]
	}
	numbers[0] = p.step
	if usual == steps {
		dst = p.appendHeader(dst)
	} else {
		p.flags |= packJumps
		dst = appendJumps(p.appendHeader(dst), numbers, usual)
	}
	return pack(dst, numbers, p.step, p.width)
}

func (p *packing) appendHeader(dst []byte) []byte {
	dst = binary.AppendVarint(append(dst, p.flags, byte(p.width)), int64(p.origin))
	if p.flags&packScaled != 0 {
		dst = binary.AppendUvarint(dst, p.scale)
	}
	if p.flags&packDelta != 0 {
		dst = binary.AppendVarint(dst, int64(p.step))
	}
	return dst
}

// measure returns the bounds of the numbers less the first, and of the
// differences between neighbours.
func measure(numbers []uint64) (values, steps interval) {
	var least, most int64
	leastStep, mostStep := int64(math.MaxInt64), int64(math.MinInt64)
	first, previous := numbers[0], numbers[0]
	for _, x := range numbers[1:] {
		value, step := int64(x-first), int64(x-previous)
		least, most = min(least, value), max(most, value)
		leastStep, mostStep = min(leastStep, step), max(mostStep, step)
		previous = x
	}
	return interval{least, most}, interval{leastStep, mostStep}
}

// usualSteps returns the differences that are best stored as residuals, leaving
// the rest as jumps, and the bits that the list would then take.
func usualSteps(numbers []uint64, all interval, widthToBeat int) (usual interval, cost int) {
	const (
		groups, perGroup = 4, 5
		margin           = 4 // Times the narrowest group, on each side of it.
	)
	cost = all.width() * len(numbers)
	if len(numbers) <= groups*perGroup {
		return all, cost
	}
	// The narrowest of a few groups of neighbours is unlikely to hold a jump.
	narrowest := all
	for g := range groups {
		start := g * (len(numbers) - 1) / groups
		if _, steps := measure(numbers[start : start+perGroup+1]); steps.extent() < narrowest.extent() {
			narrowest = steps
		}
	}
	if narrowest.width()+2 >= min(all.width(), widthToBeat) && narrowest.width() > 0 || all.width() <= 1 {
		return all, cost
	}
	slack := int64(narrowest.extent()*margin + 1)
	window := interval{narrowest.least - slack, narrowest.most + slack}
	usual, jumps := narrowest, 0
	for i := 1; i < len(numbers); i++ {
		if step := numbers[i] - numbers[i-1]; window.contains(step) {
			usual = interval{min(usual.least, int64(step)), max(usual.most, int64(step))}
		} else {
			jumps++
		}
	}
	if with := usual.width()*len(numbers) + jumps*(all.width()+jumpOverheadBits); with < cost {
		return usual, with
	}
	return all, cost
}

// appendJumps lists the steps that are not usual, and makes their residuals 0.
func appendJumps(dst []byte, steps []uint64, usual interval) []byte {
	previous := 0
	for i, step := range steps {
		if !usual.contains(step) {
			dst = binary.AppendVarint(appendInt(dst, i-previous), int64(step)-usual.least)
			steps[i], previous = uint64(usual.least), i
		}
	}
	return append(dst, 0)
}

// divisor divides by multiplying, which is exact for multiples only.
type divisor struct {
	inverse uint64 // Of the odd part, modulo 2^64.
	twos    int
	limit   uint64 // The quotient of anything but a multiple comes out greater.
}

func newDivisor(d uint64) divisor {
	twos := bits.TrailingZeros64(d)
	odd := d >> twos
	inverse := odd // Right in three bits, and each round doubles that.
	for range 5 {
		inverse *= 2 - odd*inverse
	}
	return divisor{inverse, twos, math.MaxUint64 / d}
}

func (d divisor) quotient(x uint64) uint64 { return bits.RotateLeft64(x*d.inverse, -d.twos) }

// commonDivisor returns the greatest common divisor of the numbers less origin.
func commonDivisor(numbers []uint64, origin uint64) uint64 {
	var gcd uint64
	d := divisor{inverse: 1} // Only 0 is a multiple of 0.
	for _, x := range numbers {
		if x -= origin; d.quotient(x) <= d.limit {
			continue
		}
		for x != 0 {
			gcd, x = x, gcd%x
		}
		if gcd == 1 {
			break
		}
		d = newDivisor(gcd)
	}
	return gcd
}

func divide(numbers []uint64, origin, scale uint64) {
	d := newDivisor(scale)
	for i, x := range numbers {
		numbers[i] = d.quotient(x - origin)
	}
}

func packedBytes(count, width int) int { return (count*width + 7) / 8 }

// pack appends each number less offset in width bits, low bits first.
func pack(dst []byte, numbers []uint64, offset uint64, width int) []byte {
	size := packedBytes(len(numbers), width)
	dst = slices.Grow(dst, size+wordBytes)
	out := dst[len(dst) : len(dst)+size+wordBytes]
	switch width {
	case 0:
	case 64:
		for i, x := range numbers {
			putWord(out, i*wordBytes, x-offset)
		}
	default:
		var word uint64
		var at, filled uint
		for _, x := range numbers {
			word |= (x - offset) << (filled & 63)
			putWord(out, int(at), word)
			filled += uint(width)
			at += filled / 8
			word >>= filled & 56
			filled %= 8
		}
	}
	return dst[:len(dst)+size]
}

func getWord(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at : at+8 : at+8]) }

func putWord(b []byte, at int, x uint64) { binary.LittleEndian.PutUint64(b[at:at+8:at+8], x) }
