package continuity

// This file lets a node make sure that a change to the records cannot be lost unnoticed. A storage node looks at
// them only once a second, and not at all while it misses etcd. So the node that has made the change stamps the
// records, and hands the stamp to storage nodes. They then object to any records that lack it.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// writer is the last of a series of stamps, each of which was added to records that had the one before. It is zero before the first.
type writer struct {
	revision kv.Revision
	mark     timeline.Mark
}

func (w writer) nextMark() timeline.Mark {
	if w.revision == 0 {
		return timeline.NewMark()
	}
	return w.mark.Next()
}

// writers has those of a process that no call is using. There are several, so that no call waits for another.
type writers struct {
	mu   sync.Mutex
	idle []writer
}

// take returns a writer that may add to the records as of a revision. It forgets those whose last stamp they lack.
func (ws *writers) take(records timeline.Quiet, at kv.Revision) writer {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for i, w := range slices.Backward(ws.idle) {
		if w.revision > at { // Another call has just used it.
			continue
		}
		ws.idle = slices.Delete(ws.idle, i, i+1)
		if records.IsWritersLast(int64(w.revision), w.mark) {
			return w
		}
	}
	return writer{}
}

func (ws *writers) release(w writer) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.idle = append(ws.idle, w)
}

func (g *guard) Stamp(ctx context.Context) (timeline.Position, error) {
	for {
		s := g.follower.last.Load()
		stamp, err := g.stampAfter(ctx, s)
		if err != nil {
			return timeline.Position{}, err
		}
		if stamp.Revision != 0 {
			p := timeline.Position{Generation: s.followed.Generation, Timeline: s.followed.Current, Quiet: registry.QuietOf(stamp)}
			p.Revision, p.Stamp, p.Mark = int64(stamp.Revision), int64(stamp.Revision), p.Quiet.LastMark()
			p.TokensBefore = g.records.tokensBefore(ctx)
			return p, nil
		}
		if err := g.CheckMasters(ctx); err != nil {
			return timeline.Position{}, err
		}
	}
}

// tokensBefore returns timeline.Position.TokensBefore for a stamp that was written before the call.
func (r records) tokensBefore(ctx context.Context) int64 {
	changed, err := r.TokensChanged(ctx)
	if err != nil {
		return 0
	}
	return int64(changed) + 1
}

// stampAfter returns a stamp that was written during the call, in the timeline that s follows. Its revision is zero if that has ended.
func (g *guard) stampAfter(ctx context.Context, s *followerState) (kv.Entry, error) {
	in := s.followed
	found, now, err := g.records.kv.List(ctx, keyspace.StampKey)
	if err != nil {
		return kv.Entry{}, err
	}
	var last kv.Entry
	if len(found) > 0 {
		last = found[0]
	}
	next := registry.StampRecord{Quiet: registry.QuietOf(last)}
	if int64(last.Revision) < s.seen.Stamp || next.Excludes(s.seen) {
		// An outside etcd has been restored with a higher revision. A new stamp would hide that from the storage nodes.
		g.follower.recheck.Raise()
		return kv.Entry{}, errs.New(errs.Busy, "the masters' records have gone back")
	}
	after, through := max(int64(last.Revision), in.Began()), int64(now)
	if next.After < in.Began() || through-after > next.Through-next.After {
		next.After, next.Through = after, through
	}
	// The first condition puts the stamp inside the timeline. Another change may land just after its timeline has ended.
	// The second keeps the list whole.
	previous := g.follower.writers.take(next.Quiet, now)
	next.Mark = previous.nextMark()
	var page []kv.Op
	turned, file := next.Turned(int64(last.Revision))
	if file {
		page = append(page,
			keyspace.Put(keyspace.Numbered(keyspace.PagesPrefix, next.Page), stampPage{in.Generation, int64(last.Revision), registry.QuietOf(last)}),
			keyspace.Put(keyspace.TurnedKey, struct{}{}))
	}
	next.Quiet = turned
	op := keyspace.Put(keyspace.StampKey, next)
	revision, err := g.records.kv.Txn(ctx, []kv.Unchanged{in.Unchanged, {Key: keyspace.StampKey, Revision: last.Revision}}, append(page, op)...)
	if err == nil && revision != 0 { // After an error the writer cannot know its last stamp, and ends.
		g.follower.writers.release(writer{revision, next.Mark})
	} else if err == nil && previous.revision != 0 {
		g.follower.writers.release(previous)
	}
	if file && err == nil && revision != 0 {
		_ = g.records.dropPages(ctx, in, next.Page, revision)
	}
	if err != nil || revision != 0 {
		return kv.Entry{Key: keyspace.StampKey, Value: op.Value, Revision: revision}, err
	}
	// Another node's stamp will do, so that callers never compete.
	other, err := g.records.kv.Get(ctx, keyspace.StampKey)
	if err != nil {
		return kv.Entry{}, err
	}
	history, err := g.records.kv.Get(ctx, keyspace.HistoryKey)
	if err != nil || history.Revision != in.Unchanged.Revision || other.Revision <= now {
		return kv.Entry{}, err
	}
	return other, nil
}

