package wal

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/registry"
)

// A record that is on two disks leaves no trace if one of them undoes it and the other is away. So it waits
// for a third witness: the third copy, or else the registry. Only if both fail does it go without one.

const (
	// thirdCopyWait is how long the third copy has before the registry is called.
	thirdCopyWait = 10 * time.Millisecond
	// witnessTimeout is how long the registry has. If it fails, it is left alone for a progressPause.
	witnessTimeout = 250 * time.Millisecond
	// A log calls at most every witnessPerStore for each storage node, up to longestWitnessPause: 600 servers beside 400 nodes
	// do so 2,400 times a second. Writes wait out that pause, some of them twice, and must not stall for a second.
	witnessPerStore     = progressPerStore / 10
	longestWitnessPause = 250 * time.Millisecond
)

func (l *link) onTwo() int64 { return l.quorum(func(r *replica) int64 { return r.synced }) }

// witnessed returns how many bytes of a segment may be acknowledged. It needs w.mu.
func (w *Writer) witnessed(l *link) int64 {
	onTwo, safe := l.onTwo(), max(l.toldBytes, l.durableBytes)
	if w.unwitnessed {
		return onTwo
	}
	if len(l.replicas) == registry.Copies {
		safe = max(safe, min(l.replicas[0].synced, l.replicas[1].synced, l.replicas[2].synced))
	}
	if safe < onTwo {
		w.lagging.Raise()
	}
	return min(safe, onTwo)
}

// callWitness tells the registry of the records that the third copy lacks.
func (w *Writer) callWitness() {
	for called := (time.Time{}); ; {
		select {
		case <-w.lagging:
		case <-w.ctx.Done():
			return
		}
		wait := min(witnessPerStore*time.Duration(len(w.config.Files.View().Nodes)), longestWitnessPause) - time.Since(called)
		w.mu.Lock()
		goal := w.Last()
		if w.least(func(l *link) int64 { return int64(l.count((*replica).responsive)) }) == registry.Copies {
			wait = max(wait, thirdCopyWait)
		}
		w.mu.Unlock()
		if backoff.Sleep(w.ctx, wait) != nil {
			return
		}
		if w.synced() >= goal {
			continue
		}
		called = time.Now()
		if w.tellWitness() != nil {
			w.setUnwitnessed(true)
			_ = backoff.Sleep(w.ctx, w.progressPause())
		}
		w.setUnwitnessed(false)
	}
}

func (w *Writer) tellWitness() error {
	ctx, cancel := context.WithTimeout(w.ctx, witnessTimeout)
	defer cancel()
	w.mu.Lock()
	open := slices.Clone(w.open)
	w.mu.Unlock()
	for _, l := range open {
		w.mu.Lock()
		seg, now := l.progress()
		onTwo, safe := l.onTwo(), w.witnessed(l)
		w.mu.Unlock()
		if safe == onTwo {
			continue
		}
		_, err := w.config.Registry.AddProgress(ctx, seg, now)
		if err != nil && ctx.Err() == nil { // It may have met tellProgress.
			_, err = w.config.Registry.AddProgress(ctx, seg, now)
		}
		if err != nil {
			return err
		}
		w.mu.Lock()
		l.toldBytes = onTwo
		w.mu.Unlock()
	}
	return nil
}

func (w *Writer) setUnwitnessed(unwitnessed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unwitnessed = unwitnessed
	w.acknowledge()
}
