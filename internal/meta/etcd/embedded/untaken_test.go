package embedded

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

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

func TestALeaderFallsSilentOnlyIfTheOthersCouldGoOn(t *testing.T) {
	for name, c := range map[string]struct {
		ahead, commitEvery    int // Of member 1, which leads.
		silent, learner, want uint64
	}{
		"no entry is taken":        {ahead: 1, want: 1},
		"all is committed":         {},
		"commits are slow":         {ahead: 1, commitEvery: untakenSamples - 1},
		"one follower is down":     {ahead: 1, silent: 3},
		"one follower has no vote": {ahead: 1, learner: 3},
	} {
		var waiting untaken
		var times uint64
		for sample := range 3 * untakenSamples / 2 {
			commit := uint64(100)
			if c.commitEvery > 0 {
				commit += uint64(sample / c.commitEvery)
			}
			now := raft.Status{Progress: map[uint64]tracker.Progress{1: {Match: commit + uint64(c.ahead)}}}
			now.ID, now.HardState = 1, &raftpb.HardState{Commit: &commit}
			for _, id := range []uint64{2, 3} {
				now.Progress[id] = tracker.Progress{Match: commit, RecentActive: id != c.silent && sample%10 != 0, IsLearner: id == c.learner}
			}
			if waiting.add(now) {
				times++
			}
		}
		testkit.Equal(t, name, times, c.want)
	}
}

// losing turns a stream of entries into its own keep-alives, once lose is set. So etcd does not replace it, nor send the entries another way.
type losing struct {
	io.ReadCloser
	lose *atomic.Bool
}

func (l losing) Read(p []byte) (int, error) {
	n, err := l.ReadCloser.Read(p)
	if n > 0 && l.lose.Load() {
		p[0], n = 0, 1
	}
	return n, err
}

// B1128. The leader's streams of entries stand still, and its heartbeats arrive.
func TestBugALeaderWhoseEntriesAreLostKeepsTheLead(t *testing.T) { // Not parallel: a process has only one raftStatus.
	testkit.Slow(t)
	c := planTrio(t, nil)
	var lose atomic.Bool
	last := c.configs[2]
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: last.ListenPeer}) },
		ModifyResponse: func(r *http.Response) error {
			if strings.Contains(r.Request.URL.Path, "/msgapp/") {
				r.Body = losing{r.Body, &lose}
			}
			return nil
		},
	})
	t.Cleanup(func() { proxy.CloseClientConnections(); _ = proxy.Config.Close() })
	last.Peers[last.Name] = etcd.HostPort(proxy.URL)
	c.start(0, 1, 2)
	c.stop(2)
	c.write(0, 1)
	c.start(2) // Its status is now the process's.
	c.lead(2)
	c.write(0, 1)
	lose.Store(true)
	must(t, backoff.Until(c.ctx, func() error {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := c.members[0].inProcess().Txn(ctx, nil, kv.Op{Key: "k", Value: []byte("v")})
		return err
	}))
}
