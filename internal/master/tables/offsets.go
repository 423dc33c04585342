package tables

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
)

// ReadOffsets returns the Kafka offsets of those ready tables that are wanted and have had a bridge.
//
// A backup or a point is no single instant, but it has every write that was acknowledged before it began. A bridge commits an offset
// only after the rows before it. So offsets that are read before the copy begins are no later than any of its tablets.
func (t *Manager) ReadOffsets(ctx context.Context, wanted func(ids.Table) bool) (map[ids.Table]schema.Offsets, error) {
	tables, err := t.Registry.TablesAt(ctx, registry.Ready)
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	exists := map[string]bool{}
	for _, table := range tables {
		exists[table.Name] = true
	}
	tables = slices.DeleteFunc(tables, func(table schema.Table) bool { return !wanted(table.ID) || !exists[table.Name+access.OffsetsSuffix] })
	if len(tables) == 0 {
		return nil, nil
	}
	pool := t.Pool.Sibling() // A client sets its pool's timeline.
	defer pool.Close()
	c := client.New(pool, []string{t.Addr})
	err = parallel.Times(ctx, lead.CallsAtOnce, len(tables), func(ctx context.Context, i int) (err error) {
		tables[i].Offsets, err = t.offsetsOf(ctx, c, &tables[i])
		return err
	})
	byTable := map[ids.Table]schema.Offsets{}
	for _, table := range tables {
		byTable[table.ID] = table.Offsets
	}
	return byTable, err
}

// offsetsOf does without offsets that cannot be kept, since the rows matter more. A bridge of the restored table then asks where to begin.
func (t *Manager) offsetsOf(ctx context.Context, c *client.Client, table *schema.Table) (schema.Offsets, error) {
	offsets, err := c.Offsets(ctx, table)
	if err != nil && !errs.Is(err, errs.Corrupt) {
		return offsets, errs.New(errs.Busy, "reading table %s: %w", table.Name+access.OffsetsSuffix, err)
	}
	if !offsets.Fit() {
		err = fmt.Errorf("they take over %d KiB: delete the rows of groups and topics that are gone", schema.MaxOffsetsBytes>>10)
	}
	if err != nil {
		t.Log.Error("a copy is made without its Kafka offsets", "event", "admin", "table", table.Name+access.OffsetsSuffix, "why", err)
		return schema.Offsets{Coverage: schema.OffsetsUnknown}, nil
	}
	return offsets, nil
}

// forgetOffsets is a step in dropping a table. If that has another's offsets, a copy of the other would
// otherwise seem never to have had a bridge, and would be filled from the topic's start.
func (t *Manager) forgetOffsets(ctx context.Context, dropped string) error {
	name, isOffsets := strings.CutSuffix(dropped, access.OffsetsSuffix)
	if !isOffsets {
		return nil
	}
	return t.AsLeader.ChangeOffsets(ctx, name, func(o schema.Offsets) schema.Offsets {
		return schema.Offsets{Coverage: schema.OffsetsUnknown, Loss: o.Loss}
	})
}
