package wal

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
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
// only during the call. Read returns nil only if it has delivered them all, but for those that have been given up.
func Read(ctx context.Context, fc *files.Client, seg Segment, each func(position ids.Position, record []byte) error) error {
	if !seg.Closed {
		return errs.New(errs.Precondition, "segment %v is still open: seal its log first", seg.File)
	}
	copies, err := fc.SegmentReaders(ctx, seg)
	if err != nil {
		return err
	}
	return readCopies(seg, copies, each)
}

func readCopies(seg Segment, copies []io.ReaderAt, each func(ids.Position, []byte) error) error {
	if seg.GivenUp == seg.First && seg.GivenUp != 0 {
		return nil
	}
	name := storefmt.Segment(seg.File, seg.Group)
	end, err := storefmt.NewMerge(name.Log(), seg.First, seg.Bytes, copies...).Run(func(r storefmt.Record, end storefmt.End, _ int) error {
		if err := each(end.Last, r.Payload()); err != nil || end.Last+1 != seg.GivenUp {
			return err
		}
		return errRestGivenUp
	})
	if errors.Is(err, errRestGivenUp) {
		return nil
	}
	if err == nil && (end.Bytes != seg.Bytes || end.Last != seg.Last) {
		err = errs.New(errs.Corrupt, "no copy of %v has record %d intact at offset %d", name, end.Last+1, end.Bytes)
	}
	return err
}

var errRestGivenUp = errors.New("the rest of the segment has been given up")

// FindHole returns the first record of a closed segment that no copy has, or zero. It
// fails if a copy that might have it cannot be read, unless its node has been declared lost.
func FindHole(ctx context.Context, fc *files.Client, seg Segment) (ids.Position, error) {
	nodes, err := fc.Keepers(ctx, seg)
	if err != nil {
		return 0, err
	}
	if nodes = slices.DeleteFunc(nodes, (*files.Node).Lost); len(nodes) < registry.Quorum {
		return 0, errs.New(errs.Precondition, "the storage nodes of segment %v are lost, and have not been replaced: start new ones first", seg.File)
	}
	next := seg.First
	err = readCopies(seg, fc.ReadersOn(ctx, nodes, seg), func(ids.Position, []byte) error { next++; return nil })
	if errs.Is(err, errs.Corrupt) && next <= seg.Last {
		return next, nil
	}
	return 0, err
}
