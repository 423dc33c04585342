package registry

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Drop is the record of a drop of rows. It outlasts its table.
type Drop struct {
	wire.Drop
	Name string // Of the table.
	// Issued is only for ID zero: an ID from when it was last made due, which tells whether records have been lost since.
	Issued uint64 `json:",omitzero"`
	// Recopy says that it emptied a replica whose first copy began again. It needs erasing, but no restore should repeat it.
	Recopy bool `json:",omitzero"`
}

func (d *Drop) key() string {
	return keyspace.Numbered(keyspace.Numbered(keyspace.DropsPrefix, d.Table)+"/", d.ID)
}

// Size is what the record takes in etcd.
func (d *Drop) Size() int { return len(d.key()) + len(put("", d).Value) }

// Drops returns them all.
func (r *Registry) Drops(ctx context.Context) ([]Drop, error) {
	return list[Drop](ctx, r, keyspace.DropsPrefix)
}

// PutDrop is safe to repeat.
func (t *Term) PutDrop(ctx context.Context, d *Drop) error {
	return t.commit(ctx, nil, put(d.key(), d))
}

// DeleteDrops is safe to repeat. If it fails, it may have deleted some.
func (t *Term) DeleteDrops(ctx context.Context, drops []*Drop) error {
	for some := range slices.Chunk(drops, kv.MaxOps/2) {
		ops := make([]kv.Op, len(some))
		for i, d := range some {
			ops[i].Key = d.key()
		}
		if err := t.commit(ctx, nil, ops...); err != nil {
			return err
		}
	}
	return nil
}

// Departure says that a table has been dropped which shared rows with others by restores, and which off-site points may still have.
// Its record stays for good. There is one for each origin, so each takes a restore.
type Departure struct {
	Origin string // As in Table, or else the table's own name.
	Latest int64  // When the last such table went, in microseconds.
}

// Departures returns them all.
func (r *Registry) Departures(ctx context.Context) ([]Departure, error) {
	return list[Departure](ctx, r, keyspace.DeparturesPrefix)
}

// PutDeparture is safe to repeat.
func (t *Term) PutDeparture(ctx context.Context, d Departure) error {
	return t.commit(ctx, nil, put(keyspace.DeparturesPrefix+d.Origin, d))
}
