package etcd

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/testkit"
)

// trioWithALooseCable has a third member that can be cut off from the others, in both directions.
func trioWithALooseCable(t *testing.T) (_ *trio, cut func(bool)) {
	c := planTrio(t, nil)
	var cutOff atomic.Uint64 // Its ID.
	var proxies [3]*httptest.Server
	for i, config := range c.configs {
		proxy := &httputil.ReverseProxy{FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
			if id := cutOff.Load(); id == 0 || i != 2 && r.In.Header.Get("X-Server-From") != hexID(id) {
				r.SetURL(&url.URL{Scheme: "http", Host: config.ListenPeer})
			}
		}}
		proxies[i] = httptest.NewServer(proxy)
		t.Cleanup(func() { proxies[i].CloseClientConnections(); _ = proxies[i].Config.Close() })
		config.Peers[config.Name] = hostPort(proxies[i].URL)
	}
	c.start(0, 1, 2)
	return c, func(off bool) {
		cutOff.Store(0)
		if off {
			cutOff.Store(uint64(c.members[2].etcd.Server.MemberID()))
			for _, proxy := range proxies {
				proxy.CloseClientConnections()
			}
		}
	}
}

// restartTwoWithoutTheThird returns when the third is back, and the others have committed "missed" meanwhile.
func restartTwoWithoutTheThird(t *testing.T, onOldDisks bool) *trio {
	c, cut := trioWithALooseCable(t)
	c.stop(0, 1, 2)
	for _, config := range c.configs {
		must(t, copyFolder(config.Dir, config.Dir+".copy"))
		must(t, skipUsedTerms(filepath.Join(config.dataDir(), "wal"), time.Now().Add(24*time.Hour)))
	}
	c.start(0, 1, 2)
	must(t, c.members[2].Confirm())
	c.write(2, 10)
	cut(true)
	c.stop(0, 1)
	for i := 0; onOldDisks && i < 2; i++ {
		dir := c.configs[i].Dir
		must(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".copy", dir)))
	}
	c.start(0, 1)
	must(t, backoff.Until(c.ctx, func() error {
		_, err := c.members[0].inProcess().Txn(c.ctx, nil, kv.Op{Key: "missed", Value: []byte("v")})
		return err
	}))
	c.write(0, 50)
	cut(false)
	return c
}

// B114: the member with the later term hears of the fork only when it calls, and is slow to start again.
func TestBugAMemberThatWasCutOffLeadsAcrossAFork(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := restartTwoWithoutTheThird(t, true)
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if e, err := c.members[2].inProcess().Get(ctx, "missed"); err == nil && e.Revision == 0 {
			t.Fatal("the third member denies a key that the others have committed")
		}
	}
	select {
	case <-c.members[2].Stuck():
	case <-c.ctx.Done():
		t.Fatal("it does not start again")
	}
	c.write(0, 1)
	c.mustNotBeStuck(0, 1)
	if c.members[0].etcd.Server.Term() >= c.members[2].etcd.Server.Term() { // Who wins the election is a matter of chance.
		t.Error("the others have heard the third member, and held an election with it")
	}
}

func TestAMemberThatIsOnlyBehindHasNotForked(t *testing.T) {
	t.Parallel()
	c := restartTwoWithoutTheThird(t, false)
	c.write(2, 1)
	c.stop(0) // The other two must still take each other's requests.
	c.write(2, 1)
	c.mustNotBeStuck(2)
}

func (c *trio) mustNotBeStuck(which ...int) {
	for _, i := range which {
		select {
		case <-c.members[i].Stuck():
			c.t.Errorf("member %d starts again", i)
		default:
		}
	}
}
