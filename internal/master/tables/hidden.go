package tables

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
)

// This file has what packages streams and replicas do to tables.

// CreateHidden makes a table for one generation of another's stream, with a tablet for each partition. It returns once that is served.
func (t *Manager) CreateHidden(ctx context.Context, streamed string, partitions int) (schema.Table, error) {
	number, err := t.AsLeader.NewTableID(ctx)
	if err != nil {
		return schema.Table{}, err
	}
	table := schema.Table{Name: schema.HiddenTable(streamed, uint64(number)), NoBloomFilters: true}
	if table, err = table.Alter([]schema.Change{{Op: schema.Create, Family: stream.Family}}); err != nil {
		return table, err
	}
	var cuts [][]byte
	for partition := 1; partition < partitions; partition++ {
		cuts = append(cuts, []byte{byte(partition)})
	}
	return t.create(ctx, table, cuts, "")
}

// DropHidden begins to drop a hidden table, and does not wait for the servers.
func (t *Manager) DropHidden(ctx context.Context, name string) error {
	if !t.changing.Try(name) { // It is half made or half dropped, and so is being erased.
		return nil
	}
	defer t.tidyDue.Raise()
	defer t.changing.Release(name)
	record, err := t.Registry.Table(ctx, name)
	if errs.Is(err, errs.NotFound) {
		return nil
	}
	if err == nil && record.Stage == registry.Ready {
		record.Stage = registry.Dropping
		_, err = t.AsLeader.PutTable(ctx, record)
	}
	return err
}

// Aimed returns the table that a client has in mind, if it still has a version. Either may be zero.
func (t *Manager) Aimed(ctx context.Context, name string, id ids.Table, version uint64) (registry.Table, error) {
	record, err := t.meant(ctx, name, id)
	if err != nil {
		return record, err
	}
	return record, stillAt(record, version)
}

// Hold is Aimed for a caller that changes the record. Nobody else does until it calls release.
func (t *Manager) Hold(ctx context.Context, name string, id ids.Table) (_ registry.Table, release func(), _ error) {
	if err := t.changing.Take(ctx, name); err != nil {
		return registry.Table{}, nil, err
	}
	record, err := t.meant(ctx, name, id)
	if err != nil {
		t.changing.Release(name)
	}
	return record, func() { t.changing.Release(name) }, err
}

// SetStream changes the stream for which a table's writes are logged. The tablets follow by themselves: Settle waits for them.
func (t *Manager) SetStream(ctx context.Context, table *schema.Table, id ids.Stream) (registry.Table, error) {
	if err := t.changing.Take(ctx, table.Name); err != nil {
		return registry.Table{}, err
	}
	defer t.changing.Release(table.Name)
	record, err := t.meant(ctx, table.Name, table.ID)
	if err != nil || record.Stream == id {
		return record, err
	}
	record.Version++
	record.Stream, record.Altering, record.History = id, true, schema.History{}
	return t.AsLeader.PutTable(ctx, record)
}

// Settle returns once every tablet has a record's definition or a later one, or the table has been dropped.
func (t *Manager) Settle(ctx context.Context, record registry.Table) error {
	if !record.Altering {
		return nil
	}
	return t.settle(ctx, record)
}
