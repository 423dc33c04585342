package etcd

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
)

// B114: the third member's streams break as soon as they are made, and the other two are slow to compare claims.
// Each new stream made them begin again, so a sound quorum answered nothing.
func TestBugAMemberWhoseStreamsKeepBreakingSilencesTheOthers(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := planTrio(t, nil)
	var third atomic.Uint64 // Its ID, once the trouble has begun.
	var proxies [3]*httptest.Server
	for i, config := range c.configs {
		proxies[i] = httptest.NewServer(&httputil.ReverseProxy{
			FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
			Rewrite: func(r *httputil.ProxyRequest) {
				if third.Load() != 0 && r.In.URL.Path == claimPath {
					_ = backoff.Sleep(r.In.Context(), 150*time.Millisecond)
				}
				r.SetURL(&url.URL{Scheme: "http", Host: config.ListenPeer})
			},
			ModifyResponse: func(r *http.Response) error {
				if strings.HasPrefix(r.Request.URL.Path, rafthttp.RaftStreamPrefix) && r.Request.Header.Get("X-Server-From") == hexID(third.Load()) {
					return io.ErrUnexpectedEOF
				}
				return nil
			},
		})
		t.Cleanup(func() { proxies[i].CloseClientConnections(); _ = proxies[i].Config.Close() })
		config.Peers[config.Name] = hostPort(proxies[i].URL)
	}
	c.start(0, 1, 2)
	c.lead(0)
	client, err := Dial([]string{c.configs[0].ListenClient}, nil)
	must(t, err)
	defer client.Close()
	third.Store(uint64(c.members[2].etcd.Server.MemberID()))
	proxies[0].CloseClientConnections()
	for a := &c.members[0].ports.agreement; a.breaks.Load() < 20; {
		must(t, backoff.Sleep(c.ctx, 10*time.Millisecond))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	for range 3 {
		must(t, backoff.Until(ctx, func() error { _, err := client.Get(ctx, "k"); return err }))
	}
}

// B114: events that were read before a snapshot may be of the other side of a fork. The next stream has them from the snapshot.
func TestASnapshotEndsStreamsOfWatches(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, cut := trioWithALooseCable(t, 0)
	c.lead(0)
	client, err := Dial([]string{c.configs[2].ListenClient}, nil)
	must(t, err)
	defer client.Close()
	var streams [2]etcdserverpb.Watch_WatchClient
	watch := func(i int) {
		streams[i], err = etcdserverpb.NewWatchClient(client.etcd().ActiveConnection()).Watch(c.ctx, grpc.WaitForReady(true))
		must(t, err)
		request := &etcdserverpb.WatchCreateRequest{Key: []byte("k"), StartRevision: 1}
		must(t, streams[i].Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: request}}))
		_, err = streams[i].Recv()
		must(t, err)
	}
	watch(0)
	third := c.members[2].etcd.Server
	database := third.Backend()
	cut(true)
	must(t, c.members[0].padLogTo(c.ctx, c.members[0].etcd.Server.AppliedIndex()+snapshotOnlyAfter))
	c.write(0, 1)
	cut(false)
	if reply, err := streams[0].Recv(); status.Code(err) != codes.Unavailable || third.Backend() == database {
		t.Fatalf("the stream has %v, %v; a snapshot has come: %v", reply, err, third.Backend() != database)
	}
	watch(1)
	if reply, err := streams[1].Recv(); len(reply.GetEvents()) == 0 {
		t.Fatalf("the next stream has %v, %v", reply, err)
	}
}
