package memtable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	inlineBytes = 16
	entryBytes  = 24
	// clipped, as an entry's length, says that the entry does not hold all its row.
	clipped = 0xff
	// maxFollowers is what an entry's byte for them can count.
	maxFollowers = 0xff
	// minRadixEntries is the fewest that are worth a pass over 256 buckets.
	minRadixEntries = 32
)

// entry stands for a cell in a sorted run. It holds enough of the row for most
// comparisons to be made without a visit to the arena, which is a cache miss.
type entry struct {
	hi, lo uint64 // The bytes after the shared prefix, big-endian, padded with zeros.
	ref    uint64 // The cell's address, a byte that counts its followers, and one that counts the bytes above.
}

const (
	oneFollower  = 1 << 8
	addressShift = 16
)

// An entry stands for its cell's followers too, so that a row of many cells is sorted and merged as one. They are all puts,
// in rising order. Invariant: in a run, only the last entry of a row has followers.
func (e *entry) followers() int { return int(uint8(e.ref / oneFollower)) }

func (e *entry) address() address   { return address(e.ref >> addressShift) }
func (e *entry) length() uint8      { return uint8(e.ref) }
func (e *entry) age() mergeiter.Age { return ageAt(e.address()) }

func ageAt(at address) mergeiter.Age { return mergeiter.Age(at) + 1 }

// mayLackPrefix is true of every entry that order.entry gave the lowest or highest key.
func (e *entry) mayLackPrefix() bool { return e.hi == e.lo && e.length() == clipped }

// order makes and compares the entries of one arena.
type order struct {
	prefix []byte // Left out of entries. Every row that has been sorted has it.
	arena
}

// entry keeps the order of rows that lack the prefix too, as the bounds of a scan
// may: they get the lowest or the highest key.
func (o *order) entry(row []byte, at address) entry {
	ref := uint64(at) << addressShift
	rest, ok := bytes.CutPrefix(row, o.prefix)
	if !ok && bytes.Compare(row, o.prefix) < 0 {
		return entry{ref: ref | clipped}
	} else if !ok {
		return entry{math.MaxUint64, math.MaxUint64, ref | clipped}
	}
	if len(rest) > inlineBytes {
		return entry{binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:]), ref | clipped}
	}
	if n := len(rest); n > 8 { // The second word overlaps the first, and is shifted clear of it.
		return entry{binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[n-8:]) << (8 * (inlineBytes - n)), ref | uint64(n)}
	}
	var key [8]byte
	copy(key[:], rest)
	return entry{binary.BigEndian.Uint64(key[:]), 0, ref | uint64(len(rest))}
}

// tied reports whether the inline keys leave the order of a and b open.
func tied(a, b *entry) bool { return a.hi == b.hi && a.lo == b.lo }

// below compares inline keys without a branch.
func below(a, b *entry) bool { return borrow(a, b) != 0 }

func borrow(a, b *entry) uint64 {
	_, bit := bits.Sub64(a.lo, b.lo, 0)
	_, bit = bits.Sub64(a.hi, b.hi, bit)
	return bit
}

func (o *order) sameRow(a, b *entry) bool { return tied(a, b) && o.compareTiedRows(a, b) == 0 }

func (o *order) compareTiedRows(a, b *entry) int {
	if a.length() != clipped && b.length() != clipped {
		return cmp.Compare(a.length(), b.length())
	}
	return bytes.Compare(o.row(a.address()), o.row(b.address()))
}

// less orders entries by row, and within a row as a mergeiter.GarbageFilter wants them.
func (o *order) less(a, b *entry, reverse bool) bool {
	if tied(a, b) {
		return o.compareTied(a, b, reverse) < 0
	}
	return below(a, b) != reverse
}

func (o *order) compareTied(a, b *entry, reverse bool) int {
	if c := o.compareTiedRows(a, b); c != 0 && reverse {
		return -c
	} else if c != 0 {
		return c
	}
	return o.compareInRow(*a, *b)
}

func (o *order) compareInRow(a, b entry) int {
	p, q := o.from(a.address()), o.from(b.address())
	if p[1] == q[1] { // The families are equally long, so each column's names can be compared as one.
		if order := bytes.Compare(names(p), names(q)); order != 0 {
			return order
		}
	}
	var x, y cell.Cell
	readBesideRow(p, &x)
	readBesideRow(q, &y)
	return mergeiter.Order(&x, &y, a.age(), b.age())
}

// prefetch starts to fetch the cells of some entries. In key order the cells lie all over
// the arena, and their cache misses would otherwise come one after another.
func (o *order) prefetch(list []entry) {
	for i := range list {
		chunk, offset := list[i].address().split()
		if prefetch.ThreeLines(prefetch.End(o.chunks[chunk], offset)); list[i].followers() > 1 {
			const threeLines = 192
			prefetch.ThreeLines(prefetch.End(o.chunks[chunk], offset+threeLines))
		}
	}
}

