package cellsort

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	keyBytes   = 16
	entryBytes = 24
	// A pass of the radix sort has about as many buckets as entries, up to 1<<maxDigitBits.
	// Fewer than minRadixEntries are sorted by insertion.
	maxDigitBits    = 11
	minRadixEntries = 24
)

// entry stands for adjacent cells of one row. It has part of the row, so that sorting seldom visits the cells.
type entry struct {
	hi, lo  uint64 // keyBytes of the row from some depth on, big-endian, padded with zeros.
	first   int32
	cells   uint16
	ordered bool // Its cells are one cell, or puts in strict order. So they need no sorting, and none hides another.
	repeat  bool // Once sorted, the entry before it is of the same row.
}

func (e *entry) tied(other *entry) bool { return e.hi == other.hi && e.lo == other.lo }

func (e *entry) below(other *entry) bool {
	_, borrow := bits.Sub64(e.lo, other.lo, 0)
	_, borrow = bits.Sub64(e.hi, other.hi, borrow)
	return borrow != 0
}

func (s *Sorter) row(e *entry) []byte { return s.cells.Row(int(e.first)) }

// addEntries lists the rows of the cells from first on, while those are still in the processor's cache.
func (s *Sorter) addEntries(first int) {
	count := s.cells.Len()
	if cap(s.entries)-len(s.entries) < count-first {
		s.entries = slices.Grow(s.entries, max(count-first, min(s.reserved-first, len(s.entries)*s.reserved/max(first, 1))))
	}
	entries, longest := s.entries, s.longest
	for i := first; i < count; {
		var row []byte
		for repeat := s.cells.NextRepeat(i + 1); i < repeat; i++ {
			row = s.cells.Row(i)
			longest = max(longest, len(row))
			hi, lo := keyOf(row)
			entries = append(entries, entry{hi: hi, lo: lo, first: int32(i), cells: 1, ordered: true})
		}
		last := &entries[len(entries)-1]
		for ; i < count && last.cells < math.MaxUint16 && bytes.Equal(s.cells.Row(i), row); i++ {
			last.cells++
		}
		if last.cells > 1 {
			last.ordered = s.areOrderedPuts(int(last.first), i)
		}
	}
	s.entries, s.longest = entries, longest
}

// areOrderedPuts is for the cells from <= i < to, which are of one row.
func (s *Sorter) areOrderedPuts(from, to int) bool {
	var cells [2]cell.Cell
	for i := from; i < to; i++ {
		c, previous := &cells[i&1], &cells[(i+1)&1]
		s.cells.Cell(i, c)
		if c.Kind != cell.Put || i > from && cell.CompareInRow(previous, c) >= 0 {
			return false
		}
	}
	return true
}

// sortByRow sorts entries whose rows agree in their first depth bytes. Entries of one row stay in their order.
func (s *Sorter) sortByRow(list []entry, depth int) {
	depth, longest := s.commonLength(list, depth)
	for i := range list {
		list[i].hi, list[i].lo = keyOf(s.row(&list[i])[depth:])
	}
	s.sortKeyed(list, depth, longest)
}

// sortKeyed is sortByRow for entries that have their keys from depth on.
func (s *Sorter) sortKeyed(list []entry, depth, longest int) {
	sortByKey(list, s.scratch)
	for len(list) > 0 {
		n := 1
		for n < len(list) && list[n].tied(&list[0]) {
			n++
		}
		if n >= minRadixEntries && longest > depth+keyBytes && s.allReach(list[:n], depth+keyBytes) {
			s.sortByRow(list[:n], depth+keyBytes)
		} else if n > 1 {
			s.compareRows(list[:n])
		}
		list = list[n:]
	}
}

// commonLength returns how many bytes the rows share, which is at least depth, and the length of the longest.
func (s *Sorter) commonLength(list []entry, depth int) (shared, longest int) {
	prefix := s.row(&list[0])[depth:]
	for i := range list {
		row := s.row(&list[i])
		longest = max(longest, len(row))
		prefix = prefix[:keys.Shared(prefix, row[depth:])]
	}
	return depth + len(prefix), longest
}

func (s *Sorter) allReach(list []entry, length int) bool {
	return !slices.ContainsFunc(list, func(e entry) bool { return len(s.row(&e)) < length })
}

// compareRows sorts entries by their whole rows, and marks the repeats.
func (s *Sorter) compareRows(list []entry) {
	slices.SortStableFunc(list, func(a, b entry) int { return bytes.Compare(s.row(&a), s.row(&b)) })
	for i := 1; i < len(list); i++ {
		list[i].repeat = bytes.Equal(s.row(&list[i]), s.row(&list[i-1]))
	}
}

func keyOf(key []byte) (hi, lo uint64) {
	if len(key) < keyBytes {
		var padded [keyBytes]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])
}

// sortByKey is a stable radix sort from the most significant end. Scratch is at least as long as list.
func sortByKey(list, scratch []entry) {
	if len(list) < minRadixEntries {
		insertionSort(list)
		return
	}
	var hi, lo uint64 // The bits in which the keys differ.
	inOrder := true
	for i := 1; i < len(list); i++ {
		hi, lo = hi|(list[i].hi^list[0].hi), lo|(list[i].lo^list[0].lo)
		inOrder = inOrder && !list[i].below(&list[i-1])
	}
	if inOrder { // As one device's readings are.
		return
	}
	digitBits := min(bits.Len(uint(len(list))), maxDigitBits)
	inHi := hi != 0
	if inHi {
		lo = hi
	}
	shift, mask := max(0, bits.Len64(lo)-digitBits), uint64(1)<<digitBits-1
	digit := func(e *entry) uint64 {
		if inHi {
			return e.hi >> shift & mask
		}
		return e.lo >> shift & mask
	}
	var room [1 << maxDigitBits]int32
	ends := room[:mask+1]
	for i := range list {
		ends[digit(&list[i])]++
	}
	var start int32
	for d, count := range ends {
		ends[d], start = start, start+count
	}
	for i := range list {
		d := digit(&list[i])
		scratch[ends[d]] = list[i]
		ends[d]++
	}
	start = 0
	for _, end := range ends {
		if end-start == 1 {
			list[start] = scratch[start]
		} else if end > start { // One bucket at a time, so that it is sorted while the copy has it in the cache.
			copy(list[start:end], scratch[start:end])
			sortByKey(list[start:end], scratch[start:end])
		}
		start = end
	}
}

func insertionSort(list []entry) {
	for i := 1; i < len(list); i++ {
		for j := i; j > 0 && list[j].below(&list[j-1]); j-- {
			list[j], list[j-1] = list[j-1], list[j]
		}
	}
}
