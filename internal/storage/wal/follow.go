package wal

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// Cursor is a place in a log that is still being written. It holds back no trim. The zero Cursor is before the first record.
type Cursor struct {
	After ids.Position

	segment ids.File // That of record After,
	offset  int64    // and where that record ends in it.
}

// durableAfter returns the segments that have durable records after a position. The open one is described as if it were closed now.
// It also returns the last position that has been trimmed.
func (w *Writer) durableAfter(position ids.Position) (segments []Segment, trimmed ids.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, closed := range w.closed {
		segments = append(segments, closed.Segment)
	}
	open := w.open[0].record
	open.Last, open.Bytes = w.synced(), w.open[0].durableBytes
	segments = append(segments, open)
	trimmed = segments[0].First - 1
	return slices.DeleteFunc(segments, func(s Segment) bool { return s.Last <= position || s.Last < s.First }), trimmed
}

// offsetIn returns where the records after c begin in a segment.
func (c Cursor) offsetIn(seg Segment) (first ids.Position, offset int64) {
	if seg.File == c.segment {
		return c.After + 1, c.offset
	}
	return seg.First, 0
}

// Unread returns how many durable bytes follow a cursor. If the records just after it have been trimmed, it also moves the cursor past them.
func (w *Writer) Unread(c Cursor) (_ Cursor, bytes int64) {
	segments, trimmed := w.durableAfter(c.After)
	if trimmed > c.After {
		c = Cursor{After: trimmed}
	}
	for _, seg := range segments {
		_, offset := c.offsetIn(seg)
		bytes += seg.Bytes - offset
	}
	return c, bytes
}

// Seek returns the cursor from which Follow gets soonest to the record after a position. That is c, if it is earlier in the same segment.
func (w *Writer) Seek(c Cursor, after ids.Position) Cursor {
	if segments, _ := w.durableAfter(after); len(segments) > 0 && segments[0].File == c.segment && c.After <= after {
		return c
	}
	return Cursor{After: after}
}

var errEnough = errors.New("the reader wants no more")

// Follow reads the durable records after a cursor back from the storage nodes, until each returns false. A record is valid only
// during the call. Follow returns the cursor after the last record that it gave, and fails if it meets one that has been trimmed.
func (w *Writer) Follow(ctx context.Context, c Cursor, each func(record []byte) (more bool)) (Cursor, error) {
	segments, _ := w.durableAfter(c.After)
	for _, seg := range segments {
		if seg.First > c.After+1 {
			return c, errs.New(errs.Busy, "log %v has been trimmed past record %d", w.config.Log, c.After+1)
		}
		nodes, err := w.config.Files.Keepers(ctx, seg)
		if err != nil {
			return c, err
		}
		first, offset := c.offsetIn(seg)
		copies := w.config.Files.ReadersOn(ctx, nodes, seg)[1:] // The first would have a copy mended that is only behind.
		for i := range copies {
			copies[i] = io.NewSectionReader(copies[i], offset, seg.Bytes-offset)
		}
		end, err := storefmt.NewMerge(w.config.Log, first, seg.Bytes-offset, copies...).Run(func(r storefmt.Record, end storefmt.End, _ int) error {
			if end.Last <= c.After { // During a roll, records go to two segments.
				return nil
			}
			c = Cursor{After: end.Last, segment: seg.File, offset: offset + end.Bytes}
			if !each(r.Payload()) {
				return errEnough
			}
			return nil
		})
		switch {
		case errors.Is(err, errEnough):
			return c, nil
		case err != nil:
			return c, err
		case end.Last != seg.Last:
			return c, errs.New(errs.Corrupt, "no copy of segment %v has record %d", seg.File, end.Last+1)
		}
	}
	return c, nil
}
