package client

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Generation returns a hidden table of a change stream, which Table does not reach.
func (c *Client) Generation(g *stream.Generation) *Table {
	if _, known := c.maps.Load(g.Name); !known {
		c.forgetGenerationsBefore(g)
	}
	return &Table{client: c, name: g.Name, hidden: true}
}

// forgetGenerationsBefore keeps a client that runs for long from collecting their maps.
func (c *Client) forgetGenerationsBefore(g *stream.Generation) {
	table, _ := schema.StreamedBy(g.Name)
	for name, m := range c.maps.Range {
		if of, isHidden := schema.StreamedBy(name.(string)); isHidden && of == table && m.(*locate.Map).Table() < g.Table {
			c.maps.Delete(name)
		}
	}
}

// EnableStream begins a table's change stream, or changes how long it keeps its changes.
func (c *Client) EnableStream(ctx context.Context, name string, keep time.Duration) error {
	return c.changeStream(ctx, wire.EnableStream, name, keep)
}

// DisableStream deletes a table's change stream.
func (c *Client) DisableStream(ctx context.Context, name string) error {
	return c.changeStream(ctx, wire.DisableStream, name, 0)
}

// changeStream is aimed at the table's present definition, so that if it arrives late it spares a later stream.
func (c *Client) changeStream(ctx context.Context, method rpc.Method[wire.StreamChange, rpc.None], name string, keep time.Duration) error {
	return onlyError(onLatest(ctx, name, c.target, func(table *schema.Table) (*rpc.None, error) {
		return toLeader(ctx, c, method, &wire.StreamChange{Name: name, ID: table.ID, Version: table.Version, Keep: keep}, atMostOnce)
	}))
}

// Client returns the one that t was made from.
func (t *Table) Client() *Client { return t.client }

// Name returns the table's.
func (t *Table) Name() string { return t.name }
