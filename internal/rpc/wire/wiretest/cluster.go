// Package wiretest is a make-believe cluster for testing clients. It speaks the
// real protocol over pipes, so it runs under testing/synctest, and a test can
// script what goes wrong at each step.
//
// It has one table, whose rows are simply the cells written to them, in order.
package wiretest

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sort"
	"sync"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The names of things in every Cluster.
const (
	Table   = "t"
	Master  = "master"
	Catalog = "catalog" // The server that has the catalog, and nothing else.
)

// Servers are the addresses of the servers that have the table's tablets.
var Servers = [...]string{"s0", "s1", "s2"}

// ErrSever is for a hook to return. It breaks the node's connections.
var ErrSever = errors.New("the connection is to be broken")

// Cluster is the nodes, the table and the script. Set the hooks while no call is
// in progress. They may run concurrently, and may use the Cluster.
type Cluster struct {
	Pool *rpc.Pool

	// Refuse is asked once for each row of a write request.
	Refuse func(addr string, row []byte) error
	// Applied runs between applying a change and answering.
	Applied func(addr string) error
	// Sending runs before each chunk of an answer.
	Sending func(addr string, chunk *wire.Chunk) error
	// Forward, if set, names the server that a tablet is said to have gone to.
	Forward func(addr string) string
	// Describing may change each answer to wire.Describe.
	Describing func(*wire.TableName, *schema.Table)
	// Locating runs before each look-up in the catalog.
	Locating func()
	// RelayRefusal, if set, makes Servers a group, whose relays refuse every write with it.
	RelayRefusal error
	// An answer is cut into chunks of so many cells, and ends after so many rows.
	ChunkCells, AnswerRows int

	ctx     context.Context
	nodes   map[string]*node
	running sync.WaitGroup

	mu      sync.Mutex // Guards the fields below.
	id      ids.Table
	epoch   uint64
	tablets []wire.Location
	cuts    []string // The tablets at whose rows the catalog is cut.
	rows    map[string][]cell.Cell
	calls   map[[2]string]int // By address and method.
}

// Start returns a cluster whose table has these cuts, in ascending order. Its
// tablets are dealt out to Servers in turn.
func Start(t testing.TB, cuts ...string) *Cluster {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Cluster{ChunkCells: 1000, AnswerRows: 1000, ctx: ctx, nodes: map[string]*node{}, calls: map[[2]string]int{}}
	c.Pool = rpc.NewPool(network(c.nodes))
	c.Recreate(cuts...)
	for _, addr := range append(Servers[:], Master, Catalog) {
		c.AddServer(addr)
	}
	t.Cleanup(func() {
		cancel()
		c.running.Wait()
		c.Pool.Close()
	})
	return c
}

// Recreate replaces the table with an empty one of the same name.
func (c *Cluster) Recreate(cuts ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch++
	c.id, c.rows, c.tablets = ids.Catalog+ids.Table(c.epoch), map[string][]cell.Cell{}, nil
	bounds := slices.Concat([]string{""}, cuts, []string{""})
	for i := range len(cuts) + 1 {
		r := keys.Range{Start: []byte(bounds[i]), End: []byte(bounds[i+1])}
		c.tablets = append(c.tablets, wire.Location{Table: c.id, Range: r, Epoch: 1, Owner: wire.Owner{Addr: Servers[i%len(Servers)]}})
	}
}

// ID returns the ID of the table.
func (c *Cluster) ID() ids.Table {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.id
}

// index returns the tablet that holds key or, with before, the keys below it.
func (c *Cluster) index(key []byte, before bool) int {
	return sort.Search(len(c.tablets), func(i int) bool {
		end := c.tablets[i].Range.End
		return before && keys.CompareEnds(key, end) <= 0 || !before && keys.Below(key, end)
	})
}

func (c *Cluster) give(i int, addr string) {
	c.epoch++
	c.tablets[i].Epoch, c.tablets[i].Owner = c.epoch, wire.Owner{Addr: addr}
}

