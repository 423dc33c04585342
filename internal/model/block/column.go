package block

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// column is a list of byte strings, called items, in one of three shapes:
//
//	constant: data is the one item, and stride is 0
//	fixed:    data is the items end to end, and stride is their width
//	uneven:   places says where in data each item is
//
// Adding an item moves a column down that list only as far as it must, so the
// usual family, qualifier and kind cost nothing to store, copy or decode.
type column struct {
	count  int
	data   []byte
	width  int // Of every item, unless uneven.
	stride int
	places []place // One for each item if uneven, and otherwise none.

	// Items lie end to end unless the column is scattered. Decoding scatters them where that spares
	// a copy of each: the cells of a row then share one key, which also makes them quick to compare.
	scattered bool
	saved     int // By how much data is shorter for it.

	lent bool // data is part of an encoded block or of another column, and must not be written to.

	period, misses int // For addName: how far back it last found an item, and how many it has not found since.
}

type place struct{ from, to uint32 }

func (c *column) reset() {
	if c.lent {
		c.data, c.lent = nil, false
	}
	c.count, c.width, c.stride, c.scattered, c.saved = 0, 0, 0, false, 0
	c.data, c.places, c.period, c.misses = c.data[:0], c.places[:0], 0, 0
}

func (c *column) uneven() bool   { return len(c.places) > 0 }
func (c *column) constant() bool { return c.stride == 0 && !c.uneven() }

// size returns the sum of the lengths of the items.
func (c *column) size() int {
	if c.uneven() {
		return len(c.data) + c.saved
	}
	return c.count * c.width
}

func (c *column) at(i int) []byte {
	from := i * c.stride
	to := from + c.width
	if len(c.places) > 0 {
		from, to = int(c.places[i].from), int(c.places[i].to)
	}
	return c.data[from:to:to]
}

func (c *column) length(i int) int {
	if len(c.places) > 0 {
		return int(c.places[i].to - c.places[i].from)
	}
	return c.width
}

func (c *column) place(i int) place {
	if c.uneven() {
		return c.places[i]
	}
	return place{uint32(i * c.stride), uint32(i*c.stride + c.width)}
}

// addFixed and addRepeat are the usual cases of add. Each
// reports whether it could add the item.
func (c *column) addFixed(item []byte) bool {
	if c.stride == 0 || len(item) != c.stride {
		return false
	}
	c.data = append(c.data, item...)
	c.count++
	return true
}

func (c *column) addRepeat(item []byte) bool {
	if c.count == 0 || c.stride != 0 || len(c.places) > 0 || !sameName(item, c.data) {
		return false
	}
	c.count++
	return true
}

func (c *column) add(item []byte) {
	switch {
	case c.stride != 0 && len(item) == c.stride:
		c.data = append(c.data, item...)
	case c.uneven():
		c.places = append(c.places, place{uint32(len(c.data)), uint32(len(c.data) + len(item))})
		c.data = append(c.data, item...)
	case c.count == 0:
		c.setConstant(item, 0)
	case len(item) != c.width:
		c.index()
		c.add(item)
		return
	case len(item) == 1 && item[0] == c.data[0], bytes.Equal(item, c.data):
	default:
		c.spread()
		c.data = append(c.data, item...)
	}
	c.count++
}

// addWord appends x, little-endian, to a column of such words.
func (c *column) addWord(x uint64) {
	if c.stride == 0 {
		c.add(binary.LittleEndian.AppendUint64(make([]byte, 0, wordBytes), x))
		return
	}
	c.data = binary.LittleEndian.AppendUint64(c.data, x)
	c.count++
}

// addRange appends the items from <= i < to of src.
func (c *column) addRange(src *column, from, to int) {
	// Item by item until the shapes agree, which they mostly do after two.
	for ; from < to; from++ {
		switch {
		case c.uneven() && src.uneven() && !src.scattered:
			shift := uint32(len(c.data)) - src.places[from].from
			for _, p := range src.places[from:to] {
				c.places = append(c.places, place{p.from + shift, p.to + shift})
			}
			c.data = append(c.data, src.data[src.places[from].from:src.places[to-1].to]...)
		case c.uneven() && src.uneven():
			c.addScattered(src.data, src.places[from:to])
			return
		case c.stride != 0 && c.stride <= wordBytes && src.uneven() && src.length(from) == c.stride:
			from = c.addShort(src, from, to) - 1
			continue
		case c.stride != 0 && c.stride == src.stride:
			c.data = append(c.data, src.data[from*c.stride:to*c.stride]...)
		case c.count > 0 && c.constant() && src.constant() && bytes.Equal(c.data, src.data):
		default:
			c.add(src.at(from))
			continue
		}
		c.count += to - from
		return
	}
}

