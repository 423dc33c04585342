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

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/testkit"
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
