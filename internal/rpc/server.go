package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/codec"
	"github.com/terntables/tern/internal/errs"
)

// sendTimeout is how long a caller that does not read may hold up a handler.
const sendTimeout = time.Minute

// Server answers calls. The zero value is ready; register every method before Serve.
type Server struct {
	handlers map[string]handler
}

// handler returns the encoded reply, if the method has one.
type handler func(ctx context.Context, request []byte, peer *Peer) ([]byte, error)

func (s *Server) register(method string, h handler) {
	if s.handlers == nil {
		s.handlers = map[string]handler{}
	}
	s.handlers[method] = h
}

// Serve answers calls until ctx ends. It then closes the listener and all
// connections, and returns once the handlers have.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var running sync.WaitGroup
	defer running.Wait()
	var retry backoff.Backoff
	for {
		c, err := listener.Accept()
		if err == nil {
			running.Go(func() { s.serveConn(ctx, newConn(c)) })
		} else if errors.Is(err, net.ErrClosed) || retry.Wait(ctx) != nil {
			_ = listener.Close()
			return
		}
	}
}

func (s *Server) serveConn(ctx context.Context, c *conn) {
	defer func() { _ = c.Close() }()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	for {
		t, payload, err := c.readFrame()
		if errs.Is(err, errs.Corrupt) {
			_ = c.answer(frameError, codec.Marshal(errs.From(err)))
		}
		if err != nil || t != frameCall {
			return
		}
		reply, err := s.dispatch(ctx, payload, &Peer{conn: c})
		if err != nil {
			err = c.answer(frameError, codec.Marshal(errs.From(err)))
		} else {
			err = c.answer(frameReply, reply)
		}
		if err != nil {
			return
		}
		c.shed()
	}
}

func (s *Server) dispatch(ctx context.Context, call []byte, peer *Peer) ([]byte, error) {
	const nameAt = 9 // After the timeout and the name's length.
	if len(call) < nameAt || len(call) < nameAt+int(call[nameAt-1]) {
		return nil, errs.New(errs.Invalid, "malformed call: it ends before the method's name")
	}
	requestAt := nameAt + int(call[nameAt-1])
	h := s.handlers[string(call[nameAt:requestAt])]
	if h == nil {
		return nil, errs.New(errs.Unimplemented,
			"this node has no method %q: check that the address is of the right kind of node", call[nameAt:requestAt])
	}
	if timeout := time.Duration(binary.LittleEndian.Uint64(call)); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return h(ctx, call[requestAt:], peer)
}

func (c *conn) answer(t frameType, parts ...[]byte) error {
	if err := c.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return err
	}
	return c.writeFrame(t, parts...)
}

// Peer is the handler's end of a stream. One goroutine may Send while another
// receives, and neither may outlast the handler.
type Peer struct {
	conn *conn
	last []byte
}

// Send sends the parts as one message.
func (p *Peer) Send(parts ...[]byte) error { return p.conn.answer(frameData, parts...) }

// SendLast holds message back until the handler has returned nil, and sends it
// in the frame that ends the call. A short answer then costs a single write.
func (p *Peer) SendLast(message []byte) { p.last = message }

// Recv returns the caller's next message, which is valid until the next Recv.
// It fails once the caller has hung up.
func (p *Peer) Recv() ([]byte, error) {
	t, payload, err := p.conn.readFrame()
	if err == nil && t != frameData {
		err = errs.New(errs.Unknown, "a frame of type %d came in the middle of a stream", t)
	}
	return payload, err
}
