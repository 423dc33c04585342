// Package storefmt is the form that files take on storage nodes: their names, the
// records of a log segment, and the trailer of a sorted file. All copies of a
// file hold the same bytes at the same offsets. See docs/formats/log.md and
// docs/formats/store.md.
package storefmt

import (
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// version is that of the records and of the trailer.
const version = 1

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Name is what a storage node calls a file.
type Name struct {
	_       struct{} `cbor:",toarray"`
	File    ids.File
	Segment bool            // Otherwise it is a sorted file.
	Group   ids.TabletGroup // Of a segment.
}

// Sorted names a sorted file.
func Sorted(f ids.File) Name { return Name{File: f} }

// Segment names a log segment.
func Segment(f ids.File, group ids.TabletGroup) Name {
	return Name{File: f, Segment: true, Group: group}
}

// Log returns the log that a segment is part of.
func (n Name) Log() ids.Log { return ids.Log{Writer: n.File.Writer, Group: n.Group} }

// String returns the name of the file on disk.
func (n Name) String() string { return string(n.appendTo(make([]byte, 0, 64))) }

func (n Name) appendTo(b []byte) []byte {
	b = append(strconv.AppendUint(b, uint64(n.File.Volume), 10), '-')
	b = append(strconv.AppendUint(b, uint64(n.File.Writer), 10), '-')
	if b = strconv.AppendUint(b, n.File.Seq, 10); n.Segment {
		return strconv.AppendUint(append(b, ".log"...), uint64(n.Group), 10)
	}
	return append(b, ".sorted"...)
}

// ParseName is the inverse of String. A node that starts calls it several times for each file.
func ParseName(s string) (n Name, ok bool) {
	rest := s
	numberBefore := func(end string) (number uint64) {
		var digits string
		digits, rest, _ = strings.Cut(rest, end)
		number, _ = strconv.ParseUint(digits, 10, 64) // The comparison finds all that is wrong.
		return number
	}
	n.File = ids.File{Volume: ids.Volume(numberBefore("-")), Writer: ids.Incarnation(numberBefore("-")), Seq: numberBefore(".")}
	if rest, n.Segment = strings.CutPrefix(rest, "log"); n.Segment {
		n.Group = ids.TabletGroup(numberBefore("."))
	}
	return n, string(n.appendTo(make([]byte, 0, 64))) == s
}

func unknownVersion(what string, found byte) error {
	return errs.New(errs.Corrupt, "%s has format version %d, and this program knows only %d: run the version that wrote it", what, found, version)
}
