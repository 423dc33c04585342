package sstable

import (
	"bytes"
	"math"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

const (
	// minSuffixPairs is the fewest pairs of samples that can show keys to follow time.
	minSuffixPairs = 8
	// suffixAgreement is the share of those pairs that must be in the same order. It
	// leaves room for late rows that are stamped when they arrive.
	suffixAgreement = 0.9
)

// TimeSuffix bounds the end of a section's row keys, from the place at which they
// follow the cells' timestamps, upwards or downwards. Such keys hold a time, as in
// device + time. The bounds are one of the footer's tails, and every row has their anchor.
type TimeSuffix struct {
	_ struct{} `cbor:",toarray"`
	// Anchor is zero if the time comes first. The section's range then bounds it.
	Anchor      uint16
	Least, Most []byte
}

// Excludes reports whether the section is certain to have no row in r. A nil suffix excludes nothing.
func (s *TimeSuffix) Excludes(r keys.Range) bool {
	head, ok := s.onlyHead(r)
	if !ok {
		return false
	}
	if bytes.Compare(s.Most, tailOf(r.Start, len(head))) < 0 {
		return true
	}
	return bytes.HasPrefix(r.End, head) && bytes.Compare(s.Least, r.End[len(head):]) >= 0
}

// Narrow returns a part of r that holds all the section's rows in r. A nil suffix returns r.
func (s *TimeSuffix) Narrow(r keys.Range) keys.Range {
	head, ok := s.onlyHead(r)
	if !ok {
		return r
	}
	return r.Intersect(keys.Range{Start: slices.Concat(head, s.Least), End: keys.Prefix(slices.Concat(head, s.Most)).End})
}

// onlyHead returns the bytes of r.Start before the anchor, if all the section's rows in r begin with them.
// It can say more than tails.exclude, since every row has the anchor, and a tail after it.
func (s *TimeSuffix) onlyHead(r keys.Range) (head []byte, ok bool) {
	if s == nil || s.Anchor == 0 {
		return nil, false
	}
	at := anchor(s.Anchor).locate(r.Start[:min(len(r.Start), maxAnchorOffset)])
	if at < 0 {
		return nil, false
	}
	head = r.Start[:at]
	if bytes.HasPrefix(r.End, head) {
		return head, true
	}
	// No later row with another head comes before next.
	var room [maxAnchorOffset + maxTailBytes]byte
	next := append(room[:0], head...)
	last := at - 1
	for ; last >= 0 && next[last] == 0xff; last-- {
		next[last] = 0
	}
	if last < 0 {
		return head, true
	}
	next[last]++
	if s.Anchor <= maxAnchorOffset { // All heads are of one length.
		next = append(next, s.Least...)
	} else {
		next = next[:last+1]
	}
	return head, keys.CompareEnds(r.End, next) <= 0
}

// findTimeSuffix takes samples in the order of their timestamps. It returns the
// narrowest of the tails that follows them or has the known anchor, or nil.
func findTimeSuffix(samples []putSample, kept tails, b *tailsBuilder, known *TimeSuffix) *TimeSuffix {
	for _, t := range kept {
		if b.inEveryRow(t.anchor) && (known != nil && anchor(known.Anchor) == t.anchor || followsTime(samples, t.anchor)) {
			return &TimeSuffix{Anchor: uint16(t.anchor), Least: t.least, Most: t.most}
		}
	}
	// This comes last. If devices report in turn, both of each pair can be of one device.
	if followsTime(samples, 0) {
		return &TimeSuffix{}
	}
	return nil
}

// followsTime compares each sample of the older half with one of the newer half.
func followsTime(samples []putSample, a anchor) bool {
	var pairs, rising float64
	half := len(samples) / 2
	for i, older := range samples[:half] {
		newer := samples[half+i]
		olderAt, newerAt := a.locate(older.row), a.locate(newer.row)
		if older.timestamp == newer.timestamp || olderAt < 0 || newerAt < 0 {
			continue
		}
		pairs++
		rising += float64(bytes.Compare(newer.row[newerAt:], older.row[olderAt:]))
	}
	return pairs >= minSuffixPairs && math.Abs(rising) >= (2*suffixAgreement-1)*pairs
}

func (b *tailsBuilder) inEveryRow(a anchor) bool {
	for i := range b.candidates {
		if c := &b.candidates[i]; c.anchor == a {
			return c.rows == b.rows
		}
	}
	return false
}
