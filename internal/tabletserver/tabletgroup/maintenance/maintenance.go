// Package maintenance does a tablet group's background work on its data: it packs and flushes memtables,
// compacts SSTables, moves them to and from the bucket, and expires the log. It also sets the throttles of tablets whose
// compaction is behind.
//
// It knows nothing of requests, and never takes the group's commit lock. It reaches the group through [Group].
package maintenance

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/pacing"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/admission"
)

// Group is the tablet group that is maintained.
type Group interface {
	// All yields its tablets.
	All() iter.Seq[*Tablet]
	// Overlapping returns a new list of its tablets that have some of a table's keys.
	Overlapping(ids.Table, keys.Range) []*Tablet
	// Publish commits revisions of locked tablets and installs them. If it fails, none was committed, or the group has ended.
	Publish([]Revision) error
	// FlushedThrough returns the last position of the log that no tablet needs.
	FlushedThrough() ids.Position
	// Report records how some background work went.
	Report(task string, err error)
}

// Config is what a Manager works with.
type Config struct {
	Log       *wal.Writer
	Creator   *files.Creator
	Memtables *memtable.Budget
	Admission *admission.Controller
	Logger    *slog.Logger
	Scheduler *workclass.Scheduler // May be nil.

	MemtableBytes int64 // The most that the memtables may hold.
	LogBytes      int64 // Tablets are flushed so that recovery need replay no more.
	Workers       int   // How many flushes, compactions and packings of memtables run at once, of each.
	System        bool  // The group is the catalog's, and may use the last room on the storage nodes.

	// NeedsFlush, unless it is nil, reports whether a table's unflushed cells might take it over its size limit.
	NeedsFlush func(ids.Table) bool
}

// Manager maintains one group. It is safe for concurrent use.
type Manager struct {
	cfg   Config
	ctx   context.Context // Ends with the group.
	group Group

	packQueue  chan *Tablet
	flushes    atomic.Int32 // How many are running.
	logExpiry  logExpiry
	flushCheck notify.Signal

	compactDue notify.Signal
	merges     atomic.Int32 // How many rounds of background compaction are running.
	// unfetchedMerges counts apart the one round of tablets that still read an off-site copy, since its bucket may hang.
	unfetchedMerges atomic.Int32
	hurried         atomic.Bool // Their backlog is long, or writers are being held back.
	throttling      atomic.Bool // They are.
	pushback        atomic.Bool // As in wire.Settings.
	pacer           *pacing.Pacer

	tieringTurn  *semaphore.Weighted // Of one. It is taken before any tablet is reserved for a compaction.
	heldBack     atomic.Pointer[map[ids.Table]wire.HeldBack]
	worstHeld    map[ids.Table]heldTablet // Only the goroutine of tiering uses it.
	tieringCheck notify.Signal
	fetchDue     notify.Signal
}

// New returns a manager that lasts as long as ctx.
func New(ctx context.Context, cfg Config, group Group) *Manager {
	return &Manager{
		cfg:          cfg,
		ctx:          ctx,
		group:        group,
		packQueue:    make(chan *Tablet, maxQueuedPacks),
		compactDue:   notify.NewSignal(),
		flushCheck:   notify.NewSignal(),
		tieringCheck: notify.NewSignal(),
		fetchDue:     notify.NewSignal(),
		pacer:        pacing.New(),
		tieringTurn:  semaphore.NewWeighted(1),
	}
}

// Run works until the group ends.
func (m *Manager) Run() {
	var running sync.WaitGroup
	for range m.cfg.Workers {
		running.Go(m.packInBackground)
	}
	running.Go(m.flushInBackground)
	running.Go(m.compactInBackground)
	running.Go(m.replanInBackground)
	if !m.cfg.System {
		running.Go(m.tierInBackground)
		running.Go(m.fetchInBackground)
	}
	running.Wait()
}

// Configure replaces the settings.
func (m *Manager) Configure(s wire.Settings) {
	m.pushback.Store(s.Pushback)
	m.pacer.SetLimit(s.CompactionBytesPerS)
}

// Review has the tablets looked at for flushes and tiering that nothing else announces.
func (m *Manager) Review() {
	m.flushCheck.Raise()
	if m.cfg.Creator.HasBucket() {
		m.tieringCheck.Raise()
	}
}

// Busy reports whether a compaction is running, so that the backlog needs to be followed.
func (m *Manager) Busy() bool { return m.merges.Load()+m.unfetchedMerges.Load() > 0 }

// Changed follows each change to the group's set of tablets, or to their rows.
func (m *Manager) Changed() {
	m.compactDue.Raise()
}

// Committed follows each write that has waited for the log.
func (m *Manager) Committed() { m.pacer.Committed(m.cfg.Log.CommitTime()) }

// Flushing reports whether a flush is running.
func (m *Manager) Flushing() bool { return m.flushes.Load() > 0 }

// MergedBytes returns what all compactions have written.
func (m *Manager) MergedBytes() int64 { return m.pacer.Written() }

// AddTablets fills in what a report says of tablets, files and compaction.
func (m *Manager) AddTablets(load *wire.Load) {
	for t := range m.group.All() {
		if t.throttle.Load() != nil || m.AtWall(t) {
			load.Throttled++
		}
		n := t.reportedNeed()
		load.Tablets++
		load.StoredBytes += t.Row().Bytes
		load.BucketBytes += t.Row().BucketBytes
		load.UnfetchedBytes += t.unfetched.Load()
		load.TieringBytes += t.misplaced.Load()
		load.MostFiles = max(load.MostFiles, n.depth)
		load.DebtBytes += n.bytes
	}
}
