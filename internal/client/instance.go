package client

import (
	"context"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

type instanceKey struct{}

// WithInstance returns a context under which the tables and backups of other Bigtable instances
// are not found and not listed. A request that makes a table or a backup names its instances itself.
// Its writes are in milliseconds: see wire.WriteRequest.
func WithInstance(ctx context.Context, i schema.Instance) context.Context {
	return context.WithValue(ctx, instanceKey{}, i)
}

func instanceOf(ctx context.Context) schema.Instance {
	i, _ := ctx.Value(instanceKey{}).(schema.Instance)
	return i
}

// inMilliseconds reports whether the caller is a client of the Bigtable API, which has no finer timestamps.
func inMilliseconds(ctx context.Context) bool { return instanceOf(ctx) != "" }

func (c *Client) newMap(table *schema.Table) *locate.Map {
	m := locate.NewMap(c.directory, table.ID)
	m.Instance = table.Instance
	return m
}

// ofInstance returns m if the caller's instance shows its table. Otherwise that table may have been
// dropped since, and its name taken by one that is shown, so it asks. Its errors are refusals.
func (t *Table) ofInstance(ctx context.Context, m *locate.Map) (*locate.Map, error) {
	if m.Instance == "" || instanceOf(ctx).Shows(m.Instance) {
		return m, nil
	}
	table, err := locate.Ask(ctx, t.client.directory, wire.Describe, &wire.TableName{Name: t.name, Unfinished: true})
	if err != nil {
		return nil, err
	}
	if err := instanceOf(ctx).CheckTable(table); err != nil {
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
		again = once
	}
	_, err := toLeader(ctx, c, wire.ChangeInstances, change, again)
	return err
}
