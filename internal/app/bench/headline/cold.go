package headline

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/tabletserver"
)

const (
	// coldShare is the most of the stored data that all caches and memtables together may hold.
	coldShare = 0.25
	// leastReadingBytes is the randomness in a reading. No store can keep one in less.
	leastReadingBytes = 14
	evictEvery        = 50 * time.Millisecond
)

// coldSizes returns each server's block cache, and its limit on memtables. They must be
// chosen before there is any data, so they are shares of the least that a day can take.
// Memtables are flushed at three quarters of their limit, which leaves room for the page cache.
func coldSizes(f fleet.Fleet) (cacheBytes, bufferBytes int64) {
	const cacheShare, bufferShare, leastBufferBytes = 16, 5, 1 << 20
	day := f.PerCycle() * fleet.DayRows * leastReadingBytes / local.DefaultServers
	return day / cacheShare, min(max(day/bufferShare, leastBufferBytes), tabletserver.DefaultBufferBytes)
}

// coldReport says how cold a run really was. Shares are of one copy of the table's
// files at that moment, though the page cache is counted over all three.
type coldReport struct {
	BlockCacheBytes    int64         `json:"block_cache_bytes"`
	PeakPageCacheBytes report.Figure `json:"peak_page_cache_bytes"`
	PeakCachedShare    report.Figure `json:"peak_cached_share"`
	MeanCachedShare    report.Figure `json:"mean_cached_share"`
	UnderAQuarter      bool          `json:"under_a_quarter"`

	// These count the memtables as well as the caches.
	PeakMemtableBytes   int64         `json:"peak_memtable_bytes"`
	PeakMemoryShare     report.Figure `json:"peak_memory_share"`
	MeanMemoryShare     report.Figure `json:"mean_memory_share"`
	MemoryUnderAQuarter bool          `json:"memory_under_a_quarter"`

	sweeps report.Figure
}

func (c *coldReport) add(resident report.Figure, b scenario.Backlog) {
	stored := report.Figure(b.StoredBytes)
	share := (report.Figure(c.BlockCacheBytes) + resident) / stored
	c.sweeps++
	c.PeakPageCacheBytes, c.PeakCachedShare = max(c.PeakPageCacheBytes, resident), max(c.PeakCachedShare, share)
	c.MeanCachedShare += (share - c.MeanCachedShare) / c.sweeps
	c.UnderAQuarter = c.PeakCachedShare < coldShare

	share += report.Figure(b.MemtableBytes) / stored
	c.PeakMemtableBytes = max(c.PeakMemtableBytes, b.MemtableBytes)
	c.PeakMemoryShare = max(c.PeakMemoryShare, share)
	c.MeanMemoryShare += (share - c.MeanMemoryShare) / c.sweeps
	c.MemoryUnderAQuarter = c.PeakMemoryShare < coldShare
}

// chilled makes a phase of a cold run keep sorted files out of the page cache.
func (r *run) chilled(phase scenario.Job) scenario.Job {
	if !r.cold {
		return phase
	}
	return func(ctx context.Context) error {
		files := new(evictor)
		for _, store := range r.rig.Own.WithRole(local.Store) {
			files.folders = append(files.folders, store.Dir)
		}
		defer files.close()
		if _, err := files.evict(); err != nil { // What the last phase left is not held against this one.
			return err
		}
		var backlog scenario.Backlog
		var weighed time.Time
		return scenario.Beside(ctx, evictEvery, func(ctx context.Context) error {
			if time.Since(weighed) > time.Second {
				b, err := r.rig.Backlog(ctx)
				if err != nil {
					return err
				}
				backlog, weighed = b, time.Now()
				// The thread that took the answer was the one that polled the network. Without
				// a yield no other takes over, and every scan would wait for the sweep to end.
				runtime.Gosched()
			}
			resident, err := files.evict()
			r.record.cold.add(resident, backlog)
			return err
		}, phase)
	}
}

// maxOpenFiles is more than a full server's three storage nodes have in a run. Others are opened in each sweep.
const maxOpenFiles = 8192

// evictor drops the sorted files in some folders from the page cache.
//
// It keeps them open between sweeps. Opening thousands took most of the time from one sweep to
// the next, and the load generator's own scans waited for a core meanwhile.
type evictor struct {
	folders []string
	open    map[string]*os.File // By path. It has only files that the last sweep found.
}

// evict returns how much it found in the page cache of the files that can be read.
// It evicts those still being written too, or each would begin life wholly cached.
func (e *evictor) evict() (resident report.Figure, _ error) {
	before := e.open
	e.open = make(map[string]*os.File, len(before))
	defer closeAll(before) // What is left in it has been removed or renamed.
	for _, folder := range e.folders {
		err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !strings.Contains(entry.Name(), ".sorted") {
				return err
			}
			file := before[path]
			delete(before, path)
			found, err := e.evictFile(path, file)
			if strings.HasSuffix(path, ".sorted") {
				resident += report.Figure(found)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return resident, nil
}

// evictFile opens the file if it is nil.
func (e *evictor) evictFile(path string, file *os.File) (resident float64, err error) {
	if file == nil {
		file, err = os.Open(path)
		if err != nil {
			return 0, err
		}
	}
	if len(e.open) < maxOpenFiles {
		e.open[path] = file
	} else {
		defer func() { _ = file.Close() }()
	}
	return meter.Evict(file)
}

func (e *evictor) close() { closeAll(e.open) }

func closeAll(files map[string]*os.File) {
	for _, file := range files {
		_ = file.Close() // Nothing was written.
	}
}
