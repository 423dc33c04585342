// Package logqueue keeps a log that is slow, or hangs, from holding up those who write to it.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxBytes bounds the lines that wait. Beyond it the oldest are dropped, since the last ones say why a process has ended.
	maxBytes = 4 << 20
	// patience is how long all writers together wait in one second. So a sound log has each line before its writer goes on, and perhaps crashes.
	patience = 20 * time.Millisecond
	// flushTimeout is how long a process that is ending waits for its log.
	flushTimeout = 5 * time.Second
)

// Stderr is the queue of the process's standard error.
var Stderr = New(os.Stderr)

// Queue is an io.Writer that takes one line in each call. It is safe for concurrent use.
type Queue struct {
	sink io.Writer

	mu      sync.Mutex   // Guards the fields below. Never held while writing to sink.
	direct  *slog.Logger // Writes to sink, and so is only for drain. It may be nil.
	lines   [][]byte
	bytes   int           // Of lines.
	dropped int           // Since drain last took the lines.
	drained chan struct{} // Closed when drain ends, and nil unless it runs.
	second  time.Time     // When the present allowance of patience began.
	waited  time.Duration // Since then.
}

// New returns a queue that has a goroutine only while it has lines.
func New(sink io.Writer) *Queue { return &Queue{sink: sink} }

// Logger returns one that writes through the queue. The lines that tell of dropped ones get the same format.
func (q *Queue) Logger(format func(io.Writer) slog.Handler) *slog.Logger {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.direct = slog.New(format(q.sink))
	return slog.New(format(q))
}

// Text is a format for Logger.
func Text(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) }

// Write never fails.
func (q *Queue) Write(line []byte) (int, error) {
	began := time.Now()
	if drained, allowed := q.add(bytes.Clone(line), began); allowed > 0 {
		await(drained, allowed)
		q.mu.Lock()
		defer q.mu.Unlock()
		q.waited += time.Since(began)
	}
	return len(line), nil
}

// add returns a channel that is closed once the line is written, and how long to wait for that.
func (q *Queue) add(line []byte, now time.Time) (<-chan struct{}, time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lines, q.bytes = append(q.lines, line), q.bytes+len(line)
	for q.bytes > maxBytes && len(q.lines) > 1 {
		q.bytes -= len(q.lines[0])
		q.lines[0] = nil
		q.lines = q.lines[1:]
		q.dropped++
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	if now.Sub(q.second) >= time.Second {
		q.second, q.waited = now, 0
	}
	return q.drained, patience - q.waited
}

func (q *Queue) drain() {
	for {
		q.mu.Lock()
		lines, dropped, direct := q.lines, q.dropped, q.direct
		q.lines, q.bytes, q.dropped = nil, 0, 0
		if len(lines) == 0 {
			close(q.drained)
			q.drained = nil
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()

		if dropped > 0 && direct != nil {
			direct.Error("lines are missing here, since the log was not taking them", "lines", dropped)
		}
		for len(lines) > 0 {
			var batch []byte
			batch, lines = join(lines)
			_, _ = q.sink.Write(batch) // There is nowhere to report that.
		}
	}
}

// atomicBytes is the most that a pipe takes without letting in another process's bytes.
const atomicBytes = 4096

// join returns the first few lines as one write, and the rest.
func join(lines [][]byte) (batch []byte, rest [][]byte) {
	batch, rest = lines[0], lines[1:]
	for len(rest) > 0 && len(batch)+len(rest[0]) <= atomicBytes {
		batch, rest = append(batch, rest[0]...), rest[1:]
	}
	return batch, rest
}

// WriteLast writes why a process ends. One that has had no Logger is a command, and waits for its reader, who may be a person with a pager.
func (q *Queue) WriteLast(line string) {
	q.mu.Lock()
	logs := q.direct != nil
	q.mu.Unlock()
	if logs {
		_, _ = q.Write([]byte(line))
		return
	}
	q.Flush()
	_, _ = io.WriteString(q.sink, line) // There is nowhere to report that.
}

// Flush waits for the lines so far, but not for long. A process calls it before it ends.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		await(drained, flushTimeout)
	}
}

func await(done <-chan struct{}, limit time.Duration) {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-done:
	case <-timer.C:
	}
}
