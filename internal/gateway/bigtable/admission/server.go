// Package admission is the gateway's gRPC server. It lets in only callers whom the
// cluster knows and requests that are wholly understood, and bounds what they can make
// it hold: connections, calls, requests, and answers that have not been read.
package admission

import (
	"context"
	"crypto/tls"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/pulse"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/gateway/bigtable/stranger"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/metrics"
)

// What callers can make a gateway hold. Package budget says who has to make way.
// To evict a call whose caller has stalled is to close its connection.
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
	// most mutations that one may have take a million.
	maxFields = 2 << 20
	fewFields = 512
	// Writes queue for long. So reads have a reserve of calls, of bytes and of fields, which is this fraction of each limit.
	readsShare = 8
	// maxAnswerBytes is how much may wait to be read before those that have stalled
	// are cut off.
	maxAnswerBytes = 64 << 20
	// maxChargedBytes bounds what reads hold of large cells and rows: see package charge.
	maxChargedBytes = 128 << 20

	// maxMessageBytes admits the largest write to one row, with its framing.
	maxMessageBytes = cell.MaxRowBytes + 4<<20
	// unaskedBytes is how much all the calls of a connection may send before they have been let in.
	unaskedBytes = grpcconn.MaxCalls * grpcconn.WindowBytes
	// maxIdleWorkers goroutines wait for another call, so that their stacks need not grow again each time.
	maxIdleWorkers = 256
)

// Host is the server that a gateway belongs to.
type Host interface {
	pulse.Lease
	// These are those of its cluster's instances.Taken.
	KnowsInstance(schema.Instance) bool
	CheckInstance(schema.Instance) error
}

// Server is a gRPC server whose calls all go through its budgets.
type Server struct {
	// These may be set before Serve.
	Host   Host // May be nil.
	Intake *intake.Intake

	connections, strangers, calls, reads, requests, fields, copies, answers, memory, unanswered *budget.Budget

	heap       *budget.Heap
	tls        credentials.TransportCredentials // May be nil.
	handshakes budget.Handshakes
	slowReads  slowReads
	pulse      pulse.Pulse
	bulk       bulkQueue
	asked      atomic.Int32 // See maxAsked.
	rows       rowcodec.Pool
	clientFor  ClientFor
	timed      *metrics.Calls

	// These are filled before Serve.
	methods  map[string]*method // By full name.
	services map[string]grpc.ServiceInfo
	merge    Merge

	accepting     context.Context // Ends when the server is stopped.
	stopAccepting context.CancelFunc
	running       sync.WaitGroup // Connections and workers.
	work          chan func()
	idleWorkers   atomic.Int32

	mu   sync.Mutex
	open map[*connection]struct{} // Guarded by mu.
}

type method struct {
	name     string // Without its service's.
	handle   grpc.StreamHandler
	handlers any
	merged   bool // See MergeCalls.
}

// NewServer returns one with no services, that times its calls. It speaks TLS unless config is nil.
func NewServer(config *tls.Config, clientFor ClientFor, timed *metrics.Calls) *Server {
	s := &Server{
		Intake:      intake.New(nil),
		clientFor:   clientFor,
		timed:       timed,
		heap:        budget.ProcessHeap,
		connections: budget.Connections(maxConnections),
		strangers:   stranger.NewBudget(),
		calls:       budget.NewWithReserve("calls", maxCalls, maxCalls/readsShare),
		reads:       budget.New("reads", maxReads),
		requests:    budget.NewWithReserve("large requests", maxRequestBytes, maxRequestBytes/readsShare).PassOnWithin(unaskedBytes),
		fields:      budget.NewWithReserve("large requests", maxFields, maxFields/readsShare),
		memory:      budget.New("reads of large rows", maxChargedBytes),
		unanswered:  budget.New("unread refusals", maxUnanswered),
		copies:      budget.New("large requests", maxCopiedBytes),
		answers:     budget.New("unread answers", maxAnswerBytes),
		methods:     map[string]*method{},
		services:    map[string]grpc.ServiceInfo{},
		work:        make(chan func()),
		open:        map[*connection]struct{}{},
	}
	s.accepting, s.stopAccepting = context.WithCancel(context.Background())
	if config != nil {
		s.tls = credentials.NewTLS(config)
	}
	return s
}

// RegisterService takes handlers, or a PerCaller. Plain calls are served as streams, which are the same on the wire.
func (s *Server) RegisterService(service *grpc.ServiceDesc, handlers any) {
	info := grpc.ServiceInfo{Metadata: service.Metadata}
	add := func(d grpc.StreamDesc) {
		for code := codes.Canceled; code <= codes.Unauthenticated; code++ {
			s.timed.Expect(d.StreamName, code.String())
		}
		s.methods["/"+service.ServiceName+"/"+d.StreamName] = &method{name: d.StreamName, handle: d.Handler, handlers: handlers}
		info.Methods = append(info.Methods, grpc.MethodInfo{Name: d.StreamName, IsClientStream: d.ClientStreams, IsServerStream: d.ServerStreams})
	}
	for _, d := range service.Streams {
		add(d)
	}
	for _, m := range service.Methods {
		add(grpc.StreamDesc{StreamName: m.MethodName, Handler: func(handlers any, stream grpc.ServerStream) error {
			reply, err := m.Handler(handlers, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			Ending(stream.Context())
			return stream.SendMsg(reply)
		}})
	}
	s.services[service.ServiceName] = info
}

// GetServiceInfo lists the services, for gRPC's reflection.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

func unimplemented(method string) *status.Status {
	return status.Newf(codes.Unimplemented,
		"Tern does not implement %.100s: it has no SQL, views, change streams, snapshots or IAM, and only 'tern instance' changes its instances",
		strings.ToValidUTF8(path.Base(method), "?"))
}

// spawn runs f on another goroutine. Its caller must be among those running.
func (s *Server) spawn(f func()) {
	select {
	case s.work <- f:
	default:
		s.running.Go(func() { s.runWorker(f) })
	}
}

func (s *Server) runWorker(f func()) {
	for stopped := s.accepting.Done(); f != nil; s.idleWorkers.Add(-1) {
		f()
		if f = nil; s.idleWorkers.Add(1) <= maxIdleWorkers {
			select {
			case f = <-s.work:
			case <-stopped:
			}
		}
	}
}
