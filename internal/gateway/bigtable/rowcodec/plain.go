package rowcodec

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/terntables/tern/internal/base/unchecked"
	"github.com/terntables/tern/internal/model/block"
)

// Nearly all chunks are of small puts, and a day of one device has tens of thousands. The loops that write them check
// no bounds, and copy in whole words. So they read past their items, and write past their chunks.
const (
	// A plain chunk's length takes at most two bytes, and those of its names one.
	maxPlainNameBytes  = 0x80 - 3
	maxPlainKeyBytes   = 4 << 10
	maxPlainValueBytes = 8 << 10
	// plainRoom is how far past its limit a plain chunk may be written.
	plainRoom = maxPlainKeyBytes + 2*maxPlainNameBytes + chunkRoom + unchecked.SpillBytes
)

// plainWriter writes the chunks of the small puts of a span.
type plainWriter struct {
	block.Layout
	rowEnd, familyEnd int // Of the latest put.

	out       unsafe.Pointer
	limit     int // No value may reach so far into out.
	lastChunk int

	micros         uint64
	timestamp      uint64 // As a varint.
	timestampBytes int    // With its tag. Zero is left out.
}

// begin reports whether the span may have plain puts.
func (p *plainWriter) begin(s block.Span) bool {
	p.rowEnd, p.familyEnd = 0, 0
	return p.Set(s)
}

// addPlainPuts takes the puts of the span from one on, and returns where it has stopped: at one that is not plain, or for which
// makeRoom may have work. If a row is open, the put before must be its last so far.
func (w *Writer) addPlainPuts(from int) int {
	p, at := &w.plain, len(w.unsent)
	if p.limit = responseBytes; at >= responseBytes && w.cells > 0 { // A wide row.
		if p.limit = w.whole + responseBytes; w.whole == 0 {
			p.limit = min(at+responseBytes, w.maxRowBytes)
		}
	}
	w.unsent = slices.Grow(w.unsent, max(p.limit+plainRoom-at, 0))
	p.out, p.lastChunk = unchecked.First(w.unsent), w.lastChunk
	i, rows := from, p.Rows.Places
	row, ended := from-int(w.cells), int64(0) // Where the open row begins, and how many have ended.
	for ; i < len(rows); p.limit = responseBytes {
		if i >= p.rowEnd {
			p.rowEnd = runEnd(&p.Rows, i, len(rows))
		}
		if at, i = p.putRow(at, i, i == row); i < p.rowEnd || i == len(rows) {
			break
		}
		w.whole, row, ended = at, i, ended+1
	}
	if ended > 0 {
		w.count(tally{ended, w.cells + int64(row-from)}, p.Rows.Data[rows[row-1].Offset():][:rows[row-1].Len()])
	}
	w.unsent, w.cells, w.lastChunk, p.out = w.unsent[:at], int64(i-row), p.lastChunk, nil
	return i
}

// runEnd returns the first item after i that differs from it, or else limit.
func runEnd(items *block.Items, i, limit int) int {
	places := items.Places[:limit]
	p := places[i]
	for i++; i < len(places); i++ {
		if next := places[i]; next != p && (next.Len() != p.Len() || unchecked.Differ(item(items, p), item(items, next), p.Len())) {
			break
		}
	}
	return i
}

// putRow writes the puts of a row from one on. It returns where their chunks end, and the first put that it has not taken.
func (p *plainWriter) putRow(at, i int, opens bool) (_, _ int) {
	for ; i < p.rowEnd; opens = false {
		var key block.Place
		lead, family := 0, p.Families.Places[i]
		if opens {
			key = p.Rows.Places[i]
			lead = headerSize(key.Len()) + key.Len()
		}
		if opens || runEnd(&p.Families, i-1, i+1) == i {
			lead += wrapperSize + family.Len()
		}
		if key.Len() > maxPlainKeyBytes || family.Len() > maxPlainNameBytes || family.Len() == 0 {
			break
		}
		if p.OneFamily {
			p.familyEnd = p.rowEnd
		} else if i >= p.familyEnd {
			p.familyEnd = runEnd(&p.Families, i, p.rowEnd)
		}
		if at, i = p.putFamily(at, i, lead, key, family); i < p.familyEnd {
			break
		}
	}
	return at, i
}

