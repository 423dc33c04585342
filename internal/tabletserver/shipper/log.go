package shipper

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/storage/wal"
)

// chunkBytes of log go into one object, before compression. A restore reads each on one core, as a recovery does a segment.
const chunkBytes = 16 << 20

// shippedLog is the stretch of the log that the copy has. The chunks hold every record from after+1 on, without a gap.
type shippedLog struct {
	after  ids.Position
	chunks []shippedChunk
}

type shippedChunk struct {
	offsite.Chunk
	offsite.Fingerprint
}

// logShipper is safe for concurrent use.
type logShipper struct {
	folder    offsite.Folder
	writer    ids.Incarnation
	log       *wal.Writer
	scheduler *workclass.Scheduler
	hidden    func(ids.Table) bool

	turn   *semaphore.Weighted // Of one, held for a chunk. It guards cursor.
	cursor wal.Cursor          // At the end of shipped.

	mu      sync.Mutex // Guards the fields below.
	shipped shippedLog
	broken  bool // The bucket has lost one of the chunks, so the next upload begins again with all that is left of the log.
}

func newLogShipper(folder offsite.Folder, writer ids.Incarnation, log *wal.Writer, scheduler *workclass.Scheduler, hidden func(ids.Table) bool) *logShipper {
	return &logShipper{folder: folder, writer: writer, log: log, scheduler: scheduler, hidden: hidden, turn: semaphore.NewWeighted(1)}
}

func (l *logShipper) current() shippedLog {
	l.mu.Lock()
	defer l.mu.Unlock()
	return shippedLog{l.shipped.after, slices.Clone(l.shipped.chunks)}
}

// forget drops the chunks that have no record after a position.
func (l *logShipper) forget(through ids.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s := &l.shipped; len(s.chunks) > 0 && s.chunks[0].Last <= through; {
		s.after, s.chunks = s.chunks[0].Last, s.chunks[1:]
	}
}

// lose is told of an object that the bucket has lost.
func (l *logShipper) lose(object offsite.Object) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.broken = l.broken || slices.ContainsFunc(l.shipped.chunks, func(c shippedChunk) bool { return c.Object == object })
}

// rewindIfBroken needs l.turn.
func (l *logShipper) rewindIfBroken() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broken {
		l.cursor, l.shipped, l.broken = wal.Cursor{}, shippedLog{}, false
	}
}

// keepUp uploads whole chunks, so that a busy log is not trimmed between two rounds. The next order meets any failure again.
func (l *logShipper) keepUp(ctx context.Context) {
	_ = l.shipWhile(ctx, func(_ ids.Position, unread int64) bool { return unread >= chunkBytes })
}

// shipThrough returns once the copy has all that is left of the log up to a durable position.
// The uploads go on until the session ends, since on a narrow link one may outlast every round.
func (l *logShipper) shipThrough(ctx, session context.Context, through ids.Position) (shippedLog, error) {
	done := make(chan error, 1)
	go func() {
		done <- l.shipWhile(session, func(after ids.Position, _ int64) bool { return after < through })
	}()
	select {
	case err := <-done:
		return l.current(), err
	case <-ctx.Done():
		return shippedLog{}, ctx.Err()
	}
}

func (l *logShipper) shipWhile(ctx context.Context, due func(after ids.Position, unread int64) bool) error {
	for {
		if shipped, err := l.shipChunk(ctx, due); !shipped {
			return err
		}
	}
}

func (l *logShipper) shipChunk(ctx context.Context, due func(after ids.Position, unread int64) bool) (shipped bool, _ error) {
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer l.turn.Release(1)
	l.rewindIfBroken()
	from, unread := l.log.Unread(l.cursor)
	if from.After != l.cursor.After { // The log has been trimmed past the shipper.
		l.advance(from, func(s *shippedLog) { *s = shippedLog{after: from.After} })
	}
	if !due(from.After, unread) {
		return false, nil
	}
	if err := l.folder.Refusal(); err != nil {
		return false, err
	}
	w, task := offsite.NewChunkWriter(l.writer, from.After), l.scheduler.Begin(ctx)
	end, err := l.log.Follow(ctx, from, func(record []byte) bool {
		if parsed, err := replay.Parse(record); err == nil && l.hidden(parsed.Table) {
			record = replay.Filler() // It keeps the place.
		}
		w.Add(record)
		task.Yield()
		return w.Bytes < chunkBytes
	})
	if err != nil || end.After == from.After { // In the second case it has just been trimmed, which the next call finds.
		return err == nil, err
	}
	object := w.Finish()
	if err := l.folder.Write(ctx, w.Object.String(), object); err != nil {
		return false, err
	}
	chunk := shippedChunk{w.Chunk, offsite.FingerprintOf(object)}
	l.advance(end, func(s *shippedLog) { s.chunks = append(s.chunks, chunk) })
	return true, nil
}

// advance needs l.turn.
func (l *logShipper) advance(to wal.Cursor, change func(*shippedLog)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cursor = to
	change(&l.shipped)
}
