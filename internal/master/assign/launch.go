package assign

import (
	"cmp"
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
)

// Launch deals out the tablets of a table that has just become ready, without a search of the others. If it cannot, it asks for a search.
// Its caller should do so too, unless the table is soon served: a server may pass over a row.
func (a *Assigner) Launch(ctx context.Context, table schema.Table) {
	if a.launch(ctx, table) != nil {
		a.Reassign()
	}
}

func (a *Assigner) launch(ctx context.Context, table schema.Table) error {
	searches := &a.searches[ids.DataGroup]
	before := searches.Load()
	membership, err := a.serverMgr.ReadMembership(ctx)
	if err != nil {
		return err
	}
	rows, damage, err := a.Catalog.Outlines(ctx, table.ID, catalog.Skip{Bodies: true, Damage: true})
	if err := cmp.Or(err, damage); err != nil {
		return err
	}
	rows = slices.DeleteFunc(rows, func(row catalog.Outline) bool {
		return row.Replay.Writer != 0 || !membership.Orphan(&catalog.Row{Head: row.Head})
	})
	if err := anchorFor(a.Files.TableAnchor(ctx), table, rows); err != nil {
		return err
	}
	if err := a.serverMgr.RowsStand(membership); err != nil {
		return err
	}
	a.awaitServers(ids.DataGroup, len(rows))
	watermark, err := a.Registry.Watermark(ctx)
	if err != nil {
		return err
	}
	request := control.OpenRequest{Tables: []schema.Table{table}, Watermark: &watermark}
	return a.assignTablets(ids.Log{Group: ids.DataGroup}, rows, len(rows), request, func() bool { return before%2 == 0 && searches.Load() == before })
}
