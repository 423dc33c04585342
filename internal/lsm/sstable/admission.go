package sstable

import (
	"hash/maphash"
	"sync/atomic"
)

// admission decides whether a block that a scan has fetched is worth adding to the cache. It is
// the doorkeeper of TinyLFU, and is safe for concurrent use.
//
// While the cache has room, every block is. After that, only one that was also fetched a short while
// ago. The cache would soon evict the others unread, and by then each has cost an allocation and a
// copy. On a server with far more data than cache, that was a quarter of all the garbage.
type admission struct {
	room atomic.Int64 // Falls with every piece that is added. Only eviction removes any.
	seed maphash.Seed
	// recent has a hash of each block that was lately refused, until another takes its slot.
	recent []atomic.Uint32
}

// bytesPerSlot is a little under the size of a usual block. So admission remembers about as
// many blocks as the cache holds.
const bytesPerSlot = 4 << 10

func newAdmission(cacheBytes int64) *admission {
	const minSlots, maxSlots = 256, 1 << 22
	a := &admission{seed: maphash.MakeSeed(), recent: make([]atomic.Uint32, min(max(cacheBytes/bytesPerSlot, minSlots), maxSlots))}
	a.room.Store(cacheBytes)
	return a
}

// added is told the weight of every piece that goes into the cache.
func (a *admission) added(bytes int64) {
	if a.room.Load() > 0 {
		a.room.Add(-bytes)
	}
}

func (a *admission) admits(key pieceKey) bool {
	if a.room.Load() > 0 {
		return true
	}
	hash := maphash.Comparable(a.seed, key)
	slot := &a.recent[uint32(hash)%uint32(len(a.recent))]
	mark := uint32(hash >> 32)
	return slot.Swap(mark) == mark
}
