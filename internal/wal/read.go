package wal

import (
	"context"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/stored"
)

// Segments returns, in order, the segments of a log that have not been trimmed.
// Each begins where the one before ends. Once the log is sealed, all are closed.
func Segments(ctx context.Context, reg *registry.Registry, log ids.Log) ([]Segment, error) {
	segments, err := reg.Segments(ctx, log)
	for i := 1; i < len(segments); i++ {
		if before := segments[i-1]; !before.Closed || segments[i].First != before.Last+1 {
			return nil, errs.New(errs.Corrupt, "the records of log %v have a gap after segment %v", log, before.File)
		}
	}
	return segments, err
}

// Read calls each with every record of a closed segment, in order. A record is valid
// only during the call. Read returns nil only if it has delivered them all.
func Read(ctx context.Context, fc *files.Client, seg Segment, each func(position ids.Position, record []byte) error) error {
	if !seg.Closed {
		return errs.New(errs.Precondition, "segment %v is still open: seal its log first", seg.File)
	}
	copies, err := fc.SegmentReaders(ctx, seg)
	if err != nil {
		return err
	}
	name := stored.Segment(seg.File, seg.Lane)
	end, err := stored.NewMerge(name.Log(), seg.First, seg.Bytes, copies...).Run(func(r stored.Record, end stored.End, _ int) error {
		return each(end.Last, r.Payload())
	})
	if err == nil && (end.Bytes != seg.Bytes || end.Last != seg.Last) {
		err = errs.New(errs.Corrupt, "no copy of %v has record %d intact at offset %d", name, end.Last+1, end.Bytes)
	}
	return err
}
