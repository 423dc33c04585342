// Package publish copies the streamed records of logs into the hidden tables of their change streams: those of the server's own
// log, and those of sealed logs. docs/design/streams.md has the design and its invariants.
//
//	batches.go    stamps, batches, and how far the log is held for them
//	publisher.go  a round of the server's own log
//	sealed.go     a round of a sealed log
//	job.go        what both do with the records: cut them into pieces, and write those
package publish

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/storage/wal"
)

// Log is what a publisher needs of a wal.Writer.
type Log interface {
	Wait(ctx context.Context, position ids.Position) error
	Seek(c wal.Cursor, after ids.Position) wal.Cursor
	Follow(ctx context.Context, c wal.Cursor, each func(record []byte) (more bool)) (wal.Cursor, error)
}

// Config is what a publisher works with.
type Config struct {
	// These are of the server's own data log.
	Writer  ids.Incarnation
	Log     Log
	Batches *Batches
	Commits sync.Locker

	// Segments returns those of a sealed incarnation's data log, and Read is wal.Read.
	Segments func(context.Context, ids.Incarnation) ([]wal.Segment, error)
	Read     func(ctx context.Context, segment wal.Segment, each func(ids.Position, []byte) error) error
	// Write returns nil once a hidden table has some rows, each whole. It may be called again after any error.
	Write     func(ctx context.Context, to *stream.Generation, rows *block.Block) error
	Scheduler *workclass.Scheduler // May be nil.
}

// Publisher is safe for concurrent use.
type Publisher struct {
	cfg  Config
	room *semaphore.Weighted // For the batches that are being cut and written: see weightOf.

	turn   *semaphore.Weighted // Of one, held for a round of the server's own log. It guards cursor.
	cursor wal.Cursor          // At the end of some published batch.
}

// New returns a publisher that has published nothing.
func New(cfg Config) *Publisher {
	return &Publisher{cfg: cfg, room: semaphore.NewWeighted(batchesAtOnce), turn: semaphore.NewWeighted(1)}
}

// Publish answers control.Publish.
func (p *Publisher) Publish(ctx context.Context, round *control.Round) (*control.Published, error) {
	if err := check(round); err != nil {
		return nil, err
	}
	batches := p.cfg.Batches
	p.cfg.Commits.Lock()
	batches.Arrive(round.Through)
	p.cfg.Commits.Unlock()
	if err := p.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.turn.Release(1)
	j := p.newJob(ctx, round, p.cfg.Writer, batches.release)
	if due := batches.upTo(round.Through); len(due) > 0 {
		cursor, err := p.read(j, due[0].first, due[len(due)-1].last)
		if err := j.finish(err); err != nil {
			return nil, err
		}
		p.cursor = cursor
	}
	return &control.Published{Counter: batches.Counter(), Backlog: batches.Backlog(), Bytes: j.bytes}, nil
}

// read gives a job some records, once they are durable. Follow itself goes on to those that are only synced, which a seal may leave out.
func (p *Publisher) read(j *job, first, last ids.Position) (wal.Cursor, error) {
	if err := p.cfg.Log.Wait(j.ctx, last); err != nil {
		return wal.Cursor{}, err
	}
	from := p.cfg.Log.Seek(p.cursor, first-1)
	position := from.After
	var failure error
	end, err := p.cfg.Log.Follow(j.ctx, from, func(record []byte) bool {
		if position++; position >= first {
			failure = j.add(record)
		}
		return failure == nil && position < last
	})
	switch {
	case failure != nil:
		return end, failure
	case err == nil && end.After != last:
		return end, errs.New(errs.Busy, "the log of incarnation %d could be read only up to record %d of %d", p.cfg.Writer, end.After, last)
	}
	return end, err
}

// latestStamp is in the year 148,000, and leaves the counter room to go on.
const latestStamp = 1 << 62

func check(round *control.Round) error {
	valid := round.Through <= latestStamp
	for _, layout := range round.Layouts {
		for i := range layout.Generations {
			valid = valid && layout.Generations[i].Partitions() <= stream.MaxPartitions
		}
	}
	if !valid {
		return errs.New(errs.Invalid, "malformed round: its stamp is too high, or a stream has too many partitions")
	}
	return nil
}
