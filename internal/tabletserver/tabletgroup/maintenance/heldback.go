package maintenance

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// searchEvery is how long the rows that were found to hold a tablet back are named, if its bytes stay the same.
const searchEvery = time.Minute

// heldTablet is the tablet of a table that has the most held back.
type heldTablet struct {
	*Tablet
	bytes       int64
	first, last []byte
	searched    time.Time
}

// HeldBack returns, by table, what times in the future kept out of the bucket at the last pass.
func (m *Manager) HeldBack() map[ids.Table]wire.HeldBack {
	if held := m.heldBack.Load(); held != nil {
		return *held
	}
	return nil
}

// reviewHeldBack reads only the worst tablet of each table, and of that the blocks with future timestamps.
func (m *Manager) reviewHeldBack() {
	held, worst := map[ids.Table]wire.HeldBack{}, map[ids.Table]heldTablet{}
	for t := range m.group.All() {
		if t.Replaying || !t.tiered() {
			continue
		}
		if n := compaction.HeldBack(t.Data.Contents(), t.Data.Now()); n > 0 {
			held[t.Table] = wire.HeldBack{Bytes: held[t.Table].Bytes + n, Tablets: held[t.Table].Tablets + 1}
			if n > worst[t.Table].bytes {
				worst[t.Table] = heldTablet{Tablet: t, bytes: n}
			}
		}
	}
	for _, table := range slices.Sorted(maps.Keys(worst)) {
		w, known := worst[table], m.worstHeld[table]
		if known.Tablet == w.Tablet && known.bytes == w.bytes && time.Since(known.searched) < searchEvery {
			w = known
		} else {
			w.first, w.last, w.searched = m.futureRow(w.Tablet, false), m.futureRow(w.Tablet, true), time.Now()
		}
		sum := held[table]
		sum.Worst = []wire.HeldTablet{{Bytes: w.bytes, Start: string(keys.AppendEscaped(nil, w.Keys.Start, `\x`))}}
		if w.first != nil && w.last != nil {
			sum.Worst[0].FirstRow, sum.Worst[0].LastRow = string(keys.AppendEscaped(nil, w.first, `\x`)), string(keys.AppendEscaped(nil, w.last, `\x`))
		}
		held[table], worst[table] = sum, w
	}
	m.worstHeld = worst
	m.heldBack.Store(&held)
}

// futureRow returns the first or last stored row with a timestamp in the future. It returns nil if it can find none.
func (m *Manager) futureRow(t *Tablet, last bool) []byte {
	view := t.Data.CompactionView()
	if view == nil {
		return nil
	}
	defer view.Close()
	wanted := &cell.Bounds{From: t.Data.Now() + clock.MaxOffset.Microseconds(), Until: cell.Forever}
	cells := view.Scan(m.ctx, keys.Set{t.Keys}, tablet.ScanOptions{Wanted: wanted, Reverse: last, Once: true})
	defer cells.Close()
	for c, err := range block.Cells(cells) {
		if err != nil { // The passes and the reads report it.
			return nil
		}
		if c.Timestamp >= wanted.From {
			return bytes.Clone(c.Row)
		}
	}
	return nil
}
