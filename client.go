package tern

import (
	"context"
	"crypto/tls"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/secure"
)

// Client is a connection to a cluster. It is safe for concurrent use, and a
// program needs only one.
type Client struct {
	pool  *rpc.Pool
	inner *client.Client
}

func init() {
	client.Public.Inner = func(c any) *client.Client { return c.(*Client).inner }
	client.Public.With = func(clientOrTable any, o client.Options) any {
		if c, ok := clientOrTable.(*Client); ok {
			return &Client{pool: c.pool, inner: c.inner.With(o)}
		}
		return &Table{clientOrTable.(*Table).inner.With(o)}
	}
}

// Connect returns a client once some node of the cluster has answered. Each
// address is the host:port of a master or a table server; one that is up is
// enough. If ctx has no deadline, Connect tries for three seconds.
func Connect(ctx context.Context, addrs ...string) (*Client, error) {
	return Credentials{}.Connect(ctx, addrs...)
}

// Credentials are for a cluster that runs with certificates.
type Credentials struct {
	// TLS has the cluster's authority, its ca.crt, among its RootCAs. If it is nil
	// there is no TLS, and the token is not sent.
	TLS *tls.Config
	// Token is what `tern token create` printed.
	Token string
}

// Connect is [Connect] with the credentials.
func (credentials Credentials) Connect(ctx context.Context, addrs ...string) (*Client, error) {
	if len(addrs) == 0 {
		return nil, invalid("no address to connect to: give the host:port of a master or a table server")
	}
	pool := rpc.NewPool(secure.Credentials(credentials).Over(rpc.NetworkOf(ctx)))
	c := &Client{pool: pool, inner: client.New(pool, addrs)}
	if err := c.inner.Reach(ctx); err != nil {
		c.Close()
		return nil, classified(err)
	}
	return c, nil
}

// Close lets go of the client's connections. It does not interrupt calls.
func (c *Client) Close() { c.pool.Close() }

// LookUps counts the calls that the client has made to find out where tables and
// their tablets are. Its first row takes three, and a row that it knows the place of, none.
func (c *Client) LookUps() int64 { return c.inner.LookUps() }

// Table reads and writes one table. It is safe for concurrent use.
type Table struct{ inner *client.Table }

// Table makes no call: if there is no such table, using the result fails with
// [ErrNotFound].
func (c *Client) Table(name string) *Table { return &Table{c.inner.Table(name)} }
