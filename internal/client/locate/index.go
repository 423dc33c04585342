package locate

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// index finds which of some adjacent ranges holds a key, mostly by comparing
// integers: the eight bytes that follow what all the cuts have in common.
type index struct {
	prefix []byte
	heads  []uint64           // Of the cuts: the starts of all ranges but the first.
	start  func(i int) []byte // Of range i.
}

func newIndex(ranges int, start func(i int) []byte) index {
	x := index{heads: make([]uint64, ranges-1), start: start}
	if ranges > 1 {
		x.prefix = sharedByCuts(ranges, start)
	}
	for i := range x.heads {
		x.heads[i] = head(start(i + 1)[len(x.prefix):])
	}
	return x
}

// splice is newIndex after the ranges from first to last have been replaced by others with the same keys.
// Unless that changes the prefix, it reads only their starts: a client may learn of a million tablets, a thousand at a time.
func (x *index) splice(first, last, ranges int, start func(i int) []byte) {
	if ranges == 1 || !bytes.Equal(x.prefix, sharedByCuts(ranges, start)) {
		*x = newIndex(ranges, start)
		return
	}
	heads := make([]uint64, last-first+ranges-1-len(x.heads))
	for i := range heads {
		heads[i] = head(start(first + i + 1)[len(x.prefix):])
	}
	x.heads, x.start = slices.Replace(x.heads, first, last, heads...), start
}

func sharedByCuts(ranges int, start func(i int) []byte) []byte {
	return start(1)[:keys.Shared(start(1), start(ranges-1))]
}

func head(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// search is the look-up of one key in an index.
type search struct {
	key   []byte
	in    *index
	found int  // The result: the number of cuts at or below key.
	spot  spot // For the tree's use.

	// While it runs, found+left heads may be at or below the key's, and found are.
	head  uint64
	heads []uint64 // Of the index; nil if its prefix alone has settled the search.
	left  int
}

// runTogether runs binary searches in step. Rows come in no order that a
// processor could predict, and a large tree fits in no cache: so no step
// branches on what it reads, and the reads of all the searches overlap.
func runTogether(searches []search) {
	longest := 0
	for i := range searches {
		s := &searches[i]
		s.begin()
		longest = max(longest, s.left)
	}
	for ; longest > 0; longest /= 2 {
		for i := range searches {
			if s := &searches[i]; s.left > 0 {
				step := s.left - s.left/2
				_, above := bits.Sub64(s.head, s.heads[s.found+step-1], 0)
				s.found += step & int(above-1)
				s.left /= 2
			}
		}
	}
	for i := range searches {
		if s := &searches[i]; s.found > 0 && s.heads != nil && s.heads[s.found-1] == s.head {
			s.breakTie()
		}
	}
}

func (s *search) begin() {
	x := s.in
	if len(x.heads) > 0 && bytes.HasPrefix(s.key, x.prefix) {
		s.found, s.left, s.heads, s.head = 0, len(x.heads), x.heads, head(s.key[len(x.prefix):])
		return
	}
	s.found, s.left, s.heads = 0, 0, nil
	if len(x.heads) > 0 && bytes.Compare(s.key, x.prefix) > 0 {
		s.found = len(x.heads)
	}
}

// breakTie tells apart, by their whole keys, the cuts that have the key's head.
func (s *search) breakTie() {
	low := s.found - 1
	if low > 0 && s.heads[low-1] == s.head {
		low, _ = slices.BinarySearch(s.heads, s.head)
	}
	for low < s.found {
		if middle := (low + s.found) / 2; bytes.Compare(s.in.start(middle+1), s.key) <= 0 {
			low = middle + 1
		} else {
			s.found = middle
		}
	}
}
