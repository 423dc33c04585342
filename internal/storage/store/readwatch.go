package store

import (
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// maxReadWait is how long, in all, a seal's reads of one segment may wait for the disk before
// the node calls the segment unreadable. A sound disk reads a whole one in under a second.
const maxReadWait = 5 * time.Second

// readWatch measures how the disk serves reads of a segment that is being sealed. It finds
// what the watchdog cannot: a disk that syncs, but fails, hangs or crawls on this one file.
// store.mu guards it.
type readWatch struct {
	failed  bool
	running int           // Reads under way.
	since   time.Time     // When running last rose from zero.
	waited  time.Duration // With a read under way, before since.
}

func (w *readWatch) begin() {
	if w.running == 0 {
		w.since = time.Now()
	}
	w.running++
}

func (w *readWatch) end(err error) {
	w.running--
	if w.running == 0 {
		w.waited += time.Since(w.since)
	}
	if err != nil && !errs.Is(err, errs.NotFound) {
		w.failed = true
	}
}

func (w *readWatch) unreadable() bool {
	waited := w.waited
	if w.running > 0 {
		waited += time.Since(w.since)
	}
	return w.failed || waited >= maxReadWait
}

// watchRead is called before a read of a file, and done after it.
func (s *store) watchRead(name storefmt.Name) (done func(error)) {
	if !name.Segment {
		return func(error) {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	watch := s.sealing[name]
	if watch == nil {
		return func(error) {}
	}
	watch.begin()
	return func(err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		watch.end(err)
	}
}
