package wal

import (
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// The third copy has from leastCopyWait to longestCopyWait after the second, before witnesses are asked.
	leastCopyWait, longestCopyWait = 5 * time.Millisecond, 25 * time.Millisecond
	// A copy that has owed an answer for so many such waits is not waited for at all.
	lateAfterWaits = 4
	// The usual time follows about the last copySamples.
	copySamples = 32
)

// CopyTimes learns how long the first two copies of a record usually take. Where disks or networks are slow and uneven,
// a witness is no faster than a third copy, so asking one early would only add to the load.
// It is safe for concurrent use, and the zero value is ready.
type CopyTimes struct{ usual atomic.Int64 }

// Add takes the time of a first or second copy. One stall changes little.
func (c *CopyTimes) Add(took time.Duration) {
	c.usual.Add((int64(min(took, longestCopyWait)) - c.usual.Load()) / copySamples)
}

// ThirdCopyWait returns how long the third copy has after the second.
func (c *CopyTimes) ThirdCopyWait() time.Duration {
	excess := max(time.Duration(c.usual.Load())-leastCopyWait, 0)
	return min(leastCopyWait+2*excess, longestCopyWait)
}

// late needs Writer.mu.
func (r *replica) late(now time.Time) bool {
	return !r.appendOwed.IsZero() && now.Sub(r.appendOwed) >= lateAfterWaits*r.writer.copyTimes.ThirdCopyWait()
}

// timeAnswer is for an answer on the replica's own stream. One that a relay brings has also waited for the third copy. It needs Writer.mu.
func (r *replica) timeAnswer(synced int64) {
	sooner := 0
	for _, other := range r.link.replicas {
		if other.synced >= synced {
			sooner++
		}
	}
	if sooner < registry.Quorum && !r.appendOwed.IsZero() {
		r.writer.copyTimes.Add(time.Since(r.appendOwed))
	}
}

// commitTimer times one commit after another, from when its records are sent. Its methods need Writer.mu.
type commitTimer struct {
	through uint64    // The last position of the commit that is being timed.
	since   time.Time // Zero if there is none.
	took    atomic.Int64
}

func (c *commitTimer) began(through uint64, now time.Time) {
	if c.since.IsZero() && through > c.through {
		c.through, c.since = through, now
	}
}

func (c *commitTimer) ended(durable uint64) {
	if !c.since.IsZero() && durable >= c.through {
		c.took.Store(int64(time.Since(c.since)))
		c.since = time.Time{}
	}
}

// CommitTime returns how long the storage nodes took over a recent commit. A record may first have waited for the beat.
func (w *Writer) CommitTime() time.Duration { return time.Duration(w.commits.took.Load()) }
