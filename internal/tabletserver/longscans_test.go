package tabletserver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type madeUpScan struct {
	bytes, freedSince int64
	stalled           bool
	evicted           chan struct{}
}

func (s *madeUpScan) OutdatedMemory() (bytes, freedBefore, freedNow int64) {
	return s.bytes, -s.freedSince, 0
}

func (s *madeUpScan) Stalled() bool { return s.stalled }
func (s *madeUpScan) Evict()        { close(s.evicted) }

// B1123
func TestBugStalledScansKeepFlushedMemtables(t *testing.T) {
	const limit = maxOutdatedBytes
	for name, c := range map[string]struct {
		scans   []madeUpScan // Oldest first.
		evicted []int
	}{
		"the newest go until the rest fit": {[]madeUpScan{{limit / 2, 5 * limit, true, nil}, {limit / 2, 4 * limit, true, nil},
			{limit / 2, 3 * limit, true, nil}, {limit / 2, 2 * limit, true, nil}}, []int{2, 3}},
		"the oldest stays, however large": {[]madeUpScan{{9 * limit, 9 * limit, true, nil}, {1, 2 * limit, true, nil}}, []int{1}},
		"one that is read stays":          {[]madeUpScan{{limit, 4 * limit, true, nil}, {limit, 3 * limit, true, nil}, {limit, 2 * limit, false, nil}}, []int{1}},
		"little has been freed":           {[]madeUpScan{{limit, limit, true, nil}, {limit, limit, true, nil}}, nil},
		"two share their memory":          {[]madeUpScan{{limit, 3 * limit, true, nil}, {limit, 3 * limit, true, nil}, {1, 2 * limit, true, nil}}, []int{2}},
		"one holds nothing":               {[]madeUpScan{{2 * limit, 3 * limit, true, nil}, {0, 2 * limit, true, nil}}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			var scans longScans
			var watched []*longScan
			for i := range c.scans {
				c.scans[i].evicted = make(chan struct{})
				watched = append(watched, scans.watch(&longScan{&c.scans[i], &c.scans[i], "tablet"}))
			}
			time.Sleep(sweepScansEvery * 3 / 2)
			var evicted []int
			for i, scan := range watched {
				scans.forget(scan)
				select {
				case <-c.scans[i].evicted:
					evicted = append(evicted, i)
				default:
				}
			}
			if time.Sleep(sweepScansEvery); !slices.Equal(evicted, c.evicted) {
				t.Errorf("%s: %v are cut off, and not %v", name, evicted, c.evicted)
			}
		})
	}
}
