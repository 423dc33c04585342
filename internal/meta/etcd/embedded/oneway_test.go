package embedded

import (
	"context"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

// B116: one member is down, and of the other two only one can open connections to the other. Raft needs no more, but withhold did.
func TestBugTwoMembersWithAOneWayLinkHaveNoQuorum(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	t.Run("calls fail", func(t *testing.T) { loseTheLeaderAndOneDirection(t, false, false) })
	t.Run("calls hang", func(t *testing.T) { loseTheLeaderAndOneDirection(t, true, false) })
	t.Run("claims have yet to be compared", func(t *testing.T) { loseTheLeaderAndOneDirection(t, false, true) })
}

func loseTheLeaderAndOneDirection(t *testing.T, hang, restart bool) {
	t.Parallel()
	c := planTrio(t, nil)
	var blocked atomic.Bool // Calls to the first member fail.
	var proxies [2]*httptest.Server
	for i, config := range c.configs[:2] {
		proxy := &httputil.ReverseProxy{FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
			if i > 0 || !blocked.Load() {
				r.SetURL(&url.URL{Scheme: "http", Host: config.ListenPeer})
			} else if hang {
				<-r.In.Context().Done()
			}
		}}
		proxies[i] = httptest.NewServer(proxy)
		t.Cleanup(func() { proxies[i].CloseClientConnections(); _ = proxies[i].Config.Close() })
		config.Peers[config.Name] = etcd.HostPort(proxies[i].URL)
	}
	c.start(0, 1, 2)
	c.lead(2)
	c.write(0, 1)
	blocked.Store(true)
	c.stop(2)
	for _, proxy := range proxies {
		proxy.CloseClientConnections()
	}
	if restart {
		c.stop(0)
		var err error
		starting, cancel := context.WithCancel(c.ctx)
		t.Cleanup(cancel)
		defer time.AfterFunc(15*time.Second, cancel).Stop()
		c.members[0], err = StartMember(starting, c.configs[0])
		must(t, err)
	}
	ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
	defer cancel()
	must(t, backoff.Until(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := c.members[0].inProcess().Txn(ctx, nil, kv.Op{Key: "k", Value: []byte("v")})
		return err
	}))
}
