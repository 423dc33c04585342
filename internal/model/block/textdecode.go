package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/base/unchecked"
)

func (d *decoder) dictionary(c *column, count, room int, w window) {
	n := d.int(count)
	if !d.require(n > 0) {
		return
	}
	list, distinct := d.spare.take(), d.spare.take()
	defer d.spare.giveBack(2)
	indexes := d.listPart(&list.data, count, w)
	if d.column(distinct, n, room); d.failed {
		return
	}
	distinct.scatterInPlace()
	places, known, size := resize(c.places, w.len()), distinct.places, 0
	for i, word := range wordsOf(indexes)[:len(places)] {
		index := binary.LittleEndian.Uint64(word[:])
		if index >= uint64(len(known)) {
			d.require(false)
			return
		}
		places[i], size = known[index], size+known[index].Len()
	}
	if d.require(size <= room) {
		c.data, c.places = append(c.data, distinct.data...), places
		c.scatter(size, w.len())
	}
}

// filledHole is a hole of a template, with what each item has in it.
type filledHole struct {
	kind   holeKind
	scale  int
	before []byte // The text since the last hole.

	values, shapes []byte  // Lists of numbers,
	words          *column // or else this.
	shapeStride    int     // Zero if shapes has only one, which all the items have.
}

// Items are written a tile at a time, and hole by hole, in loops that are short and have nothing to decide.
// Each item has a slot of its own there, with room for the longest that it could be and for what spills past its end. So the loops check no bounds.
const (
	tileItems, tileBytes = 64, 16 << 10
	// numberBytes is the longest that a number can be, with its sign and its point.
	numberBytes = maxDigits + 2
)

// filledTemplate is a column that has been read, and whose items are yet to be written.
type filledTemplate struct {
	count, size int // Of all the items.
	misfits     *column
	misfitsAt   []byte

	holes []filledHole
	first int    // Of the items that fit, the one with which the holes' lists begin.
	last  []byte // The text after the last hole.
	slot  int    // Room for any item that fits.

	spareBefore, holesBefore int
}

func (d *decoder) byTemplate(c *column, count, room int, w window) {
	t := d.readTemplate(count, room, w)
	defer d.dropTemplate(&t)
	if !d.failed {
		d.writeItems(c, &t, w)
	}
}

// readTemplate returns one that can write the items of a window, and must be dropped.
func (d *decoder) readTemplate(count, room int, w window) filledTemplate {
	t := filledTemplate{spareBefore: d.spare.taken, holesBefore: len(d.holes), count: count, size: d.int(room)}
	t.misfits = d.spare.take()
	if n := d.int(count - 1); n > 0 {
		t.misfitsAt = d.list(&d.spare.take().data, n)
		d.column(t.misfits, n, t.size)
		for i := 0; i < n && !d.failed; i++ {
			at := getWord(t.misfitsAt, i*wordBytes)
			d.require(at < uint64(count) && (i == 0 || at > getWord(t.misfitsAt, (i-1)*wordBytes)))
		}
	}
	if d.failed {
		return t
	}
	fitting := window{w.from - t.misfitsBefore(w.from), w.to - t.misfitsBefore(w.to)}
	t.first, t.last = fitting.from, d.readHoles(count-t.misfits.count, t.size-t.misfits.size(), fitting)
	t.holes, t.slot = d.holes[t.holesBefore:], len(t.last)+unchecked.SpillBytes
	for i := range t.holes {
		t.slot += len(t.holes[i].before) + t.holes[i].longest()
	}
	return t
}

func (d *decoder) dropTemplate(t *filledTemplate) {
	clear(d.holes[t.holesBefore:])
	d.spare.taken, d.holes = t.spareBefore, d.holes[:t.holesBefore]
}

func (t *filledTemplate) misfitsBefore(item int) int {
	return sort.Search(t.misfits.count, func(i int) bool { return getWord(t.misfitsAt, i*wordBytes) >= uint64(item) })
}

// writeItems makes an empty column of the items of a window.
func (d *decoder) writeItems(c *column, t *filledTemplate, w window) {
	misfits := window{t.misfitsBefore(w.from), t.misfitsBefore(w.to)}
	fitting := window{w.from - misfits.from - t.first, w.to - misfits.to - t.first}
	ends := make([]uint32, tileItems)[:min(max(tileBytes/t.slot, 1), tileItems)]
	d.tile = resize(d.tile, t.slot*len(ends))
	out := textWriter{
		data: resize(c.data, min(t.size, fitting.len()*t.slot+t.misfits.size())+unchecked.SpillBytes), places: resize(c.places, w.len())[:0],
		misfits: t.misfits, misfitsAt: t.misfitsAt[misfits.from*wordBytes : misfits.to*wordBytes], misfit: misfits.from, first: w.from,
	}
	for first := fitting.from; first < fitting.to && !d.failed; first += len(ends) {
		ends = ends[:min(len(ends), fitting.to-first)]
		for i := range ends {
			ends[i] = uint32(i * t.slot)
		}
		for i := range t.holes {
			d.require(t.holes[i].put(d.tile, ends, first, t.holes[i].before))
		}
		putText(d.tile, ends, t.last)
		d.require(out.addTile(d.tile, ends, t.slot))
	}
	if d.require(!d.failed && out.addMisfits() && (out.size == t.size || w.len() < t.count) && len(out.places) == w.len()) {
		c.data, c.places, c.count = out.data[:out.size], out.places, w.len()
		c.narrow()
	}
}

