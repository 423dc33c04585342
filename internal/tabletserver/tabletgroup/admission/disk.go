package admission

import (
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/memtable"
)

// claimDisk refuses a write that the storage nodes have no room for, since the log cannot
// take it back. While room is ample it claims no bytes, and touches no shared counter.
func (c *Controller) claimDisk(table ids.Table, size int64) (claimed int64, _ error) {
	room, outOfRoom := c.cfg.Log.MaxWrite(), c.cfg.Log.OutOfRoom()
	if outOfRoom && c.cfg.Hidden != nil && c.cfg.Hidden(table) { // Logs are held until a stream has their changes, so to refuse those could keep the disks full.
		room = c.cfg.Log.Spare()
		outOfRoom = room == 0
	}
	var full *errs.Error
	switch {
	case c.cfg.System:
		return 0, nil
	case outOfRoom:
		full = errs.New(errs.Busy, "the cluster's storage nodes are full: drop tables or rows, or add storage nodes")
	case room == 0:
		return 0, nil
	case size > room:
		full = errs.New(errs.Busy,
			"the cluster's storage nodes have room for a write of about %d bytes, not %d: drop tables or rows, or add storage nodes", room, size)
	case c.needsDisk(size, c.claimedDisk.Add(size)) > room:
		c.releaseDisk(size)
		c.refusedDisk.Store(size)
		c.flushDue.Raise()
		return 0, errs.New(errs.Busy, "the storage nodes are nearly full, and %s must store other writes first", c.cfg.Server)
	default:
		return size, nil
	}
	full.RetryAfter, full.Tell = time.Second, true
	return 0, full
}

// needsDisk returns the room that writes in flight and memtables need. A write that meets a roll of the log is stored twice.
func (c *Controller) needsDisk(size, claimed int64) int64 {
	if claimed > size || c.cfg.Log.MayRoll() {
		claimed += size
	}
	return claimed + unflushedFileBytes(c.cfg.Memtables.Size())
}

// unflushedFileBytes bounds the files that memtables will make. Their log is no such bound: it has each
// client's batch compressed as a whole, and a file compresses each block alone.
func unflushedFileBytes(s memtable.Size) int64 { return min(s.Memory, s.Written) }

// shortOfDisk reports whether memtables of some size take half the room that the storage nodes have
// for writes, or the room that a refused write needs.
func (c *Controller) shortOfDisk(s memtable.Size) bool {
	room, unflushed, refused := c.cfg.Log.MaxWrite(), unflushedFileBytes(s), c.refusedDisk.Load()
	if refused > 0 && c.cfg.Log.OutOfRoom() { // It was a stream's.
		room = c.cfg.Log.Spare()
	}
	if refused > room || refused+unflushed <= room {
		c.refusedDisk.CompareAndSwap(refused, 0)
		refused = 0
	}
	return !c.cfg.System && room > 0 && (unflushed > room/2 || refused > 0)
}

func (c *Controller) releaseDisk(claimed int64) {
	if claimed != 0 {
		c.claimedDisk.Add(-claimed)
	}
}
