package etcd

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
)

// A member of an earlier version that wakes on the other side of a fork (forks.go) notices nothing, and answers as soon as it has
// a leader. To refuse its requests is not enough: Raft also works over the connections that the others make to it. So a member
// that has made a claim exchanges no message with one that was absent from that start and may be of such a version, until that
// one answers. It then reads that one's claims as a client would, and stays cut off from it only if those prove a fork.

// absentees is what one process knows of the members that it keeps out.
type absentees struct {
	mu sync.Mutex
	// heard has every ID that a request of Raft was let in from. etcd may have made a "remote" for such a one, and could then
	// not stop after CutPeer. So none of these is ever cut off, and no request is let in from one that is.
	heard map[types.ID]bool
	out   map[types.ID]notify.Signal // Raised by each request that is refused.
}

// keepOut cuts this member off from another, unless that has called it or has numbered its runs, as only those that compare claims do.
func (p *ports) keepOut(server *etcdserver.EtcdServer, id types.ID) (called notify.Signal, out bool) {
	a := &p.absentees
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.heard[id] || p.runs.note(id.String(), 0) != 0 {
		return nil, false
	}
	if a.out == nil {
		a.out = map[types.ID]notify.Signal{}
	}
	a.out[id] = notify.NewSignal()
	server.CutPeer(id)
	return a.out[id], true
}

// refuse answers a request of Raft, and returns true, if its sender is kept out.
func (a *absentees) refuse(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) bool {
	id, _ := types.IDFromString(request.Header.Get("X-Server-From"))
	_, run := senderOf(request, server)
	a.mu.Lock()
	defer a.mu.Unlock()
	if run != 0 {
		a.admit(server, id)
	}
	if called := a.out[id]; called != nil {
		called.Raise()
		http.Error(w, "these two members may have committed different entries", http.StatusServiceUnavailable)
		return true
	}
	if a.heard == nil {
		a.heard = map[types.ID]bool{}
	}
	a.heard[id] = true
	return false
}

// admit needs the lock.
func (a *absentees) admit(server *etcdserver.EtcdServer, id types.ID) {
	if a.out[id] != nil {
		server.MendPeer(id)
		delete(a.out, id)
	}
}

// awaitAbsentee runs until a member that is kept out has been admitted, or this one stops.
func (p *ports) awaitAbsentee(ctx context.Context, server *etcdserver.EtcdServer, id types.ID, called notify.Signal, log *slog.Logger) {
	const leastPause = 100 * time.Millisecond // It may call far more often.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-server.StoppingNotify()
		stop()
	}()
	a := &p.absentees
	for forked := false; ; {
		other := server.Cluster().Member(id)
		var admit bool
		if other == nil {
			admit = true
		} else if _, err := p.askFor(ctx, other, claimPath); err == nil { // It compares claims itself.
			admit = true
		} else if errors.Is(err, errNotServed) {
			differs, err := p.hasOtherClaims(ctx, server, other)
			if differs && !forked {
				cmp.Or(log, slog.Default()).Warn("a master of an earlier version has other records than this one, and is kept out: "+
					"stop it, keep a copy of its folder, and upgrade it", "master", other.Name)
			}
			// One that is starting answers no client, and may be needed for a quorum. So only proof keeps it out.
			forked = differs || forked && err != nil
			admit = !forked
		}
		a.mu.Lock()
		if admit && ctx.Err() == nil {
			a.admit(server, id)
		}
		out := a.out[id] != nil
		if out {
			server.CutPeer(id) // A snapshot undoes that.
		}
		a.mu.Unlock()
		if !out || backoff.Sleep(ctx, leastPause) != nil {
			return
		}
		if forked {
			called = nil
		}
		select {
		case <-called:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}

// askFor is ask, for no longer than peerTimeout.
func (p *ports) askFor(ctx context.Context, other *membership.Member, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return p.ask(ctx, other, path)
}

// hasOtherClaims compares the keys of claims in two members' own databases, up to the lower of their revisions.
func (p *ports) hasOtherClaims(ctx context.Context, server *etcdserver.EtcdServer, other *membership.Member) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	client, err := (&Client{tls: p.certs.Node()}).connect(other.ClientURLs)
	if err != nil {
		return false, err
	}
	defer func() { _ = client.Close() }()
	theirs, err := client.Get(ctx, claimPrefix, clientv3.WithPrefix(), clientv3.WithSerializable())
	if err != nil {
		return false, err
	}
	if theirs.Header.GetMemberId() != uint64(other.ID) {
		return false, errors.New("another member answers at its address")
	}
	own, err := readClaims(ctx, server)
	if err != nil {
		return false, err
	}
	both := min(own.Header.Revision, theirs.Header.Revision)
	return p.pastOf(server, own, both).Sum != p.pastOf(server, (*etcdserverpb.RangeResponse)(theirs), both).Sum, nil
}
