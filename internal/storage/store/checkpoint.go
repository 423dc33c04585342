package store

import (
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/storage/journal"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// A node has a journal while it gets worthwhileAppends in a second. Fewer would not repay its creation and its checkpoint.
	worthwhileAppends = 16
	// A journal is replaced at journalBytes, which bounds a start's replay, or after journalLife, which keeps each checkpoint small.
	journalBytes = 64 << 20
	journalLife  = 10 * time.Second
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
	u := s.noteUnreplayed(&unreplayed{id: g.ID, segments: unsaved})
	s.replaying.Go(func() {
		s.keepReplaying(ctx, u)
		s.inventory.borrow(-g.bytes)
	})
}