// addShort appends items of an uneven column to a fixed one of at most a word, while they have its width. It returns the first that has not.
func (c *column) addShort(src *column, from, to int) int {
	data, width := slices.Grow(c.data, (to-from)*c.stride+wordBytes), c.stride
	for ; from < to && src.places[from].Len() == width; from++ {
		if item := src.data[src.places[from].from:]; len(item) >= wordBytes {
			data = binary.LittleEndian.AppendUint64(data, getWord(item, 0))[:len(data)+width]
		} else {
			data = append(data, item[:width]...)
		}
	}
	c.data, c.count = data, len(data)/width
	return from
}

// spread turns a constant column into a fixed one.
func (c *column) spread() {
	if !c.constant() {
		return
	}
	size := c.size()
	c.data = slices.Grow(c.data, size-len(c.data))
	for len(c.data) < size {
		c.data = append(c.data, c.data[:min(len(c.data), size-len(c.data))]...)
	}
	c.stride = c.width
}

// index turns a constant or fixed column into an uneven one.
func (c *column) index() {
	c.spread()
	for i := range c.count {
		c.places = append(c.places, place{uint32(i * c.width), uint32((i + 1) * c.width)})
	}
	c.width, c.stride = 0, 0
}

// narrow turns an uneven column whose items lie end to end into a fixed one, if they allow.
func (c *column) narrow() {
	width := len(c.data) / c.count
	for i, p := range c.places {
		if int(p.to) != (i+1)*width {
			return
		}
	}
	c.width, c.stride, c.places = width, width, c.places[:0]
}

func (c *column) setConstant(item []byte, count int) {
	c.reset()
	c.data = append(c.data, item...)
	c.count, c.width = count, len(item)
}

// setFixed makes room for count items, which the caller must write to c.data.
func (c *column) setFixed(width, count int) {
	c.reset()
	c.data = resize(c.data, width*count)
	c.count, c.width, c.stride = count, width, width
}

// scatter takes word that the items, of size bytes in all, lie in c.data in any
// order. The caller must write where to c.places.
func (c *column) scatter(size, count int) {
	c.places, c.count, c.scattered, c.saved = resize(c.places, count), count, true, size-len(c.data)
}

// nextRepeat returns the first i >= from whose item equals the one before it,
// or c.count if there is none.
func (c *column) nextRepeat(from int) int {
	// Neighbours mostly differ in their lengths or last bytes, which are quick to compare.
	if c.uneven() {
		for i := from; i < c.count; i++ {
			before, p := c.places[i-1], c.places[i]
			if p == before || p.to-p.from == before.to-before.from && (p.from == p.to ||
				c.data[p.to-1] == c.data[before.to-1] && bytes.Equal(c.at(i), c.at(i-1))) {
				return i
			}
		}
		return c.count
	}
	if data, w := c.data, c.stride; w >= wordBytes && from < c.count {
		before := getWord(data, from*w-wordBytes)
		for i, at, count := from, from*w, c.count; i < count; i, at = i+1, at+w {
			word := getWord(data, at+w-wordBytes)
			// In a batch from many devices, neighbours often end in the same time.
			if word == before && getWord(data, at) == getWord(data, at-w) && (w <= 2*wordBytes || bytes.Equal(data[at:at+w], data[at-w:at])) {
				return i
			}
			before = word
		}
		return c.count
	}
	for i := from; i < c.count; i++ {
		if bytes.Equal(c.at(i), c.at(i-1)) {
			return i
		}
	}
	return c.count
}

// countRuns returns how many runs of equal items there are among from <= i < to.
func (c *column) countRuns(from, to int) (runs int) {
	if from == to || c.constant() {
		return min(to-from, 1)
	} else if !c.uneven() {
		part := *c
		part.count, runs = to, to-from
		for i := part.nextRepeat(from + 1); i < to; i = part.nextRepeat(i + 1) {
			runs--
		}
		return runs
	}
	before, data := c.places[from], c.data
	for _, p := range c.places[from+1 : to] {
		if p == before {
			continue
		}
		if n := p.to - p.from; n != before.to-before.from || n >= wordBytes && getWord(data, int(p.to)-wordBytes) != getWord(data, int(before.to)-wordBytes) ||
			string(data[p.from:p.to]) != string(data[before.from:before.to]) {
			runs++
		}
		before = p
	}
	return runs + 1
}

// resize returns n elements of no particular value, in the memory of s if it can.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
