// Package admission decides whether a tablet group has the memory and the disk space for a write, and
// when its memtables must be flushed to make some.
package admission

import (
	"sync/atomic"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/storage/wal"
)

// maxInFlightBytes bounds the writes that have been decoded but not answered. The last to come may go beyond it, so a large one has as good a chance as any.
const maxInFlightBytes = 64 << 20

// Config describes the tablet group.
type Config struct {
	Server    string // Its server's name, for errors.
	Log       *wal.Writer
	Memtables *memtable.Budget
	// BucketFails reports whether flushes need a bucket that is failing.
	BucketFails func() bool
	// Hidden, unless it is nil, reports whether a table holds a change stream.
	Hidden func(ids.Table) bool

	MemtableBytes int64 // Writes are refused while the memtables hold more: see Charge.
	LogBytes      int64 // The most that a recovery should have to replay.
	System        bool  // It is the catalog's, and may use the last room on the storage nodes.
}

// Controller is safe for concurrent use.
type Controller struct {
	cfg Config

	inFlight      atomic.Int64 // Bytes of writes between decoding and answering.
	claimedDisk   atomic.Int64 // The same, of those that came while the storage nodes were short of room.
	refusedDisk   atomic.Int64 // The size of a write that must wait until unflushed cells have left it room there.
	memtableLimit atomic.Int64 // MemtableBytes, or less while the process is short of memory.
	flushDue      notify.Signal
}

// New returns a controller that has admitted nothing.
func New(cfg Config) *Controller {
	c := &Controller{cfg: cfg, flushDue: notify.NewSignal()}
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

// Admit refuses a write for which there is no memory or disk.
func (c *Controller) Admit(table ids.Table, size int) (release func(), _ error) {
	bytes := int64(size)
	claimed, err := c.claimDisk(table, bytes)
	if err != nil {
		return nil, err
	}
	release = func() {
		c.inFlight.Add(-bytes)
		c.releaseDisk(claimed)
	}
	if c.inFlight.Add(bytes)-bytes < maxInFlightBytes && c.charged() <= c.memtableLimit.Load() {
		return release, nil
	}
	release()
	c.Applied()
	// Clients try again by themselves. One slow flush is a stall like any other, and no reason to make every caller handle a refusal.
	advice := "slow down, or add servers"
	if c.cfg.BucketFails() {
		advice = "the cluster's bucket is failing, and tern status says how"
	}
	return nil, admit.Refusal(errs.OfServer, 0, c.cfg.Server+" is taking writes faster than it can store them: "+advice)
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
	if bytes < c.memtableLimit.Swap(bytes) {
		c.flushDue.Raise()
	}
}
