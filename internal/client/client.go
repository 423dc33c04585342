// Package client takes reads and writes to the servers that own their rows, and
// administration to the leading master. The public package and the Bigtable
// gateway are both thin layers over it.
//
// It sends again whatever was refused for the moment, and whatever only reads.
// It never resends a change whose outcome is unknown, and never reports such a
// change as refused.
package client

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/client/window"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Client is safe for concurrent use. It has nothing to close but its pool.
type Client struct {
	*shared
	options Options
}

// shared is the state of a client, and of all that With has derived from it.
type shared struct {
	plain *Client // The one with no options, for work that is not one caller's.

	pool            *rpc.Pool
	directory       *locate.Directory
	maps            sync.Map           // From name to *locate.Map, of tables found to exist.
	dropped         sync.Map           // From name to the ID of its last map, until the name has been asked for again.
	naming          singleflight.Group // By table name.
	probing         singleflight.Group // By address.
	queues          lanes[destination, *queue]
	gates           lanes[gateKey, *window.Gate]
	keyQueues       lanes[gateKey, *keyQueue]
	senders         sync.Map // From address to *late.Sender.
	asking          sync.Map // From address to the turn for a question about a silent call.
	relays          relays
	unresolvedDrops unresolvedDrops
	updates         updates
	servers         atomic.Pointer[wire.Status] // For reading backups. Nil until needed, and after a failure.
}

// New returns a client of the cluster that has a master or a server at one of
// the seeds. It makes no call until it is used.
func New(pool *rpc.Pool, seeds []string) *Client {
	c := &Client{shared: &shared{pool: pool, directory: locate.NewDirectory(pool, seeds)}}
	c.plain = c
	c.relays.client, c.relays.width = c, relayWidth()
	return c
}

// senderTo returns the client's side of its attempts at an address.
func (c *Client) senderTo(addr string) *late.Sender {
	found, ok := c.senders.Load(addr)
	if !ok {
		found, _ = c.senders.LoadOrStore(addr, new(late.Sender))
	}
	return found.(*late.Sender)
}

// Reach returns once some node of the cluster has answered.
func (c *Client) Reach(ctx context.Context) error {
	var why error
	return c.retrying(ctx, func() error {
		if _, err := c.directory.Get(ctx); err == nil || why == nil || ctx.Err() == nil {
			why = err // An attempt that was cut short says less than the one before.
		}
		return why
	})
}

// LookUps counts the calls made to find tables and tablets.
func (c *Client) LookUps() int64 { return c.directory.LookUps() }

// Table stands for whichever table has a name at the time of each call.
type Table struct {
	client *Client
	name   string
	hidden bool // See Generation.
}

// Table makes no call, so the table need not exist yet.
func (c *Client) Table(name string) *Table { return &Table{client: c, name: name} }

// Tablets lists the table's tablets in key order, as the catalog has them now.
func (t *Table) Tablets(ctx context.Context) (tablets []wire.Location, err error) {
	err = t.client.retrying(ctx, func() error {
		m, err := t.open(ctx)
		if err != nil {
			return err
		}
		tablets, err = m.List(ctx)
		return t.unlessDropped(m, err)
	})
	return tablets, err
}

// open returns the map of the table. Its errors are refusals.
func (t *Table) open(ctx context.Context) (*locate.Map, error) {
	m, err := t.openByName(ctx)
	if err == nil {
		m, err = t.ofInstance(ctx, m)
	}
	if err != nil {
		return nil, err
	}
	if err := t.client.directory.CheckWrites(ctx); err != nil {
		return nil, err
	}
	// IDs only rise. The map of an earlier table is forgotten as soon as it is used.
	if id := t.client.options.TableID; id != 0 && m.Table() > id {
		return nil, errs.New(errs.NotFound, "table %q was dropped meanwhile, and another has its name", t.name)
	}
	return m, nil
}

func (t *Table) openByName(ctx context.Context) (*locate.Map, error) {
	c := t.client
	if m, ok := c.maps.Load(t.name); ok && t.hidden == strings.Contains(t.name, "/") {
		return m.(*locate.Map), nil
	}
	if err := schema.CheckTableName(t.name); err != nil && !t.hidden {
		return nil, err
	}
	for first := true; ; first = false {
		var mine bool
		result := c.naming.DoChan(t.name, func() (any, error) {
			mine = true
			table, err := c.askName(t.name)
			if err != nil {
				return nil, err
			}
			m, _ := c.maps.LoadOrStore(t.name, c.newMap(table))
			return m, nil
		})
		select {
		case r := <-result:
			if r.Err == nil {
				return r.Val.(*locate.Map), nil
			}
			// A question that was already on its way may be older than the table.
			if mine || !first || !errs.Is(r.Err, errs.NotFound) {
				return nil, r.Err
			}
		case <-ctx.Done():
			return nil, errs.New(errs.Unreachable, "no node has said what table %q is: %w", t.name, ctx.Err())
		}
	}
}

// askName takes a node's word from memory, unless that names a table which has just been found dropped. The same node may be the first to answer for ever.
func (c *Client) askName(name string) (*schema.Table, error) {
	dropped, some := c.dropped.LoadAndDelete(name)
	table, err := locate.Ask(context.Background(), c.directory, wire.Describe, &wire.TableName{Name: name, Lately: true})
	if err == nil && some && table.ID <= dropped.(ids.Table) {
		return locate.Ask(context.Background(), c.directory, wire.Describe, &wire.TableName{Name: name})
	}
	return table, err
}

// unlessDropped passes on the error of a look-up. But if the table is gone,
// another may have its name by now, which the next attempt will find out.
func (t *Table) unlessDropped(m *locate.Map, err error) error {
	if !errs.Is(err, errs.NotFound) {
		return err
	}
	return t.forget(m)
}

// forget has the next attempt ask which table has the name, and returns the refusal of this one.
func (t *Table) forget(m *locate.Map) error {
	if t.client.maps.CompareAndDelete(t.name, m) {
		t.client.dropped.Store(t.name, m.Table())
	}
	return errs.New(errs.NotServing, "table %q has been dropped", t.name)
}

// find returns the tablet at a place in the table. Its errors are refusals.
func (t *Table) find(ctx context.Context, at locate.Place) (*locate.Map, locate.Tablet, error) {
	m, err := t.open(ctx)
	if err != nil {
		return nil, locate.Tablet{}, err
	}
	tablet, err := m.Find(ctx, at)
	return m, tablet, t.unlessDropped(m, err)
}

// findIn is find for a read that keeps to one table: that of a map, unless it is nil. The map must have brought a confirmed
// answer since the read began. Only then does a later table prove that the name has been without one meanwhile.
func (t *Table) findIn(ctx context.Context, kept *locate.Map, at locate.Place) (*locate.Map, locate.Tablet, error) {
	m, tablet, err := t.find(ctx, at)
	switch {
	case m == nil || kept == nil || m.Table() == kept.Table():
	case m.Table() > kept.Table():
		err = t.errDroppedDuringRead()
	default: // Some node has named an earlier table, from a memory that lags.
		err = t.forget(m)
	}
	return m, tablet, err
}

func (t *Table) errDroppedDuringRead() error {
	return errs.New(errs.NotFound, "table %q was dropped while it was being read", t.name)
}
