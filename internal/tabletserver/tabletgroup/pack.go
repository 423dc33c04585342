package tabletgroup

import "github.com/terntables/tern/internal/lsm/memtable"

// writtenPerLogByte bounds the memtables by what was written to them, as a multiple of LogBytes.
// The time of a recovery follows the cells that it replays, and cells that compress well
// would otherwise fit by the hundreds of millions into both the log and the memory.
const writtenPerLogByte = 4

// charge returns what memtables of some size count for against BufferBytes: their
// memory, or else their share of the limit on what was written, if that is larger.
func (l *Lane) charge(s memtable.Size) int64 {
	scale := max(float64(writtenPerLogByte)*float64(l.LogBytes)/float64(l.BufferBytes), 1)
	return max(s.Memory, int64(float64(s.Written)/scale))
}

// charged returns the charge for all the lane's memtables.
func (l *Lane) charged() int64 { return l.charge(l.Env.Memtables.Size()) }

// LimitMemtables puts a limit of at most BufferBytes in the place of that.
func (l *Lane) LimitMemtables(bytes int64) {
	switch old := l.memtableLimit.Swap(bytes); {
	case bytes > old:
		l.roomMade.Raise()
	case bytes < old:
		l.flushDue.Raise()
	}
}

// maxQueuedPacks is more tablets than a server usually has. One that finds the queue full asks again as it grows.
const maxQueuedPacks = 4096

// packSoon has a tablet's memtables packed in the background, unless that has been asked for already.
// If packing falls behind, the memtables grow until they are flushed.
func (l *Lane) packSoon(h *held) {
	if !h.packing.CompareAndSwap(false, true) {
		return
	}
	select {
	case l.packQueue <- h:
	default:
		h.packing.Store(false)
	}
}

func (l *Lane) packInBackground() {
	for {
		select {
		case h := <-l.packQueue:
			err := h.data.Pack(l.ctx, l.Log.Durable())
			h.packing.Store(false)
			if err != nil && l.ctx.Err() == nil {
				l.Logger.Error("a memtable could not be packed", "table", h.table, "keys", h.keys, "error", err)
			}
			l.roomMade.Raise()
		case <-l.ctx.Done():
			return
		}
	}
}
