package client

import (
	"context"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// inMilliseconds reports whether the caller is a client of the Bigtable API, which has no finer timestamps.
func (t *Table) inMilliseconds() bool { return t.client.options.Instance != "" }

func (c *Client) newMap(table *schema.Table) *locate.Map {
	m := locate.NewMap(c.directory, table.ID)
	m.Instance = table.Instance
	return m
}

// ofInstance returns m if the caller's instance shows its table. Otherwise that table may have been
// dropped since, and its name taken by one that is shown, so it asks. Its errors are refusals.
func (t *Table) ofInstance(ctx context.Context, m *locate.Map) (*locate.Map, error) {
	if m.Instance == "" || t.client.options.Instance.Shows(m.Instance) {
		return m, nil
	}
	table, err := locate.Ask(ctx, t.client.directory, wire.Describe, &wire.TableName{Name: t.name, Unfinished: true})
	if err != nil {
		return nil, err
	}
	if err := t.client.options.Instance.CheckTable(table); err != nil {
		return nil, err
	}
	later := t.client.newMap(table)
	t.client.maps.CompareAndSwap(t.name, m, later)
	return later, nil
}

// ChangeInstances changes the names under which gateways take calls.
func (c *Client) ChangeInstances(ctx context.Context, change *wire.InstancesChange) error {
	again := idempotent
	if len(change.Remove) > 0 { // A second attempt would not find the name.
		again = atMostOnce
	}
	_, err := toLeader(ctx, c, wire.ChangeInstances, change, again)
	return err
}