// textWriter lays items end to end, with the misfits in their places. Its methods report false if the items are too long.
type textWriter struct {
	data      []byte // It has unchecked.SpillBytes to spare.
	size      int
	places    []place
	misfits   *column
	misfitsAt []byte // The indexes of those that are yet to be added,
	misfit    int    // and the number of the next.
	first     int    // The index of the first item.
}

func (w *textWriter) addMisfits() bool {
	for ; len(w.misfitsAt) > 0 && getWord(w.misfitsAt, 0) == uint64(w.first+len(w.places)); w.misfitsAt, w.misfit = w.misfitsAt[wordBytes:], w.misfit+1 {
		item := w.misfits.at(w.misfit)
		if w.size+len(item)+unchecked.SpillBytes > len(w.data) {
			return false
		}
		w.places = append(w.places, place{uint32(w.size), uint32(w.size + len(item))})
		w.size += copy(w.data[w.size:], item)
	}
	return true
}

func (w *textWriter) addTile(tile []byte, ends []uint32, slot int) bool {
	for start := 0; len(ends) > 0; {
		n := len(ends)
		if !w.addMisfits() {
			return false
		} else if len(w.misfitsAt) > 0 {
			n = min(n, int(getWord(w.misfitsAt, 0))-w.first-len(w.places))
		}
		if n < 1 || !w.addSlots(tile, start, ends[:n], slot) {
			return false
		}
		start, ends = start+n*slot, ends[n:]
	}
	return true
}

func (w *textWriter) addSlots(tile []byte, start int, ends []uint32, slot int) bool {
	from, to, size, room := unchecked.First(tile), unchecked.First(w.data), w.size, len(w.data)-unchecked.SpillBytes
	w.places = slices.Grow(w.places, len(ends))[:len(w.places)+len(ends)]
	places := w.places[len(w.places)-len(ends):][:len(ends)]
	for i, end := range ends {
		n := int(end) - start
		if size+n > room {
			return false
		}
		unchecked.Copy(unchecked.Add(to, size), unchecked.Add(from, start), n)
		places[i], size, start = place{uint32(size), uint32(size + n)}, size+n, start+slot
	}
	w.size = size
	return true
}

// readHoles appends to d.holes those of a template that count items fit, filled for a window of those. It returns the text after the last.
func (d *decoder) readHoles(count, room int, w window) []byte {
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
			room -= d.part(h.words, count, room, w)
		} else {
			h.values = d.listPart(&h.words.data, count, w)
			h.shapes, h.shapeStride = d.listOrOne(&d.spare.take().data, count, w)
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
	for out := unchecked.First(tile); len(text) > 0; {
		var short unchecked.Piece
		n := copy(short[:], text)
		for i, end := range ends {
			*(*unchecked.Piece)(unchecked.Add(out, int(end))) = short
			ends[i] = end + uint32(n)
		}
		text = text[n:]
	}
}

// numberRun is some of a hole's numbers, and the last of the text before each.
type numberRun struct {
	text           unchecked.Piece
	textBytes      uint32
	values, shapes unchecked.Pointer
	shapeStride    int
}

// putMost writes all but the last Piece of a text, and returns that.
func putMost(tile []byte, ends []uint32, text []byte) (last unchecked.Piece, size uint32) {
	early := max(len(text)-len(last), 0)
	putText(tile, ends, text[:early])
	size = uint32(copy(last[:], text[early:]))
	return last, size
}

func putWords(tile []byte, ends []uint32, text []byte, words *column, first int) {
	last, size := putMost(tile, ends, text)
	words.data = slices.Grow(words.data, unchecked.SpillBytes)
	out, data := unchecked.First(tile), unchecked.First(words.data)
	if words.uneven() {
		for i, p := range words.places[first:][:len(ends)] {
			at := unchecked.Add(out, int(ends[i]))
			*(*unchecked.Piece)(at) = last
			unchecked.Copy(unchecked.Add(at, int(size)), unchecked.Add(data, int(p.from)), int(p.to-p.from))
			ends[i] += size + p.to - p.from
		}
		return
	}
	_ = words.at(first + len(ends) - 1)
	for i, from, width := 0, first*words.stride, words.width; i < len(ends); i, from = i+1, from+words.stride {
		at := unchecked.Add(out, int(ends[i]))
		*(*unchecked.Piece)(at) = last
		unchecked.Copy(unchecked.Add(at, int(size)), unchecked.Add(data, from), width)
		ends[i] += size + uint32(width)
	}
}