// Split cuts a tablet at key, unless it starts there, and gives the part from key
// on to a server, or to none if addr is empty.
func (c *Cluster) Split(key, addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.index([]byte(key), false)
	if left := c.tablets[i]; !bytes.Equal(left.Range.Start, []byte(key)) {
		c.tablets = slices.Insert(c.tablets, i, left)
		c.tablets[i].Range.End, c.tablets[i+1].Range.Start = []byte(key), []byte(key)
		c.give(i, left.Owner.Addr)
		i++
	}
	c.give(i, addr)
}

// Merge joins the tablet that holds key with the next, if there is one.
func (c *Cluster) Merge(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.index([]byte(key), false); i+1 < len(c.tablets) {
		c.tablets[i].Range.End = c.tablets[i+1].Range.End
		c.tablets = slices.Delete(c.tablets, i+1, i+2)
		c.give(i, c.tablets[i].Owner.Addr)
	}
}

// CutCatalog cuts the catalog at the rows of the tablets that start at these keys, in ascending order.
func (c *Cluster) CutCatalog(starts ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cuts = starts
}

// Reassign gives all the tablets of one server to another.
func (c *Cluster) Reassign(from, to string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.tablets {
		if c.tablets[i].Owner.Addr == from {
			c.give(i, to)
		}
	}
}

// Owner returns the address of the server that has a row.
func (c *Cluster) Owner(row string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tablets[c.index([]byte(row), false)].Owner.Addr
}

// Set replaces a row with one that has a cell for each value.
func (c *Cluster) Set(row string, values ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.rows, row)
	for _, v := range values {
		c.rows[row] = append(c.rows[row], cell.Cell{Row: []byte(row), Family: []byte("f"), Value: []byte(v), Kind: cell.Put})
	}
}

// Values returns the values in a row, in the order in which they were applied.
func (c *Cluster) Values(row string) (values []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, v := range c.rows[row] {
		values = append(values, string(v.Value))
	}
	return values
}

// Calls counts the calls of a method to some nodes.
func (c *Cluster) Calls(method string, addrs ...string) (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range addrs {
		n += c.calls[[2]string{addr, method}]
	}
	return n
}

// AddServer starts another server, with no tablet. No call may be in progress.
func (c *Cluster) AddServer(addr string) {
	n, server := newNode(), c.server(addr)
	c.nodes[addr] = n
	c.running.Go(func() { server.Serve(c.ctx, n) })
}

// Replace gives a server's address to a node of another kind, which has none of its methods. No call may be in progress.
func (c *Cluster) Replace(addr string) {
	c.Kill(addr)
	n := newNode()
	c.nodes[addr] = n
	c.running.Go(func() { new(rpc.Server).Serve(c.ctx, n) })
}

// Kill makes a node refuse connections, and breaks those it has.
func (c *Cluster) Kill(addr string) {
	_ = c.nodes[addr].Close()
	c.nodes[addr].sever()
}

// Freeze makes a node take calls and never answer them.
func (c *Cluster) Freeze(addr string) { c.nodes[addr].frozen.Store(true) }

// enter is the first step of every handler.
func (c *Cluster) enter(addr, method string) error {
	c.mu.Lock()
	c.calls[[2]string{addr, method}]++
	c.mu.Unlock()
	return c.scripted(addr, nil)
}

// scripted acts on what a hook has done or returned.
func (c *Cluster) scripted(addr string, err error) error {
	if c.nodes[addr].frozen.Load() {
		<-c.ctx.Done()
		return c.ctx.Err()
	}
	if errors.Is(err, ErrSever) {
		c.nodes[addr].sever()
	}
	return err
}

