package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
)

// Call is the caller's end of a call in progress. One goroutine may Send while
// another receives. Cancelling the call's context interrupts both.
type Call struct {
	ctx  context.Context
	pool *Pool
	addr string
	conn *conn
	// method is empty for the pool's own calls.
	method string
	began  time.Time
	stop   func() bool // Stops watching ctx.
	ended  bool        // The handler has returned.
	sent   atomic.Bool // Data frames went out, which the handler may not have read.
	spent  bool        // The node is closing the connection.
	lone   bool        // The connection was made for this call, and is not worth keeping: see Rare.

	tracing      tracing     // Zero if the call is not traced.
	answersAhead int         // To calls of InTimeline and Label, which are yet to be read.
	still        atomic.Bool // A trace has found that the connection stands still, and closed it.
}

type rareKey struct{}

// Rare returns a context for calls to nodes that the caller otherwise has no business with. They leave no new connection open.
func Rare(ctx context.Context) context.Context { return context.WithValue(ctx, rareKey{}, true) }

// open sends a request. Its errors are refusals: a frame that was not written
// whole is never acted on.
func (p *Pool) open(ctx context.Context, addr, method string, request any) (*Call, error) {
	if err := ctx.Err(); err != nil {
		return nil, errs.New(errs.Unreachable, "not sent to %s: %w", addr, err)
	}
	if err := p.refuseDeparted(addr); err != nil {
		return nil, err
	}
	c, err := p.get(ctx, addr, method)
	if err == nil && p.greets && c.calls == 0 {
		err = p.greet(ctx, addr, c)
	}
	if errs.Is(err, errs.Unauthenticated) {
		return nil, err
	} else if err != nil {
		return nil, errs.New(errs.Unreachable, "cannot reach %s: %w", addr, err)
	}
	return p.begin(ctx, addr, c, method, request)
}

// begin is the rest of open, once there is a connection.
func (p *Pool) begin(ctx context.Context, addr string, c *conn, method string, request any) (*Call, error) {
	c.resets.Store(!ofNode(method))
	call := p.newCall(ctx, addr, c)
	call.method = method
	call.lone = c.calls == 0 && ctx.Value(rareKey{}) != nil
	err := call.sayTimeline(method)
	if err == nil && c.traces(method) && ctx.Value(untracedKey{}) == nil {
		err = call.beTraced()
	}
	if err == nil {
		err = call.writeCall(method, request)
	}
	if err != nil {
		call.Close()
		if errs.Is(err, errs.Invalid) {
			return nil, err
		}
		return nil, errs.New(errs.Unreachable, "cannot send to %s: %w", addr, call.cause(err))
	}
	return call, nil
}

// greet sends an empty label, which a node ignores, and waits for the answer. It closes c if it fails.
func (p *Pool) greet(ctx context.Context, addr string, c *conn) error {
	call := p.newCall(ctx, addr, c)
	err := call.writeCall(string(Label), "")
	if err == nil {
		_, err = call.Recv()
	}
	if !call.stop() {
		return ctx.Err()
	}
	if call.ended && !call.spent { // A refusal is an answer too.
		return nil
	}
	_ = c.Close()
	return err
}

func (p *Pool) newCall(ctx context.Context, addr string, c *conn) *Call {
	return &Call{ctx: ctx, pool: p, addr: addr, conn: c, began: time.Now(), stop: context.AfterFunc(ctx, c.abandon)}
}

func (c *Call) writeCall(method string, request any) error {
	var timeout time.Duration
	if deadline, ok := c.ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), 1)
	}
	payload := requestBuffers.Get().(*bytes.Buffer)
	payload.Reset()
	head := binary.LittleEndian.AppendUint64(payload.AvailableBuffer(), uint64(timeout))
	payload.Write(appendHead(c.ctx, append(append(head, byte(len(method))), method...), request))
	codec.MarshalTo(payload, request)
	c.conn.calls++
	err := c.conn.writeFrame(frameCall, payload.Bytes())
	if payload.Cap() <= keptBytes {
		requestBuffers.Put(payload)
	}
	return err
}

// requestBuffers spare each request a copy, and as much garbage.
var requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Charge makes Recv charge an account, which may be nil, before it reads a large message.
func (c *Call) Charge(a *charge.Account) { c.conn.charged.Account = a }

