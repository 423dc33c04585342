// Package api holds the two ways in which the benchmarks reach a table: the
// native client, and Google's Bigtable protocol.
package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"

	"github.com/terntables/tern"
)

const (
	mutateRowsMethod = "/google.bigtable.v2.Bigtable/MutateRows"
	readRowsMethod   = "/google.bigtable.v2.Bigtable/ReadRows"

	// windowBytes lets a whole day arrive without a pause for flow control.
	windowBytes = 16 << 20
	socketBytes = 256 << 10
	// maxMessageBytes is what Google's clients accept.
	maxMessageBytes = 256 << 20
)

// Bigtable is a load.Store that sends each call to the next server in turn,
// whichever owns the rows. It builds and walks the protobuf wire format itself,
// since generated code needs longer to parse a day than a server to answer.
type Bigtable struct {
	table   string // Its full resource name.
	columns []string
	conns   []*grpc.ClientConn
	next    atomic.Uint64
	buffers sync.Pool // Of *message, for answers.
}

// DialBigtable returns a store for a table whose rows have the given columns, with one connection
// for each of addrs. The instance is given by its ID.
func DialBigtable(addrs []string, credentials tern.Credentials, instance, table string, columns []string, options ...grpc.DialOption) (*Bigtable, error) {
	b := &Bigtable{table: "projects/bench/instances/" + instance + "/tables/" + table, columns: columns}
	b.buffers.New = func() any { return new(message) }
	for _, addr := range addrs {
		conn, err := DialGateway(addr, credentials, append(slices.Clip(options),
			grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
			grpc.WithReadBufferSize(socketBytes), grpc.WithWriteBufferSize(socketBytes),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes)))...)
		if err != nil {
			b.Close()
			return nil, fmt.Errorf("dialling the Bigtable API at %s: %w", addr, err)
		}
		conn.Connect()
		b.conns = append(b.conns, conn)
	}
	return b, nil
}

// Close drops the connections.
func (b *Bigtable) Close() {
	for _, conn := range b.conns {
		_ = conn.Close() // It fails only if it is closed already.
	}
}

// call sends one request and shows each message of the answer to take, which may
// keep the bytes if it sets the message to nil.
func (b *Bigtable) call(ctx context.Context, method string, request message, take func(*message) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn := b.conns[b.next.Add(1)%uint64(len(b.conns))]
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) { // RecvMsg explains an EOF.
		return err
	}
	answer := b.buffers.Get().(*message)
	defer b.buffers.Put(answer)
	for {
		if err := stream.RecvMsg(answer); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := take(answer); err != nil {
			return err
		}
	}
}

// isRetryable is true of refusals, and of the other codes that stock clients retry.
func isRetryable(code codes.Code) bool {
	return code == codes.Aborted || code == codes.ResourceExhausted || code == codes.Unavailable || code == codes.DeadlineExceeded
}

// gaveUp adds the last attempt's error, which may be nil, to that of the context.
func gaveUp(last, ended error) error {
	if last == nil {
		return ended
	}
	return fmt.Errorf("%w, after %w", ended, last)
}

// rawCodec passes messages through gRPC as they are.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.(message))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	m := v.(*message)
	*m = (*m)[:0]
	for _, part := range data {
		*m = append(*m, part.ReadOnlyData()...)
	}
	return nil
}
