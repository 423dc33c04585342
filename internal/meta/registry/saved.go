package registry

// This file has the copy of the masters' records that three storage nodes keep on their disks.
// Only a recovery with an accepted loss reads it: see restore.go.

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

const (
	savedFormat = 1
	// maxSavedBytes is ten times what the records of 1,000 nodes take.
	maxSavedBytes = 256 << 20
	// SavingVolume is the volume whose nodes save the records. They are in three failure
	// domains, and the leading master replaces any that is lost.
	SavingVolume ids.Volume = 1

	// Between two saves a node rests for minSaveRest, or for restPerEncoding times as long as encoding the records took.
	minSaveRest     = 250 * time.Millisecond
	restPerEncoding = 19
	// saveEvery is how often the routine keys are saved.
	saveEvery = 10 * time.Second
	// SavedWithin is how old the copy of them may be, while a node can save it.
	SavedWithin = saveEvery + 2*time.Second
)

var (
	// unsavedKeys are prefixes of keys that are leased, or belong to one timeline or one etcd. A restore leaves them alone.
	unsavedKeys = []string{
		clusterKey + "/", votesPrefix, offersPrefix, restoringKey, deletesHeldKey, sequenceKey, eventsPrefix, pagesPrefix, pinsPrefix, complaintsPrefix,
		earlierLeaderKey, leaderKey, mastersPrefix, serversPrefix, runningPrefix, heldPrefix, heldRowsPrefix, closingPrefix, receiptsPrefix, stoppedPrefix, swapKey,
	}
	// routineKeys are prefixes of keys that change every second. An older value of one is still true.
	routineKeys = []string{horizonKey, timeKey, countsPrefix}
)

func hasAnyPrefix(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// significant reports whether a change to the entry makes a saved copy out of date.
func significant(e kv.Entry) bool {
	return !hasAnyPrefix(e.Key, unsavedKeys) && (e.Key == stepsKey || !hasAnyPrefix(e.Key, routineKeys))
}

// point is a place in the records' history.
type point struct {
	Generation uint64
	Revision   kv.Revision
}

// savedRecords is the records as of one revision: see docs/formats/saved-records.md.
type savedRecords struct {
	Format  int
	Node    string
	Time    time.Time // Of the last change, by the node's clock. It is only shown.
	At      point
	History timeline.History
	Values  map[string]string // By key.
	Held    bool              `json:",omitzero"` // Deletes were held, so a person may still go back to an earlier copy.
}

func savedValues(entries []kv.Entry) map[string]string {
	values := map[string]string{}
	for _, e := range entries {
		if !hasAnyPrefix(e.Key, unsavedKeys) {
			values[e.Key] = string(e.Value)
		}
	}
	return values
}

func (s savedRecords) encode() []byte {
	var encoded bytes.Buffer
	w, _ := gzip.NewWriterLevel(&encoded, gzip.BestSpeed) // Neither this nor writing to memory can fail.
	_ = json.NewEncoder(w).Encode(s)
	_ = w.Close()
	return encoded.Bytes()
}

func decodeSaved(encoded []byte) (s savedRecords, _ error) {
	r, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return s, errs.New(errs.Corrupt, "the saved records are damaged: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(r, maxSavedBytes)) // The checksum is at the end.
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return s, errs.New(errs.Corrupt, "the saved records are damaged: %w", err)
	}
	if s.Format != savedFormat {
		return s, errs.New(errs.Corrupt, "the saved records have format %d, and this program knows only %d", s.Format, savedFormat)
	}
	return s, nil
}

// DescribeSaved returns the generation of a copy, and whether the recovery that began it may still be undone.
func DescribeSaved(encoded []byte) (generation uint64, unconfirmed bool, _ error) {
	s, err := decodeSaved(encoded)
	return s.At.Generation, s.Held, err
}

// SaveRecords runs on every storage node until ctx ends. While the node is one of the three
// that keep a copy of the records, it passes a new copy to save soon after each change.
func (r *Registry) SaveRecords(ctx context.Context, node string, log *slog.Logger, save func([]byte) error) {
	if r.follower != nil {
		r.follower.saves.Store(true)
	}
	var volume *Mirror[Volume]
	err := backoff.Until(ctx, func() (err error) {
		volume, err = mirror[Volume](ctx, r, numbered(volumesPrefix, SavingVolume))
		return err
	})
	if err != nil {
		return
	}
	awaitMembership := func(wanted bool) {
		for ctx.Err() == nil {
			found, changed := volume.Get()
			if member := len(found) > 0 && slices.Contains(found[0].Stores[:], node); member == wanted {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
	for awaitMembership(true); ctx.Err() == nil; awaitMembership(true) {
		s := &saver{urgent: notify.NewSignal(), records: savedRecords{Format: savedFormat, Node: node, At: point{Generation: r.generation}}}
		s.awaited, s.hurried = notify.NewSignal(), notify.NewSignal()
		r.setSaver(s)
		saving, stop := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { s.follow(saving, r.kv) })
		running.Go(func() { s.saveChanges(saving, log, save) })
		awaitMembership(false)
		r.setSaver(nil)
		stop()
		running.Wait()
	}
}

// saver keeps the records in memory, and saves them from there. So it can save the last changes after the masters have died.
type saver struct {
	urgent notify.Signal // Raised by a significant change.

	awaited notify.Signal              // Raised by AwaitSaved, which ends the least rest.
	hurried notify.Signal              // Raised with it for a caller that cannot wait, which ends any rest.
	tried   atomic.Pointer[saveResult] // Nil, or that of the latest save.
	moved   notify.Broadcast           // Raised after each update and each save.

	mu      sync.Mutex   // Guards the fields below.
	records savedRecords // Invariant: its Values are those of one revision.
	unsaved bool
}

func (s *saver) follow(ctx context.Context, store kv.Store) {
	for retry := new(backoff.Backoff); retry.Wait(ctx) == nil; {
		entries, revision, err := store.List(ctx, root)
		if err != nil { // The node's Follower says why the masters do not answer.
			continue
		}
		s.update(func(r *savedRecords) {
			r.Values, r.At.Revision, r.Held = map[string]string{}, revision, false
			r.apply(entries)
		})
		s.urgent.Raise()
		for changes := range store.Watch(ctx, root, revision) {
			s.update(func(r *savedRecords) { r.apply(changes) })
			if slices.ContainsFunc(changes, func(e kv.Entry) bool { return significant(e) || e.Key == historyKey }) {
				s.urgent.Raise()
			}
		}
	}
}

func (s *saver) update(change func(*savedRecords)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.records)
	s.records.Time = time.Now().UTC()
	s.unsaved = true
	s.moved.Raise()
}

func (s *savedRecords) apply(changes []kv.Entry) {
	for _, e := range changes {
		s.At.Revision = max(s.At.Revision, e.Revision)
		switch {
		case e.Key == deletesHeldKey:
			s.Held = e.Revision != 0
		case e.Revision == 0:
			delete(s.Values, e.Key)
		case e.Key == historyKey:
			history, _ := decode[timeline.History](e) // If it is damaged, the copy continues no folder.
			s.History = history.StoredAt(int64(e.Revision))
		case !hasAnyPrefix(e.Key, unsavedKeys):
			s.Values[e.Key] = string(e.Value)
		}
	}
}

// takeUnsaved returns a copy of the records, if they have changed since the last call.
func (s *saver) takeUnsaved() (_ savedRecords, changed bool) {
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

func (s *saver) saveChanges(ctx context.Context, log *slog.Logger, save func([]byte) error) {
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
