package etcd

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap/zapcore"
)

// A leader that wakes from a freeze finds that every lease has run out, since they were
// renewed with its successor. Before it revokes them, etcd makes sure that it still leads,
// but not if its clock has ticked lately, as it does on waking. The revocations then reach
// the new leader, and every server is fenced: see journal/242.
//
// etcd has no setting for that check. All that it lets us see of the moment is a line in
// its log, and so that is where we make the check ourselves.
const (
	uncheckedLine = "The member is active, skip checking leadership"
	revoker       = ".revokeExpiredLeases"
)

// reprieve is a log that ends the goroutine which is about to revoke leases, unless it may.
// Leases that have indeed run out are found again, by whoever leads.
type reprieve struct {
	zapcore.Core
	mayRevoke func() bool
}

func (reprieve) Enabled(zapcore.Level) bool { return true }

func (r reprieve) With(fields []zapcore.Field) zapcore.Core {
	return reprieve{r.Core.With(fields), r.mayRevoke}
}

func (r reprieve) Check(line zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if line.Message == uncheckedLine && revoking() && !r.mayRevoke() {
		return checked.AddCore(line, zapcore.NewNopCore()).After(line, zapcore.WriteThenGoexit)
	}
	return r.Core.Check(line, checked)
}

// revoking tells that goroutine from those that renew leases, which log the same line.
func revoking() bool {
	var callers [8]uintptr
	for frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])]); ; {
		frame, more := frames.Next()
		if found := strings.Contains(frame.Function, revoker); found || !more {
			return found
		}
	}
}

// leads reports whether the member leads, having heard from a quorum.
func (m *Member) leads() bool {
	server := m.server.Load()
	if server == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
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
	// handOverPatience is less than Raft's own, so that no revocation gets in between two attempts.
	handOverPatience = 300 * time.Millisecond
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
			ctx, cancel := context.WithTimeout(context.Background(), handOverPatience)
			_ = server.MoveLeader(ctx, uint64(self), uint64(other.ID)) // It refuses a learner.
			cancel()
		}
	}
}
