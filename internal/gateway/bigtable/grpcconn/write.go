package grpcconn

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// roomBytes is how much of its answers a connection holds for the socket. Handlers wait with the rest.
	// It takes a whole response of a scan, in a buffer of 128 KiB.
	roomBytes = 124 << 10
	// A message of up to tinyBytes does not wait for room. The reader stops at maxUnwrittenBytes, which bounds those too.
	tinyBytes         = 64
	maxUnwrittenBytes = 192 << 10
	// turnBytes is how much one call may send while others wait to.
	turnBytes = 2 * frameBytes
)

// output has the frames that are yet to be written. Whoever adds some writes them too, unless another is doing so.
// What the socket does not take at once is left to a goroutine, so no handler ever waits in a write.
type output struct {
	queued    frames
	writing   bool
	unwritten Unwritten // Of queued, and of the frames that are being written.
	senders   []*Stream // Those that wait for room or for the connection's window, in order.
}

// Unwritten is what a connection holds for a caller.
type Unwritten struct{ Bytes, Refusals int }

type frames struct {
	buffer    *Buffer // Nil if there are none.
	refusals  int
	lastEnd   http2.FrameHeader // The last that ends a call, if its StreamID is not zero.
	succeeded bool
}

// Unwritten says what waits for the socket.
func (c *Conn) Unwritten() Unwritten {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unwritten
}

// Flush starts writing what has been queued. It does not wait.
func (c *Conn) Flush() {
	c.mu.Lock()
	c.unlockAndFlush()
}

func (c *Conn) unlockAndFlush() {
	if c.writing || c.queued.buffer == nil {
		c.mu.Unlock()
		return
	}
	f := c.queued
	c.queued, c.writing = frames{}, true
	c.mu.Unlock()
	taken := 0
	if c.try != nil {
		taken = c.try.TryWrite(f.buffer.Bytes)
	}
	if taken == len(f.buffer.Bytes) {
		f, taken = c.wrote(f), 0
	}
	if f.buffer != nil {
		go c.write(f, taken)
	}
}

// write goes on until nothing is queued. The socket has taken the start of f.
func (c *Conn) write(f frames, taken int) {
	for ; f.buffer != nil; f, taken = c.wrote(f), 0 {
		c.handler.Blocked(true)
		_, err := c.socket.Write(f.buffer.Bytes[taken:])
		if c.handler.Blocked(false); err != nil {
			f.lastEnd.StreamID = 0
			c.Close()
			_ = c.socket.SetReadDeadline(past)
		}
	}
}

// wrote returns the frames to write next, if there are any.
func (c *Conn) wrote(f frames) frames {
	if f.lastEnd.StreamID != 0 {
		c.handler.Ended(f.lastEnd, f.succeeded)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.full() {
		c.written.Raise()
	}
	c.unwritten.Bytes -= len(f.buffer.Bytes)
	c.unwritten.Refusals -= f.refusals
	f.buffer.Free()
	c.wakeSender()
	f, c.queued = c.queued, frames{}
	c.writing = f.buffer != nil
	return f
}

// The rest need mu.

func (c *Conn) full() bool {
	return c.unwritten.Refusals >= MaxRefusals || c.unwritten.Bytes >= maxUnwrittenBytes
}

func (c *Conn) wakeSender() {
	if len(c.senders) > 0 && c.window > 0 && c.unwritten.Bytes < roomBytes {
		c.senders[0].wake()
	}
}

func (c *Conn) leaveSenders(s *Stream) {
	if s.inLine {
		s.inLine = false
		at := slices.Index(c.senders, s)
		c.senders = slices.Delete(c.senders, at, at+1)
		c.wakeSender()
	}
}

// putFrame queues one whose payload is the parts.
func (c *Conn) putFrame(kind http2.FrameType, flags http2.Flags, id uint32, parts ...[]byte) {
	if c.closed {
		return
	}
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	b := c.queued.buffer.grown(frameHeaderBytes + size)
	out := binary.BigEndian.AppendUint32(b.Bytes, uint32(size)<<8|uint32(kind))
	out = binary.BigEndian.AppendUint32(append(out, byte(flags)), id)
	for _, p := range parts {
		out = append(out, p...)
	}
	c.queued.buffer, b.Bytes = b, out
	c.unwritten.Bytes += frameHeaderBytes + size
}

func (c *Conn) putNumbers(kind http2.FrameType, id uint32, numbers ...uint32) {
	payload := make([]byte, 0, 8)
	for _, n := range numbers {
		payload = binary.BigEndian.AppendUint32(payload, n)
	}
	c.putFrame(kind, 0, id, payload)
}

// putHeaders needs them to fit one frame.
func (c *Conn) putHeaders(id uint32, flags http2.Flags, lists ...[]hpack.HeaderField) {
	c.encoded.Reset()
	for _, fields := range lists {
		for _, f := range fields {
			_ = c.encoder.WriteField(f) // Writing to memory does not fail.
		}
	}
	c.putFrame(http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, id, c.encoded.Bytes())
}

func (c *Conn) putReset(id uint32, code http2.ErrCode) {
	c.putNumbers(http2.FrameRSTStream, id, uint32(code))
	c.queued.lastEnd = http2.FrameHeader{Type: http2.FrameRSTStream, StreamID: id}
	c.countRefusal()
}

func (c *Conn) countRefusal() {
	c.queued.refusals++
	c.unwritten.Refusals++
}
