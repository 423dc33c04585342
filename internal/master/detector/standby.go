package detector

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/master/detector/judge"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/steps"
	"github.com/terntables/tern/internal/rpc/heartbeat"
)

// WatchLeader ends the lease of each leader that has failed, until ctx ends. This master's own address is self.
// A term's writes are conditional on its lease, so that is safe whatever the leader is doing.
func (d *Detector) WatchLeader(ctx context.Context, reg *registry.Registry, self string, log *slog.Logger) {
	d.judge.Standby = true
	var leaders, masters *registry.Mirror[registry.Leader]
	if backoff.Steps(ctx,
		func() (err error) { leaders, err = reg.MirrorLeader(ctx); return err },
		func() (err error) { masters, err = reg.MirrorMasters(ctx); return err },
	) != nil {
		return
	}
	for ctx.Err() == nil {
		current, changed := leaders.Get()
		term, end := context.WithCancel(ctx)
		go func() {
			defer end()
			select {
			case <-changed:
			case <-term.Done():
			}
		}()
		if len(current) > 0 && current[0].Addr != self {
			leader := current[0]
			d.whenFailed(term, leader, func() (others []string) {
				for _, m := range masters.All() {
					if m.Addr != self && m.Addr != leader.Addr {
						others = append(others, m.Addr)
					}
				}
				return others
			}, func() {
				if began := time.Now(); depose(term, reg, leader, d.Pool.Health(leader.Addr)) {
					log.Warn("deposed the leader", "event", "master", "leader", leader.Name, "took", steps.Since(began),
						"why", "it answered neither this master nor the other nodes")
				}
			})
		}
		<-term.Done()
	}
}

// whenFailed follows a leader until ctx ends, and calls act whenever it has failed. The other standbys are among the witnesses.
func (d *Detector) whenFailed(ctx context.Context, leader registry.Leader, standbys func() []string, act func()) {
	var refusedAt atomic.Pointer[time.Time]
	refusal := notify.NewSignal()
	go heartbeat.Follow(ctx, d.Pool, leader.Addr, func() { refusedAt.Store(new(time.Now())); refusal.Raise() })
	peers := func(now time.Time) []judge.Peer {
		p := judge.Peer{State: d.Pool.Health(leader.Addr).State(now), ID: ids.Incarnation(leader.Lease), Name: leader.Name, Addr: leader.Addr, Lease: leader.TTL}
		p.Refused = refusedAt.Load() != nil && !refusedAt.Load().Before(p.Heard)
		return []judge.Peer{p}
	}
	for ctx.Err() == nil {
		r := d.weigh(peers, nil)
		if len(r.Suspects) > 0 && len(d.inquire(ctx, r, peers, standbys())) > 0 {
			act()
		}
		select {
		case <-ctx.Done():
		case <-refusal:
		case <-time.After(r.Next):
		}
	}
}

// depose reports whether it has ended a leader's lease. It stops if the leader is heard again.
//
// etcd's own leader may have gone with it, and a call that is sent during that election is lost. So the first attempts are short.
func depose(ctx context.Context, reg *registry.Registry, leader registry.Leader, record *health.Record) bool {
	for began := time.Now(); ctx.Err() == nil && record.Heard().Before(began); {
		attempt, cancel := context.WithTimeout(context.WithoutCancel(ctx), health.BeatEvery/2+time.Since(began)/8)
		err := reg.Depose(attempt, leader)
		if err != nil {
			<-attempt.Done()
		}
		if cancel(); err == nil {
			return true
		}
	}
	return false
}
