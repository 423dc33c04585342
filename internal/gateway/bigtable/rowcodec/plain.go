package rowcodec

import (
	"encoding/binary"
	"slices"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// Most chunks are of small puts, in rows that have the columns of the row before. Their names are encoded once, and then copied.
const (
	namesRoom = 48
	// A plain chunk's length takes at most two bytes.
	maxPlainBytes = 1<<14 - chunkRoom - namesRoom
	// maxPlainCells bounds the columns of a row that are remembered.
	maxPlainCells = 64
)

// column is the family and qualifier of the cell at some place in a row, with their fields as they are sent after those of the cell before.
type column struct {
	family, qualifier []byte // They point into a block.
	fields            [namesRoom]byte
	size              int
}

// addPlainRows takes rows from the front of a span, while no row is open, and returns where it has stopped.
// That is at a row which is not plain, does not fit in the response, or is the last.
func (w *Writer) addPlainRows(b *block.Block, from, to int) int {
	out := slices.Grow(w.unsent, max(responseBytes+chunkRoom+namesRoom-len(w.unsent), 0))
	out = out[:cap(out)]
	first, whole, rows, width := from, len(w.unsent), 0, 0
	for {
		end := b.RowEnd(from, to)
		if end == to || (end-from != width || !b.RepeatsColumns(from, end)) && !w.rememberRow(b, from, end) {
			break
		}
		at := putPlainRow(out, whole, b, from, w.columns[:end-from])
		if at == 0 {
			break
		}
		whole, from, rows, width = at, end, rows+1, end-from
	}
	if w.unsent, w.whole = out[:whole], whole; rows > 0 {
		w.count(tally{int64(rows), int64(from - first)}, b.Row(from-1))
	}
	return from
}

// putPlainRow returns where the row's chunks end, or 0 if it is not plain after all, or does not fit.
func putPlainRow(out []byte, at int, b *block.Block, from int, columns []column) int {
	key := b.Row(from)
	var micros, varint uint64
	timestampBytes := 0 // With the tag.
	for i := range columns {
		if next := uint64(b.Timestamp(from + i)); next != micros {
			if next == 0 || next >= 1<<56 {
				return 0
			}
			micros = next
			varint, timestampBytes = shortVarint(next)
			timestampBytes++
		}
		names, value := &columns[i], b.Value(from+i)
		size := len(key) + len(value)
		if size > maxPlainBytes || at+size >= responseBytes {
			return 0
		}
		if size += headerSize(len(key)) + names.size + timestampBytes + headerSize(len(value)); i == len(columns)-1 {
			size += markBytes
		}
		if at = putHeader(out, at, responseChunkTag, size); len(key) > 0 {
			at, key = putBytes(out, at, chunkKeyTag, key), nil
		}
		fields := names.fields // A copy cannot overlap out, and so needs no call.
		*(*[namesRoom]byte)(out[at:]) = fields
		timestamp := (*[9]byte)(out[at+names.size:])
		timestamp[0] = chunkTimestampTag
		binary.LittleEndian.PutUint64(timestamp[1:], varint)
		if at += names.size + timestampBytes; len(value) > 0 {
			at = putBytes(out, at, chunkValueTag, value)
		}
	}
	out[at], out[at+1] = chunkCommitTag, 1
	return at + markBytes
}

// rememberRow makes w.columns begin with those of a row. It reports false if that is not plain.
func (w *Writer) rememberRow(b *block.Block, from, to int) bool {
	var c cell.Cell
	for i := range to - from {
		b.Cell(from+i, &c)
		known := i < len(w.columns) && same(c.Qualifier, w.columns[i].qualifier) && same(c.Family, w.columns[i].family)
		if c.Kind != cell.Put || !known && !w.remember(i, &c) {
			return false
		}
	}
	return true
}

// headerSize is that of a field of under 16 KiB, which is left out if it is empty.
func headerSize(bytes int) int {
	switch {
	case bytes == 0:
		return 0
	case bytes < 0x80:
		return 2
	}
	return 3
}

// remember makes a cell's column the one at a place, and forgets the later ones. It reports false if there is no room for it.
func (w *Writer) remember(place int, c *cell.Cell) bool {
	const framingBytes = 8
	if place >= maxPlainCells || len(c.Family)+len(c.Qualifier)+framingBytes > namesRoom {
		return false
	}
	w.columns = append(w.columns[:place], column{family: c.Family, qualifier: c.Qualifier})
	n := &w.columns[place]
	if place == 0 || !same(c.Family, w.columns[place-1].family) {
		n.size = putWrapped(n.fields[:], 0, chunkFamilyTag, c.Family)
	}
	if n.size > 0 || !same(c.Qualifier, w.columns[place-1].qualifier) {
		n.size = putWrapped(n.fields[:], n.size, chunkQualifierTag, c.Qualifier)
	}
	return true
}
