package tabletserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/locations"
	"github.com/terntables/tern/internal/tabletserver/publish"
	"github.com/terntables/tern/internal/tabletserver/shipper"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

const (
	// The catalog's tablet group has budgets of its own. They are small because it is
	// recovered before anything else can be.
	catalogBufferBytes = 64 << 20
	catalogLogBytes    = 32 << 20
	// The catalog's tablets are this many times smaller than others, and no larger than
	// this, so that it is spread over many servers and quickly searched.
	catalogTabletsPerTablet = 32
	maxCatalogTabletBytes   = 8 << 20
	// segmentsInLog makes a segment small beside the log's limit, since only
	// whole ones are trimmed, and gives a recovery enough of them to share out.
	segmentsInLog = 16
	// These bound the memory of a replay, which takes up to replayCoreBytes a core.
	maxReplayCores  = 8
	replayCoreBytes = 150 << 20
)

// incarnation is one life of the server. Nothing but the cache passes from one
// to the next.
type incarnation struct {
	ctx       context.Context // Ends when it does.
	owner     wire.Owner
	creator   *files.Creator
	shipper   *shipper.Shipper
	publisher *publish.Publisher
	groups    [ids.TabletGroups]*tabletgroup.Group
	opening   atomic.Int32 // Calls to open tablets that are running.

	admission admission
	closed    *closedTables
	receivers receivers
	locations locations.Cache
	releases  atomic.Uint64 // For control.Report.
	released  notify.Signal // Ends the poll that is being held.
}

// live joins the cluster and serves. It returns why that has ended.
func (s *server) live(ctx context.Context, ready func()) error {
	if _, err := s.Registry.ClusterID(ctx); err != nil { // It also refuses a version that this program does not know.
		return fmt.Errorf("reading the cluster's ID: %w", err)
	}
	lease, err := s.Registry.NewLease(ctx, s.LeaseTTL)
	if err != nil {
		return fmt.Errorf("taking a lease: %w", err)
	}
	s.lease.Store(lease)
	defer func() {
		select {
		case <-s.Abort:
		default:
			lease.Release()
		}
	}()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, end := context.WithCancelCause(lease.Context())
	defer end(nil)

	joined, err := s.join(ctx, lease)
	if err != nil {
		return err
	}
	closed := newClosedTables(s.Registry)
	if err := closed.learn(ctx, true); err != nil {
		return err
	}
	running.Go(func() { closed.follow(ctx) })
	creator, err := s.newCreator(ctx, joined.Incarnation)
	if err != nil {
		return err
	}
	in := &incarnation{
		ctx:     ctx,
		owner:   wire.Owner{Incarnation: joined.Incarnation, Name: s.Name, Addr: s.Addr},
		creator: creator,

		admission: admission{registry: s.Registry, server: joined, closed: closed},
		closed:    closed,
		released:  notify.NewSignal(),
	}
	running.Go(func() { in.admission.declareIfUnused(ctx) })
	for id := range ids.TabletGroup(ids.TabletGroups) {
		tg, err := s.newGroup(ctx, in, id, lease)
		if err != nil {
			return fmt.Errorf("opening a log: %w", err)
		}
		in.groups[id] = tg
		running.Go(tg.Run)
		running.Go(func() {
			defer tg.Log.Close()
			select {
			case <-tg.Log.Done():
				end(tg.Log.Err())
			case <-ctx.Done():
			}
		})
	}

	if err := s.joinStreams(ctx, in); err != nil {
		return err
	}
	in.shipper = shipper.New(ctx, in.groups[ids.DataGroup], s.files, hiddenIn(s.tables))
	running.Go(func() { s.keepWatermarkMoving(ctx, in) })

	defer s.GatewayLease.begin(joined.Incarnation, lease.Held)()
	s.current.Store(in)
	defer s.current.Store(nil)
	s.Log.Info("serving", "event", "server", "incarnation", joined.Incarnation)
	ready()
	<-ctx.Done()
	return context.Cause(ctx)
}

// join registers an incarnation, and reads what it would have been told of had it joined earlier.
func (s *server) join(ctx context.Context, lease *registry.Lease) (registry.Server, error) {
	joined, err := s.Registry.Join(ctx, lease, s.Name, s.Addr)
	if err != nil {
		return joined, fmt.Errorf("registering: %w", err)
	}
	s.Log.Info("registered", "incarnation", joined.Incarnation)
	if s.Keyring != nil { // A revocation waits only for the servers that have joined.
		if err := backoff.Until(ctx, func() error { return s.Keyring.CatchUp(ctx) }); err != nil {
			return joined, fmt.Errorf("reading the tokens: %w", err)
		}
	}
	published, err := s.Registry.Watermark(ctx) // Likewise a roll call.
	if err != nil {
		return joined, fmt.Errorf("reading the cluster's time: %w", err)
	}
	s.learn(published)
	return joined, nil
}

