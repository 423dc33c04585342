package admission

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/budget"
)

// What a connection can make a gateway hold before one of its calls has shown a good token. gRPC
// acts on each frame before we hear of it, and queues thousands of answers for a caller who does not read.
const (
	// A frame counts as its length and frameCost. One that begins a call counts as callCost,
	// since a few bytes can stand for all the headers that a call may have.
	frameCost, callCost = 256, 2 * maxHeaderBytes
	// idleAllowance is for the settings and pings of a connection that has yet to make a call.
	idleAllowance = 4 << 10
	// maxStrangers connections may send more: up to strangerAllowance since their last answer.
	maxStrangers, strangerAllowance = 128, 256 << 10
	// strangerPatience is how long a frame waits for the answer to an earlier call, or for a place.
	strangerPatience = 10 * time.Second

	frameHeaderBytes = 9
)

var errTooMuch = errors.New("the caller has shown no token, and sends more than it reads")

// metered is TLS with a meter between it and gRPC.
type metered struct {
	credentials.TransportCredentials
	strangers *budget.Budget
}

// shown is how a call finds its meter.
type shown struct {
	credentials.AuthInfo
	meter *meter
}

func (c metered) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	hello := &budget.Hello{Conn: socket}
	conn, info, err := c.TransportCredentials.ServerHandshake(hello)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &meter{Conn: conn, hello: hello, ctx: ctx, strangers: c.strangers, unread: len(http2.ClientPreface), changed: make(chan struct{}, 1)}
	m.caller.Evict = func() { cancel(); _ = socket.Close(); m.strangers.Release(&m.caller) }
	return socket.RemoteAddr().(remote).connection.pinged(m), shown{info, m}, nil
}

// meter lets gRPC have a stranger's calls one at a time, each once the last has been answered or
// abandoned. So a caller with a bad token still hears why, and one with a good token waits only once.
type meter struct {
	net.Conn
	ctx       context.Context // Ends when a stranger's connection is closed.
	strangers *budget.Budget
	caller    budget.Caller
	lifted    atomic.Bool   // A good token has been shown.
	changed   chan struct{} // Wakes Read.

	// Read's own.
	hello    *budget.Hello // Done once it is placed, since TLS takes certificates after a handshake too.
	header   [frameHeaderBytes]byte
	withheld []byte // Of header.
	unread   int    // Bytes of the present frame's payload.
	placed   bool   // It has its place among the strangers.

	// Write's own.
	written   []byte // Part of a frame's header.
	unwritten int

	mu    sync.Mutex // Guards the fields below.
	call  uint32     // The stream that is yet to be answered, or zero.
	last  uint32     // The highest stream that has begun.
	spent int
}

// vouch is told of each call that has shown a good token.
func vouch(ctx context.Context) {
	if p, ok := peer.FromContext(ctx); ok {
		if s, ok := p.AuthInfo.(shown); ok {
			s.meter.lift()
		}
	}
}

// lift ends the metering, and gives back the connection's place.
func (m *meter) lift() {
	if !m.lifted.Load() {
		m.lifted.Store(true)
		m.strangers.Release(&m.caller)
		m.wake()
	}
}

func (m *meter) wake() {
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// Close does without TLS's farewell to a stranger, which could block.
func (m *meter) Close() error {
	if !m.lifted.Load() {
		m.caller.Evict()
	}
	return m.Conn.Close()
}

func (m *meter) Read(b []byte) (int, error) {
	if len(m.withheld) == 0 && m.lifted.Load() {
		return m.Conn.Read(b)
	}
	if len(m.withheld) == 0 && m.unread == 0 {
		if _, err := io.ReadFull(m.Conn, m.header[:]); err != nil {
			return 0, err
		}
		f := frameOf(m.header[:])
		if err := m.await(f); err != nil {
			return 0, err
		}
		m.withheld, m.unread = m.header[:], int(f.Length)
	}
	if len(m.withheld) > 0 {
		n := copy(b, m.withheld)
		m.withheld = m.withheld[n:]
		return n, nil
	}
	n, err := m.Conn.Read(b[:min(len(b), m.unread)])
	m.unread -= n
	return n, err
}

// await returns nil once gRPC may have a frame.
func (m *meter) await(f http2.FrameHeader) error {
	ctx, cancel := context.WithTimeout(m.ctx, strangerPatience)
	defer cancel()
	for !m.lifted.Load() {
		switch spent, ok := m.charge(f); {
		case ok && (m.placed || spent <= idleAllowance):
			return nil
		case ok:
			return m.takePlace(ctx)
		}
		select {
		case <-m.changed:
		case <-ctx.Done():
			return errTooMuch
		}
	}
	return nil
}

func (m *meter) charge(f http2.FrameHeader) (spent int, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	begins := f.Type == http2.FrameHeaders
	if spent = m.spent + frameCost + int(f.Length); begins {
		spent += callCost
	}
	// The answer to an old stream would renew the allowance while later ones are still held.
	if spent > strangerAllowance || begins && (m.call != 0 || f.StreamID <= m.last) {
		return 0, false
	}
	if m.spent = spent; begins {
		m.call, m.last = f.StreamID, f.StreamID
	} else if f.Type == http2.FrameRSTStream && f.StreamID == m.call {
		m.call = 0
	}
	return spent, true
}

// takePlace keeps it until lift, since gRPC keeps the buffers that a call has made grow.
func (m *meter) takePlace(ctx context.Context) error {
	if err := backoff.Until(ctx, func() error { return m.strangers.Take(ctx, &m.caller, 1) }); err != nil {
		return err
	}
	m.placed = true
	m.hello.Done()
	if m.caller.Await(0); m.lifted.Load() || m.ctx.Err() != nil { // It may have been too early to release anything.
		m.strangers.Release(&m.caller)
	}
	return nil
}

// Write looks for the end of the call. gRPC writes in order, so it then holds nothing of what came before that.
func (m *meter) Write(b []byte) (int, error) {
	n, err := m.Conn.Write(b)
	for rest := b[:n]; len(rest) > 0 && !m.lifted.Load(); {
		skipped := min(m.unwritten, len(rest))
		m.unwritten, rest = m.unwritten-skipped, rest[skipped:]
		taken := min(frameHeaderBytes-len(m.written), len(rest))
		if m.written, rest = append(m.written, rest[:taken]...), rest[taken:]; len(m.written) < frameHeaderBytes {
			break
		}
		f := frameOf(m.written)
		m.written, m.unwritten = m.written[:0], int(f.Length)
		if f.Type == http2.FrameRSTStream || f.Type == http2.FrameHeaders && f.Flags.Has(http2.FlagHeadersEndStream) {
			m.ended(f)
		}
	}
	return n, err
}

// ended renews the allowance for an answer alone: a reset can be provoked before its call has begun.
func (m *meter) ended(f http2.FrameHeader) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f.StreamID == m.call {
		if m.call = 0; f.Type == http2.FrameHeaders {
			m.spent = 0
		}
		m.wake()
	}
}

func frameOf(header []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(header) >> 8, Type: http2.FrameType(header[3]), Flags: http2.Flags(header[4]),
		StreamID: binary.BigEndian.Uint32(header[5:]) & (1<<31 - 1),
	}
}