func (g *guard) LastStamp() timeline.Position {
	return g.follower.withTold(g.follower.last.Load().seen)
}

func (g *guard) CheckStamp(ctx context.Context, seen timeline.Position) error {
	if seen.Timeline != g.follower.last.Load().followed.Current { // A vote has judged the earlier ones.
		return nil
	}
	last, err := g.records.kv.Get(ctx, keyspace.StampKey)
	if err == nil && (int64(last.Revision) < seen.Stamp || registry.QuietOf(last).Excludes(seen)) {
		return errs.New(errs.NotServing, "it has seen revision %d, which the masters' records have lost", seen.Stamp)
	}
	return err
}

func (g *guard) Remember(ctx context.Context, p timeline.Position) error {
	return g.remember(ctx, p, false)
}

func (g *guard) RememberOrAsk(ctx context.Context, p, checked timeline.Position) (ask timeline.Position, _ error) {
	f := g.follower
	if !f.behind(p) {
		return ask, g.Remember(ctx, p)
	}
	f.recheck.Raise()
	seen := f.withTold(f.last.Load().seen)
	if checked.Timeline != p.Timeline || p.Quiet.Forgets(seen) && (seen.Stamp != checked.Stamp || seen.Mark != checked.Mark) {
		return seen, nil
	}
	return ask, g.remember(ctx, p, true)
}

func (g *guard) remember(ctx context.Context, p timeline.Position, checked bool) error {
	f := g.follower
	if !f.last.Load().followed.Includes(p.Timeline) {
		if s, err := f.checkNow(ctx); !s.followed.Includes(p.Timeline) {
			return errors.Join(errs.New(errs.NotServing, "%s does not follow the caller's timeline", f.Name), err)
		}
	}
	if !checked && f.behind(p) {
		if _, err := f.checkNow(ctx); f.behind(p) {
			return errors.Join(errs.New(errs.NotServing, "%s has yet to check the masters' records", f.Name), err)
		}
	}
	if seen := f.withTold(f.last.Load().seen); seen.Timeline == p.Timeline && p.Quiet.Excludes(seen) {
		return errs.New(errs.NotServing, "%s has seen revision %d, which the masters' records have lost", f.Name, seen.Stamp)
	}
	for {
		told := f.told.Load()
		if told != nil && !p.After(*told) || f.told.CompareAndSwap(told, &p) {
			break
		}
	}
	f.checked.Raise()
	_, err := f.await(ctx, func(*followerState) bool {
		written := f.written.Load()
		return written != nil && !p.After(*written) && (written.Timeline != p.Timeline || written.Stamp >= p.Stamp)
	})
	return err
}

// behind reports whether a stamp is too far ahead for the node to take it unchecked: it could replace one that the records have lost.
func (f *Follower) behind(p timeline.Position) bool {
	s := f.last.Load()
	seen := f.withTold(s.seen)
	return seen.Timeline == p.Timeline && seen.Stamp < p.Stamp &&
		(p.Quiet.Forgets(seen) || !s.pinned.allows(p.Timeline, p.Quiet) || p.Quiet.UncountedSince(s.pinned.stamp))
}

// withTold returns what the node has seen, together with what it has been told of the same timeline.
func (f *Follower) withTold(seen timeline.Position) timeline.Position {
	if told := f.told.Load(); told != nil && told.Timeline == seen.Timeline {
		seen.Revision = max(seen.Revision, told.Revision)
		if told.Stamp > seen.Stamp {
			seen.Stamp, seen.Mark, seen.TokensBefore = told.Stamp, told.Mark, told.TokensBefore
		}
	}
	return seen
}
