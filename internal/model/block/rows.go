package block

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/model/cell"
)

// The cells of a row mostly differ only in their qualifiers and values, and have the columns of the row before.
// What follows takes such cells together, which is several times quicker than taking each by itself.

// Uniform reports whether the cells from <= i < to are known to be puts that differ only in their qualifiers and values. It needs Load.
func (b *Block) Uniform(from, to int) bool {
	return b.onlyPuts() && b.rows.same(from, to) && b.timestamps.same(from, to) && b.families.same(from, to)
}

// Representatives returns the end of those of the cells from <= i < to that a check of a write must look at, and the size of the rest. Those differ from
// the first only in qualifiers and values, which are within their limits. It needs Load.
func (b *Block) Representatives(from, to int) (end, restBytes int) {
	if to-from > 1 && b.Uniform(from, to) {
		if size := b.SizeOf(from+1, to); size <= min(cell.MaxQualifierBytes, cell.MaxValueBytes) {
			return from + 1, size
		}
	}
	return to, 0
}

func (b *Block) onlyPuts() bool { return b.kinds.stride == 0 && b.kinds.data[0] == byte(cell.Put) }

// same reports whether the items from <= i < to are equal.
func (c *column) same(from, to int) bool { return c.constant() || c.runEnd(from, to) == to }

// SizeOf returns the sum of the sizes of the cells from <= i < to, which are of one row. It needs Load.
func (b *Block) SizeOf(from, to int) int {
	return (to-from)*(b.rows.length(from)+timestampBytes) + b.families.sizeOf(from, to) + b.qualifiers.sizeOf(from, to) + b.values.sizeOf(from, to)
}

func (c *column) sizeOf(from, to int) (size int) {
	if len(c.places) == 0 {
		return (to - from) * c.width
	}
	for _, p := range c.places[from:to] {
		size += int(p.to - p.from)
	}
	return size
}

// Order is how some cells of a row follow one another.
type Order struct {
	Versions         bool // Two are of one column.
	TimestampChanges int
}

// InOrder reports whether the cells from <= i < to, which are of one row, are known to be puts in the order of cell.CompareInRow, with none repeated.
// It needs Load.
func (b *Block) InOrder(from, to int) (o Order, _ bool) {
	if !b.onlyPuts() {
		return o, false
	}
	names, oneFamily := b.qualifiers.data, b.families.constant()
	before, earlier := b.qualifiers.place(from), b.Timestamp(from)
	for i := from + 1; i < to; i++ {
		p, timestamp, order := b.qualifiers.place(i), b.Timestamp(i), 0
		switch {
		case !oneFamily && b.families.place(i) != b.families.place(i-1):
			order = b.compareColumns(i-1, i)
		case p == before:
		case p.from < p.to && before.from < before.to && names[before.from] < names[p.from]:
			order = -1
		default:
			order = bytes.Compare(names[before.from:before.to], names[p.from:p.to])
		}
		if order > 0 || order == 0 && timestamp >= earlier {
			return o, false
		}
		if o.Versions = o.Versions || order == 0; timestamp != earlier {
			o.TimestampChanges++
		}
		before, earlier = p, timestamp
	}
	return o, true
}

// ColumnRises reports whether cell i > 0 has a later family and qualifier than the one before it. It needs Load.
func (b *Block) ColumnRises(i int) bool { return b.compareColumns(i-1, i) < 0 }

// SortPuts takes adjacent cells of one row. If they are puts to different columns, so that their order means nothing, it returns
// them in the order of those, and true. It gives up if they need sorting and do not fit in room. It needs Load.
func (b *Block) SortPuts(cells, room []int32) ([]int32, bool) {
	if o, ok := b.InOrder(int(cells[0]), int(cells[0])+len(cells)); ok {
		return cells, !o.Versions
	}
	rising := true
	for n, i := range cells {
		if b.kind(int(i)) != cell.Put {
			return cells, false
		}
		rising = rising && (n == 0 || b.ColumnRises(int(i)))
	}
	if rising || len(cells) > cap(room) {
		return cells, rising
	}
	sorted := room[:0]
	for _, i := range cells {
		at, found := slices.BinarySearchFunc(sorted, i, func(i, j int32) int { return b.compareColumns(int(i), int(j)) })
		if found {
			return cells, false
		}
		sorted = slices.Insert(sorted, at, i)
	}
	return sorted, true
}

// AddRow appends copies of one or more cells of one row. Only the first needs its key.
func (b *Block) AddRow(cells []cell.Cell) {
	if len(cells) > 1 && b.endsWithColumnsOf(cells) {
		b.AddAlike(cells)
	} else {
		b.addEach(cells)
	}
}

func (b *Block) addEach(cells []cell.Cell) {
	if len(cells) == 1 {
		b.Add(&cells[0])
		return
	}
	valueBytes := 0
	for i := range cells {
		valueBytes += len(cells[i].Value)
	}
	b.change()
	b.values.data = slices.Grow(b.values.data, valueBytes)
	b.Add(&cells[0])
	for i := 1; i < len(cells); i++ {
		b.rows.repeatLast()
		b.addBesideKey(&cells[i])
	}
	b.size = b.measure()
}

// endsWithColumnsOf reports whether the last cells have the kinds and names of these.
func (b *Block) endsWithColumnsOf(cells []cell.Cell) bool {
	first := b.count - len(cells)
	if b.mustBeLoaded(); first < 0 {
		return false
	}
	for i := range cells {
		if c := &cells[i]; c.Kind != b.kind(first+i) || !sameName(c.Qualifier, b.qualifiers.at(first+i)) || !sameName(c.Family, b.families.at(first+i)) {
			return false
		}
	}
	return true
}

// AddAlike is AddRow for a caller who knows that the block ends with as many cells that have the same kinds, families and qualifiers.
func (b *Block) AddAlike(cells []cell.Cell) {
	n := len(cells)
	if n == 1 || !b.rows.uneven() || b.timestamps.stride == 0 || b.values.constant() || b.kinds.stride+b.families.stride+b.qualifiers.stride != 0 {
		b.addEach(cells) // Some column may change its shape.
		return
	}
	b.change()
	b.rows.addKey(cells[0].Row)
	b.rows.shareTimes(b.rows.places[b.count], n-1)
	size := n*(len(cells[0].Row)+timestampBytes) + b.families.repeatTail(n) + b.qualifiers.repeatTail(n)
	b.timestamps.data = slices.Grow(b.timestamps.data, n*timestampBytes)[:(b.count+n)*timestampBytes]
	times := b.timestamps.data[b.count*timestampBytes:]
	for i := range cells {
		putWord(times, i*timestampBytes, uint64(cells[i].Timestamp))
	}
	b.count, b.size = b.count+n, b.size+size+b.values.addValues(cells)
	b.timestamps.count, b.kinds.count = b.count, b.count
}

// addValues returns their size.
func (c *column) addValues(cells []cell.Cell) int {
	before := c.size()
	if !c.uneven() {
		for i := range cells {
			c.add(cells[i].Value)
		}
		return c.size() - before
	}
	data, places := c.data, c.places
	for i := range cells {
		at := len(data)
		data = append(data, cells[i].Value...)
		places = append(places, place{uint32(at), uint32(len(data))})
	}
	c.data, c.places, c.count = data, places, len(places)
	return c.size() - before
}
