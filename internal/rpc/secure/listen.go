package secure

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
)

// greetingTimeout is how long a stranger may keep a connection even if nobody needs the room.
const greetingTimeout = 10 * time.Second

// Admit judges a greeting. It returns what guards the connection from then on.
type Admit func(ctx context.Context, state *tls.ConnectionState, token string) (rpc.Guarded, error)

// Listen returns a listener whose connections are rpc.Guarded. Accept does not wait
// for a handshake: that is part of the first read, and so the server can evict a
// caller who stalls in it like any other.
func Listen(l net.Listener, config *tls.Config, admit Admit) net.Listener {
	handshakes := new(budget.Handshakes)
	return listener{handshakes.Limit(l), tuned(config), handshakes, admit}
}

type listener struct {
	net.Listener
	config     *tls.Config
	handshakes *budget.Handshakes
	admit      Admit
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	hello := &budget.Hello{Conn: socket}
	admit := func(ctx context.Context, state *tls.ConnectionState, token string) (rpc.Guarded, error) {
		guard, err := l.admit(ctx, state, token)
		if err == nil {
			hello.Done()
			l.handshakes.Trust(socket.RemoteAddr())
		}
		return guard, err
	}
	return &accepted{conn: newConn(hello, tls.Server, l.config), admit: admit, raw: socket}, nil
}

// accepted is a node's end. Nothing but Close and the deadlines may overlap the first Read.
type accepted struct {
	*conn
	admit Admit
	raw   net.Conn

	rpc.Guarded       // Set once the caller has been let in, before any byte is read.
	refusal     error // Set if it has not.
	plain       bool  // The caller does not speak TLS.
}

// NetConn returns the socket itself, for the server to set its options.
func (a *accepted) NetConn() net.Conn { return a.raw }

func (a *accepted) Read(b []byte) (int, error) {
	if a.Guarded == nil && a.refusal == nil {
		a.refusal = a.welcome()
	}
	if a.refusal != nil {
		return 0, a.refusal
	}
	return a.conn.Read(b)
}

// Write lets the server tell a caller without TLS what is wrong, in its own terms.
func (a *accepted) Write(b []byte) (int, error) {
	if a.plain {
		return a.socket.Write(b)
	} else if a.Guarded == nil { // The caller would take it for the verdict.
		return 0, net.ErrClosed
	}
	return a.conn.Write(b)
}

func (a *accepted) welcome() error {
	ctx, cancel := context.WithTimeout(context.Background(), greetingTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = a.Close() })()
	token, err := a.readShort()
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		a.plain = true
		return errs.New(errs.Unauthenticated, "this cluster takes only TLS: connect with its authority (--ca) and a token")
	} else if err != nil {
		return err
	}
	guard, err := a.admit(ctx, new(a.ConnectionState()), string(token))
	if err != nil {
		_ = a.writeShort(append([]byte{byte(errs.KindOf(err))}, err.Error()...))
		return net.ErrClosed // All has been said.
	}
	a.Guarded = guard
	return a.writeShort(nil)
}
