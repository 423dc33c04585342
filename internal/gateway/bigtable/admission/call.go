package admission

import (
	"context"
	"sync"
	"sync/atomic"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
)

// toldBytes is the size of the smallest buffer that gRPC gives back to its pool.
const toldBytes = 2 << 10

// call is a stream that accounts for its messages. It keeps its place among the
// calls until the handler has returned and gRPC has written all that was sent.
type call struct {
	grpc.ServerStream
	ctx        context.Context // From Server.dated.
	server     *Server
	connection *connection
	read       *read // Nil unless it is one.
	method     string
	caller     budget.Caller

	requestBytes int // Of the latest message that has been read.

	mu      sync.Mutex // Guards the fields below.
	unsent  int        // Bytes of the buffers that gRPC has been given and has not given back.
	owes    bool       // They are many, and the budget of answers has them.
	ended   bool       // The handler has returned,
	refused bool       // with an error.

	makeWay context.CancelCauseFunc // Nil unless it is yielding.
}

func connectionOf(stream grpc.ServerStream) *connection {
	p, _ := peer.FromContext(stream.Context())
	return p.Addr.(remote).connection
}

func newCall(ctx context.Context, s *Server, stream grpc.ServerStream) *call {
	from := connectionOf(stream)
	method, _ := grpc.MethodFromServerStream(stream)
	c := &call{ServerStream: stream, server: s, connection: from, method: method}
	c.ctx = context.WithValue(ctx, callKey{}, c)
	c.caller.Evict, c.caller.Link = c.evict, &from.link
	if method == bigtablepb.Bigtable_ReadRows_FullMethodName {
		c.read = newRead(c)
	}
	c.caller.Known.Store(from.caller.Known.Load())
	from.add(c)
	return c
}

// Context ends for a read that must make way.
func (c *call) Context() context.Context {
	if c.read != nil {
		return c.read.ctx
	}
	return c.ctx
}

// SendMsg takes a proto.Message or the bytes of one, and is done with it when it returns.
func (c *call) SendMsg(message any) error {
	a := &answer{call: c}
	buffer, err := a.encode(message)
	if err != nil {
		return err
	}
	if len(*buffer) > smallBytes {
		c.server.heap.Pace(len(*buffer))
	}
	c.mu.Lock()
	unsent := c.unsent // gRPC takes a message only when those before it have nearly gone.
	c.mu.Unlock()
	if c.read != nil {
		c.read.place.Await(unsent)
		defer c.read.place.Await(0)
	}
	c.caller.Await(unsent)
	err = c.ServerStream.SendMsg(mem.NewBuffer(buffer, a))
	if c.method != grpc_health_v1.Health_Watch_FullMethodName { // Which does nothing but wait.
		c.caller.Arrived()
	}
	if c.ServerStream.Context().Err() != nil {
		// gRPC drops a message that it was given just as its stream was reset, and never gives the buffer back.
		// Earlier messages stay counted: they are freed only when the connection can be written to again.
		a.settle()
	}
	return err
}

// answer is one message's part of its call's unsent bytes.
type answer struct {
	call  *call
	bytes atomic.Int64 // Zero once they have been settled.
}

// encode returns a buffer that gRPC will give back to Put.
func (a *answer) encode(message any) (*[]byte, error) {
	if encoded, ok := message.([]byte); ok {
		buffer := a.Get(len(encoded))
		*buffer = append((*buffer)[:0], encoded...)
		return buffer, nil
	}
	m := message.(proto.Message)
	buffer := a.Get(proto.Size(m))
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], m)
	if err != nil {
		a.Put(buffer)
		return nil, status.Errorf(codes.Internal, "the answer cannot be encoded: %v", err)
	}
	*buffer = encoded
	return buffer, nil
}

// Get implements mem.BufferPool. The buffer may be longer than was asked for.
func (a *answer) Get(size int) *[]byte {
	buffer := a.call.server.buffers.Get(max(size, toldBytes))
	a.bytes.Add(int64(cap(*buffer)))
	a.call.settle(cap(*buffer))
	return buffer
}

// Put implements mem.BufferPool.
func (a *answer) Put(buffer *[]byte) {
	a.settle()
	a.call.server.buffers.Put(buffer)
}

func (a *answer) settle() {
	if bytes := a.bytes.Swap(0); bytes > 0 {
		a.call.settle(-int(bytes))
	}
}

// end is told what the handler returned.
func (c *call) end(err error) {
	c.releaseRequest()
	c.mu.Lock()
	c.ended, c.refused = true, err != nil
	c.caller.Await(c.unsent)
	c.mu.Unlock()
	c.settle(0)
}

// settle brings the budgets up to date, given a change in the bytes that are unsent.
func (c *call) settle(change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent += change
	gone := c.connection.closed.Load()
	if c.owes {
		c.server.answers.Release(&c.caller)
	}
	if c.owes = c.unsent > smallBytes && !gone; c.owes {
		c.server.answers.Owe(&c.caller, int64(c.unsent))
	}
	if c.ended && !c.owes && c.read != nil {
		c.server.reads.Release(&c.read.place)
	}
	if c.ended && (c.unsent == 0 || gone) {
		c.caller.Arrived()
		if !c.refused && !c.connection.caller.Known.Swap(true) {
			c.server.handshakes.Trust(c.connection.Conn.RemoteAddr())
		}
		c.server.calls.Release(&c.caller)
		c.connection.remove(c)
	}
}

// encodedCodec passes on what call.SendMsg has encoded.
type encodedCodec struct{}

func (encodedCodec) Name() string { return "proto" }

func (encodedCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{message.(mem.Buffer)}, nil
}

func (encodedCodec) Unmarshal(mem.BufferSlice, any) error {
	return errs.New(errs.Unimplemented, "a request was read past the gateway's limits")
}