func (s *server) newGroup(ctx context.Context, in *incarnation, id ids.TabletGroup, lease *registry.Lease) (*tabletgroup.Group, error) {
	c := tabletgroup.Config{
		Owner:         in.owner,
		Leased:        lease.Held,
		Leaving:       s.leaving.Load,
		Late:          s.late,
		Closed:        s.closedFamilies(in),
		Hidden:        hiddenIn(s.tables),
		NeedsFlush:    s.quotas.NeedsFlush,
		Creator:       in.creator,
		Catalog:       s.catalog,
		Env:           tablet.NewEnv(s.cache, nil),
		Clock:         s.time,
		Logger:        s.Log,
		MemtableBytes: s.MemtableBytes,
		LogBytes:      s.LogBytes,
		Workers:       min(max(workclass.Cores()/4, 2), 8),
	}
	c.Env.Time, c.RefreshTime = s.time, s.refreshWatermark
	c.Env.Memtables.PackBytes, c.Env.Memtables.GiveWay = s.PackBytes, s.Gate.GiveWay
	c.FlushCatalog, c.Announce = s.flushCatalog, s.arrivals.Add
	c.Scheduler, c.Slow = s.Scheduler, &s.slow
	if id == ids.CatalogGroup {
		c.Scheduler = nil // Everything else waits for the catalog.
		c.MemtableBytes, c.LogBytes, c.Workers = catalogBufferBytes, catalogLogBytes, 2
		c.System = true
		c.Env.Fine = true // A swap decodes a block for each of its rows, and a recovery swaps every row twice.
	}
	c.Replay = replay.NewWorker(ctx, replay.Config{
		Group: id, Pool: s.Pool, Log: s.Log, Scheduler: c.Scheduler,
		Read: func(ctx context.Context, segment wal.Segment, each func(ids.Position, []byte) error) error {
			return s.readSegment(ctx, in, segment, each)
		},
		Now:       func() int64 { return s.time.Now().Micros },
		EditBytes: c.MemtableBytes / 2,
		Cores:     max(min(workclass.Cores(), maxReplayCores, int((s.MemtableBytes+s.CacheBytes)/replayCoreBytes)), 2),
	})
	var err error
	c.Log, err = wal.Open(ctx, wal.Config{
		Log:          ids.Log{Writer: in.owner.Incarnation, Group: id},
		Files:        s.files,
		Creator:      in.creator,
		Registry:     s.Registry,
		SegmentBytes: min(c.LogBytes/segmentsInLog, replay.SegmentBytes),
		Logger:       s.Log,
		Masters:      s.masters,
		Filler:       replay.Filler(),
		Prompt:       id == ids.CatalogGroup,
		Journals:     true,
		Group:        s.logGroup,
	})
	if err != nil {
		return nil, err
	}
	return tabletgroup.New(ctx, c), nil
}

func (s *server) newCreator(ctx context.Context, id ids.Incarnation) (*files.Creator, error) {
	copied, err := s.Registry.Offsite(ctx)
	if copied.URL != "" {
		return s.files.NewOffsiteCreator(id), err
	}
	return s.files.NewCreator(id), err
}

// logGroup is wal.Config.Group. The logs of a few servers would share few syncs, so they keep all the disks.
func (s *server) logGroup() (group int, ok bool) {
	const fewestServers = 10
	servers := len(s.roster.All())
	return relaygroup.Of(s.Name, servers), servers >= fewestServers
}

// readSegment is wal.Read for a replay, whose plan may be older than the giving up of a hole.
func (s *server) readSegment(ctx context.Context, in *incarnation, segment wal.Segment, each func(ids.Position, []byte) error) error {
	if segment.File.Volume.Offsite() {
		return offsite.ReadImported(ctx, s.Registry, s.files, segment, each)
	}
	next := segment.First
	err := wal.Read(ctx, s.files, segment, func(position ids.Position, record []byte) error {
		err := each(position, record)
		if err == nil {
			next++
		}
		return err
	})
	if err == nil {
		return nil
	}
	now, _ := s.Registry.Segments(ctx, ids.Log{Writer: segment.File.Writer, Group: segment.Group}) // After an error the read is repeated.
	if !slices.ContainsFunc(now, func(n wal.Segment) bool { return n.File == segment.File && n.GivenUp != 0 && n.GivenUp <= next }) {
		return err
	}
	if segment.Group == ids.CatalogGroup { // The later segments have been given up too, and only a new plan says so.
		in.groups[ids.CatalogGroup].Log.Close()
		return err
	}
	return nil
}

// incarnation returns the present one, or errs.NotServing.
func (s *server) incarnation() (*incarnation, error) {
	in := s.current.Load()
	if in == nil {
		return nil, errs.New(errs.NotServing, "%s has not joined the cluster yet, or is waiting for three storage nodes", s.Name)
	}
	return in, nil
}

func (in *incarnation) load() wire.Load {
	a, b := in.groups[ids.DataGroup].Load(), in.groups[ids.CatalogGroup].Load()
	return wire.Load{
		Tablets:        a.Tablets + b.Tablets,
		CatalogTablets: b.Tablets,
		WritesPerS:     a.WritesPerS + b.WritesPerS,
		ReadsPerS:      a.ReadsPerS + b.ReadsPerS,
		StoredBytes:    a.StoredBytes + b.StoredBytes,
		BucketBytes:    a.BucketBytes,
		TieringBytes:   a.TieringBytes,
		UnfetchedBytes: a.UnfetchedBytes,
		BufferBytes:    a.BufferBytes + b.BufferBytes,
		LogBytes:       a.LogBytes + b.LogBytes,
		MostFiles:      max(a.MostFiles, b.MostFiles),
		DebtBytes:      a.DebtBytes + b.DebtBytes,
		MergedBytes:    a.MergedBytes + b.MergedBytes,
		Throttled:      a.Throttled + b.Throttled,
		Flushing:       a.Flushing || b.Flushing,

		UnflushedBytes:    a.UnflushedBytes + b.UnflushedBytes,
		ReadCells:         a.ReadCells + b.ReadCells,
		ReadMemtableCells: a.ReadMemtableCells + b.ReadMemtableCells,
	}
}
