package tabletgroup

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/split"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
)

// Snapshot is one tablet, with every write to it that had been acknowledged when
// the snapshot was taken, provided that Confirm succeeds.
type Snapshot struct {
	Tablet keys.Range
	Stats  sstable.ReadStats // Of its scans.

	group        *Group
	held         *tabletState
	view         *tablet.View
	freedBefore  int64 // What the memtables' budget had freed when the view was taken.
	scanned      scanned
	confirmation wal.Confirmation
	leaving      *leaving // Unless nil, the catalog has yet to confirm the snapshot.
	cost         readCost
	refusal      error // Is told once the snapshot has been confirmed: see schema.Access.
}

// leaving is the state of a tablet whose gate is shut until a commit has ended. That lasts for as long as the catalog
// cannot write, as on full disks. But nobody can write the tablet until its row has changed. So a read may be
// answered from here if the catalog, asked after the read has come, still has the same version of the row.
type leaving struct {
	version uint64
	horizon *clock.Horizon // Unless nil, the commit ends a rule version, at this horizon or later.
	since   time.Time
}

const (
	// readLeavingAfter is far longer than the catalog takes as a rule. Until then readers wait, and follow the tablet.
	readLeavingAfter = time.Second
	// askCatalogTimeout lets a reader look for the tablet elsewhere.
	askCatalogTimeout = 500 * time.Millisecond
)

const (
	// maxReadWait is well under the silence after which a client asks whether the server is alive.
	maxReadWait = 250 * time.Millisecond
	// maxWaitingReads leaves most of the server's room for reads to its other tablets.
	maxWaitingReads = 64
)

func (tg *Group) tabletAt(table ids.Table, key []byte, before bool) *tabletState {
	if before {
		return tg.tablets(table).holdingJustBelow(key)
	}
	return tg.tablets(table).holding(key)
}

// AwaitReplay is for a read that Snapshot has refused. It waits a little, if the tablet is being recovered, and reports whether that has ended meanwhile.
func (tg *Group) AwaitReplay(ctx context.Context, table ids.Table, key []byte, before bool) bool {
	defer tg.waitingReads.Add(-1)
	if tg.waitingReads.Add(1) > maxWaitingReads {
		return false
	}
	admit.Of(ctx).Pause()
	ctx, cancel := context.WithTimeout(ctx, maxReadWait)
	defer cancel()
	for waited := false; ctx.Err() == nil; waited = true {
		rearranged := tg.rearranged.Next()
		if tab := tg.tabletAt(table, key, before); tab == nil || !tab.Replaying {
			return waited
		}
		select {
		case <-rearranged:
		case <-ctx.Done():
		}
	}
	return false
}

// AwaitAbandoned comes before a client's read. It waits for the changes to its rows whose callers may have returned without an outcome.
func (tg *Group) AwaitAbandoned(ctx context.Context, table ids.Table, ranges []keys.Range) error {
	doubt, err := tg.commits.Doubt(ctx, table, ranges, maxReadWait)
	return tg.resolve(ctx, doubt, err)
}

// Reach is AwaitAbandoned for a scan, which can stop short instead of waiting. It returns the keys that the scan may read now.
func (tg *Group) Reach(ctx context.Context, table ids.Table, ranges keys.Set, reverse bool) (keys.Range, error) {
	doubt, err := tg.commits.Doubt(ctx, table, ranges, maxReadWait)
	if doubt != nil {
		before := keys.Range{End: doubt.Rows.Start}
		if reverse {
			before = keys.Range{Start: doubt.Rows.End}
		}
		if len(before.Start)+len(before.End) > 0 && len(ranges.Overlapping(before)) > 0 {
			return before, nil
		}
	}
	return keys.Range{}, tg.resolve(ctx, doubt, err)
}

// resolve waits a little for what commit.Pipeline.Doubt has returned.
func (tg *Group) resolve(ctx context.Context, doubt *commit.Doubt, err error) error {
	if doubt == nil && err == nil {
		return nil
	}
	defer tg.waitingReads.Add(-1)
	admit.Of(ctx).Pause()
	ctx, cancel := context.WithTimeout(ctx, maxReadWait)
	defer cancel()
	if tg.waitingReads.Add(1) > maxWaitingReads || err != nil || tg.commits.Resolve(ctx, doubt) != nil {
		return errs.New(errs.NotServing, "%s waits for an earlier change to these rows to be stored", tg.Owner.Name)
	}
	return nil
}

// Snapshot returns the tablet that holds key or, if before is set, the keys just
// below it; key is then the end of a range. The snapshot must be closed.
func (tg *Group) Snapshot(table ids.Table, key []byte, before bool) (*Snapshot, error) {
	s, err := tg.pin(table, key, before)
	if err == nil {
		s.begin(key)
		s.confirmation, s.cost.key = tg.Log.Confirm(), key
	}
	return s, err
}

