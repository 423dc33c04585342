package tables

import (
	"context"

	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
)

// Import makes tables whose rows come from old ones outside the catalog. It gives fill their definitions, with their new IDs, and
// shows them to clients once fill has created all their rows. It does not wait until they are served.
func (t *Manager) Import(ctx context.Context, origins []string, wanted []schema.Table, founding bool, fill func([]schema.Table) error) error {
	for _, table := range wanted {
		if err := t.reserve(ctx, table.Name, ""); err != nil {
			return err
		}
		defer t.changing.Release(table.Name)
	}
	var records []registry.Table
	var begun []schema.Table
	for i, table := range wanted {
		record, err := t.begin(ctx, registry.Table{Table: table, Origin: origins[i], Founding: founding})
		if err != nil {
			return err
		}
		records, begun = append(records, record), append(begun, record.Table)
	}
	if err := fill(begun); err != nil {
		return err
	}
	defer t.assigner.Reassign() // Once, so that each log is replayed for all the tables together.
	for _, record := range records {
		record.Stage = registry.Ready
		if _, err := t.AsLeader.PutTable(ctx, record); err != nil {
			return lead.Halfway(err)
		}
	}
	return nil
}