// prefetchClipped starts to fetch the rows of some entries, if comparing those is likely to take a visit to the arena.
func (o *order) prefetchClipped(list []entry) {
	for i := 0; i < len(list) && list[i].length() == clipped; i++ {
		chunk, offset := list[i].address().split()
		prefetch.Line(prefetch.End(o.chunks[chunk], offset))
		prefetch.Line(prefetch.End(o.chunks[chunk], offset+headerBytes+len(o.prefix)+2*inlineBytes))
	}
}

// search returns how many entries of a run have rows before key.
func (o *order) search(run []entry, key []byte) int {
	probe := o.entry(key, 0)
	return sort.Search(len(run), func(i int) bool { return o.reaches(&run[i], &probe, key) })
}

// reaches reports whether the row of e is not before a key, whose entry is probe.
func (o *order) reaches(e, probe *entry, key []byte) bool {
	return !below(e, probe) && (!tied(e, probe) || o.compareToKey(e, probe, key) >= 0)
}

// compareToKey is compareTiedRows for the entry of a key that is not in the arena.
func (o *order) compareToKey(e, probe *entry, key []byte) int {
	if e.length() != clipped && probe.length() != clipped {
		return cmp.Compare(e.length(), probe.length())
	}
	return bytes.Compare(o.row(e.address()), key)
}

// sort orders entries by row. It is a radix sort from the most significant end. Each pass goes straight to
// the first eight bits in which its entries differ. Scratch is as long as list.
func (o *order) sort(list, scratch []entry) {
	if len(list) < minRadixEntries {
		o.insertionSort(list)
		return
	}
	var differ entry
	for i := range list {
		differ.hi |= list[i].hi ^ list[0].hi
		differ.lo |= list[i].lo ^ list[0].lo
	}
	if differ.hi|differ.lo == 0 {
		o.sortTied(list, scratch)
		return
	}
	shift := max(0, bits.Len64(cmp.Or(differ.hi, differ.lo))-8)
	digit := func(e *entry) uint8 {
		if differ.hi != 0 {
			return uint8(e.hi >> shift)
		}
		return uint8(e.lo >> shift)
	}
	var next [256]int32
	for i := range list {
		next[digit(&list[i])]++
	}
	var start int32
	for d, count := range next {
		next[d], start = start, start+count
	}
	for i := range list {
		d := digit(&list[i])
		scratch[next[d]] = list[i]
		next[d]++
	}
	copy(list, scratch)
	start = 0
	for _, end := range next {
		if end-start > 1 {
			o.sort(list[start:end], scratch[start:end])
		}
		start = end
	}
}

// sortTied sorts entries whose inline keys are all the same. If their rows differ
// further on, it sorts by those bytes instead, and then puts the keys back.
func (o *order) sortTied(list, scratch []entry) {
	o.prefetchClipped(list)
	deeper := order{arena: o.arena, prefix: o.row(list[0].address())}
	for i := range list {
		deeper.prefix = sharedPrefix(deeper.prefix, o.row(list[i].address()))
	}
	if len(deeper.prefix) < len(o.prefix)+inlineBytes {
		slices.SortStableFunc(list, func(a, b entry) int { return o.compareTiedRows(&a, &b) })
		return
	}
	deeper.rekey(list)
	deeper.sort(list, scratch)
	o.rekey(list)
}

func (o *order) insertionSort(list []entry) {
	o.prefetchClipped(list)
	for i := 1; i < len(list); i++ {
		e, j := list[i], i
		for ; j > 0 && (below(&e, &list[j-1]) || tied(&e, &list[j-1]) && o.compareTiedRows(&e, &list[j-1]) < 0); j-- {
			list[j] = list[j-1]
		}
		list[j] = e
	}
}

// rekey remakes entries that were made for another prefix.
func (o *order) rekey(list []entry) {
	for i := range list {
		at, followers := list[i].address(), list[i].followers()
		list[i] = o.entry(o.row(at), at)
		list[i].ref += uint64(followers) * oneFollower
	}
}

// appendCells appends an entry for each of the cells that e stands for.
func (o *order) appendCells(list []entry, e entry) []entry {
	for i, at := 0, e.address(); i <= e.followers(); i, at = i+1, at+address(o.size(at)) {
		list = append(list, entry{e.hi, e.lo, uint64(at)<<addressShift | uint64(e.length())})
	}
	return list
}

func sharedPrefix(a, b []byte) []byte { return a[:keys.Shared(a, b)] }
