package embedded

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/kv"
)

// B94: a member has lost power, so nobody reads the stream to it. A master with sound data is no longer removed when it returns, but others are.
func TestARemovalDoesNotWaitForABlockedStream(t *testing.T) {
	c := newTrio(t)
	c.write(0, 1)
	leader := 0
	for i, m := range c.members {
		if m.etcd.Server.MemberID() == c.members[0].etcd.Server.Leader() {
			leader = i
		}
	}
	off := (leader + 1) % 3
	server, id := c.members[leader].etcd.Server, c.members[off].etcd.Server.MemberID()
	c.members[off].etcd.Server.PauseSending()

	// The test takes over that member's stream, at a second port. The first lets it open no other.
	c.members[leader].ports.neverLeads.Store(true)
	port := httptest.NewUnstartedServer(new(ports).peerHandler(c.members[leader].etcd))
	port.Listener = timeoutListener{port.Listener}
	port.Start()
	defer func() { c.stop(leader); port.Close() }()
	conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", port.Listener.Addr().String())
	must(t, err)
	defer func() { _ = conn.Close() }()
	url := fmt.Sprintf("%s%s/msgapp/%s", port.URL, rafthttp.RaftStreamPrefix, id)
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, url, nil)
	must(t, err)
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Etcd-Cluster-ID", server.Cluster().ID().String())
	request.Header.Set("X-Raft-To", server.MemberID().String())
	must(t, request.Write(conn))
	_, err = conn.Read(make([]byte, 1))
	must(t, err)

	own := c.members[leader].inProcess()
	for range 12 { // More than the sockets' buffers take.
		must(t, backoff.Until(c.ctx, func() error { _, err := own.Txn(c.ctx, nil, kv.Op{Key: "k", Value: make([]byte, 1<<20)}); return err }))
	}
	began := time.Now()
	_, err = server.RemoveMember(c.ctx, uint64(id))
	must(t, err)
	if took := time.Since(began); took > rafthttp.ConnWriteTimeout/2 {
		t.Errorf("the removal took %v", took)
	}
}
