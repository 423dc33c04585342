package admission

import (
	"context"
	"io"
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
