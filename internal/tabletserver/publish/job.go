package publish

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/stream"
)

// batchesAtOnce bounds a publisher's memory and cores. Each batch spends part of its time waiting for its write.
const batchesAtOnce = 8

// job publishes consecutive batches of one log. One goroutine calls add and finish.
type job struct {
	*Publisher
	ctx       context.Context // Ends at the first failure.
	running   *errgroup.Group
	layouts   []stream.Layout
	writer    ids.Incarnation
	published func(through stream.Stamp) // Is called in order, as each batch and all before it have been written.

	gathered []replay.Record // The batch that add has not seen the end of.
	previous chan struct{}   // Closed once published has been called for the batch before that.

	mu    sync.Mutex // Guards bytes.
	bytes map[ids.Table][]int64
}

func (p *Publisher) newJob(ctx context.Context, round *control.Round, writer ids.Incarnation, published func(stream.Stamp)) *job {
	j := &job{Publisher: p, layouts: round.Layouts, writer: writer, published: published, previous: make(chan struct{}), bytes: map[ids.Table][]int64{}}
	j.running, j.ctx = errgroup.WithContext(ctx)
	close(j.previous)
	return j
}

// add takes the log's next record.
func (j *job) add(stored []byte) error {
	record, err := replay.Parse(stored)
	if err != nil || record.Stream == 0 {
		return err
	}
	if record.BeginsBatch() {
		if err := j.dispatch(); err != nil {
			return err
		}
	}
	record, err = replay.Parse(bytes.Clone(stored))
	j.gathered = append(j.gathered, record)
	return err
}

// finish returns when the job's work has ended. Unless it is told of a failure, the last record that was added ends a batch.
func (j *job) finish(failure error) error {
	if failure == nil {
		failure = j.dispatch()
	}
	return cmp.Or(j.running.Wait(), failure)
}

// dispatch begins to publish the batch that has been gathered, if any.
func (j *job) dispatch() error {
	records, previous, done := j.gathered, j.previous, make(chan struct{})
	if len(records) == 0 {
		return nil
	}
	weight := weightOf(records)
	if err := j.room.Acquire(j.ctx, weight); err != nil {
		return err
	}
	j.gathered, j.previous = nil, done
	j.running.Go(func() error {
		defer j.room.Release(weight)
		if err := j.publish(records, weight == 1); err != nil {
			return err
		}
		select {
		case <-previous:
		case <-j.ctx.Done():
			return j.ctx.Err()
		}
		j.published(records[0].Batch)
		close(done)
		return nil
	})
	return nil
}

// weightOf returns how many usual batches one counts for. Its last record may be huge.
func weightOf(records []replay.Record) int64 {
	return int64(min(max(block.SizeOf(records[len(records)-1].Cells)/batchBytes, 1), batchesAtOnce))
}

// workspace is the memory for one batch.
type workspace struct {
	cutter stream.Cutter
	cells  block.Block
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// publish writes one batch's pieces. It passes over the records of streams that have ended.
func (j *job) publish(records []replay.Record, usual bool) error {
	w := workspaces.Get().(*workspace)
	if usual {
		defer workspaces.Put(w)
	}
	for i := range j.layouts {
		id := j.layouts[i].Stream
		to := j.layouts[i].GenerationOf(records[0].Batch)
		if to == nil || !slices.ContainsFunc(records, func(r replay.Record) bool { return r.Stream == id }) {
			continue
		}
		if err := j.cut(w, records, id, to); err != nil {
			return err
		}
		if err := backoff.Insist(j.ctx, func() error { return j.cfg.Write(j.ctx, to, &w.cutter.Rows) }); err != nil {
			return fmt.Errorf("writing to %s: %w", to.Name, err)
		}
		j.count(to, &w.cutter.Rows)
	}
	return nil
}

// cut leaves one stream's pieces of a batch in w.cutter.Rows.
func (j *job) cut(w *workspace, records []replay.Record, id ids.Stream, to *stream.Generation) error {
	task := j.cfg.Scheduler.Begin(j.ctx)
	w.cutter.Rows.Reset()
	w.cutter.Begin(to, records[0].Batch, j.writer)
	for i := range records {
		switch r := &records[i]; {
		case r.Stream != id:
		case r.Dropped != nil:
			w.cutter.AddDrop(r.Mark, *r.Dropped)
		default:
			if err := w.cells.Decode(r.Cells); err != nil {
				return fmt.Errorf("the record with the stamp %d in the log of incarnation %d: %w", r.Stamp, j.writer, err)
			}
			replay.Stamp(&w.cells, r.Now)
			w.cutter.AddCells(r.Mark, &w.cells)
			task.Yield()
		}
	}
	w.cutter.End()
	return nil
}

func (j *job) count(to *stream.Generation, rows *block.Block) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.bytes[to.Table] == nil {
		j.bytes[to.Table] = make([]int64, to.Partitions())
	}
	for i := range rows.Len() {
		if key, _ := stream.ParseKey(rows.Row(i)); int(key.Partition) < len(j.bytes[to.Table]) { // The cutter's keys are sound.
			j.bytes[to.Table][key.Partition] += int64(rows.CellSize(i))
		}
	}
}
