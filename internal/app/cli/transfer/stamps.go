package transfer

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/schema"
)

var errTooOld = errors.New("the cells that have no timestamp of their own would have expired when they are written")

// stamp is the timestamp that a stream's cells were given, from the end of the stamp before it.
type stamp struct {
	Bytes     int64          `json:"bytes"` // Where it ends.
	Timestamp tern.Timestamp `json:"timestamp"`
}

func (im *Import) stampsAsItReads() bool { return im.Stream && im.Timestamp == tern.ServerTime }

// stampsBeyond returns the stamps of the text after so many bytes.
func stampsBeyond(stamps []stamp, bytes int64) []stamp {
	for len(stamps) > 0 && stamps[0].Bytes <= bytes {
		stamps = stamps[1:]
	}
	return stamps
}

// stamper chooses the timestamps of a stream's chunks.
type stamper struct {
	families schema.Families
	earlier  []stamp        // Of lines that an earlier run may have written.
	last     tern.Timestamp // So that a later line is never older, though the clock is set back.
	rose     time.Time      // When last did.
}

func (s *stamper) earlierAt(bytes int64) (_ stamp, found bool) {
	s.earlier = stampsBeyond(s.earlier, bytes)
	if len(s.earlier) == 0 {
		return stamp{}, false
	}
	return s.earlier[0], true
}

// next returns the timestamp of a chunk that begins after so many bytes. That of an earlier run is used
// again, so that its cells get no second version, unless it has expired.
func (s *stamper) next(bytes int64, now tern.Timestamp) tern.Timestamp {
	chosen := now - now%1000 // As Bigtable's clients expect.
	old, found := s.earlierAt(bytes)
	expires := func(f schema.Family) bool { return f.Rule.Expired(0, int64(old.Timestamp), int64(now)) }
	if found && !slices.ContainsFunc(s.families, expires) {
		chosen = old.Timestamp
	} else if chosen < s.last && time.Since(s.rose) > maxStandstill {
		chosen = s.last + 1000
	}
	if chosen > s.last {
		s.last, s.rose = chosen, time.Now()
	}
	return s.last
}

// maxStandstill is how long one stamp is used after the clock has been set back. It bounds what versions holds.
const maxStandstill = 10 * time.Millisecond

// versions keeps apart the lines of a stream that are for one cell and have one stamp, as those do that have waited in a
// pipe. Each is a microsecond later than the one before. That depends on the stamps alone, and not on where chunks end.
type versions struct {
	latest  map[uint64]tern.Timestamp // By unstamped.column.
	highest tern.Timestamp            // Of those.
	// resumable is the latest point from which a run can go on without latest.
	resumable checkpoint
}

// toSave returns the furthest point up to now from which a run would write the same versions, with its stamps.
func (v *versions) toSave(now checkpoint, stamps []stamp) checkpoint {
	if len(v.latest) > 0 {
		now = v.resumable
	}
	now.Stamps = stampsBeyond(stamps, now.Bytes)
	return now
}

// toSaveAtEnd is toSave when the input has broken off. The next line gets a new stamp, unless an earlier run has gone further.
func (v *versions) toSaveAtEnd(now checkpoint, stamps []stamp) checkpoint {
	if next := stampsBeyond(stamps, now.Bytes); len(next) == 0 || next[0].Timestamp > v.highest {
		clear(v.latest)
	}
	return v.toSave(now, stamps)
}

// separate takes the entries of the chunk that begins at a point.
func (v *versions) separate(e *entries, begins checkpoint) {
	if e.timestamp > v.highest {
		clear(v.latest)
	}
	if len(v.latest) == 0 {
		v.resumable = begins
	}
	if v.latest == nil {
		v.latest = map[uint64]tern.Timestamp{}
	}
	for _, u := range e.unstamped {
		ts := e.timestamp
		if latest, found := v.latest[u.column]; found && latest >= ts {
			ts = latest + 1
			u.appendTo(e.mutations[:u.at], ts) // In place.
		}
		v.latest[u.column], v.highest = ts, max(v.highest, ts)
	}
}

// unsavedStamps has the stamps of the last chunks that were read. They are saved together, since each save waits for a sync.
type unsavedStamps struct {
	mu     sync.Mutex
	stamps []stamp
}

func (u *unsavedStamps) add(s stamp) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.stamps = append(u.stamps, s)
}

// take returns the stamps to save before a chunk is written. It must be given the chunks in order.
func (u *unsavedStamps) take(c *chunk) (taken []stamp) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.stamped && len(u.stamps) > 0 && u.stamps[0].Bytes <= c.bytes {
		taken, u.stamps = u.stamps, nil
	}
	u.stamps = stampsBeyond(u.stamps, c.bytes)
	return taken
}

// saveStamps adds timestamps to the progress file, before any cell is written with them.
func (im *Import) saveStamps(saved *checkpoint, stamps []stamp) error {
	if len(stamps) == 0 || im.ProgressFile == "" {
		return nil
	}
	all := slices.Clone(saved.Stamps)
	for _, next := range stamps {
		at, found := slices.BinarySearchFunc(all, next.Bytes, func(s stamp, bytes int64) int { return cmp.Compare(s.Bytes, bytes) })
		if found {
			all[at] = next
		} else if at == len(all) || all[at].Timestamp != next.Timestamp {
			all = slices.Insert(all, at, next)
		}
	}
	if slices.Equal(all, saved.Stamps) {
		return nil
	}
	saved.Stamps = all
	return im.save(*saved)
}