// Send sends the parts as one message.
func (c *Call) Send(parts ...[]byte) error {
	c.sent.Store(true)
	if err := c.conn.writeFrame(frameData, parts...); err != nil {
		return c.broken(err)
	}
	return nil
}

// Recv returns the next message, which is valid until the next Recv or Close.
// Once the handler has returned, it gives the handler's error or else io.EOF.
func (c *Call) Recv() ([]byte, error) {
	if c.ended {
		return nil, io.EOF
	}
	read := c.readOwnFrame
	if c.tracing.Number > 0 {
		read = c.readTraced
	}
	t, payload, err := read()
	if err != nil {
		return nil, c.broken(err)
	}
	c.conn.endpoint.hear(c.began)
	switch t {
	case frameData:
		return payload, nil
	case frameReply:
		if c.ended = true; len(payload) == 0 {
			return nil, io.EOF
		}
		return payload, nil
	case frameError, frameGoodbye:
		c.ended, c.spent = true, t == frameGoodbye
		remote := new(errs.Error)
		if err := codec.Unmarshal(payload, remote); err != nil {
			return nil, c.broken(err)
		}
		if remote.Kind == errs.NotServing || remote.Kind == errs.Unimplemented {
			c.pool.Misdirected(c.addr)
		}
		if located := c.pool.located.Load(); remote.Kind == errs.Unimplemented && located != nil && slices.Contains(*located, c.method) {
			return nil, errs.New(errs.Unreachable, "%s is no longer a table server: %v", c.addr, remote)
		}
		return nil, remote
	}
	return nil, errs.New(errs.Unknown, "%s sent a frame of unknown type %d", c.addr, t)
}

// RecvBy is Recv that stops waiting at a time, and then reports that the message is late.
// The call is unharmed, even if part of the message had come: a later Recv returns all of it.
func (c *Call) RecvBy(deadline time.Time) (message []byte, late bool, err error) {
	if err := c.conn.SetReadDeadline(deadline); err != nil {
		return nil, false, c.broken(err)
	}
	message, err = c.Recv()
	_ = c.conn.SetReadDeadline(time.Time{}) // It fails only on a connection that is closed.
	failure, ofNetwork := errors.AsType[net.Error](err)
	if ofNetwork && failure.Timeout() && !c.ended && c.ctx.Err() == nil {
		return nil, true, nil
	}
	return message, false, err
}

// RecvValue is Recv for a message that holds an encoded value.
func (c *Call) RecvValue(v any) error {
	payload, err := c.Recv()
	if err != nil {
		return err
	}
	if err := codec.Unmarshal(payload, v); err != nil {
		return c.broken(err)
	}
	return nil
}

// Ended reports whether the handler has returned, so that the message just received was its last.
func (c *Call) Ended() bool { return c.ended }

// AllTaken says that the handler has received every message that was sent, as only its
// protocol can tell. The connection is then fit for another call.
func (c *Call) AllTaken() { c.sent.Store(false) }

// Close ends the call. It must be called once, when no Send or Recv is running.
// The connection is used again only if the call was read to its end.
func (c *Call) Close() {
	c.conn.charged.Drop()
	if c.stop() && c.ended && !c.sent.Load() && !c.spent && !c.lone {
		c.pool.put(c.addr, c.conn)
	} else if c.ended {
		_ = c.conn.Close()
	} else {
		c.conn.abandon()
	}
}

// abandon closes a connection whose call has not ended. After a plain close the kernel would go on
// sending a client's request for minutes, even once the process has exited.
func (c *conn) abandon() {
	if tcp, ok := socketOf(c.Conn).(interface{ SetLinger(int) error }); ok && c.resets.Load() {
		_ = tcp.SetLinger(0)
	}
	_ = c.Close()
}

func (c *Call) broken(err error) error {
	if IsNoRoom(err) {
		return err
	}
	if errors.Is(err, ErrEarlierVersion) {
		return errs.New(errs.Unreachable, "%s: %w", c.addr, err)
	}
	return errs.New(errs.Unknown, "no answer from %s: %w", c.addr, c.cause(err))
}

func (c *Call) cause(err error) error {
	if c.ctx.Err() != nil {
		return c.ctx.Err()
	}
	return err
}
