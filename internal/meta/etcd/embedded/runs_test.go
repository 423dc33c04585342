package embedded

import (
	"context"
	"encoding/json"
	"expvar"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// A member's disk and clock may both be behind a run that the others know of.
func TestAMemberReturnsAfterARunWithAHigherNumber(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.write(0, 1)
	id := uint64(c.members[0].etcd.Server.MemberID())
	c.stop(0)
	for _, other := range c.configs[1:] {
		_, err := tellRun(c.ctx, nil, other.peerURL(), id, 1<<62)
		must(t, err)
	}
	c.configs[0] = c.alone(0)
	c.start(0)
	c.write(0, 1)
}

func TestOnlyEarlierRunsAreRefused(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.write(1, 1)
	id := c.members[0].etcd.Server.MemberID()
	c.stop(0)
	caller := c.configs[0].peerURL()
	answer := func(runs *runs, run string) int {
		request, recorder := httptest.NewRequestWithContext(c.ctx, http.MethodGet, rafthttp.RaftStreamPrefix+"/message", nil), httptest.NewRecorder()
		request.Header.Set("X-Server-From", id.String())
		request.Header.Set("X-PeerURLs", caller+run)
		runs.refuse(recorder, request, c.members[1].etcd.Server)
		return recorder.Code
	}
	for _, step := range []struct {
		run  string
		want int
	}{{"", http.StatusOK}, {"#7", http.StatusOK}, {"#7", http.StatusOK}, {"#6", http.StatusGone}, {"", http.StatusGone}, {"#8", http.StatusOK}} {
		if got := answer(c.configs[1].loadRuns(), step.run); got != step.want { // Each step reads the file, as after a restart.
			t.Errorf("run %q is answered with %d, and not with %d", step.run, got, step.want)
		}
	}

	caller = "http://elsewhere:1"
	if answer(c.configs[1].loadRuns(), "#9") != http.StatusOK || c.configs[1].loadRuns().note(id.String(), 0) != 8 {
		t.Error("a copy at another address counts as a run")
	}
}

// B116: a member hangs, and a copy of its folder runs for a while. The original then has its address back, but cannot call out.
// It was sent entries in the others' requests, answered on the streams that they had opened, and so helped commit a write.
func TestBugAnOriginalThatCannotCallOutSharesItsVote(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := planTrio(t, nil)
	var reached atomic.Pointer[string] // The process that has the first member's address.
	var muted atomic.Pointer[string]   // The ID whose first run cannot call out.
	first := c.configs[0].ListenPeer
	reached.Store(&first)
	var proxies [3]*httptest.Server
	for i, config := range c.configs {
		proxy := &httputil.ReverseProxy{FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
			to := config.ListenPeer
			if i == 0 {
				to = *reached.Load()
			}
			id, from := muted.Load(), r.In.Header.Get("X-Server-From")
			firstRun := !strings.Contains(r.In.Header.Get("X-PeerURLs"), "#")
			if id != nil && (from == *id && firstRun || strings.HasPrefix(r.In.URL.Path, runPath+*id) && *reached.Load() == first) {
				to = ""
			}
			r.SetURL(&url.URL{Scheme: "http", Host: to})
		}}
		proxies[i] = httptest.NewServer(proxy)
		t.Cleanup(func() { proxies[i].CloseClientConnections(); _ = proxies[i].Config.Close() })
		config.Peers[config.Name] = etcd.HostPort(proxies[i].URL)
	}
	route := func(to string) {
		reached.Store(&to)
		for _, proxy := range proxies {
			proxy.CloseClientConnections()
		}
	}
	c.start(0, 1, 2)
	c.lead(1)
	c.write(0, 1)
	original, own := c.members[0], c.configs[0]
	defer original.closing.Do(func() { original.stop(false) })

	muted.Store(new(original.etcd.Server.MemberID().String()))
	route("")
	copied := &c.configs[0]
	copied.Dir, copied.ListenPeer, copied.ListenClient = own.Dir+".copy", testkit.Addr(t), testkit.Addr(t)
	copied.Peers = map[string]string{own.Name: own.Peers[own.Name]} // It looks for no quorum, and so keeps its identity.
	original.etcd.Server.Backend().ForceCommit()                    // So that the database does not change while it is copied.
	must(t, offline.CopyFolder(own.Dir, copied.Dir))
	route(copied.ListenPeer)
	c.start(0)
	c.write(0, 1)
	c.stop(0)
	c.lead(2) // After an election, no leader knows how much the copy has.
	c.lead(1)
	c.write(2, 1)

	route(own.ListenPeer)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	c.write(2, 1)
	last := c.members[1].etcd.Server.CommittedIndex()
	_ = backoff.Until(ctx, func() error {
		if original.etcd.Server.AppliedIndex() < last {
			return io.EOF
		}
		return nil
	})
	c.stop(2)
	ctx, cancel = context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := c.members[1].inProcess().Txn(ctx, nil, kv.Op{Key: "acknowledged", Value: []byte("v")}); err == nil {
		t.Error("the original has helped commit a write that neither its copy nor the third member has")
	}
}

// B116: a run tells a majority, and one of those then rejoins while that run is off. Of five, it and one that
// was never told would make a quorum with the earlier run. Here a learner stands for the member that is off.
func TestBugAMemberThatRejoinsForgetsTheOthersRuns(t *testing.T) {
	t.Parallel()
	c, off := newTrioThatKnowsARun(t)
	c.stop(0)
	must(t, os.RemoveAll(c.configs[0].Dir))
	c.configs[0].Founding = nil
	c.start(0)
	if known := c.configs[0].loadRuns().note(hexID(off), 0); known != 7 {
		t.Errorf("it knows of run %d, and not of run 7", known)
	}
}

// B116: the same, but the member keeps its vote. Its log is whole, and its note of the run could not be written, or has been lost.
func TestBugAMemberThatKeepsItsVoteForgetsTheOthersRuns(t *testing.T) { // Not parallel: a process has only one raftStatus.
	c, off := newTrioThatKnowsARun(t)
	var last raftStatus
	must(t, json.Unmarshal([]byte(expvar.Get("raft.status").String()), &last))
	leader := slices.IndexFunc(c.members[:], func(m *Member) bool { return m.etcd.Server.MemberID().String() == last.ID })
	follower := (leader + 1) % len(c.members)
	c.lead(leader)
	c.write(follower, 1)
	c.stop(follower)
	c.write(leader, 1)
	must(t, os.Remove(c.configs[follower].loadRuns().path))
	c.start(follower)
	if known := c.configs[follower].loadRuns().note(hexID(off), 0); known != 7 {
		t.Errorf("it knows of run %d, and not of run 7", known)
	}
}

// newTrioThatKnowsARun adds a member that is off, and tells the three of its run 7.
func newTrioThatKnowsARun(t *testing.T) (c *trio, off uint64) {
	c = newTrio(t)
	must(t, backoff.Until(c.ctx, func() error {
		_, err := c.members[1].etcd.Server.AddMember(c.ctx, *membership.NewMemberAsLearner("", types.MustNewURLs([]string{"http://127.0.0.1:1"}), "", nil))
		for _, m := range c.members[1].etcd.Server.Cluster().Members() {
			if m.IsLearner {
				off = uint64(m.ID)
				return nil
			}
		}
		return err
	}))
	for i, config := range c.configs {
		c.write(i, 1)
		_, err := tellRun(c.ctx, nil, config.peerURL(), off, 7)
		must(t, err)
	}
	return c, off
}
