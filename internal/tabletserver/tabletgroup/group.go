// Package tabletgroup serves a set of tablets that share one log and one memory
// budget. A table server has two groups: one for the catalog and one for the rest.
//
// # Writing
//
// A write is checked against its tablets and gathered into a record. Package commit appends that to the
// log and applies it to the memtables in one step, and states what holds of the two.
//
// # Reading
//
// A server cannot know by itself that it has not been replaced: its clock may
// have stood still. So no answer leaves before the log has been confirmed, that
// is, before two storage nodes have said after the request came that this
// incarnation is not fenced. A tablet gets a new owner only when its old one is
// fenced, or has shut its gate and handed it over.
//
// # Changing
//
// Whatever else happens to a tablet takes its change lock, commits one
// conditional write to the catalog, and only then shows in memory. That write is
// always seen through to its outcome, whether or not anyone still waits for it.
//
// # Where things are
//
//	a write        write.go, package admission, throttle.go, request.go, record.go, stamp.go, closed.go, streamed.go, package commit;
//	               txn.go and package rowlock if it must read first
//	a read         read.go
//	any change     layout.go has the tablets and their locks, change.go the commit, pause.go the gates
//	on request     open.go and package recovery, orders.go, handover.go, split.go, drop.go, streameddrop.go
//	unasked        review.go, package maintenance, propose.go, rows.go
//	for the master measure.go, offer.go
package tabletgroup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/bgerror"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/publish"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/admission"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/rowlock"
)

// Config is what a group is made of.
type Config struct {
	Owner   wire.Owner
	Leased  func() bool // Whether the owner's lease holds.
	Leaving func() bool // Whether it is stopping.
	Late    *late.Guard
	Log     *wal.Writer
	Creator *files.Creator
	Catalog *catalog.Client
	Env     *tablet.Env
	Clock   *clock.Follower
	// RefreshTime, unless it is nil, has Clock read its record from etcd, or gives up soon. A tablet's last owner answers reads
	// again if a handover takes readLeavingAfter, and hides what has expired meanwhile. So the next must not go by an older record.
	RefreshTime func(context.Context)
	Replay      *replay.Worker
	Logger      *slog.Logger
	Scheduler   *workclass.Scheduler // May be nil.
	Slow        *slowlog.Log         // May be nil.

	// Closed, unless it is nil, returns a test for the families of a table that take no writes, or nil if all do.
	Closed func(ids.Table) func(*schema.Family) error
	// Hidden is as in admission.Config.
	Hidden func(ids.Table) bool
	// NeedsFlush is as in maintenance.Config.
	NeedsFlush func(ids.Table) bool
	// FlushCatalog returns once every commit that was made before the call is in the catalog's files.
	FlushCatalog func(context.Context) error
	// Announce, unless it is nil, is told of tablets that have arrived.
	Announce func(...wire.Arrival)

	MemtableBytes int64 // Writes wait while the memtables hold more: see admission.Controller.Charge.
	LogBytes      int64 // Tablets are flushed so that recovery need replay no more.
	Workers       int   // How many flushes, compactions and packings of memtables run at once, of each.
	System        bool  // It is the catalog's, and may use the last room on the storage nodes.
}

// Group is safe for concurrent use.
type Group struct {
	Config
	ctx context.Context // Ends with the owner's incarnation.

	// commits has the commit lock, which is also held to change the layout or a gate, and guards the fields down to claims.
	commits   *commit.Pipeline
	layout    atomic.Pointer[layout]
	stamps    recentStamps
	uncleared []ids.Position    // See logDrops. In order.
	claims    map[tabletID]bool // The tablets, by start key, on their way into the layout.

	batches  publish.Batches
	rowLocks rowlock.Table
	pauses   groupHistory

	keeper      *logKeeper
	admission   *admission.Controller
	maintenance *maintenance.Manager
	splitDue    notify.Signal
	reviews     reviewSchedule

	rearranged     notify.Broadcast
	waitingReads   atomic.Int32 // Reads that are in AwaitReplay or resolve.
	waitingUpdates atomic.Int32 // In beginUpdate.

	advice     atomic.Pointer[Advice]
	totals     atomic.Pointer[totals]
	summary    atomic.Pointer[summary]
	generation atomic.Uint64 // Rises after each review, and each change to a row or the layout.
	trouble    bgerror.Board

	readCells, readMemtableCells atomic.Int64 // As in wire.Load.
}

