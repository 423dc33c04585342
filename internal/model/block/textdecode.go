package block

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
	before []byte // The text since the last hole.

	values, shapes []byte  // Lists of numbers,
	words          *column // or else this.
}

// Items are written a tile at a time, and hole by hole, in loops that are short and have nothing to decide.
// Each item has a slot of its own there, so a write may spill past its end.
const (
	tileItems, tileBytes = 64, 16 << 10
	// shortBytes are copied without a call.
	shortBytes = 2 * wordBytes
	// numberBytes is the longest that a number can be, with its sign and its point.
	numberBytes = maxDigits + 2
)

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
	holes, fitting := d.holes[firstHole:], count-misfits.count
	slot := len(last) + shortBytes
	for i := range holes {
		slot += len(holes[i].before) + holes[i].longest()
	}
	ends := make([]uint32, tileItems)[:min(max(tileBytes/slot, 1), tileItems)]
	d.tile = resize(d.tile, slot*len(ends))
	out := textWriter{data: resize(c.data, size+shortBytes), places: resize(c.places, count)[:0], misfits: misfits, misfitsAt: misfitsAt}
	for first := 0; first < fitting && !d.failed; first += len(ends) {
		ends = ends[:min(len(ends), fitting-first)]
		for i := range ends {
			ends[i] = uint32(i * slot)
		}
		for i := range holes {
			putText(d.tile, ends, holes[i].before)
			d.require(holes[i].put(d.tile, ends, first))
		}
		putText(d.tile, ends, last)
		d.require(out.addTile(d.tile, ends, slot))
	}
	if d.require(!d.failed && out.addMisfits() && out.size == size && len(out.places) == count) {
		c.data, c.places, c.count = out.data[:size], out.places, count
		c.narrow()
	}
}

// textWriter lays items end to end, with the misfits in their places. Its methods report false if the items are too long.
type textWriter struct {
	data      []byte // It has shortBytes to spare.
	size      int
	places    []place
	misfits   *column
	misfitsAt []byte // The indexes of those that are yet to be added.
}

func (w *textWriter) addMisfits() bool {
	for ; len(w.misfitsAt) > 0 && getWord(w.misfitsAt, 0) == uint64(len(w.places)); w.misfitsAt = w.misfitsAt[wordBytes:] {
		item := w.misfits.at(w.misfits.count - len(w.misfitsAt)/wordBytes)
		if w.size+len(item)+shortBytes > len(w.data) {
			return false
		}
		w.places = append(w.places, place{uint32(w.size), uint32(w.size + len(item))})
		w.size += copy(w.data[w.size:], item)
	}
	return true
}

func (w *textWriter) addTile(tile []byte, ends []uint32, slot int) bool {
	for i, end := range ends {
		if len(w.misfitsAt) > 0 && !w.addMisfits() {
			return false
		}
		item, out := tile[i*slot:end], w.data[w.size:]
		if len(item)+shortBytes > len(out) {
			return false
		} else if len(item) <= shortBytes {
			*(*[shortBytes]byte)(out) = [shortBytes]byte(item[:shortBytes])
		} else {
			copy(out, item)
		}
		w.places = append(w.places, place{uint32(w.size), uint32(w.size + len(item))})
		w.size += len(item)
	}
	return true
}

// readHoles appends to d.holes those of a template that count items fit, and returns the text after the last.
func (d *decoder) readHoles(count, room int) []byte {
	text := d.bytes(d.int(room))
	for range d.int(min(maxHoles, maxFills/count)) {
		h := filledHole{kind: holeKind(d.int(int(wordHole))), words: d.spare.take()}
		h.before = text[:d.int(len(text))]
		text = text[len(h.before):]
		if h.kind == decimalHole {
			h.scale = d.int(maxDigits / 2)
		}
		if d.failed {
			break
		} else if h.kind == wordHole {
			room -= d.column(h.words, count, room)
		} else {
			h.values = d.list(&h.words.data, count)
			h.shapes = d.list(&d.spare.take().data, count)
		}
		d.holes = append(d.holes, h)
	}
	return text
}

func (h *filledHole) longest() int {
	if h.kind != wordHole {
		return numberBytes
	}
	n := h.words.width
	for _, p := range h.words.places {
		n = max(n, int(p.to-p.from))
	}
	return n
}

// The rest write at each of the ends of a tile's items, and move it on.

