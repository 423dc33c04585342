package tabletserver

import (
	"cmp"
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
		OutdatedMemory() (bytes, freedSince int64)
	}
	caller interface {
		Stalled() bool
		Evict()
	}
}

// longScans has a timer only while it has scans. The zero value is ready.
type longScans struct {
	mu       sync.Mutex // Guards the fields below, and keeps the snapshots open.
	open     map[*longScan]bool
	sweeping bool
}

// watch returns the scan, which must be forgotten before its snapshot is closed.
func (l *longScans) watch(scan *longScan) *longScan {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == nil {
		l.open = map[*longScan]bool{}
	}
	l.open[scan] = true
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
		delete(l.open, scan)
	}
}

// sweep cuts off the newest first, and never the oldest. So however wide its row and slow its caller, each scan ends in its turn.
func (l *longScans) sweep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sweeping = len(l.open) > 0; l.sweeping {
		time.AfterFunc(sweepScansEvery, l.sweep)
	}
	type holder struct {
		*longScan
		bytes, freedSince int64
	}
	var holders []holder
	var total int64
	for scan := range l.open {
		if bytes, freedSince := scan.snapshot.OutdatedMemory(); bytes > 0 && freedSince > maxOutdatedBytes {
			holders, total = append(holders, holder{scan, bytes, freedSince}), total+bytes
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(a.freedSince, b.freedSince) })
	for ; len(holders) > 1 && total > maxOutdatedBytes; holders = holders[1:] {
		if h := holders[0]; h.caller.Stalled() {
			h.caller.Evict()
			total -= h.bytes
		}
	}
}
