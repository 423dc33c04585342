package admission

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/observe/metrics"
)

// B133. A ping behind 1,600 cancelled calls was read after 2 s. The clock is fake, so only waits count.
func TestBugCancelledCallsAreReadSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := bufconn.Listen(1 << 20)
		s := NewServer(nil, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
		defer s.Stop()
		pb.RegisterBigtableServer(s, pinged{})
		go func() { _ = s.Serve(t.Context(), l) }()
		socket, err := l.Dial()
		testkit.Check(t, err)
		_, err = io.WriteString(socket, http2.ClientPreface)
		testkit.Check(t, err)
		framer, began := http2.NewFramer(socket, socket), time.Now()
		testkit.Check(t, framer.WriteSettings())
		for i := range uint32(100 * grpcconn.MaxRefusals) {
			testkit.Check(t, sendCall(framer, 2*i+1, "x", "y"))
			synctest.Wait() // Its handler begins.
			testkit.Check(t, framer.WriteRSTStream(2*i+1, http2.ErrCodeCancel))
		}
		testkit.Check(t, framer.WritePing(false, [8]byte{}))
		for {
			frame, err := framer.ReadFrame()
			testkit.Check(t, err)
			if frame.Header().Type == http2.FramePing {
				break
			}
		}
		if took := time.Since(began); took > 200*time.Millisecond {
			t.Errorf("the ping was answered after %v", took)
		}
	})
}

func TestASmallWriteThatIsReadWithItsCancellationIsNotServed(t *testing.T) {
	checkCancelledCallsAreNotServed(t, true, "y", pb.Bigtable_PingAndWarm_FullMethodName)
}

func TestACallThatIsNeverMergedIsNotServedIfReadWithItsCancellation(t *testing.T) {
	checkCancelledCallsAreNotServed(t, true, "y")
}

func TestBugCancelledCallsAreServedBeforeAnySuccess(t *testing.T) {
	checkCancelledCallsAreNotServed(t, false, "y")
}

func TestBugCancelledCallsWithLongHeadersAreServed(t *testing.T) {
	checkCancelledCallsAreNotServed(t, true, strings.Repeat("y", 2*maxHeldHeaderBytes))
}

func checkCancelledCallsAreNotServed(t *testing.T, known bool, token string, mergedMethods ...string) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int32
		l := bufconn.Listen(1 << 20)
		s := NewServer(nil, func(context.Context, string) (*client.Client, error) { served.Add(1); return nil, nil }, metrics.NewCalls(nil, "gateway"))
		defer s.Stop()
		pb.RegisterBigtableServer(s, pinged{})
		s.MergeCalls(func(*client.Client, []SmallWrite) []MergedWrite { return nil }, mergedMethods...)
		go func() { _ = s.Serve(t.Context(), l) }()
		socket, err := l.Dial()
		testkit.Check(t, err)
		go func() { _, _ = io.Copy(io.Discard, socket) }()
		frames := bytes.NewBufferString(http2.ClientPreface)
		framer := http2.NewFramer(frames, nil)
		flush := func() {
			_, err := frames.WriteTo(socket)
			testkit.Check(t, err)
			synctest.Wait()
		}
		callAlone := func(id uint32) {
			testkit.Check(t, sendCall(framer, id, "authorization", strings.Repeat("y", maxHeldHeaderBytes)))
			testkit.Check(t, framer.WriteData(id, true, make([]byte, 5)))
			flush()
		}
		testkit.Check(t, framer.WriteSettings())
		if known {
			callAlone(1)
			testkit.Equal(t, "the first call was served", served.Swap(0), 1)
		}
		id := uint32(3)
		for range 5 * grpcconn.MaxCalls { // If they were not ended, the last call would be refused.
			testkit.Check(t, sendCall(framer, id, "authorization", token))
			testkit.Check(t, framer.WriteData(id, true, make([]byte, 5)))
			testkit.Check(t, framer.WriteRSTStream(id, http2.ErrCodeCancel))
			flush()
			id += 2
		}
		callAlone(id)
		testkit.Equal(t, "the calls that were served", served.Load(), 1)
	})
}
