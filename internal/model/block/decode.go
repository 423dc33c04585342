package block

import "sync"

// maxNesting is how deep columns lie within columns: runs, prefixed, suffixes; or groups, templates, a dictionary, its items.
var maxNesting = [...]int{Version1: 3, Version2: 3 + maxTemplates}

// decoder reads columns from bytes that cannot be trusted. Every method is told
// how many items to expect and how many bytes they may add up to, and checks
// that before it allocates. The fields after the reader are scratch.
type decoder struct {
	reader
	version Version
	nesting int
	holes   []filledHole
	field   field // Of the values, while they are being decoded.
	spare   spareColumns

	words, padding, tile []byte
	jumps                []uint64
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// column decodes count > 0 items of at most room bytes in all, and returns their
// size. If it fails, c is fit only to be reset.
func (d *decoder) column(c *column, count, room int) int {
	c.reset()
	encoding, outer := d.byte(), d.field
	d.field = outer.within(encoding)
	if d.nesting++; d.require(d.nesting <= maxNesting[d.version] && (encoding <= asGroups || d.version >= Version2)) {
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
		case asDictionary:
			d.dictionary(c, count, room)
		case asTemplate:
			d.byTemplate(c, count, room)
		}
	}
	d.nesting, d.field = d.nesting-1, outer
	d.require(c.count == count)
	return c.size()
}

// columnPart is column for a caller that needs only the items from <= i < to. If the
// encoding lets it pass over the others, they are left with any content.
func (d *decoder) columnPart(c *column, count, room, from, to int) {
	if len(d.rest) == 0 || d.rest[0] != asLanes {
		d.column(c, count, room)
		return
	}
	d.byte()
	c.setFixed(d.int(room/count), count)
	d.lanes(c, from, to)
}

func (d *decoder) ofOneWidth(c *column, encoding byte, count, room int) {
	width := d.int(room / count)
	switch encoding {
	case asLanes:
		c.setFixed(width, count)
		d.lanes(c, 0, count)
	case asPlanes:
		c.setFixed(width, count)
		d.planes(c)
	case asConstant:
		c.count, c.width = count, width
		d.data(c, width)
	default:
		c.count, c.width, c.stride = count, width, width
		d.data(c, width*count)
	}
}

// list decodes count numbers to the words of *buf, and returns it.
func (d *decoder) list(buf *[]byte, count int) []byte {
	*buf = resize(*buf, count*wordBytes)
	d.numbers(*buf, wordBytes, count, 0, count)
	return *buf
}

func (d *decoder) uneven(c *column, count, room int) {
	lengths := d.list(&d.words, count)
	c.places = resize(c.places, count)
	size := uint64(0)
	for i := range count {
		length := getWord(lengths, i*wordBytes)
		if !d.require(length <= uint64(room)-size) {
			return
		}
		c.places[i] = place{uint32(size), uint32(size + length)}
		size += length
	}
	c.count = count
	d.data(c, int(size))
}

