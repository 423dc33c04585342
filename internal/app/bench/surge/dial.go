package surge

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/rpc"
)

// poolSize is how many connections Google's client for Go has.
const poolSize = 4

// dialer makes the clients, and counts their connections.
type dialer struct {
	rpc.TCP
	rig     *scenario.Rig
	api     string
	closers []func()

	opened atomic.Int64
	closed atomic.Int64 // By the other end, while in use.
}

// open returns n stores of a table, which share nothing.
func (d *dialer) open(ctx context.Context, t *table, n int) (stores []load.Store, err error) {
	var gateways scenario.Dialer
	if d.api == scenario.BigtableAPI {
		if gateways, err = d.rig.BigtableDialer(ctx, t.name, t.shape.Columns(), grpc.WithContextDialer(d.Dial)); err != nil {
			return nil, err
		}
	} else if d.rig.Manifest == nil {
		return nil, errors.New("name the cluster by its cluster.json, with --cluster")
	}
	for i := range n {
		if gateways != nil {
			all := d.rig.Gateways
			store, err := gateways(slices.Repeat(all, poolSize+1)[i*poolSize%len(all):][:poolSize]...)
			if err != nil {
				return nil, err
			}
			stores, d.closers = append(stores, store), append(d.closers, store.Close)
			continue
		}
		client, err := d.rig.Credentials.Connect(rpc.WithNetwork(ctx, d), d.rig.Manifest.Seeds()...)
		if err != nil {
			return nil, err
		}
		stores, d.closers = append(stores, api.NewNative(client.Table(t.name), t.shape.Columns())), append(d.closers, client.Close)
	}
	return stores, nil
}

func (d *dialer) close() {
	for _, closer := range d.closers {
		closer()
	}
}

// Dial implements rpc.Network.
func (d *dialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := d.TCP.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	d.opened.Add(1)
	return &counted{Conn: c, dialer: d}, nil
}

type counted struct {
	net.Conn
	dialer *dialer
	once   sync.Once
}

// NetConn lets the transport reach the socket.
func (c *counted) NetConn() net.Conn { return c.Conn }

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		c.once.Do(func() { c.dialer.closed.Add(1) })
	}
	return n, err
}
