package embedded

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
)

// etcd counts a lease by its leader's clock, even while that leader is frozen, starved of cores, or waiting for its disk.
// Nobody can renew one meanwhile, so it would then end them all, and every server would be fenced.
//
// So each lease is granted for far longer than was asked, and the leader ends it itself. It counts only time in which it has answered.
const (
	// graceSeconds, which is over a year, is added to each lease. One that is shorter is etcd's own to end.
	graceSeconds = 1 << 25
	// readEvery is how often a leader sees whether it can still answer. Each read that it answers counts for so long.
	readEvery = 250 * time.Millisecond
	// mostReads is the most that a lease is owed, however long it is.
	mostReads = int(time.Minute / readEvery)
	// revokedAtOnce lets a thousand leases end within a second or two, as they do after a power cut.
	revokedAtOnce = 16

	// longestRead is how long a read may take before the leader makes way for one whose disk works.
	longestRead = 2500 * time.Millisecond
	// handOverTimeout is less than Raft's own, so that the next member is soon tried.
	handOverTimeout = 300 * time.Millisecond
)

// reads are the times of a leader's latest answers to itself, oldest first.
type reads []time.Time

func (r reads) with(now time.Time) reads { return append(r[max(len(r)+1-mostReads, 0):], now) }

// outlast reports whether the leader has answered for the length of a lease, since that was renewed. One read may be missing.
func (r reads) outlast(renewed time.Time, length time.Duration) bool {
	owed := min(int(length/readEvery)-1, mostReads)
	return len(r) >= owed && r[len(r)-owed].After(renewed)
}

// endLeases runs until the member stops.
func (m *Member) endLeases() {
	server := m.etcd.Server
	ctx, stop := m.untilStopping(context.Background())
	defer stop()
	ticker := time.NewTicker(readEvery)
	defer ticker.Stop()
	var answered reads
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if server.Leader() != server.MemberID() {
			continue
		}
		stuck := time.AfterFunc(longestRead, func() { handOver(server) })
		_, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}}) // It waits for all that a renewal does, and for a quorum.
		if stuck.Stop(); err == nil && server.Leader() == server.MemberID() {
			answered = answered.with(time.Now())
			revokeExpired(ctx, server, answered)
		}
	}
}

// revokeExpired leaves to the next round whatever fails.
func revokeExpired(ctx context.Context, server *etcdserver.EtcdServer, answered reads) {
	ctx, cancel := context.WithTimeout(ctx, etcd.CallTimeout)
	defer cancel()
	all, _ := server.LeaseLeases(ctx, &etcdserverpb.LeaseLeasesRequest{})
	var expired []int64
	for _, lease := range all.GetLeases() {
		left, err := server.LeaseTimeToLive(ctx, &etcdserverpb.LeaseTimeToLiveRequest{ID: lease.ID})
		if err != nil || left.GrantedTTL <= graceSeconds || left.TTL >= graceSeconds {
			continue
		}
		age := time.Duration(left.GrantedTTL-left.TTL-1) * time.Second // At least, since etcd rounds down what is left.
		if answered.outlast(time.Now().Add(-age), time.Duration(left.GrantedTTL-graceSeconds)*time.Second) {
			expired = append(expired, lease.ID)
		}
	}
	_ = parallel.Try(ctx, revokedAtOnce, expired, func(ctx context.Context, id int64) error {
		_, err := server.LeaseRevoke(ctx, &etcdserverpb.LeaseRevokeRequest{ID: id})
		return err
	})
}

// handOver tries each of the others twice, since a connection may have broken.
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
