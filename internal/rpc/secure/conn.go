package secure

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// recordBytes is the most that TLS puts in one record.
	recordBytes = 16 << 10
	// gatherBytes is how much goes to the kernel at once. More would keep the peer
	// from decrypting one piece while the next is encrypted.
	gatherBytes = 128 << 10
)

// conn is either end of a connection. One goroutine may write while another reads.
type conn struct {
	*tls.Conn
	socket *gatherer
}

func newConn(socket net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *conn {
	g := &gatherer{Conn: socket}
	return &conn{side(g, config), g}
}

// WriteParts writes a large message in few system calls. Left to itself, TLS makes one
// for each record, and they cost several times what the encryption does.
func (c *conn) WriteParts(parts [][]byte) error { return c.socket.writeThrough(c.Conn, parts...) }

// Gathering is for another package's handshake on a socket. Each Write to the connection that it returns is like WriteParts.
func Gathering(socket net.Conn, handshake func(net.Conn) (net.Conn, error)) (net.Conn, error) {
	g := &gatherer{Conn: socket}
	encrypted, err := handshake(g)
	if err != nil {
		return nil, err
	}
	return gathered{encrypted, g}, nil
}

type gathered struct {
	net.Conn
	socket *gatherer
}

func (c gathered) Write(p []byte) (int, error) {
	if err := c.socket.writeThrough(c.Conn, p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (g *gatherer) writeThrough(encrypted net.Conn, parts ...[]byte) error {
	left := 0
	for _, p := range parts {
		left += len(p)
	}
	for _, p := range parts {
		for len(p) > 0 {
			n := min(len(p), recordBytes)
			left -= n
			g.more.Store(left > 0)
			if _, err := encrypted.Write(p[:n]); err != nil {
				return err
			}
			p = p[n:]
		}
	}
	return nil
}

// NetConn returns the socket, for the pool to look whether the peer has hung up.
func (c *conn) NetConn() net.Conn { return c.socket.Conn }

// Close does without TLS's farewell, which could block. Frames have lengths, so one
// that is cut short is noticed all the same.
func (c *conn) Close() error { return c.socket.Close() }

// gatherer lies under TLS, which makes only one Write at a time.
type gatherer struct {
	net.Conn
	more atomic.Bool // Another record will follow at once.
	held *[]byte     // Records not yet sent. Nil between messages.
}

var gatherings = sync.Pool{New: func() any { return new(make([]byte, 0, gatherBytes+2*recordBytes)) }}

func (g *gatherer) Write(record []byte) (int, error) {
	more := g.more.Load()
	if g.held == nil {
		if !more {
			return g.Conn.Write(record)
		}
		g.held = gatherings.Get().(*[]byte)
	}
	if *g.held = append(*g.held, record...); more && len(*g.held) < gatherBytes {
		return len(record), nil
	}
	_, err := g.Conn.Write(*g.held)
	*g.held = (*g.held)[:0]
	gatherings.Put(g.held)
	g.held = nil
	return len(record), err
}
