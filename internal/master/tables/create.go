package tables

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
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
	// launchWait is how long a new table may be unserved before the whole catalog is searched.
	launchWait = time.Second
)

// CreateTable returns once the table is served.
func (t *Manager) CreateTable(ctx context.Context, request *wire.CreateTableRequest) (*schema.Table, error) {
	request, err := t.asAllowed(ctx, request)
	if err != nil {
		return nil, err
	}
	table, err := define(request)
	if err == nil {
		err = cmp.Or(lead.CheckLimits(request.MaxBytes), checkOrigin(ctx, request.Origin))
	}
	if err != nil {
		return nil, err
	}
	table.OnNodes = t.isOfTieredTable(ctx, table.Name)
	if table, err = t.createFrom(ctx, table, request.Cuts, request.Origin); err != nil {
		return nil, err
	}
	return &table, nil
}

// checkOrigin asks for an admin of the origin, since the record of the new table's drops names the origin's backups.
func checkOrigin(ctx context.Context, origin string) error {
	if origin == "" {
		return nil
	} else if !access.CallerOf(ctx).May(access.Admin, origin) {
		return errs.New(errs.Denied, "only an admin of a table may make a copy of it")
	}
	return schema.CheckTableName(origin)
}

// Create makes a table that a client has asked for, and returns its definition with the ID.
func (t *Manager) Create(ctx context.Context, table schema.Table, packed wire.Cuts) (schema.Table, error) {
	return t.createFrom(ctx, table, packed, "")
}

func (t *Manager) createFrom(ctx context.Context, table schema.Table, packed wire.Cuts, origin string) (_ schema.Table, err error) {
	if err := checkNew(&table, packed); err != nil {
		return table, err
	}
	if len(t.serverMgr.Willing()) == 0 {
		return table, errs.New(errs.NotServing,
			"no table server is serving: start one, and storage nodes in three failure domains; tern status says which are missing")
	}
	var cuts [][]byte
	if err := packed.Each(func(cut []byte) { cuts = append(cuts, cut) }); err != nil {
		return table, err
	}
	if table, err = t.create(ctx, table, cuts, origin); err == nil {
		t.Log.Info("created a table", "event", "admin", "table", table.Name, "id", table.ID, "cuts", len(cuts))
	}
	return table, err
}

// create returns the definition with its ID, once the table is served.
func (t *Manager) create(ctx context.Context, table schema.Table, cuts [][]byte, origin string) (schema.Table, error) {
	if err := t.reserve(ctx, table.Name, table.Instance); err != nil {
		return table, err
	}
	defer t.changing.Release(table.Name)
	record, err := t.begin(ctx, registry.Table{Table: table, Origin: origin})
	if err == nil {
		err = t.createRows(ctx, record.Table, cuts)
	}
	if err == nil {
		err = t.launch(ctx, record)
	}
	return record.Table, lead.Halfway(err)
}

func define(request *wire.CreateTableRequest) (schema.Table, error) {
	table := schema.Table{Name: request.Name, Protected: request.Protected, NoBloomFilters: request.NoBloomFilters, TierAfter: request.TierAfter}
	table.Instance, table.MaxBytes, table.MaxFuture = request.Instance, request.MaxBytes, request.MaxFuture
	table.Offsets.Coverage = schema.OffsetsComplete
	return table.Alter(request.Families)
}

func checkNew(table *schema.Table, packed wire.Cuts) error {
	cuts := 0
	if err := cmp.Or(schema.CheckTableName(table.Name), table.Instance.Check(), packed.Each(func([]byte) { cuts++ })); err != nil {
		return err
	}
	if each := len(codec.Marshal(table.Families)); each*cuts > wire.MaxDefinitionBytes {
		return errs.New(errs.Invalid, "each tablet keeps the table's families, and these take %d bytes: make %d tablets or fewer", each, wire.MaxDefinitionBytes/each)
	}
	return nil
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

// begin gives a table its ID, and a record under which its rows can be created. Without an origin it begins empty.
func (t *Manager) begin(ctx context.Context, record registry.Table) (_ registry.Table, err error) {
	if err := t.awaitBeginning(ctx); err != nil {
		return registry.Table{}, err
	}
	defer t.beginning.Release(1)
	if record.ID, err = t.AsLeader.NewTableID(ctx); err != nil {
		return registry.Table{}, err
	}
	record.Stage, record.BeganEmpty = registry.Creating, record.Origin == ""
	return t.putWithOffsets(ctx, record)
}

// awaitBeginning takes t.beginning. Callers get it in order, so that none is passed over for long.
func (t *Manager) awaitBeginning(ctx context.Context) error {
	if err := t.beginning.Acquire(ctx, 1); err != nil {
		return errs.New(errs.Busy, "other tables are being made: %w", err)
	}
	return nil
}

// launch shows clients a table that has all its rows, and waits until it is served.
func (t *Manager) launch(ctx context.Context, record registry.Table) error {
	record.Stage = registry.Ready
	if _, err := t.AsLeader.PutTable(ctx, record); err != nil {
		return err
	}
	search := time.AfterFunc(launchWait, t.assigner.Reassign)
	t.assigner.Launch(ctx, record.Table)
	_, err := t.serverMgr.OrderAll(ctx, record.ID, keys.Range{}, control.Order{Verb: control.Probe})
	if err == nil {
		search.Stop()
	}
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
