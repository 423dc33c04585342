package block

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/unchecked"
)

const (
	// A Grid repays its making only for a block of minGridCells, and holds little memory for one of maxGridBytes.
	minGridCells = 64
	maxGridBytes = 256 << 10
	// The places at which the rows of a Tile are being written fit in the processor's first cache, and all its bytes in the second.
	maxTileRows, maxTileBytes = 128, 64 << 10
	maxGridRowBytes           = 4 << 10
)

// Grid is another way to read a block, whose rows all have the same columns, one put in each, and one timestamp. It is for a reader that will
// write them out in a form of its own: the text of a template then goes straight there, by way of a Tile, and no cell is ever made.
type Grid struct {
	Key     Pattern
	Columns []GridColumn
	// Tile is the reader's. It has no rows at first. Late rows of other blocks come between these, so it is kept from one span to the next.
	Tile Tile

	rows  int
	times column // Of each row.
	d     decoder
	key   Tile // For AppendKey.
}

// GridColumn is one cell of each row.
type GridColumn struct {
	Family, Qualifier []byte
	Value             Pattern
}

// Pattern is an item for each row of a Grid.
type Pattern struct {
	Longest int // No item is longer.

	holes []filledHole
	last  []byte
}

// Rows returns how many there are.
func (g *Grid) Rows() int { return g.rows }

// Timestamp returns that of a row.
func (g *Grid) Timestamp(row int) int64 { return int64(getWord(g.times.data, row*g.times.stride)) }

// AppendKey appends that of a row. If the block is malformed it appends anything, and a Tile that is filled with the key says so.
func (g *Grid) AppendKey(dst []byte, row int) []byte {
	g.key.Begin(row, 1, g.Key.Longest)
	g.key.Fill(&g.Key)
	g.key.End()
	return append(dst, g.key.Data[:g.key.Ends[0]]...)
}

// Reset lets go of the block.
func (g *Grid) Reset() {
	clear(g.d.holes)
	clear(g.Columns)
	g.Key, g.Columns, g.rows = Pattern{}, g.Columns[:0], 0
	g.Tile.Ends = g.Tile.Ends[:0]
	g.d.rest, g.d.holes, g.d.spare.taken = nil, g.d.holes[:0], 0
}

// Set reports whether a block is known to be a grid, and if so makes g that, for as long as its encoding is valid. The block is one that a
// server has made, and has only been opened. It is left so, and Load says what is wrong with it if it is malformed.
func (g *Grid) Set(b *Block) bool {
	g.Reset()
	if b.missing != missingAll || b.isPart() || b.count < minGridCells || b.size > maxGridBytes || b.summary.Deletes || b.summary.Versions {
		return false
	}
	d := &g.d
	d.reader, d.version, d.nesting = reader{rest: b.rest}, b.version, 0
	width := d.evenRuns(b.count)
	if width == 0 || width > maxGroups {
		return false
	}
	rows, keys := b.count/width, d.reader
	d.skipColumn(rows) // Until the rest is known to suit.
	g.Columns = resize(g.Columns, width)
	names := func(set func(*GridColumn, []byte)) bool {
		return g.readColumns(b, func(c *GridColumn, p Pattern) bool { set(c, p.last); return len(p.holes) == 0 })
	}
	if !names(func(c *GridColumn, name []byte) { c.Family = name }) || !names(func(c *GridColumn, name []byte) { c.Qualifier = name }) ||
		!g.readColumns(b, func(c *GridColumn, p Pattern) bool { c.Value = p; return true }) || !g.readTimes(b) || len(d.rest) > 0 {
		return false
	}
	d.reader = keys
	g.Key = d.pattern(rows, b.size)
	if d.failed || g.LongestRow() > maxGridRowBytes {
		return false
	}
	g.rows = rows
	return true
}

// LongestRow bounds the bytes of a row's key, and of all its names and values.
func (g *Grid) LongestRow() int {
	n := g.Key.Longest
	for i := range g.Columns {
		c := &g.Columns[i]
		n += len(c.Family) + len(c.Qualifier) + c.Value.Longest
	}
	return n
}

// evenRuns returns the length of the runs of a column, if they all have the same, and otherwise zero. It reads up to their items.
func (d *decoder) evenRuns(count int) int {
	if len(d.rest) == 0 || d.rest[0] != asRuns {
		return 1
	}
	d.byte()
	runs := d.int(count)
	if runs == 0 {
		return 0
	}
	lengths, stride := d.listOrOne(&d.words, runs, window{0, runs})
	if d.failed || stride != 0 || count%runs != 0 || getWord(lengths, 0) != uint64(count/runs) {
		return 0
	}
	return count / runs
}

// readColumns reads the families, the qualifiers or the values, and gives take those of each of g.Columns.
func (g *Grid) readColumns(b *Block, take func(*GridColumn, Pattern) bool) bool {
	d, width := &g.d, len(g.Columns)
	var same *Pattern
	switch {
	case len(d.rest) == 0:
		return false
	case d.rest[0] == asConstant:
		same = new(d.pattern(b.count, b.size))
	case width > 1:
		if d.byte() != asGroups || int(d.byte()) != width {
			return false
		}
		if !d.turns(b.count, width) {
			return false
		}
	}
	for i := range g.Columns {
		p := same
		if p == nil {
			p = new(d.pattern(b.count/width, b.size))
		}
		if d.failed || !take(&g.Columns[i], *p) {
			return false
		}
	}
	return true
}

// knownTurns has the short encodings of labels that takeTurns, by a hash of their numbers. Blocks have a few hundred lengths in all.
var knownTurns [1 << 10]atomic.Pointer[packedTurns]

