package tables

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// rowsPerCatalogTablet is how finely the catalog is cut for a new table. So many
	// rows take its server some tens of milliseconds to search.
	rowsPerCatalogTablet = 8192
	// maxCreatedBytes bounds the new rows that are made for one commit.
	maxCreatedBytes = 16 << 20
	// maxCreatingBytes bounds the sum of such commits, but for those of up to smallCreatedBytes, which never wait.
	maxCreatingBytes  = 2 * maxCreatedBytes
	smallCreatedBytes = 256 << 10
)

// CreateTable returns once the table is served.
func (t *Manager) CreateTable(ctx context.Context, request *wire.CreateTableRequest) (*schema.Table, error) {
	request, err := t.asAllowed(ctx, request)
	if err != nil {
		return nil, err
	}
	table, err := define(request)
	if err == nil {
		err = lead.CheckLimits(request.MaxBytes)
	}
	if err != nil {
		return nil, err
	}
	if len(t.serverMgr.Willing()) == 0 {
		return nil, errs.New(errs.NotServing, "no table server is serving: start one, and storage nodes in three failure domains; tern status says which are missing")
	}
	if err := t.reserve(ctx, table.Name, table.Instance); err != nil {
		return nil, err
	}
	defer t.changing.Release(table.Name)
	var cuts [][]byte
	if err := request.Cuts.Each(func(cut []byte) { cuts = append(cuts, cut) }); err != nil {
		return nil, err
	}
	record, err := t.begin(ctx, table)
	if err == nil {
		err = t.createRows(ctx, record.Table, cuts)
	}
	if err == nil {
		err = t.launch(ctx, record)
	}
	if err != nil {
		return nil, lead.Halfway(err)
	}
	t.Log.Info("created a table", "event", "admin", "table", table.Name, "id", record.ID, "cuts", len(cuts))
	return &record.Table, nil
}

func define(request *wire.CreateTableRequest) (schema.Table, error) {
	if err := cmp.Or(schema.CheckTableName(request.Name), request.Instance.Check()); err != nil {
		return schema.Table{}, err
	}
	cuts := 0
	if err := request.Cuts.Each(func([]byte) { cuts++ }); err != nil {
		return schema.Table{}, err
	}
	table := schema.Table{Name: request.Name, Protected: request.Protected, NoBloomFilters: request.NoBloomFilters, TierAfter: request.TierAfter}
	table.Instance, table.MaxBytes = request.Instance, request.MaxBytes
	table.Offsets.Coverage = schema.OffsetsComplete
	table, err := table.Alter(request.Families)
	if each := len(codec.Marshal(table.Families)); err == nil && each*cuts > wire.MaxDefinitionBytes {
		err = errs.New(errs.Invalid, "each tablet keeps the table's families, and these take %d bytes: make %d tablets or fewer", each, wire.MaxDefinitionBytes/each)
	}
	return table, err
}

// reserve claims a name in t.changing, if no table has it. The caller names an instance, or none.
func (t *Manager) reserve(ctx context.Context, name string, instance schema.Instance) (err error) {
	if err := t.changing.Take(ctx, name); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			t.changing.Release(name)
		}
	}()
	switch old, err := t.Registry.Table(ctx, name); {
	case errs.Is(err, errs.NotFound):
	case err != nil:
		return errs.New(errs.Busy, "%w", err)
	case (old.Stage == registry.Ready || old.Stage == registry.Kept) && instance.CheckTable(&old.Table) != nil:
		// Not errs.Exists, after which a program would go on to use it.
		return errs.New(errs.Precondition, "the instances of a cluster share one set of IDs, so choose another. %v", instance.CheckTable(&old.Table))
	case old.Stage == registry.Ready:
		return errs.New(errs.Exists, "table %q already exists: drop it first, or choose another name", name)
	case old.Stage == registry.Kept:
		return errs.New(errs.Exists, "backup %q already exists: delete it first, or choose another name", old.Backup.Name)
	default:
		if err := t.erase(ctx, old); err != nil {
			return errs.New(errs.Busy, "an earlier %q is still being dropped: %w", name, err)
		}
	}
	return nil
}

