package tabletgroup

import (
	"bytes"
	"context"
	"io"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// areRows reports of each cut whether it may be the key of a user's row. No split waits long for that.
func (tg *Group) areRows(ctx context.Context, table ids.Table, cuts [][]byte) []bool {
	are := make([]bool, len(cuts))
	if tg.System || tg.Version() < registry.Safeguards {
		return are
	}
	ctx, cancel := context.WithTimeout(ctx, maxReadWait)
	defer cancel()
	for i, cut := range cuts {
		row, err := tg.firstRow(ctx, table, keys.Single(cut))
		are[i] = row != nil || err != nil
	}
	return are
}

// firstRow returns the first key of a range within one tablet, or nil if it has no row.
func (tg *Group) firstRow(ctx context.Context, table ids.Table, rows keys.Range) ([]byte, error) {
	tab := tg.tablets(table).holding(rows.Start)
	if tab == nil {
		return nil, tg.notServing()
	}
	view := tab.Data.DurableView(tg.Log.Durable)
	if view == nil {
		return nil, tg.notServing()
	}
	defer view.Close()
	cells := view.ScanForClient(ctx, keys.Set{rows}, tablet.ScanOptions{Once: true})
	defer cells.Close()
	span, err := cells.Next()
	if err == io.EOF { // A wrapped EOF is a failure, not the end.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(span.Block.Row(span.From)), nil
}

// Vacate carries out control.Vacate. It never gives up a whole tablet: an empty one may be awaiting a load.
func (tg *Group) Vacate(ctx context.Context, at wire.Location) (bool, error) {
	tab := tg.find(&at)
	if tab == nil {
		return false, tg.notServing()
	} else if !tab.Row().CutAtRow {
		return false, nil
	}
	first, err := tg.firstRow(ctx, at.Table, at.Range)
	if err != nil || bytes.HasPrefix(first, at.Range.Start) {
		return false, err
	}
	cut := laterCut(at.Range, first)
	if cut == nil {
		return false, nil
	}
	done, err := tg.Split(ctx, at, [][]byte{cut})
	if !done && err == nil {
		return false, tg.notServing()
	}
	return done, err
}

// laterCut returns the shortest prefix of a tablet's first row that lies after its start or, if it has no row, the shortest key within it.
// It returns nil if every such key would give the start away.
func laterCut(r keys.Range, first []byte) []byte {
	if first != nil {
		return first[:keys.Shared(first, r.Start)+1]
	}
	for n := 1; n < len(r.Start); n++ {
		if cut := keys.Prefix(r.Start[:n]).End; r.Contains(cut) {
			return cut
		}
	}
	return nil
}
