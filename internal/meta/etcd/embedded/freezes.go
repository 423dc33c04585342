package embedded

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/terntables/tern/internal/meta/etcd"
)

// leads reports whether the member leads, having heard from a quorum.
func (m *Member) leads() bool {
	server := m.server.Load()
	if server == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), etcd.CallTimeout)
	defer cancel()
	_, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}})
	return err == nil && server.Leader() == server.MemberID()
}

// A leader that froze with most of the others still leads when it wakes, and passes any such
// check, though nobody could renew a lease meanwhile. Only a new leader starts the leases
// afresh. So it hands over at once, and until it has, Raft drops what it proposes.
const (
	// frozenFor is a little less than a lease has left just before it is renewed.
	frozenFor  = 3 * time.Second
	pulseEvery = 250 * time.Millisecond
	// handOverTimeout is less than Raft's own, so that no revocation gets in between two attempts.
	handOverTimeout = 300 * time.Millisecond
)

// handOverAfterFreezes runs until the member stops.
func (m *Member) handOverAfterFreezes(pulse time.Duration) {
	for server, last := m.etcd.Server, time.Now(); ; {
		select {
		case <-time.After(pulse):
		case <-server.StopNotify():
			return
		}
		if time.Since(last) > frozenFor {
			handOver(server)
		}
		last = time.Now()
	}
}

// handOver tries each of the others twice, since connections break on waking.
func handOver(server *etcdserver.EtcdServer) {
	self := server.MemberID()
	for _, other := range slices.Repeat(server.Cluster().Members(), 2) {
		if other.ID != self && server.Leader() == self {
			ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
			_ = server.MoveLeader(ctx, uint64(self), uint64(other.ID)) // It refuses a learner.
			cancel()
		}
	}
}
