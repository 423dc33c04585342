package embedded

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/budget"
)

const (
	// maxStrangers is how many callers at one port may have yet to show a certificate, or without TLS to send a greeting. It
	// is about a large cluster's nodes. One more makes the port close those who stall.
	maxStrangers = 1024
	// handshakeTimeout is how long a stranger may keep a connection even with room to spare.
	handshakeTimeout = 10 * time.Second
)

// requireCertificates accepts connections until l is closed, and passes on those whose callers show a
// node's certificate: to h2 if they chose HTTP/2, and otherwise to http1. It bounds the handshakes in
// progress, so that strangers cannot use up the process's files. It modifies config.
func requireCertificates(l net.Listener, config *tls.Config) (h2, http1 net.Listener) {
	config.ClientAuth = tls.RequireAndVerifyClientCert
	ctx, cancel := context.WithCancel(context.Background())
	p := &mtlsPort{
		config:  config,
		pending: budget.Connections(maxStrangers),
		h2:      newConnQueue(ctx, l.Addr()),
		http1:   newConnQueue(ctx, l.Addr()),
	}
	go func() {
		defer cancel()
		p.accept(ctx, p.handshakes.Limit(l))
	}()
	return p.h2, p.http1
}

type mtlsPort struct {
	config     *tls.Config
	pending    *budget.Budget // Of connections whose handshakes have not ended.
	handshakes budget.Handshakes
	h2, http1  *connQueue
}

func (p *mtlsPort) accept(ctx context.Context, l net.Listener) {
	for retry := new(backoff.Backoff); ; {
		socket, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			_ = retry.Wait(ctx)
			continue
		}
		*retry = backoff.Backoff{}
		caller := &budget.Caller{Evict: func() { _ = socket.Close() }}
		_ = p.pending.Admit(ctx, caller) // It waits for room, and ctx outlasts it.
		go p.authenticate(ctx, &budget.Hello{Conn: socket}, caller)
	}
}

func (p *mtlsPort) authenticate(ctx context.Context, hello *budget.Hello, caller *budget.Caller) {
	conn := tls.Server(hello, p.config)
	caller.Await(0)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	p.pending.Release(caller)
	if err != nil {
		caller.Evict()
		return
	}
	hello.Done()
	p.handshakes.Trust(conn.RemoteAddr())
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		p.h2.offer(ctx, conn)
	} else {
		p.http1.offer(ctx, conn)
	}
}

// connQueue is a net.Listener whose connections somebody else has accepted.
type connQueue struct {
	addr   net.Addr
	conns  chan net.Conn
	closed <-chan struct{}
	close  context.CancelFunc
}

// newConnQueue returns a queue that is closed when ctx ends, if not before.
func newConnQueue(ctx context.Context, addr net.Addr) *connQueue {
	ctx, cancel := context.WithCancel(ctx)
	return &connQueue{addr, make(chan net.Conn), ctx.Done(), cancel}
}

// offer closes conn unless it is accepted before ctx ends.
func (q *connQueue) offer(ctx context.Context, conn net.Conn) {
	select {
	case q.conns <- conn:
		return
	case <-q.closed:
	case <-ctx.Done():
	}
	_ = conn.Close()
}

func (q *connQueue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connQueue) Addr() net.Addr { return q.addr }

func (q *connQueue) Close() error {
	q.close()
	return nil
}
