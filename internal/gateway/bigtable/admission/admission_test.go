package admission

import (
	"context"
	"strconv"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestAStuckTableLeavesOthersSomeSparedReads(t *testing.T) {
	var s slowReads
	spared := func(table func(int) string) (n int) {
		for n < maxReads && s.spare(table(n)) {
			n++
		}
		return n
	}
	stuck := spared(func(int) string { return "stuck" })
	other := spared(func(int) string { return "other" })
	many := spared(strconv.Itoa)
	if stuck != maxSlowReads || other != fewSlowReads || other+many != fairSlowReads {
		t.Errorf("spared %d, %d and %d", stuck, other, many)
	}
	if s.release("other"); !s.spare("other") {
		t.Error("a place that was given back is lost")
	}
}

func TestBuffersHaveTheSizeAskedFor(t *testing.T) {
	var pool mem.BufferPool = new(bufferPool)
	pool.Put(new([]byte))
	pool.Put(new(make([]byte, 3<<smallestClass)))
	random := testkit.Rand(t)
	for range 200 {
		size := max(0, 1<<random.IntN(largestClass+1)+random.IntN(3)-1)
		buffer := pool.Get(size)
		if len(*buffer) != size || cap(*buffer) > max(2*size, 1<<smallestClass) {
			t.Fatalf("asked for %d bytes, and got %d of %d", size, len(*buffer), cap(*buffer))
		}
		pool.Put(buffer)
	}
}

// keepingStream never gives a buffer back.
type keepingStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s keepingStream) Context() context.Context { return s.ctx }
func (keepingStream) SendMsg(any) error          { return nil }

// B98: gRPC loses the message that meets a reset. Those before it are still held, if the caller does not read.
func TestOnlyTheMessageThatMeetsAResetIsWrittenOff(t *testing.T) {
	from := &connection{calls: map[*call]struct{}{}}
	ctx, reset := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{Addr: remote{connection: from}}))
	c := newCall(ctx, NewServer(nil, nil, nil), keepingStream{ctx: ctx})
	defer c.server.Stop()
	testkit.Check(t, c.SendMsg(make([]byte, 1<<16)))
	reset()
	testkit.Check(t, c.SendMsg(make([]byte, 1<<20)))
	testkit.Equal(t, "bytes that are unsent", c.unsent, 1<<16)
}
