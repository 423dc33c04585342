package sstable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// tails lets a scan pass over a section whose rows surround its range.
//
// When keys are device + time, every section holds every device, so its first
// and last rows excuse it from no scan. What sets an old section apart is what
// comes after the device. We are not told where that is, so the writer tries
// every anchor: a place in a key that can be recognised from the bytes before
// it, such as "after 8 bytes" or "after the first '#'". For each anchor it finds
// the least and the greatest tail that follows, and keeps the narrowest few.
//
// If both ends of a range agree up to an anchor, so does every key between them.
// Such a key has the anchor in the same place, and its tail lies between theirs.
// If no tail in the section does, the section has no key in the range. This holds
// for any keys at all: a bad choice of anchors costs a read, never a row.
type tails []tailBounds

// tailBounds bounds the tails that follow an anchor, each cut to maxTailBytes.
// Keys that lack the anchor, or end at it, are not counted.
type tailBounds struct {
	anchor      anchor
	least, most []byte
}

// anchor is either an offset up to maxAnchorOffset, or n<<8 | d for the place
// after the nth occurrence of the byte d. The numbers are stored.
type anchor uint16

const (
	maxAnchorOffset = 128 // Bounds the writer's work on a long key.
	maxOccurrence   = 8
	maxTailBytes    = 48 // Room for a label and a time written out in full.

	// A section keeps minTails, and one more for each rowsPerTail up to maxTails.
	minTails    = 3
	maxTails    = 12
	rowsPerTail = 1024
)

// delimiterNumbers gives a number from 1 to the bytes that people put between
// the parts of a key, and 0 to the others.
var delimiterNumbers = func() (numbers [256]uint8) {
	for i, d := range []byte(delimiters) {
		numbers[d] = uint8(i + 1)
	}
	return numbers
}()

const delimiters = "\x00\x01\t\x1f !#$%&*+,-./:;=@^_|~"

// locate returns where the anchor is in prefix, or -1.
func (a anchor) locate(prefix []byte) int {
	if a <= maxAnchorOffset {
		if int(a) > len(prefix) {
			return -1
		}
		return int(a)
	}
	at := 0
	for range a >> 8 {
		i := bytes.IndexByte(prefix[at:], byte(a))
		if i < 0 {
			return -1
		}
		at += i + 1
	}
	return at
}

func tailOf(key []byte, at int) []byte { return key[at:min(len(key), at+maxTailBytes)] }

// exclude reports whether the section is certain to have no row in r.
func (t tails) exclude(r keys.Range) bool {
	shared := keys.Shared(r.Start, r.End)
	// Stopping short of the end of Start leaves every key in r a tail.
	agreed := min(commonPrefix(r, shared), len(r.Start)-1, maxAnchorOffset)
	if agreed <= 0 {
		return false
	}
	for _, b := range t {
		at := b.anchor.locate(r.Start[:agreed])
		if at < 0 {
			continue
		}
		if bytes.Compare(b.most, tailOf(r.Start, at)) < 0 || at <= shared && bytes.Compare(b.least, r.End[at:]) >= 0 {
			return true
		}
	}
	return false
}

// commonPrefix returns how many bytes of Start begin every key in r. That is more
// than it shares with End if r runs to the end of a prefix: see keys.Prefix.
func commonPrefix(r keys.Range, shared int) int {
	if len(r.End) != shared+1 || len(r.Start) == shared || r.End[shared] != r.Start[shared]+1 {
		return shared
	}
	n := shared + 1
	for n < len(r.Start) && r.Start[n] == 0xff {
		n++
	}
	return n
}

// tailsBuilder finds the tails of distinct rows that arrive in order.
//
// Rows that agree up to an anchor form a run, whose tails are in order too: only
// its first can be the least, and only its last the greatest. So each row costs
// work only for the bytes in which it differs from the one before.
type tailsBuilder struct {
	rows        int64
	candidates  []candidate
	open        []run      // The runs that the latest row is in, by position.
	occurrences [256]uint8 // Of each delimiter in the latest row, as far as it is anchored.

	atOffset       [maxAnchorOffset + 1]slot
	afterDelimiter [len(delimiters) + 1][maxOccurrence + 1]slot
}

