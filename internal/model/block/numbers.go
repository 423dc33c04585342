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

	// maxEightsBits is the widest residual of which four fit in a word, after half a byte.
	maxEightsBits = 15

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

func (v interval) width() int {
	if n := bits.Len64(v.extent()); n <= maxPackedBits {
		return n
	}
	return 64
}

// packer encodes lists of numbers. Its fields are scratch.
type packer struct {
	steps []uint64 // Each number less the one before it.
	jumps []int32  // Which steps are unusual.
}

// appendNumbers encodes a list that is not empty, and overwrites it.
func (k *packer) appendNumbers(dst []byte, numbers []uint64, flags byte) []byte {
	k.steps = resize(k.steps, len(numbers))
	values, steps := measure(numbers, k.steps)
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
		values, steps = measure(numbers, k.steps)
		offset = 0
	}
	usual, cost := k.usualSteps(steps, values.width())
	if cost >= values.width()*len(numbers) {
		p.width = values.width()
		return pack(p.appendHeader(dst), numbers, offset, p.width)
	}

	p.flags |= packDelta
	p.width, p.step = usual.width(), uint64(usual.least)
	p.origin += p.scale * (numbers[0] - offset - p.step)
	k.steps[0] = p.step
	if usual == steps {
		dst = p.appendHeader(dst)
	} else {
		p.flags |= packJumps
		dst = k.appendJumps(p.appendHeader(dst), p.step)
	}
	return pack(dst, k.steps, p.step, p.width)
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

// measure writes the differences between neighbours to steps[1:]. It returns the
// bounds of the numbers less the first, and of those differences.
func measure(numbers, steps []uint64) (ofValues, ofSteps interval) {
	var least, most int64
	leastStep, mostStep := int64(math.MaxInt64), int64(math.MinInt64)
	first, previous := numbers[0], int64(0)
	steps = steps[:len(numbers)]
	for i := 1; i < len(numbers); i++ {
		value := int64(numbers[i] - first)
		step := value - previous
		steps[i] = uint64(step)
		least, most = min(least, value), max(most, value)
		leastStep, mostStep = min(leastStep, step), max(mostStep, step)
		previous = value
	}
	return interval{least, most}, interval{leastStep, mostStep}
}

// usualSteps returns the steps that are best stored as residuals, and the bits that
// the list would then take. If those are not all, k.jumps lists the rest.
func (k *packer) usualSteps(all interval, widthToBeat int) (usual interval, cost int) {
	const (
		groups, perGroup = 4, 5
		margin           = 4 // Times the narrowest group, on each side of it.
	)
	count := len(k.steps)
	cost = all.width() * count
	if count <= groups*perGroup || all.width() <= 1 {
		return all, cost
	}
	// The narrowest of a few groups of neighbours is unlikely to hold a jump.
	narrowest := all
	for g := range groups {
		group := interval{math.MaxInt64, math.MinInt64}
		for _, step := range k.steps[1+g*(count-1)/groups:][:perGroup] {
			group = interval{min(group.least, int64(step)), max(group.most, int64(step))}
		}
		if group.extent() < narrowest.extent() {
			narrowest = group
		}
	}
	if narrowest.width()+2 >= min(all.width(), widthToBeat) && narrowest.width() > 0 {
		return all, cost
	}
	slack := int64(narrowest.extent()*margin + 1)
	k.jumps = resize(k.jumps, count)
	usual, jumps := findJumps(k.steps, k.jumps, interval{narrowest.least - slack, narrowest.most + slack})
	k.jumps = k.jumps[:jumps]
	if with := usual.width()*count + jumps*(all.width()+jumpOverheadBits); with < cost {
		return usual, with
	}
	return all, cost
}

// findJumps lists which of steps[1:] lie outside a window, and returns the bounds of
// the others, of which there must be one. Jumps come at no regular places, so the loop is
// written to compile without a branch.
func findJumps(steps []uint64, jumps []int32, window interval) (usual interval, count int) {
	start, extent := uint64(window.least), window.extent()
	least, most := uint64(math.MaxUint64), uint64(0) // From the window's start.
	for i := 1; i < len(steps); i++ {
		x := steps[i] - start
		least = min(least, x)
		_, outside := bits.Sub64(extent, x, 0)
		most = max(most, x&(outside-1))
		jumps[count] = int32(i)
		count += int(outside)
	}
	return interval{int64(start + least), int64(start + most)}, count
}

// appendJumps lists the unusual steps, and makes their residuals 0.
func (k *packer) appendJumps(dst []byte, leastUsual uint64) []byte {
	previous := int32(0)
	for _, i := range k.jumps {
		dst = binary.AppendVarint(appendInt(dst, int(i-previous)), int64(k.steps[i]-leastUsual))
		k.steps[i], previous = leastUsual, i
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
		whole := 0
		if width <= maxEightsBits {
			whole = len(numbers) &^ 7
			packEights(out, numbers[:whole], offset, width)
		}
		packEach(out[packedBytes(whole, width):], numbers[whole:], offset, uint(width))
	}
	return dst[:len(dst)+size]
}

func packEach(out []byte, numbers []uint64, offset uint64, width uint) {
	var word uint64
	var at, filled uint
	for _, x := range numbers {
		word |= (x - offset) << (filled & 63)
		putWord(out, int(at), word)
		filled += width
		at += filled / 8
		word >>= filled & 56
		filled %= 8
	}
}

// packEights is packEach for narrow numbers, eight at a time. Those fill exactly width bytes,
// so no group waits for the one before. It shifts by multiplying, which needs no special register.
func packEights(out []byte, numbers []uint64, offset uint64, width int) {
	shift := uint64(1) << width
	offset += shift * (offset + shift*(offset+shift*offset))
	secondAt, secondShift := width/2, uint64(1)<<(width%2*4) // The second four may start in mid-byte.
	for at := 0; len(numbers) >= 8; at, numbers = at+width, numbers[8:] {
		first := numbers[0] + shift*(numbers[1]+shift*(numbers[2]+shift*numbers[3])) - offset
		second := numbers[4] + shift*(numbers[5]+shift*(numbers[6]+shift*numbers[7])) - offset
		putWord(out, at, first)
		putWord(out, at+secondAt, first>>(secondAt*8&63)|second*secondShift)
	}
}

func getWord(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at : at+8 : at+8]) }

func putWord(b []byte, at int, x uint64) { binary.LittleEndian.PutUint64(b[at:at+8:at+8], x) }
