package bigtable

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/net/http2"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// B830. Each batch is too large to share a call, and the owner takes one in 20 ms.
func TestBugASurgeClosesConnectionsAndIsHardlyAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, length = 20 * time.Millisecond, 6 * time.Second
		cluster, core := wiretest.Start(t), make(chan struct{}, 1)
		cluster.Applied = func(string) error { core <- struct{}{}; time.Sleep(cost); <-core; return nil }
		var dials, answered, advised, refused atomic.Int64
		gateway := dialInMemory(t, cluster)(func(c net.Conn) net.Conn { dials.Add(1); return c })
		put := putOf("row", 600<<10)
		request := &pb.MutateRowsRequest{TableName: put.TableName, Entries: []*pb.MutateRowsRequest_Entry{{RowKey: put.RowKey, Mutations: put.Mutations}}}
		features := base64.URLEncoding.EncodeToString(must(proto.Marshal(&pb.FeatureFlags{MutateRowsRateLimit2: true}))(t))

		var writing sync.WaitGroup
		for range 3 * length / cost {
			writing.Go(func() {
				ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "bigtable-features", features), 2*time.Second)
				defer cancel()
				stream, err := gateway.MutateRows(ctx, request)
				for err == nil {
					var response *pb.MutateRowsResponse
					if response, err = stream.Recv(); err == nil && response.Entries[0].GetStatus().GetCode() == 0 {
						answered.Add(1)
					}
					if factor := response.GetRateLimitInfo().GetFactor(); factor > 0 && factor < 1 {
						advised.Add(1)
					}
				}
				if s := status.Convert(err); err != io.EOF {
					if refused.Add(1); s.Code() != codes.Unavailable || len(s.Details()) != 2 || s.Details()[0].(*errdetails.RetryInfo).GetRetryDelay().AsDuration() <= 0 {
						t.Errorf("a batch ended with %v, and the details %v", err, s.Details())
					}
				}
			})
			time.Sleep(cost / 3)
		}
		inTime := answered.Load()
		writing.Wait()
		if inTime < int64(length/cost)*9/10 || dials.Load() != 1 || advised.Load() < inTime/2 || refused.Load() == 0 {
			t.Errorf("%d were answered, %d advised to slow down and %d refused, over %d connections", inTime, advised.Load(), refused.Load(), dials.Load())
		}
		time.Sleep(time.Second)
	})
}

// lateConn answers pings late, and sends all else at once.
type lateConn struct {
	net.Conn
	delay time.Duration
}

func (c lateConn) Write(p []byte) (int, error) {
	const frameBytes = 17
	i := bytes.Index(p, []byte{0, 0, 8, byte(http2.FramePing), byte(http2.FlagPingAck), 0, 0, 0, 0})
	if c.delay == 0 || i < 0 || i+frameBytes > len(p) {
		return c.Conn.Write(p)
	}
	answer := bytes.Clone(p[i : i+frameBytes])
	time.AfterFunc(c.delay, func() { _, _ = c.Conn.Write(answer) }) // It fails only once the test is over.
	_, err := c.Conn.Write(slices.Concat(p[:i], p[i+frameBytes:]))
	return len(p), err
}

// B1080.
func TestBugLatePingsCostASurgeItsThroughput(t *testing.T) {
	surgeWithPings(t, 100*time.Millisecond)
}

// B1080.
func TestBugAGatewaysLineComesInAllAtOnce(t *testing.T) { surgeWithPings(t, 0) }

// surgeWithPings offers five times the capacity, in writes that are too large to share a call.
func surgeWithPings(t *testing.T, pingDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const cost, settled, length = 10 * time.Millisecond, 2 * time.Second, 6 * time.Second
		cluster, core := wiretest.Start(t), make(chan struct{}, 1)
		cluster.Applied = func(string) error { core <- struct{}{}; time.Sleep(cost); <-core; return nil }
		dial, put := dialInMemory(t, cluster), putOf("row", 17<<10)
		var gateways []pb.BigtableClient
		for range 16 {
			gateways = append(gateways, dial(func(c net.Conn) net.Conn { return lateConn{c, pingDelay} }))
		}
		var writing sync.WaitGroup
		var answered atomic.Int64
		for i, began := 0, time.Now(); time.Since(began) < length; i++ {
			writing.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				if _, err := gateways[i%len(gateways)].MutateRow(ctx, put); err == nil && time.Since(began) >= settled && time.Since(began) < length {
					answered.Add(1)
				}
			})
			time.Sleep(cost / 5)
		}
		writing.Wait()
		if capacity := int64((length - settled) / cost); answered.Load() < capacity*9/10 {
			t.Errorf("%d were answered, of %d that could be", answered.Load(), capacity)
		}
		time.Sleep(time.Minute)
	})
}
