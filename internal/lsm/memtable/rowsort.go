package memtable

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/model/cell"
)

// sorter is the memory for making a run.
type sorter struct {
	entries []entry
	writes  []entry // Of one row.
	cells   []keyedCell
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// keyedCell has enough of a cell for most comparisons within its row to need no visit to the arena.
type keyedCell struct {
	// column is the family, a zero and the qualifier, big-endian and padded with zeros. The last byte is
	// their length, or clipped if they do not fit or the cell is no put.
	column    [3]uint64
	timestamp int64
	at        address
}

// sorted makes a run of entries of the tail, in their own memory if it has room.
func (o *order) sorted(list []entry) []entry {
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	s.entries = slices.Grow(s.entries[:0], len(list))
	o.sort(list, s.entries[:len(list)])
	first := 0
	for first+1 < len(list) && !o.sameRow(&list[first], &list[first+1]) {
		first++
	}
	rest, run := append(s.entries, list[first:]...), list[:first]
	for len(rest) > 0 {
		n := 1
		for n < len(rest) && o.sameRow(&rest[0], &rest[n]) {
			n++
		}
		if n == 1 {
			run = append(run, rest[0])
		} else {
			run = s.appendRow(run, o, rest[:n])
		}
		rest = rest[n:]
	}
	return run
}

// appendRow takes the entries of a row that was written more than once, and appends one for each of their cells, in order.
func (s *sorter) appendRow(run []entry, o *order, row []entry) []entry {
	var c cell.Cell
	// The writes mostly have the same columns, and later timestamps. Their nth cells, newest first, are then a column in order.
	s.cells, s.writes = s.cells[:0], append(s.writes[:0], row...)
	slices.Reverse(s.writes)
	for writes := s.writes; len(writes) > 0; {
		left := writes[:0]
		for _, e := range writes {
			size := readBesideRow(o.from(e.address()), &c)
			if s.cells = append(s.cells, keyedCell{columnKey(&c), c.Timestamp, e.address()}); e.followers() > 0 {
				e.ref += uint64(size)<<addressShift - oneFollower
				left = append(left, e)
			}
		}
		writes = left
	}
	entryAt := func(at address) entry {
		return entry{row[0].hi, row[0].lo, uint64(at)<<addressShift | uint64(row[0].length())}
	}
	slices.SortFunc(s.cells, func(a, b keyedCell) int {
		switch x, y := &a.column, &b.column; {
		case x[0] != y[0]:
			return cmp.Compare(x[0], y[0])
		case x[1] != y[1]:
			return cmp.Compare(x[1], y[1])
		case x[2] != y[2] || uint8(x[2]) == clipped:
			return o.compareInRow(entryAt(a.at), entryAt(b.at))
		case a.timestamp != b.timestamp:
			return cmp.Compare(b.timestamp, a.timestamp)
		}
		return cmp.Compare(b.at, a.at)
	})
	for i := range s.cells {
		run = append(run, entryAt(s.cells[i].at))
	}
	return run
}

func columnKey(c *cell.Cell) [3]uint64 {
	var key [24]byte
	name, length := key[:len(key)-1], len(c.Family)+1+len(c.Qualifier)
	copy(name[min(copy(name, c.Family)+1, len(name)):], c.Qualifier)
	if key[len(name)] = byte(length); length > len(name) || c.Kind != cell.Put {
		key[len(name)] = clipped
	}
	return [...]uint64{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:]), binary.BigEndian.Uint64(key[16:])}
}
