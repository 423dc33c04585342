package sstable

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/terntables/tern/internal/base/errs"
)

const (
	// version 1 is read too. It lacks only the statistics records.
	version = 2
	// versionNoFilters is version 2 without Bloom filters. Only tables that ask for it get it.
	versionNoFilters = 3

	// trailerBytes is the footer's fixed end: its length, version and checksum.
	trailerBytes = 2 + 1 + checksumBytes

	// tailBytes is how much of a section is read to open it. It holds any footer,
	// the indexes of a section of some megabytes, and the whole of a tiny one.
	tailBytes = 16 << 10
)

// footer is the last piece of a section. It is a few dozen bytes whatever the
// section's size, so the footers of all a server's history can stay in memory.
type footer struct {
	top           extent // The top index.
	tails         tails
	hasBlockStats bool
	hasFilters    bool
}

func appendFooter(dst []byte, topLength int64, t tails, noFilters bool) []byte {
	dst = appendNumber(dst, topLength)
	for _, b := range t {
		dst = appendNumber(dst, int64(b.anchor))
		dst = appendKey(appendKey(dst, b.least, nil), b.most, b.least)
	}
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(dst)+trailerBytes))
	if noFilters {
		return seal(append(dst, versionNoFilters))
	}
	return seal(append(dst, version))
}

// findFooter returns the footer that ends tail, or nil if there can be none.
func findFooter(tail []byte) []byte {
	if len(tail) < trailerBytes {
		return nil
	}
	length := int(binary.LittleEndian.Uint16(tail[len(tail)-trailerBytes:]))
	if length < trailerBytes || length > len(tail) {
		return nil
	}
	return tail[len(tail)-length:]
}

func verifyFooter(tail []byte) error { return verifySeal(findFooter(tail)) }

// parseFooter parses a tail that has passed verifyFooter.
func parseFooter(tail []byte, sectionLength int64) (*footer, error) {
	piece := findFooter(tail)
	v := piece[len(piece)-checksumBytes-1]
	if v < 1 || v > versionNoFilters {
		return nil, errs.New(errs.Corrupt, "format version is %d, and this program knows only 1 to %d", v, versionNoFilters)
	}
	p := parser{rest: piece[:len(piece)-trailerBytes]}
	end := sectionLength - int64(len(piece))
	f := &footer{top: extent{end - p.number(end), end}, hasBlockStats: v > 1, hasFilters: v != versionNoFilters}
	for len(p.rest) > 0 {
		b := tailBounds{anchor: anchor(p.number(math.MaxUint16))}
		b.least = p.key(nil, nil)
		b.most = p.key(nil, b.least)
		p.require(bytes.Compare(b.least, b.most) <= 0)
		f.tails = append(f.tails, b)
	}
	if p.failed {
		return nil, errs.New(errs.Corrupt, "malformed footer")
	}
	return f, nil
}

func (f *footer) memoryBytes() int {
	const footerBytes, boundsBytes = 48, 56
	n := footerBytes + boundsBytes*cap(f.tails)
	for _, b := range f.tails {
		n += cap(b.least) + cap(b.most)
	}
	return n
}