type packedTurns struct {
	count, groups int
	packed        []byte
}

// turns reads some labels, and reports whether they takeTurns.
func (d *decoder) turns(count, groups int) bool {
	const maxPackedBytes = 256
	slot, packed := &knownTurns[(count/groups+groups*331)%len(knownTurns)], d.rest
	if known := slot.Load(); known != nil && known.count == count && known.groups == groups && bytes.HasPrefix(packed, known.packed) {
		d.bytes(len(known.packed))
		return true
	}
	d.words = resize(d.words, count)
	if d.labels(d.words); d.failed || !takeTurns(d.words, groups) {
		return false
	}
	if packed = packed[:len(packed)-len(d.rest)]; len(packed) <= maxPackedBytes {
		slot.Store(&packedTurns{count, groups, bytes.Clone(packed)})
	}
	return true
}

func (g *Grid) readTimes(b *Block) bool {
	if b.summary.impliesTimestamps() {
		g.times.setConstant(binary.LittleEndian.AppendUint64(make([]byte, 0, wordBytes), uint64(b.summary.MinTimestamp)), 1)
		return true
	}
	d, width := &g.d, len(g.Columns)
	rows, before := b.count/width, d.reader
	if d.evenRuns(b.count) == width {
		d.narrowColumn(&g.times, rows, timestampBytes, window{0, rows})
		return !d.failed
	}
	d.reader = before // Some rows may share one.
	if d.narrowColumn(&g.times, b.count, timestampBytes, window{0, b.count}); d.failed {
		return false
	}
	for i := 0; i < b.count; i += width {
		if !g.times.same(i, i+width) {
			return false
		}
	}
	g.times.stride *= width
	return true
}

// pattern reads a column. One that is not all of one template is decoded, and becomes a hole.
func (d *decoder) pattern(count, room int) (p Pattern) {
	first, before := len(d.holes), d.reader
	if d.byte() == asTemplate && d.version >= Version2 && d.int(room) > 0 && d.int(count) == 0 && !d.failed {
		p.last = d.readHoles(count, room, window{0, count})
	} else {
		d.reader = before
		c := d.spare.take()
		if d.column(c, count, room); c.constant() {
			p.last = c.data
		} else {
			d.holes = append(d.holes, filledHole{kind: wordHole, words: c})
		}
	}
	if d.failed {
		return Pattern{}
	}
	p.holes, p.Longest = d.holes[first:], len(p.last)
	for i := range p.holes {
		p.Longest += len(p.holes[i].before) + p.holes[i].longest()
	}
	return p
}

// Tile writes some rows of a Grid side by side, piece by piece. Row i lies in Data[i*Slot:Ends[i]], and unchecked.SpillBytes can be read after it.
type Tile struct {
	Data  []byte
	Ends  []uint32
	Slot  int
	First int // The row of the grid with which it begins.

	used      int    // The most that a row can have by now.
	text      []byte // It is yet to be written, together with what comes next.
	malformed bool
}

// Begin starts on as many as it can of some rows, each of which will have at most so many bytes.
func (t *Tile) Begin(first, rows, longest int) {
	const lineBytes = 64
	t.Slot = ((longest+unchecked.SpillBytes+lineBytes-1)/lineBytes | 1) * lineBytes // An even number of lines would crowd a few sets of the cache.
	if most := min(maxTileRows, max(maxTileBytes/t.Slot, 1)); rows > most {
		rows = min(most, (rows+1)/2)
	}
	t.Data, t.Ends = resize(t.Data, rows*t.Slot), resize(t.Ends, rows)
	for i := range t.Ends {
		t.Ends[i] = uint32(i * t.Slot)
	}
	t.First, t.used, t.text, t.malformed = first, 0, t.text[:0], false
}

// Text adds the same to every row.
func (t *Tile) Text(text ...byte) { t.text = append(t.text, text...) }

// Ahead returns how far the rows go on beyond their Ends, by text that is yet to be written. All text before a Fill has been written after it.
func (t *Tile) Ahead() int { return len(t.text) }

// take returns the text to write before so many more bytes.
func (t *Tile) take(bytes int) []byte {
	if t.used += len(t.text) + bytes; t.used > t.Slot-unchecked.SpillBytes {
		panic("block: a row is longer than its tile was told")
	}
	text := t.text
	t.text = text[:0]
	return text
}

// Fill adds to each row its item.
func (t *Tile) Fill(p *Pattern) {
	if len(p.holes) == 0 {
		putText(t.Data, t.Ends, t.take(0))
	}
	variable := p.Longest - len(p.last) // It is counted at the first hole.
	for i := range p.holes {
		variable -= len(p.holes[i].before)
	}
	for i := range p.holes {
		t.Text(p.holes[i].before...)
		t.malformed = !p.holes[i].put(t.Data, t.Ends, t.First, t.take(variable)) || t.malformed
		variable = 0
	}
	t.Text(p.last...)
}

// Words adds to each row the first size <= 8 bytes of its little-endian word.
func (t *Tile) Words(words []uint64, size int) {
	last, textBytes := putMost(t.Data, t.Ends, t.take(size))
	out, ends := unchecked.First(t.Data), t.Ends
	for i, word := range words[:len(ends)] {
		end := ends[i]
		*(*unchecked.Piece)(unchecked.Add(out, int(end))) = last
		unchecked.PutWord(out, int(end+textBytes), word)
		ends[i] = end + textBytes + uint32(size)
	}
}

// End writes what is left, and reports false if the block is malformed.
func (t *Tile) End() bool {
	putText(t.Data, t.Ends, t.take(0))
	return !t.malformed
}