// pin returns a snapshot that has yet to be given its confirmation.
func (tg *Group) pin(table ids.Table, key []byte, before bool) (*Snapshot, error) {
	if err := tg.available(); err != nil {
		return nil, err
	}
	tab := tg.tabletAt(table, key, before)
	if tab == nil {
		return nil, tg.notServing()
	}
	if tab.Replaying {
		return nil, tg.recovering()
	}
	gate := tab.gate.Load()
	var leaving *leaving
	if gate == nil {
		if leaving = tab.leaving.Load(); leaving == nil || time.Since(leaving.since) < readLeavingAfter {
			return nil, tg.notServing()
		}
	}
	refusal := tab.Row().Access.CheckRead()
	freed := tg.Env.Memtables.Freed()
	view := tab.Data.DurableView(tg.Log.Durable)
	if view == nil {
		return nil, tg.notServing()
	}
	if tab.gate.Load() != gate {
		view.Close()
		return nil, tg.notServing()
	}
	if leaving != nil && leaving.horizon != nil {
		view.HoldAt(*leaving.horizon)
	}
	return &Snapshot{Tablet: tab.Keys, group: tg, held: tab, view: view, freedBefore: freed, leaving: leaving, refusal: refusal}, nil
}

// begin counts a read that begins at key.
func (s *Snapshot) begin(key []byte) {
	s.held.Meter.Read(key)
	s.group.reviews.worked(split.ReadLoad)
}

// Arrival changes whenever the snapshot's keys come to this server, or some of them are dropped.
func (s *Snapshot) Arrival() uint64 {
	s.group.commits.Lock()
	defer s.group.commits.Unlock()
	return s.held.lastArrival()
}

// Scan returns a cursor, to be closed before the snapshot is. Its reads are added to s.Stats.
func (s *Snapshot) Scan(ctx context.Context, set keys.Set, o tablet.ScanOptions) block.Cursor {
	o.Stats, s.cost.trace, s.cost.once = &s.Stats, slowlog.Of(ctx), o.Once
	cursor := &classedCursor{Cursor: s.view.ScanForClient(ctx, set, o), ctx: ctx, ticket: admit.Of(ctx), scanned: &s.scanned, bulkAfter: longReadCells}
	if o.Once || isSweep(set, s.Tablet, o.Reverse) {
		cursor.bulkAfter = sweepCells
	}
	return cursor
}

// LastScanBegun is that of tablet.View.
func (s *Snapshot) LastScanBegun() { s.view.LastScanBegun() }

// OutdatedMemory is that of tablet.View. It also returns what all the group's memtables had freed when the snapshot was
// taken, and have now. The difference is about the most that it and all later snapshots can hold together.
func (s *Snapshot) OutdatedMemory() (bytes, freedBefore, freedNow int64) {
	return s.view.OutdatedMemory(), s.freedBefore, s.group.Env.Memtables.Freed()
}

// LateBufferedRows is that of tablet.View.
func (s *Snapshot) LateBufferedRows(ctx context.Context, ranges []keys.Range) [][]byte {
	return s.view.LateBufferedRows(ctx, ranges)
}

// LateStoredRow is that of tablet.View.
func (s *Snapshot) LateStoredRow(ctx context.Context, r keys.Range, o tablet.ScanOptions) []byte {
	return s.view.LateStoredRow(ctx, r, o)
}

// ScanCuts is that of tablet.View.
func (s *Snapshot) ScanCuts(ctx context.Context, r keys.Range, o tablet.ScanOptions, n int, leastBytes int64) [][]byte {
	return s.view.ScanCuts(ctx, r, o.Wanted, n, leastBytes)
}

// BytesOf estimates the size of so many of the cells that its scans have yielded, before compression.
func (s *Snapshot) BytesOf(cells int64) int64 {
	return int64(float64(cells) * float64(s.scanned.blocks.bytes) / float64(max(s.scanned.blocks.cells, 1)))
}

// Scanned measures all of those.
func (s *Snapshot) Scanned() (cells, bytes int64) {
	return int64(s.scanned.cells), s.BytesOf(int64(s.scanned.cells))
}

// CountRead adds a finished read, which saw so many cells, to the lane's Load.
func (s *Snapshot) CountRead(cells int64) {
	s.cost.cells = cells
	s.group.readCells.Add(cells)
	s.group.readMemtableCells.Add(s.view.MemtableCells())
}

// Confirm must succeed before anything that was read is told to anyone. The
// storage nodes were asked when the snapshot was taken, so it seldom waits.
func (s *Snapshot) Confirm(ctx context.Context) error {
	trace := slowlog.Of(ctx)
	trace.Spent("scan")
	defer trace.Spent("fence")
	admit.Of(ctx).Pause()
	if s.leaving != nil {
		asking, cancel := context.WithTimeout(ctx, askCatalogTimeout)
		defer cancel()
		rows, err := s.group.Catalog.Rows(asking, s.held.Table, keys.Single(s.Tablet.Start), catalog.Skip{Bodies: true})
		if err != nil || len(rows) != 1 || rows[0].Owner != s.group.Owner || rows[0].Version != s.leaving.version {
			return s.group.notServing()
		}
		s.leaving = nil
	}
	if err := s.group.confirmed(ctx, s.confirmation); err != nil {
		return err
	}
	return s.refusal
}

// needsOnlyTheFence reports whether Confirm would do nothing but wait for the storage nodes. Rows takes no other snapshot.
func (s *Snapshot) needsOnlyTheFence() bool { return s.leaving == nil && s.refusal == nil }

// Close lets go of the tablet's files and buffers.
func (s *Snapshot) Close() {
	s.charge()
	s.release()
}

func (s *Snapshot) release() {
	s.view.Close()
	if s.held.Data.PackDue() {
		s.group.maintenance.PackSoon(&s.held.Tablet)
	}
}
