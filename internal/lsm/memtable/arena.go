package memtable

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/model/cell"
)

// Chunks grow with the arena, so that a slow tablet wastes little and a busy one
// allocates seldom. They grow by chance amounts: thousands of tablets that are written
// alike would otherwise all ask for half as much again at the same moment.
const (
	minChunkBytes = 256
	maxChunkBytes = 256 << 10
)

// A stored cell is a header, then row, family, qualifier and value. The header is
// the kind, the four lengths in 1 (family), 2 (row), 2 (qualifier) and 4 (value)
// bytes, and the timestamp.
//
// A cell that was written straight after another of its row may be a follower. It has no row, and
// in place of the row's length has followerBit and how far back in its chunk the cell is that has.
const (
	headerBytes = 18
	followerBit = 1 << 15
)

// address is a chunk's number and an offset in it, and so grows in write order.
// The top two bytes are zero in any buffer of under 128 GiB.
type address uint64

const offsetBits = 28 // Enough for the largest cell.

func (a address) split() (chunk, offset int) {
	return int(a >> offsetBits), int(a & (1<<offsetBits - 1))
}

// arena holds cells in write order, with no pointers for the garbage collector to
// follow. No cell in it ever moves or changes, so a copy of the struct is a
// snapshot that can be read while the original is added to.
type arena struct {
	chunks [][]byte
	end    address // Where the last cell ends.
	bytes  int64   // The sum of the chunks' sizes.
	// nextChunk is the least size of a new chunk: once cells have been dropped, it is
	// known about how many will come.
	nextChunk int
}

func (a *arena) add(c *cell.Cell) address {
	size := headerBytes + len(c.Row) + len(c.Family) + len(c.Qualifier) + len(c.Value)
	chunk, offset := a.end.split()
	if len(a.chunks) == 0 || offset+size > len(a.chunks[chunk]) {
		chunk, offset = len(a.chunks), 0
		fresh := a.newChunk(size)
		a.chunks = append(a.chunks, fresh[:cap(fresh)])
		a.bytes += int64(len(a.chunks[chunk]))
	}
	p := a.chunks[chunk][offset : offset+size]
	store(p, c, len(c.Row), c.Row)
	a.end = address(chunk)<<offsetBits | address(offset+size)
	return a.end - address(size)
}

// newChunk returns room for a cell. Its capacity is a size class of Go's allocator, so none of
// the memory goes unused or uncounted.
func (a *arena) newChunk(cellBytes int) []byte {
	size := int(a.bytes/8 + rand.Int64N(a.bytes*3/8+1))
	size = min(max(size, a.nextChunk, minChunkBytes), maxChunkBytes)
	size &^= 1<<(bits.Len(uint(size))-2) - 1                                  // A power of two, or half as much again.
	if first := a.bytes == 0 && a.nextChunk == 0; first || cellBytes > size { // The first may be the only cell until the flush.
		return slices.Grow([]byte(nil), cellBytes)
	}
	return chunkPool.get(size)
}

// dropChunksBefore lets go of the chunks that have no cell from start on. It returns
// by how much that has lowered the addresses of the cells that are left.
func (a *arena) dropChunksBefore(start address) (shift address) {
	next := arena{nextChunk: int(min(a.bytes/8, maxChunkBytes))}
	if start == a.end {
		*a = next
		return start
	}
	first, _ := start.split()
	shift = address(first) << offsetBits
	next.chunks, next.end = append(next.chunks, a.chunks[first:]...), a.end-shift
	for _, chunk := range next.chunks {
		next.bytes += int64(len(chunk))
	}
	*a = next
	return shift
}

// follow adds a cell of the same row as the last that add was given, at leader, unless
// it is too far from that or there is no room in its chunk.
func (a *arena) follow(leader address, c *cell.Cell) bool {
	size := headerBytes + len(c.Family) + len(c.Qualifier) + len(c.Value)
	p, distance := a.from(a.end), int(a.end-leader)
	if size > len(p) || distance >= followerBit {
		return false
	}
	store(p, c, followerBit|distance, nil)
	a.end += address(size)
	return true
}

func store(p []byte, c *cell.Cell, rowField int, row []byte) {
	header := p[:headerBytes]
	binary.LittleEndian.PutUint32(header, uint32(c.Kind)|uint32(len(c.Family))<<8|uint32(rowField)<<16)
	binary.LittleEndian.PutUint16(header[4:], uint16(len(c.Qualifier)))
	binary.LittleEndian.PutUint32(header[6:], uint32(len(c.Value)))
	binary.LittleEndian.PutUint64(header[10:], uint64(c.Timestamp))
	at := headerBytes
	if len(row) > 0 {
		at += copy(p[at:], row)
	}
	if len(c.Family) == 1 { // As is usual, and spares a call.
		p[at] = c.Family[0]
	} else {
		copy(p[at:], c.Family)
	}
	at += len(c.Family)
	copy(p[at:], c.Qualifier)
	copy(p[at+len(c.Qualifier):], c.Value)
}

func (a *arena) from(at address) []byte {
	chunk, offset := at.split()
	return a.chunks[chunk][offset:]
}

func rowField(p []byte) int { return int(binary.LittleEndian.Uint16(p[2:])) }

// familyAt returns where the family is in a stored cell.
func familyAt(p []byte) int {
	if n := rowField(p); n < followerBit {
		return headerBytes + n
	}
	return headerBytes
}

// names returns the family and the qualifier of a stored cell, end to end.
func names(p []byte) []byte {
	return p[familyAt(p):][:int(p[1])+int(binary.LittleEndian.Uint16(p[4:]))]
}

func (a *arena) row(at address) []byte {
	p := a.from(at)
	if n := rowField(p); n >= followerBit {
		p = a.from(at - address(n-followerBit))
	}
	return p[headerBytes : headerBytes+rowField(p)]
}

func (a *arena) size(at address) int {
	p := a.from(at)
	return familyAt(p) + int(p[1]) + int(binary.LittleEndian.Uint16(p[4:])) + int(binary.LittleEndian.Uint32(p[6:]))
}

// readBesideRow sets all but the row of c to a stored cell, and returns how many bytes that takes.
func readBesideRow(p []byte, c *cell.Cell) int {
	c.Kind, c.Timestamp = cell.Kind(p[0]), int64(binary.LittleEndian.Uint64(p[10:]))
	family := familyAt(p)
	qualifier := family + int(p[1])
	value := qualifier + int(binary.LittleEndian.Uint16(p[4:]))
	end := value + int(binary.LittleEndian.Uint32(p[6:]))
	c.Family, c.Qualifier, c.Value = p[family:qualifier], p[qualifier:value], p[value:end]
	return end
}

// readAlike is readBesideRow for a put that is expected to be of the column of c, which that has set. If it is not, it returns zero.
func readAlike(p []byte, c *cell.Cell) int {
	header, family := p[:headerBytes], familyAt(p)
	if int(header[1]) != len(c.Family) || int(binary.LittleEndian.Uint16(header[4:])) != len(c.Qualifier) {
		return 0
	}
	names := c.Family[:len(c.Family)+len(c.Qualifier)] // They lie together.
	value := family + len(names)
	if string(p[family:value]) != string(names) {
		return 0
	}
	end := value + int(binary.LittleEndian.Uint32(header[6:]))
	c.Timestamp, c.Value = int64(binary.LittleEndian.Uint64(header[10:])), p[value:end]
	return end
}
