package admission

import (
	"io"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/instances"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
)

// selfDecoding is a request that is not left to the generated code.
type selfDecoding interface {
	// Decode keeps nothing that points into encoded. Unknown fields are the request's own affair.
	// It calls admit before it takes much more memory than encoded has, and stops unless that agrees.
	Decode(encoded []byte, admit func() bool) error
}

// RecvMsg takes room for a message before it lets the caller send it.
func (c *call) RecvMsg(message any) error {
	c.releaseRequest() // The message before.
	size, err := c.readLength()
	if err == nil {
		err = c.enter(size)
	}
	if err == nil && size > smallBytes {
		err = c.takeForRequest(c.server.requests, int64(size))
		c.ticket.GotRoom()
	}
	if err == nil && size > smallBytes {
		err = c.awaitCollector(size)
	}
	if err != nil {
		return err
	}
	encoded, buffer, err := c.readMessage(size)
	if err != nil {
		return errs.New(errs.Unreachable, "the request did not come whole: %w", err)
	}
	defer buffer.Free()
	c.requestBytes = size
	if size > smallBytes {
		if err := c.checkRight(encoded); err != nil {
			return err
		}
		if err := c.ticket.Work(c.ctx, Timeout(c.ctx)); err != nil {
			return err
		}
	}
	err = c.decode(encoded, message.(proto.Message))
	if c.ticket.Pause(); err != nil {
		return err
	}
	if host := c.server.Host; host != nil {
		if err := instances.Check(message, host.CheckInstance); err != nil {
			return err
		}
	}
	if request, ok := message.(*bigtablepb.ReadRowsRequest); ok && c.read != nil {
		c.read.isOf(request.GetTableName())
		c.read.kind = c.kindOf(encoded)
	}
	return nil
}

// decode refuses a request that is not wholly understood.
func (c *call) decode(encoded []byte, request proto.Message) (err error) {
	var refusal error
	admit := func() bool { refusal = c.admit(encoded, request); return refusal == nil }
	if own, ok := request.(selfDecoding); ok {
		err = own.Decode(encoded, admit)
	} else if admit() {
		if err = proto.Unmarshal(encoded, request); err == nil {
			return translate.CheckKnownDeeply(request.ProtoReflect())
		}
	}
	if refusal != nil {
		return refusal
	}
	if err != nil {
		return status.Errorf(codes.Internal, "the request cannot be parsed: %v", err) // As gRPC has it.
	}
	return nil
}

// admit takes what a request needs beside its bytes, before it is decoded.
func (c *call) admit(encoded []byte, request proto.Message) error {
	copies := copiedKeys(c.Method, encoded)
	if len(encoded) <= smallBytes && copies > smallBytes {
		if err := c.checkRight(encoded); err != nil {
			return err
		}
	}
	if len(encoded) > c.uncountedBytes() {
		n := countFields(encoded, request.ProtoReflect().Descriptor(), protowire.DefaultRecursionLimit)
		if n > maxFields {
			return errs.New(errs.Invalid, "the request has over %d fields: send less at once", maxFields)
		}
		if n > fewFields {
			if err := c.takeForRequest(c.server.fields, int64(n)); err != nil {
				return err
			}
		}
	}
	if copies > int64(max(len(encoded), smallBytes)) {
		if err := c.takeForRequest(c.server.copies, copies); err != nil {
			return err
		}
	}
	if c.read != nil {
		return c.read.takePlace()
	}
	return nil
}

// uncountedBytes returns the size up to which a request's fields need no room.
func (c *call) uncountedBytes() int {
	if c.read != nil { // They are few, and must not wait for writes.
		return smallBytes
	}
	return 2 * fewFields // A field takes two bytes or more.
}

func (c *call) takeForRequest(room *budget.Budget, amount int64) error {
	c.rooms = append(c.rooms, room)
	if room.Wanted() {
		c.ticket.Pause()
	}
	return c.take(room, amount)
}

func (c *call) releaseRequest() {
	for _, room := range c.rooms {
		room.Release(&c.caller)
	}
	c.rooms = nil
}

// countFields counts, at every depth, as far as a message is well formed.
func countFields(encoded []byte, message protoreflect.MessageDescriptor, depth int) (n int) {
	for depth > 0 && len(encoded) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			break
		}
		value := encoded[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, value)
		if valueBytes < 0 {
			break
		}
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			inner, _ := protowire.ConsumeBytes(value)
			n += countFields(inner, field.Message(), depth-1)
		}
		n, encoded = n+1, value[valueBytes:]
	}
	return n
}

func (c *call) readLength() (int, error) {
	c.caller.Await(0)
	size, compressed, err := c.ReadLength(c.stream)
	switch c.caller.Arrived(); {
	case err == io.EOF:
		return 0, err
	case err != nil:
		return 0, errs.New(errs.Unreachable, "the request did not come: %w", err)
	case compressed || !c.Plain():
		return 0, translate.Unsupported("compressed requests")
	case size > maxMessageBytes:
		return 0, status.Errorf(codes.ResourceExhausted, "the request has %d bytes: send %d or fewer", size, maxMessageBytes)
	}
	return int(size), nil
}

// readMessage asks for a piece at a time, so that a caller who stalls is not given the time or the memory that all of it would take.
func (c *call) readMessage(size int) ([]byte, *grpcconn.Buffer, error) {
	defer c.caller.Arrived()
	var pieces [][]byte
	for left := size; left > 0; left -= grpcconn.MaxPieceBytes {
		n := min(left, grpcconn.MaxPieceBytes)
		c.caller.AwaitBehind(n, unaskedBytes) // Calls that wait for room each send a window.
		piece, buffer, err := c.Read(c.stream, n)
		if err != nil || n == size {
			return piece, buffer, err
		}
		defer buffer.Free()
		pieces = append(pieces, piece)
	}
	whole := grpcconn.NewBuffer(size)
	for _, piece := range pieces {
		whole.Bytes = append(whole.Bytes, piece...)
	}
	return whole.Bytes, whole, nil
}
