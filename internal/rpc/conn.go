// Package rpc carries calls between nodes, and from native clients to nodes.
//
// A connection carries one call at a time, and a Pool keeps idle ones for the
// next. So the caller's goroutine writes and reads the socket itself, a slow
// call holds up no other, and TCP does the flow control, but for a window that the
// connections to one host share. The frames are described in docs/formats/protocol.md.
package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
)

const (
	// MaxFrameBytes leaves room for the largest write to one row.
	MaxFrameBytes = 320 << 20

	headerBytes = 10
	// Frames up to this size are copied together and cost one read.
	smallBytes = 16 << 10
	// Buffers of up to this size are used again, and a frame's length is believed
	// only this far ahead of the bytes that came.
	keptBytes = 1 << keptBits
	keptBits  = 20
	// firstBufferBytes is the size of the smallest buffer.
	firstBufferBytes = 1 << 10
)

type frameType uint8

const (
	frameCall    frameType = iota + 1 // Begins a call.
	frameData                         // One message of a stream, either way.
	frameReply                        // Ends a call that succeeded.
	frameError                        // Ends a call that failed.
	frameGoodbye                      // Refuses the call that is on its way, if any, and ends the connection.
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// buffers[i] has spare buffers of 1<<i bytes. A connection keeps none between
// calls, so that thousands of idle ones cost little.
var buffers [keptBits + 1]sync.Pool

// borrow returns an empty buffer with room for size <= keptBytes.
func borrow(size int) *[]byte {
	class := bits.Len(uint(max(size, firstBufferBytes) - 1))
	if b, ok := buffers[class].Get().(*[]byte); ok {
		return b
	}
	return new(make([]byte, 0, 1<<class))
}

func giveBack(b *[]byte) { buffers[bits.Len(uint(cap(*b)-1))].Put(b) }

// conn reads and writes frames. One goroutine may do each at the same time.
type conn struct {
	net.Conn
	reader *bufio.Reader
	in     *[]byte // Borrowed for the last payload, or nil.
	large  []byte  // For the payloads of one call that are over keptBytes.
	// charged is for large, at the caller's end. It is empty without Call.Charge.
	charged charge.Buffer

	// A frame whose payload a read deadline interrupted, and as much of it as had come.
	unfinished *header
	received   []byte

	peerVersion byte // Set when a read fails with ErrEarlierVersion.

	far      bool         // Set at the caller's end, if the node is on another host.
	retires  time.Time    // Set there too, if it is relayed: it is not used again after that.
	label    string       // Set there too, once it has been sent.
	timeline uint64       // What the caller has said by InTimeline. Both ends keep it.
	calls    int64        // The call frames that have been begun on it.
	heard    atomic.Int64 // The bytes that have come.
	resets   atomic.Bool  // Its latest call is a client's. See abandon.

	// Set at the caller's end, before the first call: see identity.go.
	endpoints *endpoints
	endpoint  *endpoint
	stale     atomic.Bool // It leads to a process that is no longer at its address.
}

func newConn(socket net.Conn) *conn {
	c := &conn{Conn: socket}
	c.reader = bufio.NewReaderSize(c, smallBytes)
	return c
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.heard.Add(int64(n))
	return n, err
}

func sizeOf(parts [][]byte) (size int) {
	for _, p := range parts {
		size += len(p)
	}
	return size
}

func (c *conn) writeFrame(t frameType, parts ...[]byte) error {
	return c.writeFrameOf(version, t, parts...)
}

func (c *conn) writeFrameOf(version byte, t frameType, parts ...[]byte) error {
	size := sizeOf(parts)
	if size > MaxFrameBytes {
		return errs.New(errs.Invalid, "a message of %d bytes is over the limit of %d: send less at once", size, MaxFrameBytes)
	}
	copied := size
	if size > smallBytes {
		copied = 0
	}
	buffer := borrow(headerBytes + copied)
	defer giveBack(buffer)
	out := binary.LittleEndian.AppendUint32(append(*buffer, version, byte(t)), uint32(size))
	sum := crc32.Checksum(out, castagnoli)
	for _, p := range parts {
		sum = crc32.Update(sum, castagnoli, p)
	}
	out = binary.LittleEndian.AppendUint32(out, sum)
	if size > smallBytes {
		return writeParts(c.Conn, append([][]byte{out}, parts...))
	}
	for _, p := range parts {
		out = append(out, p...)
	}
	_, err := c.Write(out)
	return err
}

// writeParts is what writev is to a socket. It changes parts.
func writeParts(c net.Conn, parts net.Buffers) error {
	if w, ok := c.(interface{ WriteParts([][]byte) error }); ok {
		return w.WriteParts(parts)
	}
	_, err := parts.WriteTo(c)
	return err
}

// header is the start of a frame.
type header struct {
	kind      frameType
	size      int
	sum, want uint32 // The checksum so far, and what it must come to.
}

// readFrame returns a payload that is valid until the next call, or shed. The end
// of the connection is never io.EOF, which callers would take for the end of a stream.
// After a read deadline, the next call goes on with the same frame.
func (c *conn) readFrame() (frameType, []byte, error) {
	var h header
	var err error
	if c.unfinished != nil {
		h = *c.unfinished
	} else if h, err = c.readHeader(); err != nil {
		return 0, nil, err
	}
	if h.size > keptBytes {
		if err := c.charged.Fit(h.size, 2); err != nil { // Twice, while it grows.
			return 0, nil, noRoom{err}
		}
	}
	payload, err := c.readPayload(h, func(int) {})
	return h.kind, payload, err
}

// noRoom is the refusal of the caller's own account.
type noRoom struct{ error }

func (e noRoom) Unwrap() error { return e.error }

// IsNoRoom reports whether a call was broken off by the account that Call.Charge was given.
func IsNoRoom(err error) bool { return errors.As(err, new(noRoom)) }

func (c *conn) readHeader() (header, error) {
	b, err := c.reader.Peek(headerBytes)
	if err != nil {
		return header{}, unexpected(err)
	}
	if b[0] != version {
		if slices.Contains(earlierVersions, b[0]) {
			c.peerVersion = b[0]
			return header{}, ErrEarlierVersion
		}
		return header{}, errs.New(errs.Corrupt,
			"the peer does not speak version %d of Tern's protocol: check the address, and both ends' versions", version)
	}
	h := header{frameType(b[1]), int(binary.LittleEndian.Uint32(b[2:])), crc32.Checksum(b[:6], castagnoli), binary.LittleEndian.Uint32(b[6:])}
	if h.size > MaxFrameBytes {
		return header{}, errs.New(errs.Corrupt, "a frame of %d bytes is over the limit of %d", h.size, MaxFrameBytes)
	}
	_, _ = c.reader.Discard(headerBytes) // They were just peeked at.
	return h, nil
}

// readPayload tells await of each piece before it waits for it.
func (c *conn) readPayload(h header, await func(bytes int)) ([]byte, error) {
	in := c.large[:0]
	if c.unfinished != nil {
		in = c.received
		c.unfinished, c.received = nil, nil
	} else if h.size <= keptBytes {
		if c.in == nil || cap(*c.in) < h.size {
			c.shed()
			c.in = borrow(h.size)
		}
		in = *c.in
	}
	for len(in) < h.size {
		have := len(in)
		more := min(h.size-have, keptBytes)
		if have+more > cap(in) {
			in = slices.Grow(in, min(h.size-have, max(have, keptBytes)))
			c.large = in
		}
		in = in[:have+more]
		await(more)
		if n, err := io.ReadFull(c.reader, in[have:]); err != nil {
			c.unfinished, c.received = new(h), in[:have+n]
			return nil, unexpected(err)
		}
	}
	if crc32.Update(h.sum, castagnoli, in) != h.want {
		return nil, errs.New(errs.Corrupt, "a frame was damaged on the way")
	}
	return in, nil
}

// shed lets go of the last payload.
func (c *conn) shed() {
	if c.in != nil {
		giveBack(c.in)
	}
	c.in, c.large = nil, nil
	c.unfinished, c.received = nil, nil
}

func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
