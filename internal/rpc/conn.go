// Package rpc carries calls between nodes, and from native clients to nodes.
//
// A connection carries one call at a time, and a Pool keeps idle ones for the
// next. So the caller's goroutine writes and reads the socket itself, a slow
// call holds up no other, and TCP does all the flow control. The frames are
// described in docs/formats/protocol.md.
package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"net"
	"slices"

	"github.com/terntables/tern/internal/errs"
)

// Network is the seam through which every node reaches every other.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

type networkKey struct{}

// WithNetwork returns a context under which the public client, whose API has no
// place for one, connects through n.
func WithNetwork(ctx context.Context, n Network) context.Context {
	return context.WithValue(ctx, networkKey{}, n)
}

// NetworkOf returns what WithNetwork was given, or else TCP.
func NetworkOf(ctx context.Context) Network {
	if n, ok := ctx.Value(networkKey{}).(Network); ok {
		return n
	}
	return TCP{}
}

// TCP is the real Network.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }

// Dial implements Network.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

const (
	// MaxFrameBytes leaves room for the largest write to one row.
	MaxFrameBytes = 320 << 20

	version     = 1
	headerBytes = 10
	// Frames up to this size are copied together and cost one read.
	smallBytes = 16 << 10
	// A connection keeps a receive buffer of up to this size between calls, and
	// believes a frame's length only this far ahead of the bytes that came.
	keptBytes = 1 << 20
)

type frameType uint8

const (
	frameCall  frameType = iota + 1 // Begins a call.
	frameData                       // One message of a stream, either way.
	frameReply                      // Ends a call that succeeded.
	frameError                      // Ends a call that failed.
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// conn reads and writes frames. One goroutine may do each at the same time.
type conn struct {
	net.Conn
	reader *bufio.Reader
	in     []byte
	out    []byte
}

func newConn(c net.Conn) *conn { return &conn{Conn: c, reader: bufio.NewReaderSize(c, smallBytes)} }

func (c *conn) writeFrame(t frameType, parts ...[]byte) error {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	if size > MaxFrameBytes {
		return errs.New(errs.Invalid, "a message of %d bytes is over the limit of %d: send less at once", size, MaxFrameBytes)
	}
	c.out = binary.LittleEndian.AppendUint32(append(c.out[:0], version, byte(t)), uint32(size))
	sum := crc32.Checksum(c.out, castagnoli)
	for _, p := range parts {
		sum = crc32.Update(sum, castagnoli, p)
	}
	c.out = binary.LittleEndian.AppendUint32(c.out, sum)
	if size > smallBytes {
		buffers := append(net.Buffers{c.out}, parts...)
		_, err := buffers.WriteTo(c.Conn)
		return err
	}
	for _, p := range parts {
		c.out = append(c.out, p...)
	}
	_, err := c.Write(c.out)
	return err
}

// readFrame returns a payload that is valid until the next call. The end of the
// connection is never io.EOF, which callers would take for the end of a stream.
func (c *conn) readFrame() (frameType, []byte, error) {
	header, err := c.reader.Peek(headerBytes)
	if err != nil {
		return 0, nil, unexpected(err)
	}
	if header[0] != version {
		return 0, nil, errs.New(errs.Corrupt,
			"the peer does not speak version %d of Tern's protocol: check the address, and both ends' versions", version)
	}
	t, size := frameType(header[1]), int(binary.LittleEndian.Uint32(header[2:]))
	sum, want := crc32.Checksum(header[:6], castagnoli), binary.LittleEndian.Uint32(header[6:])
	if size > MaxFrameBytes {
		return 0, nil, errs.New(errs.Corrupt, "a frame of %d bytes is over the limit of %d", size, MaxFrameBytes)
	}
	_, _ = c.reader.Discard(headerBytes) // They were just peeked at.
	for c.in = c.in[:0]; len(c.in) < size; {
		have := len(c.in)
		more := min(size-have, max(have, keptBytes))
		c.in = slices.Grow(c.in, more)[:have+more]
		if _, err := io.ReadFull(c.reader, c.in[have:]); err != nil {
			return 0, nil, unexpected(err)
		}
	}
	if crc32.Update(sum, castagnoli, c.in) != want {
		return 0, nil, errs.New(errs.Corrupt, "a frame was damaged on the way")
	}
	return t, c.in, nil
}

// shed lets go of a large receive buffer between calls.
func (c *conn) shed() {
	if cap(c.in) > keptBytes {
		c.in = nil
	}
}

func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