// put writes a text, and what the items from the first on have in the hole. It reports false if that is malformed.
func (h *filledHole) put(tile []byte, ends []uint32, first int, text []byte) bool {
	if h.kind == wordHole {
		putWords(tile, ends, text, h.words, first)
		return true
	}
	run := numberRun{shapeStride: h.shapeStride}
	run.text, run.textBytes = putMost(tile, ends, text)
	values, shapes := h.values[first*wordBytes:(first+len(ends))*wordBytes], h.shapes[first*h.shapeStride:(first+len(ends)-1)*h.shapeStride+wordBytes]
	for i := 0; i < len(ends); i++ {
		// Each of these stops at a number that is not of the usual sort.
		run.values, run.shapes = unchecked.First(values[i*wordBytes:]), unchecked.First(shapes[i*h.shapeStride:])
		switch out := unchecked.First(tile); {
		case h.kind == hexHole:
			i += run.putHexes(out, ends[i:])
		case h.scale == 0:
			i += run.putIntegers(out, ends[i:])
		case h.scale <= wordBytes:
			i += run.putDecimals(out, ends[i:], uint64(h.scale))
		}
		if i < len(ends) {
			at := int(ends[i]) + copy(tile[ends[i]:], run.text[:run.textBytes])
			end, ok := h.putNumber(tile, at, getWord(values, i*wordBytes), getWord(shapes, i*h.shapeStride))
			if !ok {
				return false
			}
			ends[i] = uint32(end)
		}
	}
	return true
}

func (r *numberRun) putIntegers(tile unchecked.Pointer, ends []uint32) int {
	values, shapes, stride, textBytes := r.values, r.shapes, r.shapeStride, r.textBytes
	for i, end := range ends {
		var digits uint64
		value, shape := unchecked.Word(values, i*wordBytes), unchecked.Word(shapes, i*stride)
		if shape > wordBytes || value >= 1e8 {
			return i
		} else if shape <= 4 && value < 1e4 {
			digits = fourDigits(value) << 32
		} else {
			digits = eightDigits(value)
		}
		*(*unchecked.Piece)(unchecked.Add(tile, int(end))) = r.text
		end += textBytes
		unchecked.PutWord(tile, int(end), digits>>(-8*int64(shape)&63))
		ends[i] = end + uint32(shape)
	}
	return len(ends)
}

func (r *numberRun) putDecimals(tile unchecked.Pointer, ends []uint32, scale uint64) int {
	unit, unused := powersOfTen[scale], 8*(wordBytes-scale)
	inverse := math.MaxUint64/unit + 1 // It divides exactly any value that has at most three digits before the point, and makes no other seem to.
	for i, end := range ends {
		value, shape := unchecked.Word(r.values, i*wordBytes), unchecked.Word(r.shapes, i*r.shapeStride)
		*(*unchecked.Piece)(unchecked.Add(tile, int(end))) = r.text
		if end += r.textBytes; int64(value) < 0 {
			*(*byte)(unchecked.Add(tile, int(end))), end, value = '-', end+1, -value
		}
		above, _ := bits.Mul64(value, inverse)
		below, whole, fraction := value-above*unit, shape%fractionShape, shape/fractionShape
		if whole > 3 || above >= uint64(len(threeDigits)) || fraction-1 >= scale {
			return i
		}
		unchecked.PutWord(tile, int(end), (uint64(threeDigits[above])|'.'<<24)>>(8*(3-whole)&31))
		if end += uint32(whole) + 1; scale <= 4 {
			below = fourDigits(below) << 32
		} else {
			below = eightDigits(below)
		}
		unchecked.PutWord(tile, int(end), below>>(unused&63))
		ends[i] = end + uint32(fraction)
	}
	return len(ends)
}

func (r *numberRun) putHexes(tile unchecked.Pointer, ends []uint32) int {
	for i, end := range ends {
		value, shape := unchecked.Word(r.values, i*wordBytes), unchecked.Word(r.shapes, i*r.shapeStride)
		if shape > hexDigits {
			return i
		}
		*(*unchecked.Piece)(unchecked.Add(tile, int(end))) = r.text
		end += r.textBytes
		value <<= 4 * (hexDigits - shape) & 63
		unchecked.PutWord(tile, int(end), eightNibbles(value>>32))
		unchecked.PutWord(tile, int(end)+wordBytes, eightNibbles(value&0xffffffff))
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