// New returns a group with no tablets, which lasts as long as ctx.
func New(ctx context.Context, c Config) *Group {
	tg := &Group{
		Config:   c,
		ctx:      ctx,
		claims:   map[tabletID]bool{},
		splitDue: notify.NewSignal(),
		reviews:  reviewSchedule{due: notify.NewSignal()},
	}
	tg.keeper = newLogKeeper(tg)
	tg.commits = commit.New(commit.Config{
		Server: c.Owner.Name, Guard: c.Late, Log: c.Log, Unpadded: c.System,
		Confirm: func() func(context.Context) error {
			asked := c.Log.Confirm()
			return func(ctx context.Context) error { return tg.confirmed(ctx, asked) }
		},
	})
	tg.Env.Memtables.Limit = c.MemtableBytes
	tg.admission = admission.New(admission.Config{
		Server: c.Owner.Name, Log: c.Log, Memtables: &c.Env.Memtables, Hidden: c.Hidden,
		BucketFails:   func() bool { return tg.Creator.Refusal() != nil && !tg.maintenance.HasTiered() },
		MemtableBytes: c.MemtableBytes, LogBytes: c.LogBytes, System: c.System,
	})
	tg.maintenance = maintenance.New(ctx, maintenance.Config{
		Log: c.Log, Creator: c.Creator, Memtables: &c.Env.Memtables, Admission: tg.admission, Logger: c.Logger, Scheduler: c.Scheduler,
		MemtableBytes: c.MemtableBytes, LogBytes: c.LogBytes, Workers: c.Workers, System: c.System, NeedsFlush: c.NeedsFlush,
	}, groupAdapter{tg})
	tg.layout.Store(&layout{})
	tg.totals.Store(&totals{})
	tg.Advise(Advice{Settings: wire.DefaultSettings()})
	return tg
}

// Run does the group's background work until the group ends.
func (tg *Group) Run() {
	var running sync.WaitGroup
	running.Go(tg.maintenance.Run)
	running.Go(tg.splitInBackground)
	if !tg.System {
		running.Go(tg.keeper.logRowsInBackground)
	}
	running.Go(tg.keeper.trimInBackground)
	running.Go(tg.reviewInBackground)
	running.Wait()
}

// Advice is what the master tells a group.
type Advice struct {
	wire.Settings
	MeanLoad float64 // Of all servers, some seconds ago.
	Servers  int     // How many there are. Zero if that is not known.
}

// Advise replaces the group's advice.
func (tg *Group) Advise(a Advice) {
	if old := tg.advice.Swap(&a); old == nil || old.Settings != a.Settings {
		tg.changed()
	}
	tg.maintenance.Configure(a.Settings)
}

// LimitMemtables puts a limit of at most MemtableBytes in the place of that.
func (tg *Group) LimitMemtables(bytes int64) { tg.admission.LimitMemtables(bytes) }

// available refuses requests while there is reason to think that they are in vain.
//
// When etcd is away, all leases lapse together and no tablet moves. Clients are not sent
// to look each one up, for as long as the storage nodes have no fence for this incarnation.
func (tg *Group) available() error {
	ended := tg.ctx.Err() != nil || tg.Log.Err() != nil
	if !ended && tg.Leased() {
		return nil
	}
	kind := errs.NotServing
	if !ended && tg.Log.InTouch() {
		kind = errs.Busy
	}
	return errs.New(kind, "%s has lost its lease, or cannot renew it", tg.Owner.Name)
}

// confirmed waits for proof that the group was not fenced when c was asked for.
func (tg *Group) confirmed(ctx context.Context, c wal.Confirmation) error {
	if err := c.Wait(ctx); err != nil {
		return errs.New(errs.NotServing, "%s cannot confirm that it still has its tablets: %w", tg.Owner.Name, err)
	}
	return nil
}

// recovering is the refusal for a tablet that is being replayed. Without its advice a client would look the tablet up after each
// attempt, and pause for longer each time, and so come back long after the tablet does.
func (tg *Group) recovering() error {
	const usually = 200 * time.Millisecond
	return &errs.Error{Kind: errs.NotServing, Message: tg.Owner.Name + " is recovering that row's tablet", RetryAfter: usually/2 + rand.N(usually)}
}

func (tg *Group) notServing() error {
	return errs.New(errs.NotServing, "%s does not serve that row just now", tg.Owner.Name)
}
