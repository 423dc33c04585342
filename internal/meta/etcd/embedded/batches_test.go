package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// watchClient is the far end of a stream of watches.
type watchClient struct {
	grpc.ServerStream
	ctx      context.Context
	received chan *etcdserverpb.WatchResponse
}

func (c *watchClient) Context() context.Context { return c.ctx }

func (c *watchClient) SendMsg(message any) error {
	select {
	case c.received <- message.(*etcdserverpb.WatchResponse):
		return nil
	default:
		return errors.New("no room")
	}
}

// take returns how many messages have come, and the revisions of their events by watch.
func (c *watchClient) take() (messages int, revisions map[int64][]int64) {
	synctest.Wait()
	revisions = map[int64][]int64{}
	for messages = 0; len(c.received) > 0; messages++ {
		reply := <-c.received
		for _, e := range reply.Events {
			revisions[reply.WatchId] = append(revisions[reply.WatchId], e.Kv.ModRevision)
		}
	}
	return messages, revisions
}

// watchAmong returns one of so many clients of a member, and the member's end of its stream.
func watchAmong(t *testing.T, clients int, acceptsBatches bool, room int) (client *watchClient, stream grpc.ServerStream) {
	ctx, intercept := t.Context(), batchingWatches()
	for i := range clients {
		client = &watchClient{ctx: ctx, received: make(chan *etcdserverpb.WatchResponse, room)}
		if acceptsBatches || i < clients-1 {
			client.ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(etcd.BatchesHeader, "1"))
		}
		streams := make(chan grpc.ServerStream)
		go intercept(nil, client, &grpc.StreamServerInfo{FullMethod: etcdserverpb.Watch_Watch_FullMethodName}, func(_ any, s grpc.ServerStream) error { //nolint:errcheck // It has none.
			streams <- s
			<-ctx.Done()
			return nil
		})
		stream = <-streams
	}
	return client, stream
}

func changeTo(prefix string, watch, revision int64) *etcdserverpb.WatchResponse {
	event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: fmt.Append(nil, prefix, revision), ModRevision: revision}}
	return &etcdserverpb.WatchResponse{WatchId: watch, Header: &etcdserverpb.ResponseHeader{Revision: revision}, Events: []*mvccpb.Event{event}}
}

func TestARunOfChangesToARosterComesInBatches(t *testing.T) {
	const changes = 600
	for name, c := range map[string]struct {
		clients        int
		acceptsBatches bool
		prefix         string
		messages       int
	}{
		"in a large cluster": {200, true, keyspace.ServersPrefix, promptChanges + 2*6}, // Two watches, and six holds of 100 ms.
		"in a small one":     {fewestClients - 1, true, keyspace.ServersPrefix, changes},
		"to a master":        {200, false, keyspace.ServersPrefix, changes},
		"of another kind":    {200, true, keyspace.RootsPrefix, changes},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, stream := watchAmong(t, c.clients, c.acceptsBatches, changes)
			sent := map[int64][]int64{}
			for revision := range int64(changes) {
				testkit.Check(t, stream.SendMsg(changeTo(c.prefix, revision%2, revision)))
				sent[revision%2] = append(sent[revision%2], revision)
				time.Sleep(1001 * time.Microsecond)
			}
			time.Sleep(longestHold)
			if messages, got := client.take(); messages != c.messages || !slices.Equal(got[0], sent[0]) || !slices.Equal(got[1], sent[1]) {
				t.Errorf("%s: %d messages came, and not %d, with %v", name, messages, c.messages, got)
			}
		})
	}
}

// A client that was told of a later revision would go on from there, if its stream broke.
func TestNoMessageOvertakesABatch(t *testing.T) {
	for name, next := range map[string]*etcdserverpb.WatchResponse{
		"another change": changeTo(keyspace.StampKey, 0, 100), "a note of progress": {}, "the watch's end": {Canceled: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, stream := watchAmong(t, 200, true, 100)
			for revision := range int64(promptChanges + 2) {
				testkit.Check(t, stream.SendMsg(changeTo(keyspace.ServersPrefix, 0, revision)))
			}
			client.take()
			testkit.Check(t, stream.SendMsg(next))
			if len(client.received) != 2 || len((<-client.received).Events) != 2 || <-client.received != next {
				t.Errorf("%s does not come at once, after the batch", name)
			}
		})
	}
}

func TestNothingFollowsABatchThatWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, stream := watchAmong(t, 200, true, promptChanges)
		for revision := range int64(promptChanges + 1) {
			testkit.Check(t, stream.SendMsg(changeTo(keyspace.ServersPrefix, 0, revision)))
		}
		time.Sleep(longestHold)
		client.take()
		if err := stream.SendMsg(changeTo(keyspace.StampKey, 0, 100)); err == nil || len(client.received) > 0 {
			t.Errorf("the stream goes on (%v)", err)
		}
	})
}

// countingProxy returns an address that leads to another, and the count of the bytes that have come back.
func countingProxy(t *testing.T, target string) (addr string, received *atomic.Int64) {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", testkit.Addr(t))
	testkit.Check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	received = new(atomic.Int64)
	go func() {
		for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
			if callee, err := new(net.Dialer).DialContext(t.Context(), "tcp", target); err == nil {
				go func() { _, _ = io.Copy(callee, caller); _ = callee.Close() }()
				go func() { _, _ = io.Copy(countedWriter{caller, received}, callee); _ = caller.Close() }()
			}
		}
	}()
	return l.Addr().String(), received
}

type countedWriter struct {
	io.Writer
	bytes *atomic.Int64
}

func (w countedWriter) Write(p []byte) (int, error) {
	w.bytes.Add(int64(len(p)))
	return w.Writer.Write(p)
}

func TestRostersReachANodeCompressed(t *testing.T) {
	t.Parallel()
	ctx, config := t.Context(), loneConfig(t)
	member, err := StartMember(ctx, config)
	testkit.Check(t, err)
	defer member.Close()
	var ops []kv.Op
	for i := range 100 { // Several windows in all.
		ops = append(ops, kv.Op{Key: fmt.Sprint(keyspace.StoresPrefix, 100+i), Value: bytes.Repeat(fmt.Append(nil, i, " "), 4000)})
	}
	var written kv.Revision
	testkit.Check(t, backoff.Until(ctx, func() (err error) { written, err = member.inProcess().Txn(ctx, nil, ops...); return err }))
	addr, received := countingProxy(t, config.ListenClient)
	client, err := etcd.Dial([]string{addr}, nil)
	testkit.Check(t, err)
	defer client.Close()
	client.AcceptBatches()

	var listed, watched []kv.Entry
	testkit.Check(t, backoff.Until(ctx, func() (err error) { listed, _, err = client.List(ctx, keyspace.StoresPrefix); return err }))
	for watched = range client.Watch(ctx, keyspace.StoresPrefix, written-1) {
		break
	}
	same := func(e kv.Entry, op kv.Op) bool { return e.Key == op.Key && bytes.Equal(e.Value, op.Value) }
	if !slices.EqualFunc(listed, ops, same) || !slices.EqualFunc(watched, ops, same) || received.Load() > 200<<10 {
		t.Errorf("%d records were listed and %d watched, in %d bytes", len(listed), len(watched), received.Load())
	}
}
