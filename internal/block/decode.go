package block

import (
	"slices"
	"sync"
)

// maxNesting is how deep columns lie within columns: runs, prefixed, suffixes.
const maxNesting = 3

// decoder reads columns from bytes that cannot be trusted. Every method is told
// how many items to expect and how many bytes they may add up to, and checks
// that before it allocates. The fields after the reader are scratch.
type decoder struct {
	reader
	nesting int
	spare   spareColumns

	words, padding []byte
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// column decodes count > 0 items of at most room bytes in all, and returns their
// size. If it fails, c is fit only to be reset.
func (d *decoder) column(c *column, count, room int) int {
	c.reset()
	encoding := d.byte()
	if d.nesting++; d.require(d.nesting <= maxNesting) {
		switch encoding {
		case asConstant, asFixed, asLanes, asPlanes:
			d.ofOneWidth(c, encoding, count, room)
		case asUneven:
			d.uneven(c, count, room)
		case asPrefixed:
			d.prefixed(c, count, room)
		case asRuns:
			d.runs(c, count, room)
		case asGroups:
			d.grouped(c, count, room)
		}
	}
	d.nesting--
	d.require(c.count == count)
	return c.size()
}

func (d *decoder) ofOneWidth(c *column, encoding byte, count, room int) {
	width := d.int(room / count)
	if encoding == asConstant {
		c.data, c.count, c.width = resize(c.data, width), count, width
	} else {
		c.setFixed(width, count)
	}
	switch encoding {
	case asLanes:
		d.lanes(c)
	case asPlanes:
		d.planes(c)
	default:
		d.blob(c.data)
	}
}

// list decodes count numbers to the words of *buf, and returns it.
func (d *decoder) list(buf *[]byte, count int) []byte {
	*buf = resize(*buf, count*wordBytes)
	d.numbers(*buf, wordBytes, count)
	return *buf
}

func (d *decoder) uneven(c *column, count, room int) {
	lengths := d.list(&d.words, count)
	c.offsets = resize(c.offsets, count+1)
	c.offsets[0] = 0
	size := uint64(0)
	for i := range count {
		length := getWord(lengths, i*wordBytes)
		if !d.require(length <= uint64(room)-size) {
			return
		}
		size += length
		c.offsets[i+1] = uint32(size)
	}
	c.data, c.count = resize(c.data, int(size)), count
	d.blob(c.data)
}

func (d *decoder) prefixed(c *column, count, room int) {
	list, suffixes := d.spare.take(), d.spare.take()
	defer d.spare.giveBack(2)
	prefixes := d.list(&list.data, count)
	if room -= d.column(suffixes, count, room); d.failed {
		return
	}
	c.offsets = append(c.offsets, 0)
	previous := 0
	for i := range count {
		start, shared := len(c.data), getWord(prefixes, i*wordBytes)
		if !d.require(shared <= uint64(min(start-previous, room))) {
			return
		}
		c.data = append(append(c.data, c.data[previous:previous+int(shared)]...), suffixes.at(i)...)
		c.offsets = append(c.offsets, uint32(len(c.data)))
		previous, room = start, room-int(shared)
	}
	c.count = count
	c.narrow()
}

func (d *decoder) runs(c *column, count, room int) {
	runs := d.int(count)
	if !d.require(runs > 0) {
		return
	}
	list, distinct := d.spare.take(), d.spare.take()
	defer d.spare.giveBack(2)
	lengths := d.list(&list.data, runs)
	d.column(distinct, runs, room)
	items, size := 0, 0
	for i := 0; i < runs && !d.failed; i++ {
		if n := getWord(lengths, i*wordBytes); d.require(n <= uint64(count-items)) {
			items, size = items+int(n), size+int(n)*len(distinct.at(i))
		}
	}
	if d.require(items == count && size <= room); !d.failed {
		c.setRuns(distinct, lengths, size, count)
	}
}

// setRuns repeats each of some items as often as its word of lengths says.
func (c *column) setRuns(distinct *column, lengths []byte, size, count int) {
	var ends []uint32
	if distinct.uneven() {
		c.setUneven(size, count)
		ends = c.offsets[1:]
	} else {
		c.setFixed(distinct.width, count)
	}
	data, at, items := c.data, 0, 0
	for i := range distinct.count {
		item := distinct.at(i)
		for range getWord(lengths, i*wordBytes) {
			if at += copy(data[at:], item); ends != nil {
				ends[items] = uint32(at)
			}
			items++
		}
	}
}

func (d *decoder) grouped(c *column, count, room int) {
	n := int(d.byte())
	if !d.require(n <= maxGroups) {
		return
	}
	labels := d.spare.take()
	defer d.spare.giveBack(1 + n)
	var groups [maxGroups]*column
	for g := range n {
		groups[g] = d.spare.take()
	}
	labels.data = resize(labels.data, count)
	d.blob(labels.data)
	var counts [maxGroups]int
	for _, g := range labels.data {
		if !d.require(int(g) < n) {
			return
		}
		counts[g]++
	}
	size := 0
	for g := 0; g < n && d.require(counts[g] > 0); g++ {
		size += d.column(groups[g], counts[g], room-size)
	}
	if !d.failed {
		c.setInterleaved(groups[:n], labels.data, size)
	}
}

// setInterleaved takes each item in turn from the group that its label names.
func (c *column) setInterleaved(groups []*column, labels []byte, size int) {
	var ends []uint32
	if slices.ContainsFunc(groups, func(g *column) bool { return g.uneven() || g.width != groups[0].width }) {
		c.setUneven(size, len(labels))
		ends = c.offsets[1:]
	} else {
		c.setFixed(groups[0].width, len(labels))
	}
	var next [maxGroups]int
	data, at := c.data, 0
	for i, g := range labels {
		if at += copy(data[at:], groups[g].at(next[g])); ends != nil {
			ends[i] = uint32(at)
		}
		next[g]++
	}
}
