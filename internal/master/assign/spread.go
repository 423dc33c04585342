package assign

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The catalog's tablets are not balanced like others. They are idle nearly always, and
// then all wanted at once, so what matters is only that no server has many.

const (
	// spreadEvery is how often that is looked at.
	spreadEvery = 5 * time.Second
	// spreadTimeout is how long a new table waits for moves of the catalog that have been put off.
	spreadTimeout = 15 * time.Second
	// mendEvery is how often cuts are looked for that nothing needs.
	mendEvery = 2 * time.Second
)

func (a *Assigner) keepCatalogSpread(ctx context.Context) error {
	if !a.Settings.Load().Automatic || a.Orphans() > 0 {
		return nil
	}
	_, err := a.spreadCatalog(ctx)
	return err
}

// spreadCatalog moves the catalog's tablets off the servers that have more than their share.
func (a *Assigner) spreadCatalog(ctx context.Context) (putOff bool, _ error) {
	roots, err := a.Catalog.Rows(ctx, ids.Catalog, keys.Range{}, catalog.Skip{})
	servers := a.serverMgr.Willing()
	if err != nil || len(servers) == 0 {
		return false, err
	}
	var surplus []catalog.Row
	has, share := map[ids.Incarnation]int{}, (len(roots)+len(servers)-1)/len(servers)
	for _, root := range roots {
		owner := root.Owner.Incarnation
		if has[owner]++; has[owner] > share && a.serverMgr.Find(owner) != nil {
			surplus = append(surplus, root)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, MoveTimeout)
	defer cancel()
	return a.takeAway(ctx, []schema.Table{catalog.Table()}, outlines(surplus), "its server had more than its share of the catalog"), nil
}

// CutCatalog cuts the catalog at some of its rows, given in order, and spreads it. That
// is only for speed, so it passes over the cuts that it cannot make at once.
func (a *Assigner) CutCatalog(ctx context.Context, cuts [][]byte) {
	if len(cuts) == 0 {
		return
	}
	for some := range slices.Chunk(cuts, kv.MaxOps-1) {
		if row, err := a.Catalog.RowAt(ctx, ids.Catalog, some[0]); err == nil {
			_, _ = a.serverMgr.Order(ctx, []catalog.Row{row}, control.Order{Verb: control.Split, Keys: some})
		}
	}
	giveUp := time.Now().Add(spreadTimeout)
	for retry := new(backoff.Backoff); time.Now().Before(giveUp); {
		if putOff, _ := a.spreadCatalog(ctx); !putOff || retry.Wait(ctx) != nil {
			return
		}
	}
}

// mendCatalog takes away the catalog's cuts at the rows of tables that are gone.
// Otherwise every backup of a large table would leave keys in etcd for ever.
func (a *Assigner) mendCatalog(ctx context.Context) error {
	roots := a.Catalog.Roots() // First, so that the table of each cut has been recorded.
	if len(roots) < 2 {
		return nil
	}
	records, err := a.Registry.Tables(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, MoveTimeout)
	defer cancel()
	// From the right, so that each left neighbour is still as it was listed.
	for _, left := range slices.Backward(roots[:len(roots)-1]) {
		table, _ := wire.SplitCatalogKey(left.Range.End)
		if !slices.ContainsFunc(records, func(r registry.Table) bool { return r.ID == table }) {
			// If this fails, the next round tries again.
			_, _ = a.Join(ctx, catalog.Table(), catalog.Bare(left), "they were cut at a row of a table that is gone")
		}
	}
	return nil
}

// UncutCatalog removes the catalog's cut at the row of a table's tablet, if it has one, so that the tablet can be
// merged leftwards. It reports false if it has to be called again.
func (a *Assigner) UncutCatalog(ctx context.Context, table ids.Table, start []byte) (bool, error) {
	seam := wire.CatalogKey(table, start)
	roots := a.Catalog.Roots()
	i := slices.IndexFunc(roots, func(root wire.Location) bool { return bytes.Equal(root.Range.End, seam) })
	if i < 0 {
		return true, nil
	}
	return a.Join(ctx, catalog.Table(), catalog.Bare(roots[i]), "they were cut at a key that has no row")
}
