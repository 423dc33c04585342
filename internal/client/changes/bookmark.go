package changes

import (
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/stream"
)

// Bookmark is a place in a stream. The zero value is before the oldest change that is kept, whichever that is by then.
//
// A stream is read in windows of batches, each within one generation, and a window in the order of its pieces' keys.
type Bookmark struct {
	Cluster string
	Table   string
	Stream  ids.Stream
	// After says that every batch named up to it has been read.
	After stream.Stamp
	// Through, unless it is zero, ends a window that has been read in part: up to the piece Next, which is the first of its batch and partition.
	Through stream.Stamp
	Next    stream.Key
}

// A bookmark is stored as one line: see docs/formats/bookmark.md.
const (
	magic  = "tern-bookmark-"
	layout = magic + "1 %q %q %d %d %d %d %d %d"
)

func (b Bookmark) String() string {
	line := fmt.Sprintf(layout, b.Cluster, b.Table, b.Stream, b.After, b.Through, b.Next.Partition, b.Next.Batch, b.Next.Writer)
	return fmt.Sprintf("%s %08x", line, crc32.ChecksumIEEE([]byte(line)))
}

// ParseBookmark is the inverse of String. It passes over what an editor may have put around the line.
func ParseBookmark(text string) (b Bookmark, _ error) {
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	if !strings.HasPrefix(text, magic) {
		return b, errs.New(errs.Invalid, "it is no bookmark of a change stream, which would begin with %s", magic)
	}
	_, err := fmt.Sscanf(text, layout, &b.Cluster, &b.Table, &b.Stream, &b.After, &b.Through, &b.Next.Partition, &b.Next.Batch, &b.Next.Writer)
	if err != nil || b.String() != text || !b.sound() {
		return Bookmark{}, errs.New(errs.Invalid, "the bookmark is damaged, or is from a later version of Tern")
	}
	return b, nil
}

func (b Bookmark) sound() bool {
	if b.Stream == 0 {
		return b == Bookmark{}
	}
	if b.Through == 0 {
		return b.After >= 0 && b.Next == stream.Key{}
	}
	return b.After >= 0 && b.After < b.Next.Batch && b.Next.Batch <= b.Through
}
