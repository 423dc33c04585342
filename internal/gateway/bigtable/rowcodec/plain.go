package rowcodec

import (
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
	var c cell.Cell
	first, whole, rows := from, len(w.unsent), 0
rows:
	for {
		end := b.RowEnd(from, to)
		if end == to {
			break
		}
		at := whole
		for i := range end - from {
			if b.Cell(from+i, &c); i > 0 {
				c.Row = nil
			}
			if i >= len(w.columns) || !same(c.Qualifier, w.columns[i].qualifier) || !same(c.Family, w.columns[i].family) {
				if !w.remember(i, &c) {
					break rows
				}
			}
			if c.Timestamp != w.timestamp {
				w.setTimestamp(c.Timestamp)
			}
			size := len(c.Row) + len(c.Value)
			if c.Kind != cell.Put || size > maxPlainBytes || at+size >= responseBytes {
				break rows
			}
			names, last := &w.columns[i], from+i == end-1
			size += headerSize(len(c.Row)) + names.size + w.timestampBytes + headerSize(len(c.Value))
			if last {
				size += markBytes
			}
			if at = putHeader(out, at, responseChunkTag, size); len(c.Row) > 0 {
				at = putBytes(out, at, chunkKeyTag, c.Row)
			}
			fields := names.fields // A copy cannot overlap out, and so needs no call.
			*(*[namesRoom]byte)(out[at:]) = fields
			at += names.size
			*(*[16]byte)(out[at:]) = w.timestampField
			if at += w.timestampBytes; len(c.Value) > 0 {
				at = putBytes(out, at, chunkValueTag, c.Value)
			}
		}
		out[at], out[at+1] = chunkCommitTag, 1
		whole, from, rows = at+markBytes, end, rows+1
	}
	if w.unsent, w.whole = out[:whole], whole; rows > 0 {
		w.count(tally{int64(rows), int64(from - first)}, b.Row(from-1))
	}
	return from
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
