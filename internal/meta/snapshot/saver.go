package snapshot

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// Saver keeps a storage node's snapshot up to date. Its zero value is ready for Run.
type Saver struct {
	// Verify, if not nil, fails unless the masters' records hold, after the call has begun, all that the node has seen.
	Verify func(context.Context) error

	started atomic.Bool
	active  atomic.Pointer[recordsCopy] // Nil unless the node keeps a snapshot just now.
	awaits  atomic.Int64                // Counts the calls of Await that are under way.
	changed notify.Broadcast            // Raised when Await is called, and when active is set.
}

// Started reports whether Run has been called.
func (sv *Saver) Started() bool { return sv.started.Load() }

// Run returns when ctx ends. While the node is in SavingVolume, it passes a new snapshot to save soon after each change.
// Any other node stands in when Await is called, and looks after each saveEvery whether anybody still waits.
func (sv *Saver) Run(ctx context.Context, store kv.Store, generation uint64, node string, log *slog.Logger, save func([]byte) error) {
	sv.started.Store(true)
	var volume *registry.Mirror[registry.Volume]
	err := backoff.Until(ctx, func() (err error) {
		volume, err = registry.New(store).MirrorVolume(ctx, SavingVolume)
		return err
	})
	if err != nil {
		return
	}
	awaitNeed := func(wanted bool) {
		for ctx.Err() == nil {
			found, moved := volume.Get()
			called := sv.changed.Next()
			standsIn := sv.awaits.Load() > 0
			if needed := standsIn || len(found) > 0 && slices.Contains(found[0].Stores[:], node); needed == wanted {
				return
			}
			var idle <-chan time.Time
			if standsIn {
				called, idle = nil, time.After(saveEvery)
			}
			select {
			case <-moved:
			case <-called:
			case <-idle:
			case <-ctx.Done():
			}
		}
	}
	for awaitNeed(true); ctx.Err() == nil; awaitNeed(true) {
		s := &recordsCopy{urgent: notify.NewSignal(), records: savedRecords{Format: savedFormat, Node: node, At: point{Generation: generation}}}
		s.awaited, s.hurried = notify.NewSignal(), notify.NewSignal()
		sv.active.Store(s)
		sv.changed.Raise()
		saving, stop := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { s.follow(saving, store, sv.Verify) })
		running.Go(func() { s.saveChanges(saving, log, save) })
		awaitNeed(false)
		sv.active.Store(nil)
		stop()
		running.Wait()
	}
}

// recordsCopy keeps the records in memory, and saves them from there. So it can save the last changes after the masters have died.
type recordsCopy struct {
	urgent notify.Signal // Raised by a significant change.

	awaited notify.Signal              // Raised by Await, which ends the least rest.
	hurried notify.Signal              // Raised with it for a caller that cannot wait, which ends any rest.
	tried   atomic.Pointer[saveResult] // Nil, or that of the latest save.
	moved   notify.Broadcast           // Raised after each update and each save.

	mu      sync.Mutex   // Guards the fields below.
	records savedRecords // Invariant: its Values are those of one revision.
	unsaved bool
}

func (s *recordsCopy) follow(ctx context.Context, store kv.Store, verify func(context.Context) error) {
	for retry := new(backoff.Backoff); retry.Wait(ctx) == nil; {
		entries, revision, err := store.List(ctx, keyspace.Root)
		if err == nil && verify != nil { // What ended the last watch may have been a restore of etcd.
			err = verify(ctx)
		}
		if err != nil { // The node's Follower says why the masters do not answer.
			continue
		}
		s.update(func(r *savedRecords) {
			r.Values, r.At.Revision, r.Held = map[string]string{}, revision, false
			r.apply(entries)
		})
		s.urgent.Raise()
		for changes := range store.Watch(ctx, keyspace.Root, revision) {
			s.update(func(r *savedRecords) { r.apply(changes) })
			if slices.ContainsFunc(changes, func(e kv.Entry) bool { return keyspace.Significant(e.Key) || e.Key == keyspace.HistoryKey }) {
				s.urgent.Raise()
			}
		}
	}
}

func (s *recordsCopy) update(change func(*savedRecords)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.records)
	s.records.Time = time.Now().UTC()
	s.unsaved = true
	s.moved.Raise()
}

// takeUnsaved returns a copy of the records, if they have changed since the last call.
func (s *recordsCopy) takeUnsaved() (_ savedRecords, changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.unsaved {
		return savedRecords{}, false
	}
	s.unsaved = false
	records := s.records
	records.Values = maps.Clone(records.Values)
	return records, true
}

func (s *recordsCopy) saveChanges(ctx context.Context, log *slog.Logger, save func([]byte) error) {
	began := time.Now()
	for failing, stopping := false, false; !stopping; {
		select {
		case <-s.urgent:
		case <-time.After(saveEvery - time.Since(began)):
		case <-ctx.Done():
			stopping = true
		}
		select {
		case <-s.hurried: // This save serves that caller.
		default:
		}
		began = time.Now()
		records, changed := s.takeUnsaved()
		if !changed {
			continue
		}
		encoded := records.encode()
		rest := min(restPerEncoding*time.Since(began), saveEvery)
		err := save(encoded)
		if err != nil && !failing {
			log.Warn("cannot save a copy of the masters' records", "error", err)
		}
		failing = err != nil
		s.tried.Store(&saveResult{records.At.Revision, err})
		s.moved.Raise()
		select {
		case <-time.After(rest):
		case <-s.hurried:
			continue
		case <-ctx.Done():
		}
		select {
		case <-time.After(minSaveRest - rest):
		case <-s.awaited:
		case <-ctx.Done():
		}
	}
}

// saveResult is the outcome of saving the records as of a revision.
type saveResult struct {
	revision kv.Revision
	err      error
}

// Await returns once the snapshot has a stamp, or could not be saved. If now is set, the node does not rest before that save.
func (sv *Saver) Await(ctx context.Context, stamp timeline.Position, now bool) error {
	sv.awaits.Add(1)
	defer sv.awaits.Add(-1)
	sv.changed.Raise()
	for {
		changed := sv.changed.Next()
		var moved <-chan struct{}
		if s := sv.active.Load(); s != nil {
			moved = s.moved.Next()
			if tried := s.tried.Load(); tried != nil && int64(tried.revision) >= stamp.Revision {
				return tried.err
			}
			s.urge(stamp, now)
		}
		select {
		case <-changed:
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// urge has the records saved soon, if a stamp has arrived.
func (s *recordsCopy) urge(stamp timeline.Position, now bool) {
	s.mu.Lock()
	arrived := s.unsaved && int64(s.records.At.Revision) >= stamp.Revision
	s.mu.Unlock()
	if arrived {
		s.urgent.Raise()
		s.awaited.Raise()
		if now {
			s.hurried.Raise()
		}
	}
}
