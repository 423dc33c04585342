package admission

import (
	"encoding/binary"
	"io"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
)

// pieceBytes is how much of a request is asked for at once, so that a caller who
// stalls is not given the time that all of it would take.
const pieceBytes = 1 << 20

// transport is the part of gRPC's own stream that can read a message's length apart
// from the message. gRPC does not promise to keep it, so every test relies on it.
type transport interface {
	RecvCompress() string
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// selfDecoding is a request that is not left to the generated code.
type selfDecoding interface {
	// Decode keeps nothing that points into encoded. Unknown fields are the request's own affair.
	Decode(encoded []byte) error
}

// RecvMsg takes room for a message before gRPC lets the caller send it.
func (c *call) RecvMsg(message any) error {
	t, ok := grpc.ServerTransportStreamFromContext(c.Context()).(transport)
	if !ok {
		return errs.New(errs.Unimplemented, "the gateway was built with a version of gRPC that it cannot work with")
	}
	c.releaseRequest() // The message before.
	size, err := c.readLength(t)
	if err == nil && size > smallBytes {
		err = c.take(c.server.requests, int64(size))
	}
	if err == nil && size > smallBytes {
		err = c.awaitCollector(size)
	}
	if err != nil {
		return err
	}
	whole, err := c.readMessage(t, size)
	if err != nil {
		return err
	}
	defer whole.Free()
	c.requestBytes = size
	if err := c.admit(whole.ReadOnlyData(), message.(proto.Message)); err != nil {
		return err
	}
	if err := decode(whole.ReadOnlyData(), message.(proto.Message)); err != nil {
		return err
	}
	if err := c.server.checkInstances(message); err != nil {
		return err
	}
	if request, ok := message.(*bigtablepb.ReadRowsRequest); ok && c.read != nil {
		c.read.isOf(request.GetTableName())
	}
	return nil
}

// decode refuses a request that is not wholly understood.
func decode(encoded []byte, request proto.Message) (err error) {
	if own, ok := request.(selfDecoding); ok {
		err = own.Decode(encoded)
	} else if err = proto.Unmarshal(encoded, request); err == nil {
		return translate.CheckKnownDeeply(request.ProtoReflect())
	}
	if err != nil {
		return status.Errorf(codes.Internal, "the request cannot be parsed: %v", err) // As gRPC has it.
	}
	return nil
}

// admit takes what a request needs beside its bytes, before it is decoded.
func (c *call) admit(encoded []byte, request proto.Message) error {
	copies := copiedKeys(c.method, encoded)
	if len(encoded) > smallBytes || copies > smallBytes {
		if err := c.checkRight(encoded); err != nil {
			return err
		}
	}
	if len(encoded) > c.uncountedBytes(request) {
		n := countFields(encoded, request.ProtoReflect().Descriptor(), protowire.DefaultRecursionLimit)
		if n > maxFields {
			return errs.New(errs.Invalid, "the request has over %d fields: send less at once", maxFields)
		}
		if n > fewFields {
			if err := c.take(c.server.fields, int64(n)); err != nil {
				return err
			}
		}
	}
	if copies > int64(max(len(encoded), smallBytes)) {
		if err := c.take(c.server.copies, copies); err != nil {
			return err
		}
	}
	if c.read != nil {
		return c.read.takePlace()
	}
	return nil
}

// uncountedBytes returns the size up to which a request's fields need no room.
func (c *call) uncountedBytes(request proto.Message) int {
	if _, ok := request.(selfDecoding); ok { // It keeps little more than its cells.
		return countedBytes
	}
	if c.read != nil { // They are few, and must not wait for writes.
		return smallBytes
	}
	return 2 * fewFields // A field takes two bytes or more.
}

func (c *call) releaseRequest() {
	c.server.requests.Release(&c.caller)
	c.server.fields.Release(&c.caller)
	c.server.copies.Release(&c.caller)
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

func (c *call) readLength(t transport) (int, error) {
	var header [5]byte // Whether the message is compressed, and its length.
	c.caller.Await(0)
	err := t.ReadMessageHeader(header[:])
	c.caller.Arrived()
	size := binary.BigEndian.Uint32(header[1:])
	switch encoding := t.RecvCompress(); {
	case err == io.EOF:
		return 0, err
	case err != nil:
		return 0, errs.New(errs.Unreachable, "the request did not come: %w", err)
	case header[0] != 0 || encoding != "" && encoding != "identity":
		return 0, translate.Unsupported("compressed requests")
	case size > maxMessageBytes:
		return 0, status.Errorf(codes.ResourceExhausted, "the request has %d bytes: send %d or fewer", size, maxMessageBytes)
	}
	return int(size), nil
}

func (c *call) readMessage(t transport, size int) (mem.Buffer, error) {
	var pieces mem.BufferSlice
	defer func() { pieces.Free() }()
	defer c.caller.Arrived()
	for ; size > 0; size -= pieceBytes {
		c.caller.AwaitBehind(min(size, pieceBytes), unaskedBytes) // Calls that wait for room each send a window.
		more, err := t.Read(min(size, pieceBytes))
		if err != nil {
			return nil, errs.New(errs.Unreachable, "the request did not come whole: %w", err)
		}
		pieces = append(pieces, more...)
	}
	return pieces.MaterializeToBuffer(&c.server.buffers), nil
}
