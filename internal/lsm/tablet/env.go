package tablet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/lsm/sstable"
)

// Env is what the tablets of one server's tablet group share.
type Env struct {
	// Fine is as for sstable.Writer. It is set before the first tablet is opened.
	Fine bool
	// Time, unless it is nil, gives the horizons in place of NewEnv's function. It is set before the first tablet
	// is opened, and must have a record that is no older than that of any former owner of the tablets.
	Time *clock.Follower

	// Memtables counts those of all open tablets, frozen or not. One that the
	// children of a split share is counted once.
	Memtables memtable.Budget

	cache     *sstable.Cache
	horizon   func() int64
	gapCells  int                 // See defaultGapCells.
	mergeRoom *semaphore.Weighted // Of mergeRoomBytes.

	latestFiner atomic.Int64 // The most that any Tablet.latestFiner has been.

	mu    sync.Mutex
	files map[ids.File]int // How many slices of live editions are in each file.
}

// NewEnv returns an Env whose tablets read through the cache. The function gives one horizon
// for all, in microseconds, and never goes back. It may be nil if Time is to be set.
func NewEnv(cache *sstable.Cache, horizon func() int64) *Env {
	return &Env{cache: cache, horizon: horizon, gapCells: defaultGapCells, mergeRoom: semaphore.NewWeighted(mergeRoomBytes), files: map[ids.File]int{}}
}

// InUse returns the files that an open tablet or an open View may read.
func (e *Env) InUse() []ids.File {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Keys(e.files))
}

// Uncache empties the cache of all files but some.
func (e *Env) Uncache(except []ids.File) { e.cache.Retain(except) }

// Measure returns c with the sizes of its slices taken from their indexes, in
// place of the guesses that Restrict and Without make. Its files must be in use.
// A slice whose index has no sound copy keeps its guess.
func (e *Env) Measure(ctx context.Context, c Contents) (Contents, error) {
	c.Slices = slices.Clone(c.Slices)
	for i := range c.Slices {
		if n, err := e.measureSlice(ctx, c, &c.Slices[i]); err == nil {
			c.Slices[i].Bytes = n
		} else if !errs.Is(err, errs.Corrupt) {
			return Contents{}, err
		}
	}
	return c, nil
}

func (e *Env) measureSlice(ctx context.Context, c Contents, s *Slice) (int64, error) {
	n, err := e.cache.BytesIn(ctx, s.Section, s.Range)
	if err != nil {
		return 0, err
	}
	for _, hidden := range s.dropped(c.Drops) {
		dead, err := e.cache.BytesWithin(ctx, s.Section, hidden)
		if err != nil {
			return 0, err
		}
		n -= dead
	}
	return max(n, 0), nil
}

// pinnedContents is a Contents whose files are in use. Views count their references
// here, so that a read need not lock the Env.
type pinnedContents struct {
	Contents
	ages []time.Duration // The limits in its families' rules.
	refs atomic.Int64

	dropIndex atomic.Pointer[dropIndex] // Nil until a read has needed it.
}

func (e *Env) publish(c Contents) *pinnedContents {
	ed := &pinnedContents{Contents: c, ages: c.Families.AppendAges(nil)}
	ed.refs.Store(1)
	e.countFiles(c, +1)
	return ed
}

func (e *Env) release(ed *pinnedContents) {
	if ed.refs.Add(-1) == 0 {
		e.countFiles(ed.Contents, -1)
	}
}

func (e *Env) countFiles(c Contents, delta int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for f := range c.Files() {
		if e.files[f] += delta; e.files[f] == 0 {
			delete(e.files, f)
			e.cache.Forget(f)
		}
	}
}
