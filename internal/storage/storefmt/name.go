// Package storefmt is the form that files take on storage nodes: their names, the
// records of a log segment, and the trailer of a sorted file. All copies of a
// file hold the same bytes at the same offsets. See docs/formats/log.md and
// docs/formats/store.md.
package storefmt

import (
	"fmt"
	"hash/crc32"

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
func (n Name) String() string {
	if n.Segment {
		return fmt.Sprintf("%d-%d-%d.log%d", n.File.Volume, n.File.Writer, n.File.Seq, n.Group)
	}
	return fmt.Sprintf("%d-%d-%d.sorted", n.File.Volume, n.File.Writer, n.File.Seq)
}

// ParseName is the inverse of String.
func ParseName(s string) (n Name, ok bool) {
	// Scanning stops after three numbers in the name of a sorted file.
	count, _ := fmt.Sscanf(s, "%d-%d-%d.log%d", &n.File.Volume, &n.File.Writer, &n.File.Seq, &n.Group)
	n.Segment = count == 4
	return n, n.String() == s
}

func unknownVersion(what string, found byte) error {
	return errs.New(errs.Corrupt, "%s has format version %d, and this program knows only %d: run the version that wrote it", what, found, version)
}
