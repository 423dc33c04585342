package tabletserver

import (
	"slices"
	"sync"
	"time"
)

// A scan keeps its snapshot while it waits for its caller, and so the memory that its memtables had. Once they have been packed
// or flushed, no budget counts that. So scans that have stalled are cut off when there is too much. Their callers go on from where they were.

const (
	// maxOutdatedBytes bounds such memory twice: for the scans since which the memtables have given up no more than this, and for the others.
	maxOutdatedBytes = 128 << 20
	// sweepScansEvery is soon after a caller counts as stalled.
	sweepScansEvery = 250 * time.Millisecond
)

// longScan is an answer that has more than one chunk.
type longScan struct {
	snapshot interface {
		OutdatedMemory() (bytes, freedBefore, freedNow int64)
	}
	caller interface {
		Stalled() bool
		Evict()
	}
	tablet string // Tells it from the server's others.
}

// longScans has a timer only while it has scans. The zero value is ready.
type longScans struct {
	mu       sync.Mutex  // Guards the fields below, and keeps the snapshots open.
	open     []*longScan // Oldest first.
	sweeping bool
}

// watch returns the scan, which must be forgotten before its snapshot is closed.
func (l *longScans) watch(scan *longScan) *longScan {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open = append(l.open, scan)
	if !l.sweeping {
		l.sweeping = true
		time.AfterFunc(sweepScansEvery, l.sweep)
	}
	return scan
}

// forget does nothing with nil.
func (l *longScans) forget(scan *longScan) {
	if scan != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.open = slices.DeleteFunc(l.open, func(other *longScan) bool { return other == scan })
	}
}

// sweep cuts off the newest first, and never the oldest. So however wide its row and slow its caller, each scan ends in its turn.
func (l *longScans) sweep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sweeping = len(l.open) > 0; l.sweeping {
		time.AfterFunc(sweepScansEvery, l.sweep)
	}
	holders := l.holders()
	var total int64
	for _, h := range holders {
		total += h.bytes
	}
	for i := len(holders) - 1; i > 0 && total > maxOutdatedBytes; i-- {
		if h := holders[i]; h.evictStalled() {
			total -= h.bytes
		}
	}
}

// holder is the scans of one tablet between whose snapshots nothing was freed. They hold the same memory.
type holder struct {
	scans []*longScan
	bytes int64
}

// holders returns those that count against the limit, oldest first. It needs l.mu.
func (l *longScans) holders() (holders []holder) {
	type identity struct {
		tablet      string
		freedBefore int64
	}
	indexOf := map[identity]int{}
	for _, scan := range l.open {
		bytes, freedBefore, freedNow := scan.snapshot.OutdatedMemory()
		if bytes == 0 || freedNow-freedBefore <= maxOutdatedBytes {
			continue
		}
		id := identity{scan.tablet, freedBefore}
		i, found := indexOf[id]
		if !found {
			i, holders = len(holders), append(holders, holder{})
			indexOf[id] = i
		}
		holders[i] = holder{append(holders[i].scans, scan), max(holders[i].bytes, bytes)}
	}
	return holders
}

// evictStalled reports whether that was all of them.
func (h holder) evictStalled() (all bool) {
	all = true
	for _, scan := range h.scans {
		if scan.caller.Stalled() {
			scan.caller.Evict()
		} else {
			all = false
		}
	}
	return all
}
