// Package admission is the gateway's gRPC server. It lets in only callers whom the
// cluster knows and requests that are wholly understood, and bounds what they can make
// it hold: connections, calls, requests, and answers that have not been read.
package admission

import (
	"crypto/tls"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/metrics"
)

// What callers can make a gateway hold. Package budget says who has to make way.
// gRPC lets go of what it has queued for a caller only with the connection, so to
// evict a call is to close its connection.
const (
	// maxConnections and maxCalls are far above what keeps a gateway busy.
	maxConnections = 4096
	maxCalls       = 2048
	// maxReads is lower, since a read holds a MiB or so of what it has yet to send. It
	// is under a server's own limit, which one gateway's stalled reads then cannot fill.
	maxReads = 192
	// maxSlowReads may keep their places however long the cluster takes: see read.
	maxSlowReads = 64
	// So may fairSlowReads more, of tables that have under fewSlowReads.
	fairSlowReads, fewSlowReads = 32, 4
	// maxRequestBytes bounds the requests over smallBytes, from before they are read
	// until they are answered. Decoded, they take several times as much.
	maxRequestBytes = 32 << 20
	smallBytes      = 16 << 10
	// maxFields does the same for the fields of requests that have over fewFields, since a
	// field of two bytes can be a hundred when decoded. No request may have more: the
	// most mutations that one may have take a million. Counting them in a batch
	// of under countedBytes would cost too much.
	maxFields    = 2 << 20
	fewFields    = 512
	countedBytes = 256 << 10
	// Writes queue for long. So reads have a reserve of calls, of bytes and of fields, which is this fraction of each limit.
	readsShare = 8
	// maxAnswerBytes is how much may wait to be read before those that have stalled
	// are cut off.
	maxAnswerBytes = 64 << 20
	// maxChargedBytes bounds what reads hold of large cells and rows: see package charge.
	maxChargedBytes = 128 << 20

	// maxMessageBytes admits the largest write to one row, with its framing.
	maxMessageBytes = cell.MaxRowBytes + 4<<20
	// maxCallsEach is how many calls one connection may have under way. More wait
	// in the client.
	maxCallsEach = 1024
	// windowBytes is how much a call may send before it has been let in. Left to
	// itself, gRPC would let that grow to 16 MiB.
	windowBytes = 64 << 10
	// unaskedBytes is how much all the calls of a connection may.
	unaskedBytes = maxCallsEach * windowBytes
	// connectionWindowBytes limits nothing that we hold. It must only not be in the way.
	connectionWindowBytes = 16 << 20
	maxHeaderBytes        = 32 << 10
	// writeBytes is how much goes to a socket at once. A connection holds it only while
	// it writes, but one that is not read from may do that for ever.
	writeBytes = 64 << 10
	// workers are goroutines that take call after call, so that their stacks need not
	// grow again each time. Further calls get their own.
	workers = 64
)

// Server is a gRPC server whose calls all go through its budgets.
type Server struct {
	*grpc.Server
	Host Host // May be nil. It is set before Serve.

	connections, calls, reads, requests, fields, copies, answers, memory, unanswered *budget.Budget

	heap       *budget.Heap
	encrypted  bool
	handshakes budget.Handshakes
	slowReads  slowReads
	pulse      pulse
	buffers    bufferPool
	clientFor  ClientFor
	timed      *metrics.Calls
}

// NewServer returns one with no services, that times its calls. It speaks TLS unless config is nil.
func NewServer(config *tls.Config, clientFor ClientFor, timed *metrics.Calls, options ...grpc.ServerOption) *Server {
	s := &Server{
		clientFor:   clientFor,
		timed:       timed,
		heap:        budget.ProcessHeap,
		connections: budget.New("connections", maxConnections),
		calls:       budget.NewWithReserve("calls", maxCalls, maxCalls/readsShare),
		reads:       budget.New("reads", maxReads),
		requests:    budget.NewWithReserve("large requests", maxRequestBytes, maxRequestBytes/readsShare).PassOnWithin(unaskedBytes),
		fields:      budget.NewWithReserve("large requests", maxFields, maxFields/readsShare),
		memory:      budget.New("reads of large rows", maxChargedBytes),
		unanswered:  budget.New("unread refusals", maxUnanswered),
		copies:      budget.New("large requests", maxCopiedBytes),
		answers:     budget.New("unread answers", maxAnswerBytes),
	}
	if s.encrypted = config != nil; s.encrypted {
		strangers := budget.New("callers without a token", 2*maxStrangers) // They may hold half.
		options = append(options, grpc.Creds(metered{credentials.NewTLS(config), strangers}))
	}
	s.Server = grpc.NewServer(append(options,
		grpc.MaxConcurrentStreams(maxCallsEach),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBytes),
		grpc.NumStreamWorkers(workers),
		experimental.BufferPool(&s.buffers),
		grpc.ForceServerCodecV2(encodedCodec{}),
	)...)
	return s
}

// RegisterService takes handlers, or a PerCaller. It registers the service's plain calls as
// streams, which are the same on the wire. gRPC would read their requests before we could have a say.
func (s *Server) RegisterService(service *grpc.ServiceDesc, handlers any) {
	streams := *service
	streams.Methods, streams.Streams = nil, slices.Clone(service.Streams)
	for _, m := range service.Methods {
		streams.Streams = append(streams.Streams, grpc.StreamDesc{
			StreamName: m.MethodName,
			Handler: func(handlers any, stream grpc.ServerStream) error {
				reply, err := m.Handler(handlers, stream.Context(), stream.RecvMsg, nil)
				if err != nil {
					return err
				}
				return stream.SendMsg(reply)
			},
		})
	}
	for i, d := range streams.Streams {
		streams.Streams[i].Handler = s.observed(d.StreamName, s.limited(d.Handler, handlers))
	}
	s.Server.RegisterService(&streams, nil)
}

// limited admits each call to a handler, and gives its error a code.
func (s *Server) limited(handle grpc.StreamHandler, registered any) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		ctx, cancel := s.dated(stream.Context(), connectionOf(stream))
		defer cancel()
		// A stranger gets no share of any budget, and its connection stays among the idle.
		handlers, err := s.handlersFor(stream.Context(), registered)
		if err != nil {
			return translate.StatusOf(err).Err()
		}
		vouch(stream.Context())
		c := newCall(ctx, s, stream)
		if err = c.take(s.calls, 1); err == nil {
			err = handle(handlers, c)
		}
		if c.read != nil {
			err = c.read.end(err)
		}
		c.end(err)
		return translate.StatusOf(err).Err()
	}
}

func (s *Server) observed(method string, handle grpc.StreamHandler) grpc.StreamHandler {
	return func(handlers any, stream grpc.ServerStream) error {
		began, failure := time.Now(), ""
		err := handle(handlers, stream)
		if err != nil {
			failure = status.Code(err).String()
		}
		s.timed.Observe(method, time.Since(began), failure)
		return err
	}
}
