package tablet

import (
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/model/schema"
)

// clock is a tablet's horizon. It follows the cluster's, but waits for prepared
// writes: such a write deletes what had expired at one horizon and then lowers
// the ranks of the rest, so a reader who went further ahead in the meantime
// could see a cell expire and come back.
//
// Each write pins the cluster's horizon and not the tablet's, so that a stream
// of overlapping writes cannot hold the clock still.
type clock struct {
	env *Env

	mu   sync.Mutex
	last int64   // The furthest that anyone has been told. It goes back only with the cluster's.
	pins []int64 // Ascending. Invariant: none is below last.
	// ages has every age limit since the tablet was opened: the children of a split change their rules one by one.
	ages []time.Duration
}

// addAges takes note of the families' age limits.
func (c *clock) addAges(families schema.Families) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ages = families.AppendAges(c.ages)
}

func (c *clock) cluster() int64 {
	if c.env.WatermarkFor != nil {
		return c.env.WatermarkFor(c.ages)
	}
	return c.env.horizon()
}

// overdue is Env.OverdueFor for this tablet.
func (c *clock) overdue() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.ages) == 0 {
		return 0
	}
	return c.env.OverdueFor(c.ages)
}

// advance returns the horizon.
func (c *clock) advance() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = c.limit()
	return c.last
}

// peek returns the last result of advance, and what the next would be.
func (c *clock) peek() (last, next int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next = c.limit()
	return c.last, next
}

func (c *clock) limit() int64 {
	h := c.follow()
	if len(c.pins) > 0 {
		return min(h, c.pins[0])
	}
	return h
}

// follow returns the cluster's horizon, and goes back with it if it has been set back.
func (c *clock) follow() int64 {
	h := c.cluster()
	c.last = min(c.last, h)
	return h
}

// pin returns a horizon that the clock will not pass until it is unpinned.
func (c *clock) pin() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.follow()
	i, _ := slices.BinarySearch(c.pins, h)
	c.pins = slices.Insert(c.pins, i, h)
	return h
}

func (c *clock) unpin(h int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, _ := slices.BinarySearch(c.pins, h)
	c.pins = slices.Delete(c.pins, i, i+1)
}
