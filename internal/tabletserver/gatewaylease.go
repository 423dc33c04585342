package tabletserver

import (
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// unreadFor is how long after an incarnation has ended its gateway may still be reading what came before. That
// matters if the process's clock stood still with it, so that it knows of no pause.
const unreadFor = 500 * time.Millisecond

// GatewayLease tells a server's gateway in which incarnation's name it acts. The zero value is ready.
type GatewayLease struct {
	now  atomic.Pointer[gatewayLeaseState]
	time atomic.Pointer[clock.Follower] // Nil until the server runs.
}

type gatewayLeaseState struct {
	id     ids.Incarnation // Zero between two.
	leased func() bool
	ended  time.Time // When the one before did.
}

// Since returns the incarnation that answers for a request which came at a time or later. It fails with errs.Fenced
// if the request may have been sent to one that has ended, and with errs.Busy while there is none that is sure of its lease.
func (s *GatewayLease) Since(came time.Time) (ids.Incarnation, error) {
	now := s.now.Load()
	if now != nil && came.Before(now.ended.Add(unreadFor)) {
		return 0, errs.New(errs.Fenced, "the gateway's server has lost its lease since the request came")
	}
	if err := now.unleased(); err != nil {
		return 0, err
	}
	return now.id, nil
}

// Unleased fails with errs.Busy while the server has no incarnation that is sure of its lease.
func (s *GatewayLease) Unleased() error { return s.now.Load().unleased() }

func (s *gatewayLeaseState) unleased() error {
	if s == nil || s.id == 0 || !s.leased() {
		return errs.New(errs.Busy, "the gateway's server has not joined the cluster, or cannot renew its lease")
	}
	return nil
}

// Now returns the cluster time. It fails with errs.Busy until the server has learnt that.
func (s *GatewayLease) Now() (time.Time, error) {
	follower := s.time.Load()
	if follower == nil || s.now.Load() == nil {
		return time.Time{}, errs.New(errs.Busy, "this server has not joined the cluster, and so does not know the time")
	}
	return time.UnixMicro(follower.Now().Micros), nil
}

// Cutoff is that of the latest clock.Record that the server has, or else zero.
func (s *GatewayLease) Cutoff(age time.Duration) int64 {
	if follower := s.time.Load(); follower != nil {
		if record, _ := follower.Record(); record != nil {
			return record.Cutoff(age)
		}
	}
	return 0
}

// begin notes a new incarnation, and returns what notes its end.
func (s *GatewayLease) begin(id ids.Incarnation, leased func() bool) (end func()) {
	next := &gatewayLeaseState{id: id, leased: leased}
	if last := s.now.Load(); last != nil {
		next.ended = last.ended
	}
	s.now.Store(next)
	return func() { s.now.Store(&gatewayLeaseState{ended: time.Now()}) }
}
