package lane

import (
	"context"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/sorted"
	"github.com/terntables/tern/internal/tablet"
	"github.com/terntables/tern/internal/wal"
)

// Snapshot is one tablet, with every write to it that had been acknowledged when
// the snapshot was taken, provided that Confirm succeeds.
type Snapshot struct {
	Tablet keys.Range
	Stats  sorted.ReadStats // Of its scans.

	lane         *Lane
	held         *held
	view         *tablet.View
	confirmation wal.Confirmation
}

// Snapshot returns the tablet that holds key or, if before is set, the keys just
// below it; key is then the end of a range. The snapshot must be closed.
func (l *Lane) Snapshot(table ids.Table, key []byte, before bool) (*Snapshot, error) {
	if err := l.available(); err != nil {
		return nil, err
	}
	find := tablets.holding
	if before {
		find = tablets.holdingJustBelow
	}
	h := find(l.tablets(table), key)
	if h == nil {
		return nil, l.notServing()
	}
	gate := h.gate.Load()
	if gate == nil {
		return nil, l.notServing()
	}
	view := h.data.DurableView(l.Log.Durable)
	if view == nil {
		return nil, l.notServing()
	}
	if h.gate.Load() != gate {
		view.Close()
		return nil, l.notServing()
	}
	h.meter.Read(key)
	return &Snapshot{Tablet: h.keys, lane: l, held: h, view: view, confirmation: l.Log.Confirm()}, nil
}

// Scan returns a cursor, to be closed before the snapshot is. Its reads are added to s.Stats.
func (s *Snapshot) Scan(ctx context.Context, set keys.Set, o tablet.ScanOptions) block.Cursor {
	o.Stats = &s.Stats
	return s.view.ScanForClient(ctx, set, o)
}

// CountRead adds a finished read, which saw so many cells, to the lane's Load.
func (s *Snapshot) CountRead(cells int64) {
	s.lane.readCells.Add(cells)
	s.lane.readMemtableCells.Add(s.view.MemtableCells())
}

// Confirm must succeed before anything that was read is told to anyone. The
// storage nodes were asked when the snapshot was taken, so it seldom waits.
func (s *Snapshot) Confirm(ctx context.Context) error { return s.lane.confirmed(ctx, s.confirmation) }

// Close lets go of the tablet's files and buffers.
func (s *Snapshot) Close() {
	s.view.Close()
	if s.held.data.PackDue() {
		s.lane.packSoon(s.held)
	}
}