// slot is one more than an anchor's index in candidates, or one of these.
type slot int16

const (
	unseen    slot = 0
	abandoned slot = -1
)

// maxSpread is how far apart the first bytes of its tails can be before an anchor
// is abandoned. Random bytes and digits soon are, and then cost almost nothing.
const maxSpread = 7

type candidate struct {
	tailBounds
	slot       *slot
	runs, rows int64
}

type run struct {
	candidate int
	at        int
	firstRow  int64
}

// anchored returns the bytes of row that have an anchor after them.
func anchored(row []byte) []byte { return row[:max(0, min(len(row)-1, maxAnchorOffset))] }

// add takes the next row, the one before it, and how many bytes they share.
func (b *tailsBuilder) add(row, previous []byte, shared int) {
	kept := min(shared, len(anchored(previous)))
	b.closeRuns(previous, kept)
	for i, d := range anchored(row)[kept:] {
		at := kept + i + 1
		if s := &b.atOffset[at]; *s != abandoned {
			b.openRun(s, anchor(at), row, at)
		}
		if number := delimiterNumbers[d]; number != 0 {
			b.occurrences[d]++
			if n := b.occurrences[d]; n <= maxOccurrence && b.afterDelimiter[number][n] != abandoned {
				b.openRun(&b.afterDelimiter[number][n], anchor(n)<<8|anchor(d), row, at)
			}
		}
	}
	b.rows++
}

func (b *tailsBuilder) openRun(s *slot, a anchor, row []byte, at int) {
	tail := tailOf(row, at)
	if *s == unseen {
		b.candidates = append(b.candidates, candidate{tailBounds: tailBounds{a, bytes.Clone(tail), bytes.Clone(tail)}, slot: s})
		*s = slot(len(b.candidates))
	}
	c := &b.candidates[*s-1]
	if bytes.Compare(tail, c.least) < 0 {
		c.least = append(c.least[:0], tail...)
	}
	c.runs++
	b.open = append(b.open, run{int(*s - 1), at, b.rows})
}

// closeRuns ends, with row, the runs whose anchors lie beyond kept bytes.
func (b *tailsBuilder) closeRuns(row []byte, kept int) {
	for _, d := range anchored(row)[kept:] {
		if delimiterNumbers[d] != 0 {
			b.occurrences[d]--
		}
	}
	n := len(b.open)
	for ; n > 0 && b.open[n-1].at > kept; n-- {
		r := &b.open[n-1]
		c := &b.candidates[r.candidate]
		if tail := tailOf(row, r.at); bytes.Compare(tail, c.most) > 0 {
			c.most = append(c.most[:0], tail...)
		}
		c.rows += b.rows - r.firstRow
		if c.most[0]-c.least[0] > maxSpread {
			*c.slot = abandoned
		}
	}
	b.open = b.open[:n]
}

// finish returns the bounds that are most likely to exclude something.
func (b *tailsBuilder) finish(lastRow []byte) tails {
	b.closeRuns(lastRow, 0)
	var t tails
	for _, c := range b.candidates {
		// Of one run the index knows as much, and a rare anchor is narrow by chance.
		if *c.slot != abandoned && c.runs > 1 && c.rows*2 >= b.rows && !b.followsConstant(c.anchor) {
			t = append(t, c.tailBounds)
		}
	}
	slices.SortStableFunc(t, func(x, y tailBounds) int { return cmp.Compare(x.width(), y.width()) })
	return t[:min(int64(len(t)), minTails+b.rows/rowsPerTail, maxTails)]
}

// followsConstant reports whether a is an offset just after a byte that is the
// same in every row. The offset before it then says all that a does.
func (b *tailsBuilder) followsConstant(a anchor) bool {
	if a < 2 || a > maxAnchorOffset || b.atOffset[a-1] == abandoned {
		return false
	}
	before := &b.candidates[b.atOffset[a-1]-1]
	return before.least[0] == before.most[0]
}

// width measures how much of all possible tails the bounds take in.
func (b tailBounds) width() uint64 {
	var least, most [8]byte
	copy(least[:], b.least)
	copy(most[:], b.most)
	return binary.BigEndian.Uint64(most[:]) - binary.BigEndian.Uint64(least[:])
}