func putText(tile []byte, ends []uint32, text []byte) {
	for len(text) > 0 {
		var short [shortBytes]byte
		n := copy(short[:], text)
		for i, end := range ends {
			*(*[shortBytes]byte)(roomAt(tile, end)) = short
			ends[i] = end + uint32(n)
		}
		text = text[n:]
	}
}

func roomAt(tile []byte, at uint32) []byte {
	return tile[int(at) : int(at)+shortBytes : int(at)+shortBytes]
}

// put writes what the items from the first on have in the hole. It reports false if that is malformed.
func (h *filledHole) put(tile []byte, ends []uint32, first int) bool {
	if h.kind == wordHole {
		for i, end := range ends {
			ends[i] += uint32(copy(tile[end:], h.words.at(first+i)))
		}
		return true
	}
	for i := 0; i < len(ends); i++ {
		// Each of these stops at a number that is not of the usual sort.
		values, shapes := h.values[(first+i)*wordBytes:], h.shapes[(first+i)*wordBytes:]
		switch {
		case h.kind == hexHole:
			i += putHexes(tile, ends[i:], values, shapes)
		case h.scale == 0:
			i += putIntegers(tile, ends[i:], values, shapes)
		case h.scale <= wordBytes:
			i += putDecimals(tile, ends[i:], values, shapes, uint64(h.scale))
		}
		if i < len(ends) {
			end, ok := h.putNumber(tile, int(ends[i]), getWord(h.values, (first+i)*wordBytes), getWord(h.shapes, (first+i)*wordBytes))
			if !ok {
				return false
			}
			ends[i] = uint32(end)
		}
	}
	return true
}

func putIntegers(tile []byte, ends []uint32, values, shapes []byte) int {
	for i, end := range ends {
		var digits uint64
		value, shape := getWord(values, i*wordBytes), getWord(shapes, i*wordBytes)
		switch {
		case shape <= 3 && value < uint64(len(threeDigits)):
			digits = uint64(threeDigits[value]) << 40
		case shape <= wordBytes && value < 1e8:
			digits = eightDigits(value)
		default:
			return i
		}
		putWord(tile, int(end), digits>>(-8*int64(shape)&63))
		ends[i] = end + uint32(shape)
	}
	return len(ends)
}

func putDecimals(tile []byte, ends []uint32, values, shapes []byte, scale uint64) int {
	unit, unused := powersOfTen[scale], 8*(wordBytes-scale)
	for i, end := range ends {
		value, shape := getWord(values, i*wordBytes), getWord(shapes, i*wordBytes)
		if int64(value) < 0 {
			tile[end], end, value = '-', end+1, -value
		}
		above, whole, fraction := value/unit, shape%fractionShape, shape/fractionShape
		if whole > 3 || above >= uint64(len(threeDigits)) || fraction-1 >= scale {
			return i
		}
		room := roomAt(tile, end)
		putWord(room, 0, (uint64(threeDigits[above])|'.'<<24)>>(8*(3-whole)&31))
		putWord(room, int(whole&3)+1, eightDigits(value-above*unit)>>(unused&63))
		ends[i] = end + uint32(whole+1+fraction)
	}
	return len(ends)
}

func putHexes(tile []byte, ends []uint32, values, shapes []byte) int {
	for i, end := range ends {
		value, shape := getWord(values, i*wordBytes), getWord(shapes, i*wordBytes)
		if shape > hexDigits {
			return i
		}
		room := roomAt(tile, end)
		value <<= 4 * (hexDigits - shape) & 63
		putWord(room, 0, eightNibbles(value>>32))
		putWord(room, wordBytes, eightNibbles(value&0xffffffff))
		ends[i] = end + uint32(shape)
	}
	return len(ends)
}

// putNumber writes any one that is not hexadecimal, and returns where it ends.
func (h *filledHole) putNumber(out []byte, at int, value, shape uint64) (end int, ok bool) {
	whole, fraction := int(shape%fractionShape), shape/fractionShape
	switch {
	case whole+h.scale > maxDigits || fraction > uint64(h.scale) || h.kind == hexHole:
		return 0, false
	case int64(value) < 0:
		out[at], at, value = '-', at+1, -value
	}
	unit := powersOfTen[h.scale]
	putDigits(out, at, value/unit, whole)
	if at += whole; fraction == 0 {
		return at, true
	}
	out[at] = '.'
	putDigits(out, at+1, value%unit, h.scale)
	return at + 1 + int(fraction), true
}
