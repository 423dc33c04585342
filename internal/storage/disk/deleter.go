package disk

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// freeStepBytes is how much of a removed file is freed at a time.
	freeStepBytes = 2 << 20
	// leisure is how many times as long as a step took the rate-limited deleter rests after it.
	// So the slower a device becomes, the more it is left to others.
	leisure = 8
	// roomToWait is how many times its size must be free already, for space to wait at all.
	roomToWait = 8
	// maxDoomed bounds the files that wait, each of which is held open.
	maxDoomed = 512
)

// pacedDeleter gives the space of removed files back in small steps, one file at a time.
//
// Where the file system discards blocks as it frees them, each piece holds up every
// sync on the device. And files go in bursts: gigabytes of log when tablets flush
// together, or the inputs of many merges in one round of collection.
type pacedDeleter struct {
	freeBytes func() (int64, error)
	queue     chan unlinkedFile
	waiting   atomic.Int64 // The bytes that have been added and not yet freed.
}

// unlinkedFile is a file with no name. Closing it frees whatever is left.
type unlinkedFile struct {
	*os.File
	bytes int64
}

// start returns a function that ends the rate-limited deleter, and frees what waits at once.
func (s *pacedDeleter) start(freeBytes func() (int64, error)) (stop func()) {
	s.freeBytes, s.queue = freeBytes, make(chan unlinkedFile, maxDoomed)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil || len(s.queue) > 0 {
			select {
			case d := <-s.queue:
				s.truncateInSteps(ctx, d, true)
			case <-ctx.Done():
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

// add takes the file over. If too many wait, the caller helps.
func (s *pacedDeleter) add(d unlinkedFile) {
	s.waiting.Add(d.bytes)
	select {
	case s.queue <- d:
	default:
		s.truncateInSteps(context.Background(), d, false)
	}
}

func (s *pacedDeleter) truncateInSteps(ctx context.Context, d unlinkedFile, atLeisure bool) {
	for d.bytes > 0 && ctx.Err() == nil {
		began, step := time.Now(), min(d.bytes, freeStepBytes)
		if d.Truncate(d.bytes-step) != nil {
			break
		}
		d.bytes -= step
		rest, waiting := time.Since(began), s.waiting.Add(-step)
		if free, err := s.freeBytes(); err == nil && atLeisure && free >= roomToWait*waiting {
			rest *= leisure
		}
		_ = backoff.Sleep(ctx, rest)
	}
	s.waiting.Add(-d.bytes)
	_ = d.Close()
}
