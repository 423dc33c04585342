package etcd

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/terntables/tern/internal/backoff"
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
		runs.refuse(recorder, request, c.members[1].etcd.Server, nil)
		return recorder.Code
	}
	for _, step := range []struct {
		run  string
		want int
	}{{"", http.StatusOK}, {"#7", http.StatusOK}, {"#7", http.StatusOK}, {"#6", http.StatusGone}, {"", http.StatusServiceUnavailable}, {"#8", http.StatusOK}} {
		if got := answer(c.configs[1].loadRuns(), step.run); got != step.want { // Each step reads the file, as after a restart.
			t.Errorf("run %q is answered with %d, and not with %d", step.run, got, step.want)
		}
	}

	caller = "http://elsewhere:1"
	if answer(c.configs[1].loadRuns(), "#9") != http.StatusOK || c.configs[1].loadRuns().note(id.String(), 0) != 8 {
		t.Error("a copy at another address counts as a run")
	}
	caller = c.configs[0].peerURL()

	earlierVersion := &http.Server{Addr: c.configs[0].ListenPeer, Handler: http.NotFoundHandler(), ReadHeaderTimeout: peerTimeout}
	go func() { _ = earlierVersion.ListenAndServe() }()
	defer func() { _ = earlierVersion.Close() }()
	must(t, backoff.Until(c.ctx, func() error {
		if got := answer(c.configs[1].loadRuns(), ""); got != http.StatusOK {
			return fmt.Errorf("a member of an earlier version is answered with %d", got)
		}
		return nil
	}))
}