// putFamily is putRow as far as the end of a family. Its first chunk begins with lead bytes, for the key and the family.
func (p *plainWriter) putFamily(at, from, lead int, key, family block.Place) (_, _ int) {
	var before block.Place
	if lead == 0 {
		before = p.Qualifiers.Places[from-1]
	}
	for i := from; i < p.familyEnd; i++ {
		qualifier, value := placeAt(&p.Qualifiers, i), placeAt(&p.Values, i)
		if micros := unchecked.Word(unchecked.First(p.Times), i*p.TimeStride); micros != p.micros {
			if micros >= 1<<56 {
				return at, i
			}
			p.timestamp, p.timestampBytes = shortVarint(micros)
			if p.micros, p.timestampBytes = micros, p.timestampBytes+1; micros == 0 {
				p.timestampBytes = 0
			}
		}
		n, q := value.Len(), qualifier.Len()
		if n > maxPlainValueBytes || q > maxPlainNameBytes || at+n >= p.limit {
			return at, i
		}
		size := lead + p.timestampBytes + headerSize(n) + n
		if i+1 == p.rowEnd {
			size += markBytes
		}
		named := lead > 0 || q != before.Len() ||
			qualifier != before && unchecked.Differ(item(&p.Qualifiers, qualifier), item(&p.Qualifiers, before), q)
		if named {
			if size += wrapperSize + q; q == 0 {
				size -= 2
			}
		}
		p.lastChunk, before = at, qualifier
		out := putLength(unsafe.Add(p.out, at), responseChunkTag, size)
		if lead > 0 {
			if lead = 0; key.Len() > 0 {
				out = unchecked.Copy(putLength(out, chunkKeyTag, key.Len()), item(&p.Rows, key), key.Len())
			}
			out = unchecked.Copy(putWrapper(out, chunkFamilyTag, family.Len()), item(&p.Families, family), family.Len())
		}
		if named && q == 0 {
			out = putLength(out, chunkQualifierTag, 0)
		} else if named {
			out = unchecked.Copy(putWrapper(out, chunkQualifierTag, q), item(&p.Qualifiers, qualifier), q)
		}
		*(*byte)(out) = chunkTimestampTag
		unchecked.PutWord(out, 1, p.timestamp)
		if out = unsafe.Add(out, p.timestampBytes); n > 0 {
			out = unchecked.Copy(putLength(out, chunkValueTag, n), item(&p.Values, value), n)
		}
		at = unchecked.Distance(p.out, out)
	}
	if p.familyEnd == p.rowEnd {
		*(*[markBytes]byte)(unsafe.Add(p.out, at)) = [...]byte{chunkCommitTag, 1}
		at += markBytes
	}
	return at, p.familyEnd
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

// wrapperSize is what putWrapper writes before a plain name that is not empty.
const wrapperSize = 4

func placeAt(items *block.Items, i int) block.Place {
	return *(*block.Place)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(items.Places)), uintptr(i)*unsafe.Sizeof(block.Place{})))
}

func item(items *block.Items, p block.Place) unsafe.Pointer {
	return unsafe.Add(unchecked.First(items.Data), p.Offset())
}

func putLength(out unsafe.Pointer, tag byte, size int) unsafe.Pointer {
	if size < 0x80 {
		binary.LittleEndian.PutUint16((*[2]byte)(out)[:], uint16(tag)|uint16(size)<<8)
		return unsafe.Add(out, 2)
	}
	binary.LittleEndian.PutUint32((*[4]byte)(out)[:], uint32(tag)|uint32(size&0x7f|0x80)<<8|uint32(size>>7)<<16)
	return unsafe.Add(out, 3)
}

func putWrapper(out unsafe.Pointer, tag byte, size int) unsafe.Pointer {
	binary.LittleEndian.PutUint32((*[4]byte)(out)[:], (uint32(tag)|2<<8|uint32(wrapperContentsTag)<<16)+uint32(size)*(1<<8|1<<24))
	return unsafe.Add(out, 4)
}
