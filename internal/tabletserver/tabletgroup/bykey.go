package tabletgroup

import (
	"context"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/storage/wal"
)

// Rows is a Snapshot of single rows in any of a table's tablets, which share one question to the storage nodes.
// It is read only as far as that needs no wait, since the rows may be for many callers.
type Rows struct {
	group        *Group
	set          keys.Set
	snapshots    []*Snapshot // Of each row. Nil for one that is not served here, or would have to wait.
	confirmation wal.Confirmation
	handover     sstable.Handover
	work         top.Work
}

// SnapshotRows returns a snapshot of those of a set's ranges that are single rows. It must be closed.
func (tg *Group) SnapshotRows(ctx context.Context, table ids.Table, set keys.Set) *Rows {
	r := &Rows{group: tg, set: set, snapshots: make([]*Snapshot, len(set))}
	doubt, err := tg.commits.Doubt(ctx, table, set, maxReadWait)
	var last *Snapshot
	for i, row := range set {
		if err != nil || !row.IsSingle() || doubt != nil && doubt.Rows.Contains(row.Start) {
			continue
		}
		if last == nil || !last.Tablet.Contains(row.Start) {
			if last, _ = tg.pin(table, row.Start, false); last != nil && !last.needsOnlyTheFence() { // Snapshot says why not, if it is asked.
				last.view.Close()
				last = nil
			}
		}
		r.snapshots[i] = last
	}
	r.confirmation = tg.Log.Confirm()
	return r
}

// Read shows take the cells of row i, unless the snapshot lacks that row. The cursor fails where it would have to wait for storage.
// take returns how many bytes it has gone through, or an error. Read returns how many files were needed, and whether all went well.
func (r *Rows) Read(ctx context.Context, i int, wanted *cell.Bounds, take func(block.Cursor) (bytes int, _ error)) (files int, ok bool) {
	s := r.snapshots[i]
	if s == nil {
		return 0, false
	}
	r.handover.Left = r.set[i+1:]
	before := s.Stats.Sections.Load()
	cells := s.view.ScanForClient(ctx, r.set[i:i+1], tablet.ScanOptions{MemoryOnly: true, Wanted: wanted, Stats: &s.Stats, Handover: &r.handover})
	bytes, err := take(cells)
	if cells.Close(); err != nil {
		return 0, false
	}
	key := r.set[i].Start
	s.begin(key)
	if load := s.held.Meter.Scanned(key, int64(bytes), false); load > 0 {
		r.group.reviews.worked(int(load))
	}
	r.work.Reads++
	r.work.ReadBytes += float64(bytes)
	return int(s.Stats.Sections.Load() - before), true
}

// Confirm is that of a Snapshot. It is told how many cells the reads have seen.
func (r *Rows) Confirm(ctx context.Context, cells int) error {
	r.group.readCells.Add(int64(cells))
	trace := slowlog.Of(ctx)
	trace.Did(r.work)
	trace.Spent("scan")
	defer trace.Spent("fence")
	admit.Of(ctx).Pause()
	return r.group.confirmed(ctx, r.confirmation)
}

// Close lets go of the tablets' files and buffers.
func (r *Rows) Close() {
	var last *Snapshot
	for _, s := range r.snapshots {
		if s != nil && s != last {
			r.group.readMemtableCells.Add(s.view.MemtableCells())
			s.release()
			last = s
		}
	}
}