func handle[Request, Reply any](c *Cluster, s *rpc.Server, addr string, m rpc.Method[Request, Reply], f func(*Request) (*Reply, error)) {
	m.Handle(s, func(_ context.Context, r *Request) (*Reply, error) {
		if err := c.enter(addr, string(m)); err != nil {
			return nil, err
		}
		return f(r)
	})
}

func (c *Cluster) server(addr string) *rpc.Server {
	s := new(rpc.Server)
	s.Next = func() (*rpc.Server, error) { // A frozen node does not even say that it lacks a method.
		if c.nodes[addr].frozen.Load() {
			<-c.ctx.Done()
		}
		return new(rpc.Server), nil
	}
	handle(c, s, addr, wire.GetDirectory, c.directory)
	handle(c, s, addr, wire.Describe, func(r *wire.TableName) (*schema.Table, error) {
		if r.Name != Table {
			return nil, errs.New(errs.NotFound, "no table %q", r.Name)
		}
		table := &schema.Table{ID: c.ID(), Name: Table}
		if c.Describing != nil {
			c.Describing(r, table)
		}
		return table, nil
	})
	handle(c, s, addr, wire.Locate, c.locate)
	handle(c, s, addr, wire.Forward, func(*wire.Location) (*wire.Owner, error) {
		if c.Forward == nil {
			return &wire.Owner{}, nil
		}
		return &wire.Owner{Addr: c.Forward(addr)}, nil
	})
	handle(c, s, addr, wire.Write, func(r *wire.WriteRequest) (*wire.WriteReply, error) { return c.write(addr, r) })
	handle(c, s, addr, wire.Modify, func(*wire.ModifyRequest) (*wire.ModifyReply, error) { return nil, c.applied(addr) })
	handle(c, s, addr, wire.DropTicket, func(*wire.TableName) (*ids.Ticket, error) { return new(ids.Ticket(1)), nil })
	handle(c, s, addr, wire.DropRows, func(*wire.DropRowsRequest) (*wire.DropRowsReply, error) { return nil, c.applied(addr) })
	handle(c, s, addr, wire.ConfirmRecovery, func(*rpc.None) (*rpc.None, error) { return nil, c.applied(addr) })
	late.Ask.Handle(s, func(context.Context, *rpc.None) (*late.ClockSample, error) { return &late.ClockSample{BootID: 1}, nil }) // It checks no terms.
	c.handleRelaying(s, addr)
	wire.Read.Handle(s, func(_ context.Context, r *wire.ReadRequest, peer *rpc.Peer) error { return c.read(addr, r, peer) })
	return s
}

func (c *Cluster) directory(*rpc.None) (*wire.Directory, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	roots := slices.Repeat([]wire.Location{{Table: ids.Catalog, Owner: wire.Owner{Addr: Catalog}}}, len(c.cuts)+1)
	for i, cut := range c.cuts {
		key := wire.CatalogKey(c.id, []byte(cut))
		roots[i].Range.End, roots[i+1].Range.Start = key, key
	}
	return &wire.Directory{Leader: Master, Catalog: roots}, nil
}

func (c *Cluster) locate(r *wire.LocateRequest) (*wire.LocateReply, error) {
	if c.Locating != nil {
		c.Locating()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.Table != c.id {
		return nil, errs.New(errs.NotFound, "table %d has been dropped", r.Table)
	}
	from := c.tablets[c.index(r.Key, r.Before):]
	if next := sort.SearchStrings(c.cuts, string(keys.After(from[0].Range.Start))); next < len(c.cuts) {
		from = from[:c.index([]byte(c.cuts[next]), false)-c.index(r.Key, r.Before)] // An answer ends with its catalog tablet.
	}
	return &wire.LocateReply{Tablets: slices.Clone(from[:min(len(from), 1+r.Ahead, wire.MaxLocations)])}, nil
}

type network map[string]*node

func (network) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func (n network) Dial(_ context.Context, addr string) (net.Conn, error) {
	if n[addr] == nil {
		return nil, errors.New("no such host")
	}
	return n[addr].connect()
}
