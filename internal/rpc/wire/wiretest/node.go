package wiretest

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

// node is a net.Listener whose connections are pipes.
type node struct {
	incoming chan net.Conn
	closed   chan struct{}
	closing  sync.Once
	frozen   atomic.Bool

	mu    sync.Mutex // Guards conns.
	conns []net.Conn
}

func newNode() *node { return &node{incoming: make(chan net.Conn), closed: make(chan struct{})} }

func (n *node) connect() (net.Conn, error) {
	near, far := net.Pipe()
	n.mu.Lock()
	n.conns = append(n.conns, far)
	n.mu.Unlock()
	select {
	case n.incoming <- far:
		return near, nil
	case <-n.closed:
		return nil, errors.New("connection refused")
	}
}

func (n *node) sever() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns {
		_ = c.Close()
	}
	n.conns = nil
}

func (n *node) Accept() (net.Conn, error) {
	select {
	case c := <-n.incoming:
		select {
		case <-n.closed:
			_ = c.Close()
		default:
			return c, nil
		}
	case <-n.closed:
	}
	return nil, net.ErrClosed
}

func (n *node) Close() error {
	n.closing.Do(func() { close(n.closed) })
	return nil
}

func (n *node) Addr() net.Addr { return nil }
