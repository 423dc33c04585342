package rpc

import (
	"context"
	"io"
	"reflect"
	"sync"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
)

// None is the request or the reply of a method that needs none.
type None struct{}

// Method names a call with one request and one reply.
type Method[Request, Reply any] string

// Call makes the call. The error is the handler's, with its kind; or Unreachable
// if the request was not sent; or Unknown if no answer came.
func (m Method[Request, Reply]) Call(ctx context.Context, pool *Pool, addr string, request *Request) (*Reply, error) {
	call, err := pool.open(ctx, addr, string(m), request)
	if err != nil {
		return nil, err
	}
	defer call.Close()
	reply := new(Reply)
	if err := call.RecvValue(reply); err == io.EOF {
		return nil, errs.New(errs.Unknown, "%s ended %s without a reply", addr, string(m))
	} else if err != nil {
		return nil, err
	}
	return reply, nil
}

// Handle has s answer the method with f. A nil reply stands for an empty one.
func (m Method[Request, Reply]) Handle(s *Server, f func(context.Context, *Request) (*Reply, error)) {
	m.HandleWithPeer(s, func(ctx context.Context, request *Request, _ *Peer) (*Reply, error) { return f(ctx, request) })
}

// HandleWithPeer is Handle for a method that may send messages ahead of its reply, to a caller that has opened it as a Stream.
func (m Method[Request, Reply]) HandleWithPeer(s *Server, f func(context.Context, *Request, *Peer) (*Reply, error)) {
	s.register(string(m), m.handler(f))
	requestTypes.Store(string(m), reflect.TypeFor[Request]())
}

// HandleLong is Handle for calls that are supervised from the start. See Server.Supervise.
func (m Method[Request, Reply]) HandleLong(s *Server, f func(context.Context, *Request) (*Reply, error)) {
	m.Handle(s, f)
	s.Supervise(0, string(m))
}

func (m Method[Request, Reply]) handler(f func(context.Context, *Request, *Peer) (*Reply, error)) handler {
	return func(ctx context.Context, payload []byte, peer *Peer) ([][]byte, error) {
		ctx, request, err := accept[Request](ctx, string(m), payload, peer)
		if err != nil {
			return nil, err
		}
		reply, err := f(ctx, request, peer)
		if err != nil {
			return nil, err
		}
		return [][]byte{codec.Marshal(reply)}, nil
	}
}

// Stream names a call with one request, followed by any number of messages in
// either direction.
type Stream[Request any] string

// Open begins the call. If it fails, the request was not sent.
func (m Stream[Request]) Open(ctx context.Context, pool *Pool, addr string, request *Request) (*Call, error) {
	return pool.open(ctx, addr, string(m), request)
}

// TryOpen is Open for a caller that must not wait for a dial. It returns nil,
// and has sent nothing, unless an idle connection takes the request.
func (m Stream[Request]) TryOpen(ctx context.Context, pool *Pool, addr string, request *Request) *Call {
	if pool.greets {
		return nil
	}
	c := pool.getIdle(addr)
	if c == nil {
		return nil
	}
	call, _ := pool.begin(ctx, addr, c, string(m), request) // Open will say what is wrong.
	return call
}

// Handle has s answer the stream with f.
func (m Stream[Request]) Handle(s *Server, f func(context.Context, *Request, *Peer) error) {
	s.register(string(m), func(ctx context.Context, payload []byte, peer *Peer) ([][]byte, error) {
		ctx, request, err := accept[Request](ctx, string(m), payload, peer)
		if err == nil {
			err = f(ctx, request, peer)
		}
		return peer.last, err
	})
	s.methods[string(m)].stream = true
	requestTypes.Store(string(m), reflect.TypeFor[Request]())
}

var requestTypes sync.Map

// RequestType returns that of a method which this process handles. By it a new method joins the random tests of all.
func RequestType(method string) reflect.Type {
	found, _ := requestTypes.Load(method)
	t, _ := found.(reflect.Type)
	return t
}

// accept parses a request, and sees that its caller may make it.
func accept[Request any](ctx context.Context, method string, payload []byte, peer *Peer) (context.Context, *Request, error) {
	request := new(Request)
	if err := codec.Unmarshal(payload, request); codec.OverLimit(err) {
		return nil, nil, errs.New(errs.Invalid, "the %s request has a filter or a rule that is nested too deeply, or too long a list (%w)", method, err)
	} else if err != nil {
		return nil, nil, errs.New(errs.Invalid, "malformed %s request: %w; check that both ends run the same version", method, err)
	}
	if headed, ok := any(request).(Headed); ok && peer.session.head.Table != 0 && headed.Head().Table != peer.session.head.Table {
		return nil, nil, errs.New(errs.Invalid, "malformed %s request: its head names another table", method)
	}
	peer.session.large = nil // The request shares no memory with it.
	ctx, err := peer.session.authorize(ctx, method, request)
	return ctx, request, err
}
