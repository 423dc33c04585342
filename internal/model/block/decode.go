package block

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/terntables/tern/internal/base/unchecked"
)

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
	wasted  int // The bytes of the items that were decoded only to reach a window.

	words, padding, tile []byte
	jumps                []uint64
	runEnds              []int

	lastPacked, lastLabels []byte // See labels.
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// window is the items from <= i < to of a column or a list.
type window struct{ from, to int }

func (w window) len() int { return w.to - w.from }

// aligned widens it to where unpacking can begin: the residuals of eight numbers fill whole bytes.
func (w window) aligned() window { return window{w.from &^ 7, w.to} }

// column decodes count > 0 items of at most room bytes in all, and returns their
// size. If it fails, c is fit only to be reset.
func (d *decoder) column(c *column, count, room int) int {
	return d.part(c, count, room, window{0, count})
}

// part is column, but leaves only the items of a window in c. It checks no more than it must to find those.
func (d *decoder) part(c *column, count, room int, w window) int {
	if c.reset(); w.len() == 0 {
		d.skipColumn(count)
		return 0
	}
	encoding, outer := d.byte(), d.field
	d.field = outer.within(encoding)
	if d.nesting++; d.require(d.nesting <= maxNesting[d.version] && (encoding <= asGroups || d.version >= Version2)) {
		switch encoding {
		case asConstant:
			c.count, c.width = w.len(), d.int(room/count)
			d.data(c, c.width)
		case asLanes:
			c.setFixed(d.int(room/count), w.aligned().len())
			if d.lanes(c.data, c.width, count, w.aligned()); w.len() < c.count {
				c.data, c.count = append(c.data[:0], c.data[(c.count-w.len())*c.width:]...), w.len()
			}
		case asFixed, asPlanes, asUneven, asPrefixed:
			d.indivisible(c, encoding, count, room, w)
		case asRuns:
			d.runs(c, count, room, w)
		case asGroups:
			d.grouped(c, count, room, w)
		case asDictionary:
			d.dictionary(c, count, room, w)
		case asTemplate:
			d.byTemplate(c, count, room, w)
		}
	}
	d.nesting, d.field = d.nesting-1, outer
	d.require(c.count == w.len())
	return c.size()
}

// inPlace is column for a caller that needs only the items of a window. If the
// encoding lets it pass over the others, they are left with any content.
func (d *decoder) inPlace(c *column, count, room int, w window) {
	if len(d.rest) == 0 || d.rest[0] != asLanes {
		d.column(c, count, room)
		return
	}
	d.byte()
	c.setFixed(d.int(room/count), count)
	d.lanes(c.data[w.aligned().from*c.width:], c.width, count, w.aligned())
}

// indivisible is part for the encodings in which an item cannot be had without the others.
func (d *decoder) indivisible(c *column, encoding byte, count, room int, w window) {
	all := c
	if w.len() < count {
		all = d.spare.take()
		defer d.spare.giveBack(1)
	}
	switch encoding {
	case asUneven:
		d.uneven(all, count, room)
	case asPrefixed:
		d.prefixed(all, count, room)
	case asPlanes:
		all.setFixed(d.int(room/count), count)
		d.planes(all)
	default:
		width := d.int(room / count)
		all.count, all.width, all.stride = count, width, width
		d.data(all, width*count)
	}
	if all != c && !d.failed {
		c.addRange(all, w.from, w.to)
		d.wasted += all.size() - c.size()
	}
}

// list decodes count numbers to the words of *buf, and returns it.
func (d *decoder) list(buf *[]byte, count int) []byte {
	return d.listPart(buf, count, window{0, count})
}

// listPart is list for a window of them.
func (d *decoder) listPart(buf *[]byte, count int, w window) []byte {
	*buf = resize(*buf, w.aligned().len()*wordBytes)
	d.numbers(*buf, wordBytes, count, w.aligned())
	return (*buf)[len(*buf)-w.len()*wordBytes:]
}