func (d *decoder) prefixed(c *column, count, room int) {
	list, suffixes := d.spare.take(), d.spare.take()
	defer d.spare.giveBack(2)
	prefixes := d.list(&list.data, count)
	if room -= d.column(suffixes, count, room); d.failed {
		return
	}
	previous := 0
	for i := range count {
		start, shared := len(c.data), getWord(prefixes, i*wordBytes)
		if !d.require(shared <= uint64(min(start-previous, room))) {
			return
		}
		c.data = append(append(c.data, c.data[previous:previous+int(shared)]...), suffixes.at(i)...)
		c.places = append(c.places, place{uint32(start), uint32(len(c.data))})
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
	if n := getWord(lengths, 0); n <= uint64(count) && string(lengths[wordBytes:]) == string(lengths[:len(lengths)-wordBytes]) {
		items, size = runs*int(n), distinct.size()*int(n)
	} else {
		for i := 0; i < runs && !d.failed; i++ {
			if n := getWord(lengths, i*wordBytes); d.require(n <= uint64(count-items)) {
				items, size = items+int(n), size+int(n)*distinct.length(i)
			}
		}
	}
	if d.require(items == count && size <= room); !d.failed {
		c.setRuns(distinct, lengths, size, count)
	}
}

// setRuns repeats each of some items as often as its word of lengths says.
func (c *column) setRuns(distinct *column, lengths []byte, size, count int) {
	if distinct.width == wordBytes {
		c.setFixed(wordBytes, count)
		at := 0
		for i := range distinct.count {
			for word, end := getWord(distinct.data, i*distinct.stride), at+int(getWord(lengths, i*wordBytes))*wordBytes; at < end; at += wordBytes {
				putWord(c.data, at, word)
			}
		}
		return
	}
	c.data = append(c.data, distinct.data...)
	c.scatter(size, count)
	places := c.places
	for i := range distinct.count {
		p, run := distinct.place(i), places[:getWord(lengths, i*wordBytes)]
		for j := range run {
			run[j] = p
		}
		places = places[len(run):]
	}
}

// narrowColumn is column for items that must all be of one width, which it leaves constant or fixed.
func (d *decoder) narrowColumn(c *column, count, width int) {
	if d.column(c, count, count*width); c.scattered && !d.failed {
		gathered := d.spare.take()
		defer d.spare.giveBack(1)
		gathered.addRange(c, 0, count)
		*c, *gathered = *gathered, *c
	}
	d.require(c.width == width)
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
	counts, inTurn := d.countLabels(labels.data, n)
	if d.failed {
		return
	}
	size, needed := 0, d.field.needsGroups(labels.data)
	d.field.cells = nil
	for g := 0; g < n && d.require(counts[g] > 0); g++ {
		if needed>>g&1 == 0 {
			d.skipColumn(counts[g])
			groups[g].setConstant(nil, counts[g])
			continue
		}
		size += d.column(groups[g], counts[g], room-size)
	}
	switch {
	case d.failed:
	case inTurn:
		c.setInTurn(groups[:n], count, size)
	default:
		c.setInterleaved(groups[:n], labels.data, size)
	}
}

// countLabels returns how many items each group has, and whether they takeTurns.
func (d *decoder) countLabels(labels []byte, groups int) (counts [maxGroups]int, inTurn bool) {
	if takeTurns(labels, groups) {
		for g := range groups {
			counts[g] = (len(labels) - g + groups - 1) / groups
		}
		return counts, true
	}
	for _, g := range labels {
		if int(g) >= groups {
			d.require(false)
			break
		}
		counts[g]++
	}
	return counts, false
}

// takeTurns reports whether labels count from 0 to groups-1 again and again, as they do if all rows have the same columns.
func takeTurns(labels []byte, groups int) bool {
	if groups == 0 || groups > len(labels) {
		return false
	}
	for i, g := range labels[:groups] {
		if int(g) != i {
			return false
		}
	}
	return string(labels[groups:]) == string(labels[:len(labels)-groups])
}

// setInTurn is setInterleaved for groups that takeTurns.
func (c *column) setInTurn(groups []*column, count, size int) {
	c.places = resize(c.places, count)
	for g, group := range groups {
		group.spreadPlaces(c.places[g:], len(groups), uint32(len(c.data)))
		c.data = append(c.data, group.data...)
	}
	c.scatter(size, count)
}

// spreadPlaces writes those of its items, moved by shift, to every step-th of out.
func (c *column) spreadPlaces(out []place, step int, shift uint32) {
	if c.uneven() {
		for i, p := range c.places {
			out[i*step] = place{p.from + shift, p.to + shift}
		}
		return
	}
	for i, width, stride := uint(0), uint32(c.width), uint32(c.stride); i < uint(len(out)); i, shift = i+uint(step), shift+stride {
		out[i] = place{shift, shift + width}
	}
}

// setInterleaved takes each item in turn from the group that its label names.
func (c *column) setInterleaved(groups []*column, labels []byte, size int) {
	var cursors [maxGroups]struct{ start, next uint32 }
	for g, group := range groups {
		cursors[g].start = uint32(len(c.data))
		c.data = append(c.data, group.data...)
	}
	c.scatter(size, len(labels))
	places := c.places[:len(labels)]
	for i, g := range labels {
		at := &cursors[g]
		p := groups[g].place(int(at.next))
		places[i] = place{at.start + p.from, at.start + p.to}
		at.next++
	}
}
