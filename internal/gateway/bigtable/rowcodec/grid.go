package rowcodec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/unchecked"
	"github.com/terntables/tern/internal/model/block"
)

// gridWriter makes the chunks of a grid's rows, a tile at a time. A length is written after what it measures, in as many bytes as the
// longest would need. Protocol Buffers allows that.
type gridWriter struct {
	tile           *block.Tile // Only during putTile.
	timestamps     []uint64    // Of the tile's rows, as varints.
	chunk, content length
	names          []byte
}

// length is room for that of a field, in each row of a tile.
type length struct {
	ends  []uint32 // Those of the tile, when the field began
	ahead int      // so far beyond them.
	bytes int
}

// begin adds the start of a field, which has under 16 KiB.
func (l *length) begin(t *block.Tile, tag byte, longest int) {
	l.ends, l.ahead, l.bytes = append(l.ends[:0], t.Ends...), t.Ahead(), 1
	if t.Text(tag, 0); longest >= 0x80 {
		t.Text(0)
		l.bytes++
	}
}

// end needs a Fill since begin.
func (l *length) end(t *block.Tile) {
	data, ends, at, more := unchecked.First(t.Data), t.Ends[:len(l.ends)], l.ahead+1, uint32(t.Ahead()-l.ahead-1-l.bytes)
	if l.bytes == 1 {
		for i, began := range l.ends {
			*(*byte)(unchecked.Add(data, int(began)+at)) = byte(ends[i] - began + more)
		}
		return
	}
	for i, began := range l.ends {
		n := ends[i] - began + more
		binary.LittleEndian.PutUint16((*[2]byte)(unchecked.Add(data, int(began)+at))[:], uint16(n&0x7f|0x80|n>>7<<8))
	}
}

// Rows implements client.GridSink.
func (w *Writer) Rows(g *block.Grid, from, to int, lastKey []byte) error {
	w.endRow(w.row)
	t, width := &g.Tile, int64(len(g.Columns))
	for row := from; row < to; {
		if (row < t.First || row >= t.First+len(t.Ends)) && !w.grid.putTile(g, row) {
			return errs.New(errs.Corrupt, "block has malformed cells")
		}
		w.whole = len(w.unsent)
		if err := w.makeRoom(); err != nil {
			return err
		}
		row = t.First + w.addTile(t, row-t.First, min(to-t.First, len(t.Ends)))
	}
	w.lastChunk = w.whole // The last row stays open.
	if rows := int64(to - from - 1); rows > 0 {
		if w.progress {
			w.row = g.AppendKey(w.row[:0], to-2)
		}
		w.count(tally{rows, rows * width}, w.row)
	}
	c := &g.Columns[width-1]
	w.cells, w.row, w.family, w.qualifier = width, append(w.row[:0], lastKey...), append(w.family[:0], c.Family...), append(w.qualifier[:0], c.Qualifier...)
	return nil
}

// addTile takes the rows from <= i < to, or as many as fill the response. It returns the next, and leaves w.whole before the last.
func (w *Writer) addTile(t *block.Tile, from, to int) int {
	at, last, slot := len(w.unsent), 0, t.Slot
	w.unsent = slices.Grow(w.unsent, (to-from)*slot)
	out, data := unchecked.First(w.unsent), unchecked.First(t.Data)
	for ends := t.Ends[:to]; from < len(ends) && at < responseBytes; from++ {
		n := int(ends[from]) - from*slot
		unchecked.Copy(unchecked.Add(out, at), unchecked.Add(data, from*slot), n)
		last, at = at, at+n
	}
	w.unsent, w.whole = w.unsent[:at], last
	return from
}

// putTile writes one or more rows, and reports false if their block is malformed.
func (x *gridWriter) putTile(g *block.Grid, from int) bool {
	const framingBytes = 3 + 3 + 2*6 + 11 + 3 + markBytes // Of a chunk, its key, its names, its timestamp and its value.
	t := &g.Tile
	x.tile = t
	defer func() { x.tile = nil }()
	t.Begin(from, g.Rows()-from, g.LongestRow()+len(g.Columns)*framingBytes)
	timestampBytes := x.setTimestamps(g, from)
	for i := range g.Columns {
		c := &g.Columns[i]
		x.names = slices.Grow(x.names[:0], len(c.Family)+len(c.Qualifier)+framingBytes)
		names, at := x.names[:cap(x.names)], 0
		if i == 0 || !bytes.Equal(c.Family, g.Columns[i-1].Family) {
			at = putWrapped(names, at, chunkFamilyTag, c.Family)
		}
		at = putWrapped(names, at, chunkQualifierTag, c.Qualifier)
		longest := at + 11 + 3 + c.Value.Longest + markBytes
		if i == 0 {
			x.chunk.begin(t, responseChunkTag, longest+3+g.Key.Longest)
			x.putField(chunkKeyTag, &g.Key)
		} else {
			x.chunk.begin(t, responseChunkTag, longest)
		}
		t.Text(names[:at]...)
		x.putTimestamps(g.Timestamp(from), timestampBytes)
		if x.putField(chunkValueTag, &c.Value); i == len(g.Columns)-1 {
			t.Text(chunkCommitTag, 1)
		}
		x.chunk.end(t)
	}
	return t.End()
}

func (x *gridWriter) putField(tag byte, contents *block.Pattern) {
	x.content.begin(x.tile, tag, contents.Longest)
	x.tile.Fill(contents)
	x.content.end(x.tile)
}

// setTimestamps returns how many bytes the varints take. It leaves the tile only the rows from the first on for which that is the same.
// If they take over eight, it leaves one.
func (x *gridWriter) setTimestamps(g *block.Grid, from int) (size int) {
	t := x.tile
	x.timestamps = slices.Grow(x.timestamps[:0], len(t.Ends))[:len(t.Ends)]
	for i := range x.timestamps {
		micros := uint64(g.Timestamp(from + i))
		word, n := shortVarint(micros)
		if micros >= 1<<56 {
			n = binary.MaxVarintLen64
		}
		if i == 0 {
			size = n
		} else if n != size || n > 8 {
			t.Ends = t.Ends[:i]
			break
		}
		x.timestamps[i] = word
	}
	return size
}

func (x *gridWriter) putTimestamps(first int64, size int) {
	if x.tile.Text(chunkTimestampTag); size > 8 {
		x.tile.Text(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(first))...)
	} else {
		x.tile.Words(x.timestamps, size)
	}
}