// listOrOne is listPart, but if the numbers are all the same it may return only one, with a stride of zero.
func (d *decoder) listOrOne(buf *[]byte, count int, w window) (_ []byte, stride int) {
	if len(d.rest) > 2 && d.rest[0] == 0 && d.rest[1] == 0 { // No flags, and no residuals.
		return d.listPart(buf, count, window{0, 1}), 0
	}
	return d.listPart(buf, count, w), wordBytes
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

func (d *decoder) runs(c *column, count, room int, w window) {
	runs := d.int(count)
	if !d.require(runs > 0) {
		return
	}
	list, distinct := d.spare.take(), d.spare.take()
	defer d.spare.giveBack(2)
	lengths, used := d.list(&list.data, runs), window{0, runs}
	if w.len() < count {
		if lengths, used = clipRuns(lengths, count, w); !d.require(used.len() > 0) {
			return
		}
	}
	d.part(distinct, runs, room, used)
	runs, count = used.len(), w.len()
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

// clipRuns returns the runs of a window, and their lengths within it. There are none if the lengths are malformed.
func clipRuns(lengths []byte, count int, w window) (_ []byte, runs window) {
	for i, start := 0, 0; i < len(lengths)/wordBytes && getWord(lengths, i*wordBytes) <= uint64(count-start); i++ {
		end := start + int(getWord(lengths, i*wordBytes))
		if end <= w.from {
			runs.from = i + 1
		} else if putWord(lengths, i*wordBytes, uint64(min(end, w.to)-max(start, w.from))); end >= w.to {
			return lengths[runs.from*wordBytes : (i+1)*wordBytes], window{runs.from, i + 1}
		}
		start = end
	}
	return nil, window{}
}

// setRuns repeats each of some items as often as its word of lengths says.
func (c *column) setRuns(distinct *column, lengths []byte, size, count int) {
	if distinct.width == wordBytes {
		c.setFixed(wordBytes, count)
		distinct.spread()
		repeat(wordsOf(c.data), wordsOf(distinct.data), lengths)
		return
	}
	c.data = append(c.data, distinct.data...)
	c.scatter(size, count)
	distinct.scatterInPlace()
	repeat(c.places, distinct.places, lengths)
}

func wordsOf(b []byte) [][wordBytes]byte {
	return unsafe.Slice((*[wordBytes]byte)(unchecked.First(b)), len(b)/wordBytes)
}

func repeat[T any](out, items []T, lengths []byte) {
	at := 0
	for i, item := range items {
		n := int(getWord(lengths, i*wordBytes))
		if run := out[at:]; n <= 6 && len(run) >= 6 { // Those that are too many are overwritten.
			run[0], run[1], run[2], run[3], run[4], run[5] = item, item, item, item, item, item
		} else {
			for j := range run[:n] {
				run[j] = item
			}
		}
		at += n
	}
}

// narrowColumn is part for items that must all be of one width, which it leaves constant or fixed.
func (d *decoder) narrowColumn(c *column, count, width int, w window) {
	if d.part(c, count, count*width, w); c.scattered && !d.failed {
		gathered := d.spare.take()
		defer d.spare.giveBack(1)
		gathered.addRange(c, 0, c.count)
		*c, *gathered = *gathered, *c
	}
	d.require(c.width == width)
}

func (d *decoder) grouped(c *column, count, room int, w window) {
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
	d.labels(labels.data)
	counts, inTurn := d.countLabels(labels.data, n)
	if d.failed {
		return
	}
	before, upTo := labelsBefore(labels.data, w.from, n, inTurn), counts
	if w.to < count {
		upTo = labelsBefore(labels.data, w.to, n, inTurn)
	}
	size, needed := 0, d.field.needsGroups(labels.data[w.from:w.to])
	d.field.cells = nil
	for g := 0; g < n && d.require(counts[g] > 0); g++ {
		if needed>>g&1 == 0 {
			d.skipColumn(counts[g])
			groups[g].setConstant(nil, upTo[g]-before[g])
			continue
		}
		size += d.part(groups[g], counts[g], room-size, window{before[g], upTo[g]})
	}
	switch {
	case d.failed:
	case inTurn && w.from%n == 0 && w.len() >= n:
		c.setInTurn(groups[:n], w.len(), size)
	default:
		c.setInterleaved(groups[:n], labels.data[w.from:w.to], size)
	}
}

// countLabels returns how many items each group has, and whether they takeTurns.
func (d *decoder) countLabels(labels []byte, groups int) (counts [maxGroups]int, inTurn bool) {
	if takeTurns(labels, groups) {
		return labelsBefore(labels, len(labels), groups, true), true
	}
	for i := 0; i < len(labels) && d.require(int(labels[i]) < groups); {
		end := sameLabels(labels, i)
		counts[labels[i]], i = counts[labels[i]]+end-i, end
	}
	return counts, false
}

// sameLabels returns the end of some labels that equal one, as those of the versions of a column do.
func sameLabels(labels []byte, i int) int {
	end, same := i+1, uint64(labels[i])*0x01010101_01010101
	for end+wordBytes <= len(labels) && getWord(labels, end) == same {
		end += wordBytes
	}
	return end
}

// labelsBefore returns how many of the first n items each group has. The labels must be known to be valid.
func labelsBefore(labels []byte, n, groups int, inTurn bool) (counts [maxGroups]int) {
	if !inTurn {
		for _, g := range labels[:n] {
			counts[g]++
		}
		return counts
	}
	for g := range groups {
		counts[g] = (n - g + groups - 1) / groups
	}
	return counts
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
	known := count
	if !slices.ContainsFunc(groups, func(group *column) bool { return !group.constant() }) { // As names are.
		known = len(groups)
	}
	for g, group := range groups {
		group.spreadPlaces(c.places[g:known], len(groups), uint32(len(c.data)))
		c.data = append(c.data, group.data...)
	}
	for ; known < count; known *= 2 {
		copy(c.places[known:], c.places[:known])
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
	c.spreadEvenly(out, step, shift)
}

// spreadEvenly is spreadPlaces for a constant or fixed column.
func (c *column) spreadEvenly(out []place, step int, shift uint32) {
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
	for i := 0; i < len(labels); {
		at, group, end := &cursors[labels[i]], groups[labels[i]], sameLabels(labels, i)
		if group.uneven() {
			for n, p := range group.places[at.next:][:end-i] {
				places[i+n] = place{at.start + p.from, at.start + p.to}
			}
		} else {
			group.spreadEvenly(places[i:end], 1, at.start+at.next*uint32(group.stride))
		}
		at.next, i = at.next+uint32(end-i), end
	}
}
