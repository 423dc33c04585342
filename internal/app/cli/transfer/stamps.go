package transfer

import (
	"cmp"
	"errors"
	"slices"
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

// maxVersionedRows bounds what versions holds for a named input, at about 50 MB.
const maxVersionedRows = 1 << 20

// versions keeps apart the lines that are for one cell and would have one stamp, as those of a file do, and those that have waited in
// a pipe. Each is a microsecond later than the one before. That depends on the text and the stamps alone, and not on where chunks end.
type versions struct {
	latest  map[uint64]version // By a hash of the row.
	highest tern.Timestamp     // Of those.
	floor   tern.Timestamp     // Of a named input: later than any row that has been forgotten.
	// resumable is the latest point from which a stream can go on without latest. A named input is always gone through again.
	resumable checkpoint
	stream    bool
}

// version is the latest timestamp that the lines of a row have been given.
type version struct {
	timestamp tern.Timestamp
	columns   uint64 // A bit for each column that has a cell at it. Two that share a bit only cost a microsecond.
}

// toSave returns the furthest point up to now from which a run would write the same versions, with its timestamps.
func (v *versions) toSave(now, saved checkpoint) checkpoint {
	if v.stream && len(v.latest) > 0 {
		now = v.resumable
	}
	return now.withTimestampsOf(saved)
}

// withTimestampsOf gives a point the timestamps that have been saved for the lines after it.
func (c *checkpoint) withTimestampsOf(saved checkpoint) checkpoint {
	point := *c
	point.Stamps, point.Reserved = stampsBeyond(saved.Stamps, c.Bytes), saved.Reserved
	point.Written.Reserved, point.Written.Earliest = saved.Written.Reserved, saved.Written.Earliest
	return point
}

// toSaveAtEnd is toSave when the input has broken off. The next line gets a new stamp, unless an earlier run has gone further.
func (v *versions) toSaveAtEnd(now, saved checkpoint) checkpoint {
	if next := stampsBeyond(saved.Stamps, now.Bytes); len(next) == 0 || next[0].Timestamp > v.highest {
		clear(v.latest)
	}
	return v.toSave(now, saved)
}

// separateAll takes the entries of the chunk that begins at a point, and that an earlier run may have dealt with.
func (v *versions) separateAll(e *entries, at checkpoint, dealtWith bool) {
	if v.stream && dealtWith {
		return
	}
	if v.stream && e.timestamp > v.highest {
		clear(v.latest)
	}
	if len(v.latest) == 0 {
		v.resumable = at
	}
	for l := range e.good {
		v.separate(e, l)
	}
}

// separate gives one timestamp to the cells of a line that have none.
func (v *versions) separate(e *entries, l *line) {
	if len(l.unstamped) == 0 {
		return
	}
	if !v.stream && len(v.latest) == maxVersionedRows {
		clear(v.latest)
		v.floor = v.highest - v.highest%1000 + 1000
	}
	var columns uint64
	for i := range l.unstamped {
		columns |= 1 << (l.unstamped[i].column % 64)
	}
	next := version{max(e.timestamp, v.floor), columns}
	if last, found := v.latest[l.row]; found && last.timestamp >= next.timestamp {
		if next.timestamp = last.timestamp; last.columns&columns != 0 {
			next.timestamp++
		} else {
			next.columns |= last.columns
		}
	}
	v.latest[l.row], v.highest = next, max(v.highest, next.timestamp)
	l.chosen = next.timestamp
}

// addStamps reports whether any was new.
func (c *checkpoint) addStamps(stamps []stamp) bool {
	all := slices.Clone(c.Stamps)
	for _, next := range stamps {
		at, found := slices.BinarySearchFunc(all, next.Bytes, func(s stamp, bytes int64) int { return cmp.Compare(s.Bytes, bytes) })
		if found {
			all[at] = next
		} else if at == len(all) || all[at].Timestamp != next.Timestamp {
			all = slices.Insert(all, at, next)
		}
	}
	changed := !slices.Equal(all, c.Stamps)
	c.Stamps = all
	return changed
}
