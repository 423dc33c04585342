package witness

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// handInEvery spares the registry.
	handInEvery = time.Second
	// scrubEvery is how often notes are read back while any are held.
	scrubEvery = 5 * time.Second
	// handInTimeout keeps one call that is lost from holding up the next.
	handInTimeout = 5 * time.Second
	// handInAtOnce is how many logs' notes are on their way together.
	handInAtOnce = 32
	// openAtOnce is how many segments of a log take records during a roll.
	openAtOnce = 2
)

// receipt says that the registry has been told of a note.
type receipt struct {
	synced [registry.Copies]int64
	at     time.Time
}

// HandIn sees to it that the registry has been told of all notes, and removes the journal once none is held.
// A note that fails holds up no other. Calls must not overlap.
func (b *Book) HandIn(ctx context.Context) error {
	b.mu.Lock()
	due := maps.Clone(b.held)
	b.mu.Unlock()
	maps.DeleteFunc(due, func(segment storefmt.Name, synced [registry.Copies]int64) bool {
		last, told := b.receipts[segment]
		return told && last.synced == synced && time.Since(last.at) < b.linger
	})
	byLog := map[ids.Log][]storefmt.Name{}
	for segment := range due {
		byLog[segment.Log()] = append(byLog[segment.Log()], segment)
	}
	logs := slices.Collect(maps.Values(byLog))
	failures := slices.Concat(parallel.Map(handInAtOnce, logs, func(segments []storefmt.Name) []error { return b.handInLog(ctx, segments, due) })...)
	for i, segment := range slices.Concat(logs...) {
		if failures[i] == nil {
			b.noteTold(segment, due[segment])
		}
	}
	if b.turn.TryAcquire(1) { // Or else that call of Keep asks for another round.
		defer b.turn.Release(1)
		if held, _ := b.outstanding(); !held {
			b.journal.clear()
		}
	}
	return cmp.Or(failures...)
}

// handInLog tells the registry of those notes of one log that it may have a use for: their segment is open, or about to be.
// After a restart few are. It returns a failure for each note, or nil.
func (b *Book) handInLog(ctx context.Context, segments []storefmt.Name, due notes) []error {
	failures := make([]error, len(segments))
	var head, latest uint64
	var unread error
	sifted := len(segments) > openAtOnce
	if sifted {
		asking, cancel := context.WithTimeout(ctx, handInTimeout)
		defer cancel()
		head, unread = b.registry.Head(asking, segments[0].Log())
		for _, segment := range segments {
			latest = max(latest, head, segment.File.Seq)
		}
	}
	for i, segment := range segments {
		if failures[i] = unread; unread == nil && (!sifted || segment.File.Seq == head || segment.File.Seq == latest) {
			failures[i] = b.tell(ctx, segment, due[segment])
		}
	}
	return failures
}

func (b *Book) tell(ctx context.Context, segment storefmt.Name, synced [registry.Copies]int64) error {
	ctx, cancel := context.WithTimeout(ctx, handInTimeout)
	defer cancel()
	return backoff.While(ctx, func(err error) bool { return errs.Is(err, errs.Busy) }, func() error {
		_, err := b.registry.AddProgress(ctx, registry.Segment{File: segment.File, Group: segment.Group}, registry.Progress{Synced: synced})
		return err
	})
}

// noteTold drops a note that has been handed in for the second time.
func (b *Book) noteTold(segment storefmt.Name, synced [registry.Copies]int64) {
	last, again := b.receipts[segment]
	b.receipts[segment] = receipt{synced, time.Now()}
	b.mu.Lock()
	defer b.mu.Unlock()
	if again && last.synced == synced && b.held[segment] == synced {
		delete(b.held, segment)
		delete(b.receipts, segment)
	}
}

func (b *Book) outstanding() (held, unread bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.held) > 0, b.unread != nil
}

// unreadMayMatter reports whether a segment is open that an earlier run can have borne witness to: one that was
// open at the first call, or the next of its log, which may have been taking records by then.
func (b *Book) unreadMayMatter(ctx context.Context) bool {
	recorded, err := b.registry.AllSegments(ctx)
	if err != nil {
		return true
	}
	doubted := map[ids.Log][]uint64{}
	for _, seg := range recorded {
		log := ids.Log{Writer: seg.File.Writer, Group: seg.Group}
		seqs := b.doubted[log]
		if (b.doubted == nil || len(seqs) == 1) && !slices.Contains(seqs, seg.File.Seq) {
			seqs = append(slices.Clip(seqs), seg.File.Seq)
		}
		if !seg.Closed && slices.Contains(seqs, seg.File.Seq) {
			doubted[log] = seqs
		}
	}
	b.doubted = doubted
	return len(doubted) > 0
}

// KeepHandingIn calls HandIn whenever there are notes, until ctx ends.
func (b *Book) KeepHandingIn(ctx context.Context) {
	for scrubbed := time.Now(); ctx.Err() == nil; {
		select {
		case <-b.noted:
		case <-ctx.Done():
			return
		}
		_ = b.HandIn(ctx) // What has failed is still held.
		held, unread := b.outstanding()
		if unread {
			_ = b.load(ctx, !b.unreadMayMatter(ctx)) // Of reports the error.
		}
		if held && time.Since(scrubbed) >= scrubEvery {
			scrubbed, _ = time.Now(), b.Scrub(ctx) // The disk's errors have been reported.
		}
		if held || unread {
			b.noted.Raise()
		}
		_ = backoff.Sleep(ctx, handInEvery)
	}
}
