// Package admission decides whether a tablet group has the memory and the disk space for a write, and
// when its memtables must be flushed to make some.
package admission

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/storage/wal"
)

const (
	// MaxDelay is how long a write is kept waiting before it is refused instead.
	MaxDelay = 400 * time.Millisecond
	// maxInFlightBytes bounds the writes that have been decoded but not answered.
	// A larger write goes alone.
	maxInFlightBytes = 64 << 20
	// maxDelayedBytes keeps throttled writes from filling the room that all share.
	maxDelayedBytes = maxInFlightBytes / 2
)

// Config describes the tablet group.
type Config struct {
	Server    string // Its server's name, for errors.
	Log       *wal.Writer
	Memtables *memtable.Budget
	// BucketFails reports whether flushes need a bucket that is failing.
	BucketFails func() bool

	MemtableBytes int64 // Writes wait while the memtables hold more: see Charge.
	LogBytes      int64 // The most that a recovery should have to replay.
	System        bool  // It is the catalog's, and may use the last room on the storage nodes.
}

// Controller is safe for concurrent use.
type Controller struct {
	cfg Config

	inFlight      *semaphore.Weighted // Bytes of writes between decoding and answering.
	claimedDisk   atomic.Int64        // The same, of those that came while the storage nodes were short of room.
	refusedDisk   atomic.Int64        // The size of a write that must wait until unflushed cells have left it room there.
	delayed       atomic.Int64        // Bytes of the writes that are in Delay.
	memtableLimit atomic.Int64        // MemtableBytes, or less while the process is short of memory.
	flushDue      notify.Signal
	roomMade      notify.Broadcast
}

// New returns a controller that has admitted nothing.
func New(cfg Config) *Controller {
	c := &Controller{cfg: cfg, inFlight: semaphore.NewWeighted(maxInFlightBytes), flushDue: notify.NewSignal()}
	c.memtableLimit.Store(cfg.MemtableBytes)
	return c
}

// FlushDue is raised when NeedsFlush may have become true.
func (c *Controller) FlushDue() <-chan struct{} { return c.flushDue }

// NeedsFlush reports whether memtables of some size leave writes too little memory or disk space.
func (c *Controller) NeedsFlush(s memtable.Size) bool {
	return c.Charge(s) > c.FlushAbove() || c.shortOfDisk(s)
}

// Applied follows each write to the memtables.
func (c *Controller) Applied() {
	if c.charged() > c.FlushAbove() {
		c.flushDue.Raise()
	}
}

// Freed follows whatever may have shrunk the memtables, such as a flush.
func (c *Controller) Freed() { c.roomMade.Raise() }

// Admit waits, no longer than it is told to, until there is memory for a write. It refuses the write if there is no disk.
func (c *Controller) Admit(ctx context.Context, size int, longest time.Duration) (release func(), _ error) {
	claimed, err := c.claimDisk(int64(size))
	if err != nil {
		return nil, err
	}
	weight := min(int64(size), maxInFlightBytes)
	release = func() {
		c.inFlight.Release(weight)
		c.releaseDisk(claimed)
	}
	if c.hasRoom() && c.inFlight.TryAcquire(weight) {
		return release, nil
	}
	trace := slowlog.Of(ctx)
	trace.Spent("queue")
	defer trace.Spent("memory")
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	if c.awaitRoom(ctx) != nil || c.inFlight.Acquire(ctx, weight) != nil {
		c.releaseDisk(claimed)
		// With no delay named, clients try again by themselves. One slow flush is a
		// stall like any other, and no reason to make every caller handle a refusal.
		advice := "slow down, or add servers"
		if c.cfg.BucketFails() {
			advice = "the cluster's bucket is failing, and tern status says how"
		}
		return nil, errs.New(errs.Busy, "%s is taking writes faster than it can store them: %s", c.cfg.Server, advice)
	}
	return release, nil
}

func (c *Controller) hasRoom() bool { return c.charged() <= c.memtableLimit.Load() }

func (c *Controller) awaitRoom(ctx context.Context) error {
	for !c.hasRoom() {
		made := c.roomMade.Next()
		if c.hasRoom() {
			break
		}
		c.flushDue.Raise()
		select {
		case <-made:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// writtenPerLogByte bounds the memtables by what was written to them, as a multiple of LogBytes.
// The time of a recovery follows the cells that it replays, and cells that compress well
// would otherwise fit by the hundreds of millions into both the log and the memory.
const writtenPerLogByte = 4

// Charge returns what memtables of some size count for against MemtableBytes: their
// memory, or else their share of the limit on what was written, if that is larger.
func (c *Controller) Charge(s memtable.Size) int64 {
	scale := max(float64(writtenPerLogByte)*float64(c.cfg.LogBytes)/float64(c.cfg.MemtableBytes), 1)
	return max(s.Memory, int64(float64(s.Written)/scale))
}

// charged returns the charge for all the group's memtables.
func (c *Controller) charged() int64 { return c.Charge(c.cfg.Memtables.Size()) }

// FlushAbove leaves writers room for the time that a flush takes.
func (c *Controller) FlushAbove() int64 { return c.memtableLimit.Load() * 3 / 4 }

// LimitMemtables puts a limit of at most MemtableBytes in the place of that.
func (c *Controller) LimitMemtables(bytes int64) {
	switch old := c.memtableLimit.Swap(bytes); {
	case bytes > old:
		c.roomMade.Raise()
	case bytes < old:
		c.flushDue.Raise()
	}
}

// Timeout is how long a throttle may keep a write waiting. Were it always the same,
// writers would fall into step with the throttle, and the same ones always lose.
func (c *Controller) Timeout() time.Duration {
	if c.delayed.Load() > maxDelayedBytes {
		return 0
	}
	return MaxDelay/4 + rand.N(MaxDelay*3/4)
}

// Delay keeps an admitted write of some size waiting for a throttle, or until ctx ends.
func (c *Controller) Delay(ctx context.Context, size int, wait time.Duration) {
	c.delayed.Add(int64(size))
	_ = backoff.Sleep(ctx, wait)
	c.delayed.Add(-int64(size))
	slowlog.Of(ctx).Spent("throttle")
}
