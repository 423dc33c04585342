package tuning

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// The first touch of a huge page takes up to 10 ms in a virtual machine, and a wide batch waits for whichever of its servers
// has just made one. So a heap that grows has its next pages touched beforehand, by a goroutine that no request waits for.
const (
	hugePageBytes = 2 << 20
	// The lead is twice the last growth, within these bounds. Go does not count that memory.
	minLeadBytes, maxLeadBytes = 4 * hugePageBytes, 32 << 20
	// The heap is looked at every prefaultEvery while it grows fast, and otherwise every paceEvery.
	prefaultEvery = 250 * time.Millisecond
)

// addresses is a range of the heap's.
type addresses struct{ from, to uintptr }

// ahead returns the pages that a heap will touch next, whose size has just changed. It fills its lowest addresses first.
func (heap addresses) ahead(before, now uint64) addresses {
	if now <= before {
		return addresses{}
	}
	top := heap.from + uintptr(now)
	lead := uintptr(min(max(2*(now-before), minLeadBytes), maxLeadBytes))
	return addresses{(top + hugePageBytes - 1) &^ (hugePageBytes - 1), min(top+lead, heap.to)}
}

// heapBytes returns the memory that the heap has taken, and not given back.
func heapBytes() (bytes uint64) {
	const class = "/memory/classes/heap/"
	samples := []metrics.Sample{{Name: class + "objects:bytes"}, {Name: class + "unused:bytes"}, {Name: class + "free:bytes"}, {Name: class + "stacks:bytes"}}
	metrics.Read(samples)
	for _, s := range samples {
		bytes += s.Value.Uint64()
	}
	return bytes
}

// prefault keeps ahead of a heap that has so many bytes below some addresses, for as long as the process lives.
func prefault(heap addresses, below uint64) {
	for before := uint64(0); ; {
		now := max(heapBytes(), below) - below
		next, pause := heap.ahead(before, now), paceEvery
		for page := next.from; page < next.to; page += hugePageBytes {
			// It changes no byte. Linux before 5.14 refuses it.
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, page, min(hugePageBytes, heap.to-page), unix.MADV_POPULATE_WRITE); errno == unix.EINVAL {
				return
			}
		}
		if now > before+hugePageBytes/2 {
			pause = prefaultEvery
		}
		before = now
		time.Sleep(pause)
	}
}
