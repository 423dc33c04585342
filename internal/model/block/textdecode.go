package block

import "bytes"

func (d *decoder) dictionary(c *column, count, room int) {
	n := d.int(count)
	if !d.require(n > 0) {
		return
	}
	list, distinct := d.spare.take(), d.spare.take()
	defer d.spare.giveBack(2)
	indexes := d.list(&list.data, count)
	if d.column(distinct, n, room); d.failed {
		return
	}
	places, size := resize(c.places, count), 0
	for i := range places {
		index := getWord(indexes, i*wordBytes)
		if index >= uint64(n) {
			d.require(false)
			return
		}
		places[i] = distinct.place(int(index))
		size += int(places[i].to - places[i].from)
	}
	if d.require(size <= room) {
		c.data, c.places = append(c.data, distinct.data...), places
		c.scatter(size, count)
	}
}

// filledHole is a hole of a template, with what each item has in it.
type filledHole struct {
	kind   holeKind
	scale  int
	before []byte   // The text since the last hole.
	short  [16]byte // Its start, which can be copied without a call.

	values, shapes []byte  // Lists of numbers,
	words          *column // or else this.
	shapeStride    int
}

// textSlack is more than a short text and a number, with all that writing them may spill.
const textSlack = 64

func (d *decoder) byTemplate(c *column, count, room int) {
	taken, firstHole := d.spare.taken, len(d.holes)
	defer func() {
		clear(d.holes[firstHole:])
		d.spare.taken, d.holes = taken, d.holes[:firstHole]
	}()
	size, misfits := d.int(room), d.spare.take()
	var misfitsAt []byte
	if n := d.int(count - 1); n > 0 {
		misfitsAt = d.list(&d.spare.take().data, n)
		d.column(misfits, n, size)
	}
	last := d.readHoles(count-misfits.count, size-misfits.size())
	if d.failed {
		return
	}
	out, places, holes := resize(c.data, size+textSlack), resize(c.places, count), d.holes[firstHole:]
	at, fit := 0, 0
	for i := range places {
		from := at
		switch misfit := i - fit; {
		case misfit < misfits.count && getWord(misfitsAt, misfit*wordBytes) == uint64(i):
			at += copy(out[at:], misfits.at(misfit))
		case fit < count-misfits.count:
			at = writeItem(out, at, holes, fit)
			at, fit = at+copy(out[at:], last), fit+1
		default:
			at = len(out)
		}
		if places[i] = (place{uint32(from), uint32(at)}); at > size {
			break
		}
	}
	if d.require(at == size) {
		c.data, c.places, c.count = out[:size], places, count
		c.narrow()
	}
}

// readHoles appends to d.holes those of a template that count items fit, and returns the text after the last.
func (d *decoder) readHoles(count, room int) []byte {
	text := d.bytes(d.int(room))
	for range d.int(min(maxHoles, maxFills/count)) {
		h := filledHole{kind: holeKind(d.int(int(wordHole))), words: d.spare.take()}
		h.before = text[:d.int(len(text))]
		text = text[len(h.before):]
		copy(h.short[:], h.before)
		if h.kind == decimalHole {
			h.scale = d.int(maxDigits / 2)
		}
		if d.failed {
			break
		} else if h.kind == wordHole {
			room -= d.column(h.words, count, room)
		} else {
			h.values = d.list(&h.words.data, count)
			shapes := count
			if h.shapeStride = wordBytes; bytes.HasPrefix(d.rest, []byte{0, 0}) { // No flags and no residuals: all are alike.
				shapes, h.shapeStride = 1, 0
			}
			h.shapes = d.list(&d.spare.take().data, shapes)
		}
		d.holes = append(d.holes, h)
	}
	return text
}

// writeItem writes the nth item that fits, up to its last hole, and returns where that ends. It
// returns len(out) if the item is malformed, or reaches into the last textSlack bytes.
func writeItem(out []byte, at int, holes []filledHole, n int) int {
	limit := len(out) - textSlack
	for i := range holes {
		h := &holes[i]
		if len(h.before) <= len(h.short) {
			*(*[len(h.short)]byte)(out[at:]) = h.short
			at += len(h.before)
		} else if at += copy(out[at:], h.before); at > limit {
			return len(out)
		}
		if h.kind == wordHole {
			at += copy(out[at:], h.words.at(n))
		} else if value, shape := getWord(h.values, n*wordBytes), getWord(h.shapes, n*h.shapeStride); h.kind != integerHole || shape > wordBytes || int64(value) < 0 {
			at = h.writeNumber(out, at, value, shape)
		} else if shape <= 3 && value < uint64(len(threeDigits)) { // The usual cases of putDigits, without two calls.
			putWord(out, at, uint64(threeDigits[value]>>(8*(3-shape)&31)))
			at += int(shape)
		} else {
			putWord(out, at, eightDigits(value)>>(8*(wordBytes-shape)&63))
			at += int(shape)
		}
		if at > limit {
			return len(out)
		}
	}
	return at
}

func (h *filledHole) writeNumber(out []byte, at int, value, shape uint64) int {
	whole, fraction := int(shape%fractionShape), shape/fractionShape
	switch {
	case whole+h.scale > maxDigits || fraction > uint64(h.scale) || h.kind == hexHole && whole > hexDigits:
		return len(out)
	case h.kind == hexHole:
		putHex(out, at, value, whole)
		return at + whole
	case int64(value) < 0:
		out[at], at, value = '-', at+1, -value
	}
	if h.scale == 0 {
		putDigits(out, at, value, whole)
		return at + whole
	}
	unit := powersOfTen[h.scale]
	putDigits(out, at, value/unit, whole)
	if at += whole; fraction == 0 {
		return at
	}
	out[at] = '.'
	putDigits(out, at+1, value%unit, h.scale)
	return at + 1 + int(fraction)
}
