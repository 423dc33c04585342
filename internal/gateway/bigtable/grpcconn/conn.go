// Package grpcconn is the server's end of one gRPC connection: HTTP/2's frames, flow control and pings.
//
// The gateway needs four things that grpc-go's server does not offer: to ping a caller, to see a request's length before
// the caller may send it, to bound what a caller that does not read can leave queued, and to answer many calls with no
// goroutine for each. Limits that connections share are package admission's. journal/850-grpc-on-a-framer.md has the measurements.
package grpcconn

import (
	"bytes"
	"encoding/binary"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/terntables/tern/internal/base/notify"
)

const (
	// MaxCalls is how many calls one connection may have open. More wait in the client.
	MaxCalls = 1024
	// maxHandled also counts those that the caller has cancelled, and whose handlers have yet to end.
	maxHandled = 4 * MaxCalls
	// WindowBytes is how much a call may send before its handler has asked for it.
	WindowBytes = 64 << 10
	// connectionWindowBytes limits nothing that we hold. It must only not be in the way.
	connectionWindowBytes = 16 << 20
	// MaxHeaderBytes bounds the headers of a call, as HPACK counts them.
	MaxHeaderBytes = 32 << 10
	// MaxRefusals is how many errors, resets and acknowledgements may be unwritten. No frame that could add one is then read.
	MaxRefusals = 16

	// These are HTTP/2's defaults.
	frameBytes, initialWindowBytes, tableBytes = 16 << 10, 65535, 4096
	frameHeaderBytes                           = 9
	maxWindowBytes                             = math.MaxInt32

	// lingerTime lets a caller read its last answers. Closing a socket that has unread bytes would discard them.
	lingerTime = time.Second
)

// Handler hears what happens on a connection. No lock of the connection's is held meanwhile.
type Handler interface {
	// These are called by the goroutine that reads. While one of them waits, nothing is read.

	// Frame is shown each frame's header, before its payload is read. An error closes the connection.
	Frame(http2.FrameHeader) error
	// Begin is given each call, and must see that it is ended.
	Begin(*Stream)
	// CaughtUp says that every whole frame has been acted on, and that reading may now have to wait.
	CaughtUp()
	// Throttled says that reading has stopped because too much is unwritten, or that it goes on.
	Throttled(bool)

	// These are called by one goroutine at a time, and must not wait.

	// Blocked says that a write is about to wait for the socket, or has done so.
	Blocked(bool)
	// Ended follows each write that has ended some calls. It has the frame that ended the last one, and whether any had succeeded.
	Ended(last http2.FrameHeader, succeeded bool)
}

// TryWriter is a socket that can be written to without waiting. That saves waking a goroutine for each answer.
type TryWriter interface {
	// TryWrite returns how many bytes it took.
	TryWrite([]byte) int
}

// Conn is safe for concurrent use.
type Conn struct {
	socket   net.Conn
	try      TryWriter // The socket, or nil.
	handler  Handler
	written  notify.Signal // Wakes the reader while it is throttled.
	needed   notify.Signal // Wakes it while it rests.
	restEnds *time.Timer   // Nil until it has rested.

	mu      sync.Mutex         // Guards the fields below, and those of the streams.
	streams map[uint32]*Stream // Those that are neither cancelled nor ended.
	handled int                // Calls that have been given to the handler, and not ended.
	lastID  uint32             // The highest stream that has begun.
	waiting int                // Handlers that wait for the caller, or for room.
	closed  bool
	// refusing says that the caller has heard that it must make no more calls.
	refusing bool

	output
	window, streamWindow int // What the caller lets us send: in all, and on a new stream.
	encoder              *hpack.Encoder
	encoded              bytes.Buffer

	pings            uint64        // How many have been sent. At most one is unanswered.
	pinged, nextPing chan struct{} // For that one, and for the one that is wanted after it. Either may be nil.
}

// New returns a connection that does nothing until Serve.
func New(socket net.Conn, h Handler) *Conn {
	c := &Conn{socket: socket, handler: h, written: notify.NewSignal(), needed: notify.NewSignal(), streams: map[uint32]*Stream{}}
	c.try, _ = socket.(TryWriter)
	c.window, c.streamWindow = initialWindowBytes, initialWindowBytes
	c.encoder = hpack.NewEncoder(&c.encoded)
	var settings []byte
	for _, s := range []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: MaxCalls},
		{ID: http2.SettingInitialWindowSize, Val: WindowBytes},
		{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderBytes},
	} {
		settings = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(settings, uint16(s.ID)), s.Val)
	}
	c.putFrame(http2.FrameSettings, 0, 0, settings)
	c.putNumbers(http2.FrameWindowUpdate, 0, connectionWindowBytes-initialWindowBytes)
	return c
}

// Ping returns a channel that is closed once the caller has answered a ping that is sent after now, or the connection
// has closed. Every call that the caller cancelled before that answer is Cancelled by then.
func (c *Conn) Ping() <-chan struct{} {
	c.mu.Lock()
	defer c.unlockAndFlush()
	if c.nextPing == nil {
		c.nextPing = make(chan struct{})
	}
	answered := c.nextPing
	if c.closed {
		c.endPings()
	} else if c.pinged == nil {
		c.sendPing()
	}
	return answered
}

// sendPing needs mu.
func (c *Conn) sendPing() {
	if c.pinged, c.nextPing = c.nextPing, nil; c.pinged != nil {
		c.pings++
		c.needed.Raise()
		c.putNumbers(http2.FramePing, 0, uint32(c.pings>>32), uint32(c.pings))
	}
}

// endPings needs mu.
func (c *Conn) endPings() {
	for _, ping := range []chan struct{}{c.pinged, c.nextPing} {
		if ping != nil {
			close(ping)
		}
	}
	c.pinged, c.nextPing = nil, nil
}

// Rest is for the goroutine that reads. It returns after some time, or as soon as anything waits for what the caller sends.
// If it has to wait at all, it first calls before.
func (c *Conn) Rest(length time.Duration, before func()) {
	c.mu.Lock()
	needed := c.pinged != nil || c.waiting > 0 || c.closed
	select {
	case <-c.needed:
	default:
	}
	if c.mu.Unlock(); needed {
		return
	}
	if before(); c.restEnds == nil {
		c.restEnds = time.NewTimer(length)
	}
	c.restEnds.Reset(length)
	select {
	case <-c.restEnds.C:
	case <-c.needed:
	}
}

// Drain tells the caller to make no more calls, and returns once it has heard. The connection closes when its calls have ended.
func (c *Conn) Drain() {
	c.mu.Lock()
	c.putNumbers(http2.FrameGoAway, 0, math.MaxInt32, uint32(http2.ErrCodeNo))
	c.mu.Unlock()
	<-c.Ping() // Calls that were on their way come before its answer, and are served.
	c.mu.Lock()
	defer c.unlockAndFlush()
	c.refusing = true
	c.putNumbers(http2.FrameGoAway, 0, c.lastID, uint32(http2.ErrCodeNo))
	c.closeIfDrained()
}

// closeIfDrained needs mu.
func (c *Conn) closeIfDrained() {
	if c.refusing && len(c.streams) == 0 {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTime)) // It fails only on a socket that is closed.
	}
}

// Close cancels every call. The socket is left to its owner, who must close it to end Serve.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed, c.refusing = true, false
	for _, s := range c.streams {
		s.cancel()
	}
	c.endPings()
	c.written.Raise()
	c.needed.Raise()
}
