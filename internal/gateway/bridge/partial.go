package bridge

// A round may stall or fail with only some rows written: the broker is away and cannot confirm the bridge, a server is dead, or the table
// has become full. No offset or acknowledgement can say that. So the bridge records which messages those are, and its successor leaves their rows alone.

import (
	"context"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// recordEvery is longer than a round should take, and shorter than a broker takes to replace a bridge.
const recordEvery = 2 * roundTime

// progress is what a writer knows of a round that is not committed.
type progress struct {
	locks [lanes]sync.Mutex // During an attempt, each guards the outcomes of its lane's rows, and its place in isUnknown.
	// isUnknown says that some row may have been written, though it is not known to be.
	isUnknown [lanes]bool
	recorded  int // How many written messages need not be recorded again.
}

// writtenOf returns the messages whose rows are durable, as are those of their keys before them. A successor may pass over just these.
// It also returns the refused messages that come before one of those in its key.
func (p *progress) writtenOf(r round) (written, overtaken []slot) {
	for i := range p.locks {
		p.locks[i].Lock()
		defer p.locks[i].Unlock()
	}
	waiting, refusals := map[string]bool{}, map[string][]slot{}
	for s := range r.slots {
		switch key := s.row().Key; {
		case key == nil || s.done[s.index]:
		case s.outcomes[s.index] == refused:
			refusals[string(key)] = append(refusals[string(key)], s)
		case s.outcomes[s.index] == unwritten:
			waiting[string(key)] = true
		case s.outcomes[s.index] == durable && !waiting[string(key)]:
			written, overtaken = append(written, s), append(overtaken, refusals[string(key)]...)
			delete(refusals, string(key))
		}
	}
	return written, overtaken
}

// wouldRepeat reports whether a successor may write some row of a round again.
func (p *progress) wouldRepeat(r round) bool {
	written, _ := p.writtenOf(r)
	return p.isUnknown != [lanes]bool{} || len(written) > p.recorded
}

// record needs no fence, so it works while the broker is away. If it fails, the next makes up for it.
func (w *writer) record(ctx context.Context, r round) {
	written, overtaken := w.progress.writtenOf(r)
	if len(written) == w.progress.recorded {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, StopGrace)
	defer cancel()
	store, messages := w.recordInPartitions, written
	if w.session != nil { // Its successor would take a refused one for a new write, and repeat the later ones. It sets a recorded one aside.
		store, messages = w.session.recordCutShort, append(overtaken, written...)
	}
	if store(ctx, messages) == nil {
		w.progress.recorded = len(written)
	}
}

// keepRecording records a round while an attempt at it lasts. One that stop breaks off does no harm.
func (w *writer) keepRecording(ctx context.Context, r round) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	timer := time.AfterFunc(recordEvery, func() {
		defer close(done)
		for w.record(ctx, r); backoff.Sleep(ctx, recordEvery) == nil; {
			w.record(ctx, r)
		}
	})
	return func() {
		if cancel(); !timer.Stop() {
			<-done
		}
	}
}
