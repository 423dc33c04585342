package embedded

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
)

// Every node follows the rosters, and etcd sends each change to each watcher by itself. When a thousand nodes start, that is millions
// of messages. So a member gathers a run of such changes into batches, for the clients that allow it.
// It compresses them too, since the masters' links are what such a start waits for. Journal 1805 has the figures.
const (
	// A client hears of promptChanges in a row at once, and then of one more for each promptEvery of quiet.
	promptChanges = 8
	promptEvery   = time.Second
	// A batch waits holdPerClient for each client of the member, so the member sends about 2,000 a second, however many there are.
	holdPerClient = 500 * time.Microsecond
	longestHold   = 250 * time.Millisecond
	// fewestClients is the least number for which batches are worth any wait.
	fewestClients = 16
	maxHeldBytes  = 256 << 10
	// fewestCompressed is the least number of records in a listing that is worth it.
	fewestCompressed = 32
)

func acceptsBatches(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, etcd.BatchesHeader)) > 0
}

// compress has no effect on the answers to a client that could not read the result.
func compress(ctx context.Context) { _ = grpc.SetSendCompressor(ctx, etcd.Compression) }

// compressingLists is the interceptor for the first reading of a roster, or of the volumes.
func compressingLists(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	reply, err := handle(ctx, request)
	if list, _ := reply.(*etcdserverpb.RangeResponse); len(list.GetKvs()) >= fewestCompressed && acceptsBatches(ctx) {
		compress(ctx)
	}
	return reply, err
}

// batchingWatches is the interceptor for the changes.
func batchingWatches() grpc.StreamServerInterceptor {
	var clients atomic.Int64
	return func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if info.FullMethod != etcdserverpb.Watch_Watch_FullMethodName || !acceptsBatches(stream.Context()) {
			return handle(server, stream)
		}
		compress(stream.Context())
		clients.Add(1)
		defer clients.Add(-1)
		b := &batcher{ServerStream: stream, clients: &clients, prompt: rate.NewLimiter(rate.Every(promptEvery), promptChanges)}
		defer b.drop()
		return handle(server, b)
	}
}

// batcher is the stream that carries a client's watches. Each watch gets all its events, in order.
// Any message that is not held takes those that are along, so no news of anything else waits, or overtakes them.
type batcher struct {
	grpc.ServerStream
	clients *atomic.Int64
	prompt  *rate.Limiter

	mu        sync.Mutex                    // Guards the fields below, and is held during a send.
	held      []*etcdserverpb.WatchResponse // One for each watch.
	heldBytes int
	due       *time.Timer // Set while any are held.
	failure   error       // Of a send. None may follow it, since the client would not know of the gap.
}

func (b *batcher) SendMsg(message any) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if reply, ok := message.(*etcdserverpb.WatchResponse); ok && b.mayHold(reply) {
		if b.hold(reply); b.heldBytes >= maxHeldBytes {
			b.flush()
		}
		return b.failure
	}
	b.flush()
	b.send(message)
	return b.failure
}

func (b *batcher) mayHold(reply *etcdserverpb.WatchResponse) bool {
	urgent := func(e *mvccpb.Event) bool { return !keyspace.InRoster(string(e.Kv.Key)) }
	if len(reply.Events) == 0 || reply.Canceled || reply.Fragment || slices.ContainsFunc(reply.Events, urgent) {
		return false
	}
	// A change that is held uses up the allowance too, so a long run has only batches.
	return !b.prompt.Allow() && b.clients.Load() >= fewestClients || len(b.held) > 0
}

func (b *batcher) hold(reply *etcdserverpb.WatchResponse) {
	i := slices.IndexFunc(b.held, func(h *etcdserverpb.WatchResponse) bool { return h.WatchId == reply.WatchId })
	if i < 0 {
		i, b.held = len(b.held), append(b.held, &etcdserverpb.WatchResponse{WatchId: reply.WatchId})
	}
	b.held[i].Header, b.held[i].Events = reply.Header, append(b.held[i].Events, reply.Events...)
	for _, e := range reply.Events {
		b.heldBytes += len(e.Kv.Key) + len(e.Kv.Value)
	}
	if b.due == nil {
		b.due = time.AfterFunc(min(time.Duration(b.clients.Load())*holdPerClient, longestHold), func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.flush()
		})
	}
}

func (b *batcher) flush() {
	for _, reply := range b.take() {
		b.send(reply)
	}
}

func (b *batcher) send(message any) {
	if b.failure == nil {
		b.failure = b.ServerStream.SendMsg(message)
	}
}

func (b *batcher) take() (held []*etcdserverpb.WatchResponse) {
	if b.due != nil {
		b.due.Stop()
	}
	held, b.held, b.heldBytes, b.due = b.held, nil, 0, nil
	return held
}

// drop is for the end of the stream. The client goes on from the last event that it has received.
func (b *batcher) drop() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.take()
}