// begin gives a table its ID, and a record under which its rows can be created.
func (t *Manager) begin(ctx context.Context, table schema.Table) (_ registry.Table, err error) {
	if err := t.beginning.Take(ctx, ""); err != nil {
		return registry.Table{}, err
	}
	defer t.beginning.Release("")
	if table.ID, err = t.AsLeader.NewTableID(ctx); err != nil {
		return registry.Table{}, err
	}
	return t.AsLeader.PutTable(ctx, registry.Table{Table: table, Stage: registry.Creating})
}

// launch shows clients a table that has all its rows, and waits until it is served.
func (t *Manager) launch(ctx context.Context, record registry.Table) error {
	record.Stage = registry.Ready
	if _, err := t.AsLeader.PutTable(ctx, record); err != nil {
		return err
	}
	t.assigner.Reassign()
	_, err := t.serverMgr.OrderAll(ctx, record.ID, keys.Range{}, control.Order{Verb: control.Probe})
	return err
}

// createRows writes a table's first rows. It leaves alone those that exist.
func (t *Manager) createRows(ctx context.Context, table schema.Table, cuts [][]byte) error {
	slices.SortFunc(cuts, bytes.Compare)
	bounds := slices.Concat([][]byte{nil}, slices.CompactFunc(cuts, bytes.Equal), [][]byte{nil})
	rowBytes := len(catalog.Create(table, keys.Range{}).Edits[0].Stored) // Less its keys, for which the request holds room.
	var holding atomic.Int32
	create := func(ctx context.Context, from, to, step int) error {
		for i, end := from, min(to, len(bounds)-1); i < end; {
			release, err := t.roomToCreate(ctx, &holding, min(rowBytes*((end-i-1)/step+1), maxCreatedBytes))
			if err != nil {
				return err
			}
			var changes []catalog.Change
			for size := 0; i < end && size < maxCreatedBytes; i += step {
				change := catalog.Create(table, keys.Range{Start: bounds[i], End: bounds[i+1]})
				changes, size = append(changes, change), size+len(change.Edits[0].Stored)
			}
			_, err = t.Catalog.Commit(ctx, changes)
			if release(); err != nil {
				return err
			}
			lead.Progress(ctx)
		}
		return nil
	}
	// The catalog can be cut only at rows that exist, so those come first.
	if err := create(ctx, rowsPerCatalogTablet, len(bounds), rowsPerCatalogTablet); err != nil {
		return err
	}
	starts, seams := []int{0}, [][]byte{}
	for i := rowsPerCatalogTablet; i < len(bounds)-1; i += rowsPerCatalogTablet {
		starts, seams = append(starts, i), append(seams, wire.CatalogKey(table.ID, bounds[i]))
	}
	t.assigner.CutCatalog(ctx, seams)
	return parallel.Try(ctx, lead.CallsAtOnce, starts, func(ctx context.Context, i int) error { return create(ctx, i, i+rowsPerCatalogTablet, 1) })
}

// roomToCreate waits until the master may hold so many bytes of new rows. Those who hold the room get on, or give up in time.
// holding counts the call's own batches that have room. To wait for those is no progress, or they would never give up.
func (t *Manager) roomToCreate(ctx context.Context, holding *atomic.Int32, bytes int) (release func(), _ error) {
	if bytes <= smallCreatedBytes {
		return func() {}, nil
	}
	defer lead.BusyWhile(ctx, func() bool { return holding.Load() == 0 })()
	if err := t.creating.Acquire(ctx, int64(bytes)); err != nil {
		return nil, errs.New(errs.Busy, "other large tables are being made: %w", err)
	}
	holding.Add(1)
	return func() {
		holding.Add(-1)
		t.creating.Release(int64(bytes))
	}, nil
}
