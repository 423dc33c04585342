package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/journal"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// A node has a journal while it gets worthwhileAppends in a second. Fewer would not repay its creation and its checkpoint.
	worthwhileAppends = 16
	// A journal is replaced at journalBytes, which bounds a start's replay, or after journalLife, which keeps each checkpoint small.
	journalBytes = 64 << 20
	journalLife  = 10 * time.Second
	// replayEvery is how often a replay that has failed is tried again.
	replayEvery = 2 * time.Second
	// At a start it is first tried again at once, since a seal that finds a copy short distrusts it for good.
	startTries      = 32
	startRetriesFor = 2 * time.Second
)

var errJournalFailed = errors.New("an earlier write to the journal has failed")

// noteMiss needs c.mu.
func (c *groupCommit) noteMiss(now time.Time) {
	if now.Sub(c.missedSince) > time.Second {
		c.missed, c.missedSince = 0, now
	}
	if c.missed++; c.missed == worthwhileAppends {
		c.turnOver.Raise()
	}
}

// noteDeleted has the journal replaced if it has rows of a segment that are to leave the disk.
func (c *groupCommit) noteDeleted(name storefmt.Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil || !name.Segment {
		return
	}
	for a := range c.open.ends {
		if a.name == name {
			c.turnOver.Raise()
		}
	}
}

// keepJournal creates journals, replaces them and checkpoints them. No append waits for any of that.
func (s *store) keepJournal(ctx context.Context) {
	c := &s.commits
	var expired <-chan time.Time
	for stopping := false; !stopping; {
		wanted := true
		select {
		case <-c.turnOver:
		case <-expired:
			c.mu.Lock()
			wanted = c.open.appends >= worthwhileAppends*int(journalLife/time.Second)
			c.mu.Unlock()
		case <-ctx.Done():
			wanted, stopping = false, true
		}
		var next *generation
		if expired = nil; wanted && s.hasRoomForJournal() && s.failing() == nil {
			if w, err := journal.Create(s.FS); s.diskFailed("a journal", err) == nil {
				next, expired = &generation{Writer: w, lengths: journal.Lengths{}, ends: map[*appender]int64{}}, time.After(journalLife)
			}
		}
		if old := c.replace(next); old != nil {
			s.checkpoint(ctx, old)
		}
	}
}

func (c *groupCommit) replace(next *generation) (old *generation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-c.turnOver: // It was meant for the old one.
	default:
	}
	old, c.open = c.open, next
	return old
}

// checkpoint has each segment of a journal synced in its own file, with its own mark, and then removes the journal.
func (s *store) checkpoint(ctx context.Context, g *generation) {
	g.commits.Wait()
	g.Close()
	unsaved := map[storefmt.Name]bool{}
	for a, end := range g.ends {
		if !a.save(end) {
			unsaved[a.name] = true
		}
	}
	if len(unsaved) == 0 && s.diskFailed(g.ID, journal.Remove(s.FS, g.ID)) == nil {
		s.inventory.borrow(-g.bytes)
		return
	}
	s.replaying.Go(func() {
		s.keepReplaying(ctx, g.ID, unsaved)
		s.inventory.borrow(-g.bytes)
	})
}

// replayJournals comes before the node answers anything, and after it has learned its segments' own marks. If a replay fails, as on a
// full disk, the node starts all the same. The journal's mark then shows seals what the segments lack, until a later attempt succeeds.
func (s *store) replayJournals(ctx context.Context, entries []disk.Entry) {
	segments := map[storefmt.Name]bool{}
	for name := range s.marks {
		segments[name] = true
	}
	for _, e := range entries {
		if name, ok := segmentOf(e.Name); ok {
			segments[name] = true
		}
	}
	giveUp := time.Now().Add(startRetriesFor)
	for _, id := range journal.Find(entries) {
		all := maps.Clone(segments)
		err := s.replay(id, all)
		for tries := 1; err != nil && tries < startTries && time.Now().Before(giveUp); tries++ {
			err = s.replay(id, all)
		}
		if err != nil {
			s.Log.Warn("cannot replay a journal yet, so this node's copies of some logs are short", "file", id, "error", err)
			s.replaying.Go(func() { s.keepReplaying(ctx, id, all) })
		}
	}
}

func (s *store) keepReplaying(ctx context.Context, id journal.ID, wanted map[storefmt.Name]bool) {
	for backoff.Sleep(ctx, replayEvery) == nil && s.replay(id, wanted) != nil {
		_ = s.removeLeftOverMarks(ctx) // Nobody has a node delete a segment whose file it lacks.
	}
}

// replay copies what a journal has of some segments, which have no appender, to their own files and marks. It then removes the journal.
// Records that cannot be read are lost, which the marks show. But the journal is kept while it may be all that has a segment's bytes.
// The segments that no longer need it are taken out of wanted.
func (s *store) replay(id journal.ID, wanted map[storefmt.Name]bool) error {
	maps.DeleteFunc(wanted, func(name storefmt.Name, _ bool) bool { return !s.learnLength(name, 0) })
	lengths, markUnread := journal.ReadMark(s.FS, id)
	records, unread := journal.ReadRecords(s.FS, id)
	unmarked := len(lengths) == 0
	for name := range records {
		lengths[name] += 0 // The mark may be damaged.
	}
	var failure error
	if unread = errors.Join(unread, markUnread); len(lengths) == 0 && len(wanted) > 0 {
		failure = unread
	}
	for name, bytes := range lengths {
		if !wanted[name] || !s.learnLength(name, bytes) {
			continue
		}
		if err := cmp.Or(s.restore(name, records[name], bytes), unread); err != nil {
			failure = err
		} else {
			delete(wanted, name)
		}
	}
	if s.setOpaque(id, failure != nil && unmarked); failure != nil {
		return failure
	}
	if err := s.FS.SyncNames(); err != nil { // A mark may be new.
		return s.diskFailed(id, err)
	}
	return s.diskFailed(id, journal.Remove(s.FS, id))
}

// setOpaque notes whether a journal is neither replayed nor marked. Any copy from an earlier run may then lack acknowledged bytes.
func (s *store) setOpaque(id journal.ID, opaque bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.opaque, id); opaque {
		s.opaque[id] = true
	}
}

// learnLength adds to what is known of a segment's mark. It reports false if the segment has been deleted.
func (s *store) learnLength(name storefmt.Name, bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, hasMark := s.marks[name]
	if !hasMark && !s.inventory.has(name) {
		return false
	}
	s.marks[name] = marked{max(m.bytes, bytes), m.final}
	return true
}

// restore only ever writes the bytes that belong at an offset, as a mend does. So journals may be replayed in any order, and again.
// A segment whose file is lost stays so, since a seal takes that for a sign. Its records are still needed, since the file may be put back.
func (s *store) restore(name storefmt.Name, records []journal.Record, bytes int64) error {
	out := patcher{folder: s.FS, name: name.String()}
	defer func() {
		if out.file != nil {
			s.restock(name, out.file, false)
			_ = out.file.Close()
		}
	}()
	var missing error
	if !s.inventory.has(name) && len(records) > 0 {
		records, missing = nil, fmt.Errorf("it has records of %v, which is missing", name)
	}
	for _, r := range records {
		if err := out.patch(r.Data, r.Offset); err != nil {
			return s.diskFailed(name, err)
		}
	}
	if err := s.diskFailed(name, out.flush(), out.sync()); err != nil {
		return err
	}
	return cmp.Or(s.diskFailed(name, raiseMark(s.FS, name, bytes)), missing)
}
