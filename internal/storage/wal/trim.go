package wal

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// deleteTimeout is how long a node that seems healthy may hold up Trim.
const deleteTimeout = time.Second

// Expire says that the records up to a durable position should leave the disks. Their segments are closed, so that Trim can drop them.
func (w *Writer) Expire(through ids.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if through > w.expired {
		w.expired = through
		w.review.Raise()
	}
}

// Overdue returns the position through which Trim must go to drop the closed segments that have expired records, or zero.
func (w *Writer) Overdue() (through ids.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := 0; i < len(w.closed) && w.closed[i].First <= w.expired; i++ {
		through = w.closed[i].Last
	}
	return through
}

// Trim drops the closed segments that hold no record after through.
func (w *Writer) Trim(ctx context.Context, through ids.Position) error {
	for {
		w.mu.Lock()
		var spent []Segment
		for _, seg := range w.closed[:min(len(w.closed), kv.MaxOps)] {
			if seg.Last > through || w.suspended(seg.Segment) {
				break
			}
			spent = append(spent, seg.Segment)
		}
		w.mu.Unlock()
		count := len(spent)
		if count == 0 {
			return nil
		}
		if err := w.config.Registry.ForgetSegments(ctx, w.config.Log.Writer, spent); err != nil {
			return err
		}
		w.mu.Lock()
		w.closed = slices.DeleteFunc(w.closed, func(s closedSegment) bool { return s.File.Seq <= spent[count-1].File.Seq })
		w.mu.Unlock()
		if err := w.config.Files.BeforeDelete(ctx); err != nil { // The master sweeps them up.
			return err
		}
		w.deleteFiles(ctx, spent)
	}
}

// TrimOrHold is Trim up to trimmable. It keeps the other segments that have no record after flushed, and records that no replay needs them.
func (w *Writer) TrimOrHold(ctx context.Context, flushed, trimmable ids.Position) error {
	if err := w.Trim(ctx, trimmable); err != nil {
		return err
	}
	for {
		w.mu.Lock()
		var held Segment
		if i := slices.IndexFunc(w.closed, func(s closedSegment) bool { return !s.Flushed }); i >= 0 {
			held = w.closed[i].Segment
		}
		w.mu.Unlock()
		if flushed == trimmable || !held.Closed || held.Last > flushed {
			return nil
		}
		if err := w.config.Registry.MarkFlushed(ctx, held); err != nil {
			return err
		}
		w.mu.Lock()
		if i := slices.IndexFunc(w.closed, func(s closedSegment) bool { return s.File == held.File }); i >= 0 {
			w.closed[i].Flushed = true
		}
		w.mu.Unlock()
	}
}

// Spent returns the end and the size of the segments that Trim would drop.
func (w *Writer) Spent(through ids.Position) (last ids.Position, bytes int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, seg := range w.closed {
		if seg.Last > through || w.suspended(seg.Segment) {
			break
		}
		last, bytes = seg.Last, bytes+seg.Bytes
	}
	return last, bytes
}

// suspended reports whether a segment's volume is. What its own disks hold then stays as it is until they are back.
func (w *Writer) suspended(seg Segment) bool {
	volume, known := w.config.Files.View().Volume(seg.File.Volume)
	return known && volume.Suspended()
}

// deleteFiles does what it can. The master sweeps up the rest.
func (w *Writer) deleteFiles(ctx context.Context, spent []Segment) {
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	view, names := w.config.Files.View(), map[*files.Node][]storefmt.Name{}
	for _, seg := range spent {
		for _, holder := range seg.Holders {
			if node := view.Node(holder.Name); node != nil && node.Answering() {
				names[node] = append(names[node], storefmt.Segment(seg.File, seg.Group))
			}
		}
	}
	var calls sync.WaitGroup
	for node, names := range names {
		calls.Go(func() {
			_, _ = storerpc.Delete.Call(ctx, w.config.Files.Pool(), node.Addr, &storerpc.DeleteRequest{To: node.To, Names: names})
		})
	}
	calls.Wait()
}

// Forget drops the logs of a sealed incarnation that no tablet needs any more. The
// master's sweep then deletes their files.
func Forget(ctx context.Context, reg *registry.Registry, incarnation ids.Incarnation) error {
	if err := requireDead(ctx, reg, incarnation); err != nil {
		return err
	}
	return reg.ForgetLogs(ctx, incarnation)
}
