package block

import "slices"

// Pick replaces the block's cells with copies of some cells of another, which needs Load.
// They may lie anywhere in a block that is far larger than the processor's caches.
func (b *Block) Pick(from *Block, cells []int32) {
	from.mustBeLoaded()
	b.Reset()
	if len(cells) == 0 {
		return
	}
	source := from.columns()
	for i, c := range b.columns() {
		c.pick(source[i], cells)
	}
	b.count = len(cells)
	b.size = b.measure()
}

// Borrow is Pick, but copies only what is quick to. The block is valid until the other changes, and must be Reset after use.
func (b *Block) Borrow(from *Block, cells []int32) {
	from.mustBeLoaded()
	if b.Reset(); len(cells) == 0 {
		return
	}
	source := from.columns()
	for i, c := range b.columns() {
		if src := source[i]; src.uneven() {
			c.borrow(src, cells)
		} else {
			c.pick(src, cells)
		}
	}
	b.count = len(cells)
	b.size = b.measure()
}

func (c *column) borrow(src *column, items []int32) {
	places, size := resize(c.places, len(items)), 0
	for i, item := range items {
		p := src.places[item]
		places[i], size = p, size+int(p.to-p.from)
	}
	c.data, c.lent, c.places = slices.Clip(src.data), true, places
	c.scatter(size, len(items))
}

// Reserve makes room for so many cells in all, if they are like those that the block has.
func (b *Block) Reserve(cells int) {
	for _, c := range b.columns() {
		if more := cells - c.count; more > 0 && !c.constant() {
			c.data = slices.Grow(c.data, len(c.data)*more/c.count)
			c.places = slices.Grow(c.places, len(c.places)*more/c.count)
		}
	}
}

// Memory returns what the cells take in memory. A column of equal items counts in full, since one more cell may spread it.
func (b *Block) Memory() (bytes int) {
	const placeBytes = 8
	for _, c := range b.columns() {
		bytes += c.size() - c.saved + len(c.places)*placeBytes
	}
	return bytes
}

// Fill returns how many of some cells, from the first on, it takes to reach a Size of bytes; or else all. It needs Load.
func (b *Block) Fill(cells []int32, bytes int) int {
	fixed := timestampBytes
	uneven := make([][]place, 0, 4)
	for _, c := range [...]*column{&b.rows, &b.families, &b.qualifiers, &b.values} {
		if c.uneven() {
			uneven = append(uneven, c.places)
		} else {
			fixed += c.width
		}
	}
	if len(uneven) == 0 {
		return min(len(cells), (bytes+fixed-1)/fixed)
	}
	n := 0
	for ; n < len(cells) && bytes > 0; n++ {
		bytes -= fixed
		for _, places := range uneven {
			bytes -= int(places[cells[n]].to - places[cells[n]].from)
		}
	}
	return n
}

// pick fills an empty column.
func (c *column) pick(src *column, items []int32) {
	switch {
	case src.constant():
		c.setConstant(src.data, len(items))
	case src.uneven():
		c.pickUneven(src, items)
	default:
		c.pickFixed(src, items)
	}
}

// pickFixed and pickUneven first read the ends of every item, in a loop so short that the processor
// waits for many cache lines at once. They store the sum of those bytes only so that the loop is compiled.
func (c *column) pickFixed(src *column, items []int32) {
	width := src.stride
	c.setFixed(width, len(items))
	in, out := src.data, c.data
	var sum byte
	for _, item := range items {
		sum += in[int(item)*width] + in[int(item)*width+width-1]
	}
	out[0] = sum
	if width == wordBytes {
		for i, item := range items {
			putWord(out, i*wordBytes, getWord(in, int(item)*wordBytes))
		}
		return
	}
	for i, item := range items {
		copy(out[i*width:(i+1)*width], in[int(item)*width:])
	}
}

// pickUneven leaves the column as narrow as its items allow, so that it encodes as well as one that was built by add.
func (c *column) pickUneven(src *column, items []int32) {
	var sum byte
	for _, item := range items {
		if p := src.places[item]; p.from < p.to {
			sum += src.data[p.from] + src.data[p.to-1]
		}
	}
	c.data = append(c.data, sum)[:0]
	for i, item := range items {
		if src.scattered && i > 0 && src.places[item] == src.places[items[i-1]] {
			c.repeatLast()
		} else {
			c.add(src.at(int(item)))
		}
	}
}
