package registry

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
)

// WithOffsets returns those of all tables' records that are ready, and have had a Kafka bridge or were restored with its offsets.
// A table from before cluster version 7 may have had one that left no trace.
func WithOffsets(all []Table) []Table {
	exists := map[string]bool{}
	for _, table := range all {
		exists[table.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(table Table) bool {
		return table.Stage != Ready || len(table.Offsets.Feeds) == 0 && table.Offsets.Coverage != schema.OffsetsInKafka && !exists[table.Name+access.OffsetsSuffix]
	})
}

// DoubtOffsets stops the Kafka bridges of some tables, whose offsets may be later than their rows after a loss. Call it before the loss.
func (t *Term) DoubtOffsets(ctx context.Context, affected func(ids.Table) bool) error {
	all, err := t.Tables(ctx)
	if err != nil {
		return err
	}
	for _, table := range WithOffsets(all) {
		if err == nil && affected(table.ID) {
			err = t.ChangeOffsets(ctx, table.Name, schema.Offsets.AfterLoss)
		}
	}
	return err
}

// ChangeOffsets changes those in a table's definition, if it is ready. That is no new version of the table, since no tablet has them.
// It needs no room: it adds a few bytes once, and the cluster may not serve without them.
func (t *Term) ChangeOffsets(ctx context.Context, name string, change func(schema.Offsets) schema.Offsets) error {
	table, err := t.Table(ctx, name)
	if errs.Is(err, errs.NotFound) || err == nil && table.Stage != Ready {
		return nil
	} else if err != nil {
		return err
	}
	table.Offsets = change(table.Offsets)
	key := keyspace.TablesPrefix + name
	return t.commit(ctx, []kv.Unchanged{{Key: key, Revision: table.revision}}, put(key, table))
}

// MarshalJSON packs the positions of the table's offsets, since all records of tables are often read together.
func (t Table) MarshalJSON() ([]byte, error) {
	type plainTable Table
	if len(t.Offsets.Feeds) == 0 {
		return json.Marshal(plainTable(t))
	}
	type packedFeed struct {
		schema.Feed
		Positions []byte
	}
	type packedOffsets struct {
		schema.Offsets
		Feeds []packedFeed
	}
	offsets := packedOffsets{Offsets: t.Offsets}
	for _, feed := range t.Offsets.Feeds {
		offsets.Feeds = append(offsets.Feeds, packedFeed{feed.Feed, feed.Positions.Pack()})
	}
	return json.Marshal(struct {
		plainTable
		Offsets packedOffsets
	}{plainTable(t), offsets})
}
