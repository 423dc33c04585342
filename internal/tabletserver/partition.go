package tabletserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/heartbeat"
)

// This is a server's part in finding out that it is cut off. The verdict is the leader's: see package master/detector.

const (
	// unusedAfter is how long an incarnation waits for its first poll before it tells etcd that nobody need wait for it.
	unusedAfter = 5 * time.Second
	// probeStoresEvery is the pause between two looks for storage nodes that are out of reach.
	probeStoresEvery = time.Second
)

// The states of an admission.
const (
	unpolled       int32 = iota
	declaredUnused       // Etcd may call the incarnation registry.Unused, now or later.
	admitted             // It does not, and never will.
)

// admission keeps an incarnation from having tablets while etcd may say that it has had none.
type admission struct {
	registry *registry.Registry
	closed   *closedTables
	server   registry.Server
	state    atomic.Int32

	followRounds func(context.Context) error // See server.followRounds.
}

// declareIfUnused waits for unusedAfter, and tells etcd if the incarnation has not been admitted by then.
func (a *admission) declareIfUnused(ctx context.Context) {
	if backoff.Sleep(ctx, unusedAfter) == nil && a.state.CompareAndSwap(unpolled, declaredUnused) {
		_ = backoff.Until(ctx, func() error { return a.registry.DeclareUnused(ctx, a.server) }) // It fails only with ctx.
	}
}

// admit must succeed before the incarnation claims a tablet. As a rule it needs no call.
func (a *admission) admit(ctx context.Context) error {
	if a.state.CompareAndSwap(unpolled, admitted) || a.state.Load() == admitted {
		return nil
	}
	if err := a.registry.DeclareUsed(ctx, a.server); err != nil {
		return errs.New(errs.Busy, "%s cannot tell etcd that it takes tablets: %w", a.server.Name, err)
	}
	if err := a.closed.learn(ctx, true); err != nil {
		return err
	}
	if err := a.followRounds(ctx); err != nil {
		return err
	}
	a.state.Store(admitted)
	return nil
}

// watchVolumes keeps s.missedStores up to date until ctx ends.
func (s *server) watchVolumes(ctx context.Context) {
	call := func(addrs []string) []bool { return heartbeat.Silent(ctx, s.Pool, addrs) }
	for backoff.Sleep(ctx, probeStoresEvery) == nil {
		missed := s.files.SilentVolume(call)
		if missed == nil {
			missed = s.files.SilentVouchers(call)
		}
		s.missedStores.Store(&missed)
	}
}

// missedBucket is for the server's report.
func (s *server) missedBucket() (faults control.BucketFaults) {
	faults.Reads, faults.Writes = s.files.BucketFailing()
	return faults
}

func (s *server) tryBucket(ctx context.Context, _ *rpc.None) (*control.BucketFaults, error) {
	reads, writes := s.files.ProbeBucket(ctx)
	return &control.BucketFaults{Reads: reads, Writes: writes}, nil
}
