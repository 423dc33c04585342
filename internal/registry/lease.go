package registry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

const (
	// renewalsPerTTL lets several renewals in a row fail without harm.
	renewalsPerTTL = 5
	// outageRenewals is how many must have been missed for some other node's lease to have run out, less one to be sure.
	outageRenewals = renewalsPerTTL - 2
)

// Lease is a node's sign of life, renewed in the background. It decides when
// others may act and when its holder should stop. It never decides who can
// write: the fence does.
type Lease struct {
	id       atomic.Int64 // A kv.Lease. It changes only if the lease is regained.
	registry *Registry
	ttl      time.Duration
	deadline atomic.Pointer[time.Time]
	regainer atomic.Pointer[regainer] // Nil unless the lease may be regained.
	vacant   atomic.Bool              // It is being regained.
	ctx      context.Context
	cancel   context.CancelCauseFunc

	// Only the goroutine that renews uses these.
	timeline timeline.ID // That of the last renewal.
	regained time.Time   // When it last was.
}

// NewLease takes a lease, and renews it until ctx ends.
func (r *Registry) NewLease(ctx context.Context, ttl time.Duration) (*Lease, error) {
	deadline := time.Now().Add(ttl)
	id, err := r.kv.Grant(ctx, ttl)
	if err != nil {
		return nil, err
	}
	l := &Lease{registry: r, ttl: ttl, timeline: r.followed()}
	l.id.Store(int64(id))
	l.deadline.Store(&deadline)
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	if last := r.lease.Load(); last != nil && last.inOutage() {
		r.back.Store(new(time.Now()))
	}
	r.lease.Store(l)
	go l.renew()
	return l, nil
}

func (l *Lease) current() kv.Lease { return kv.Lease(l.id.Load()) }

func (l *Lease) renew() {
	interval := l.ttl / renewalsPerTTL
	for pause := interval; backoff.Sleep(l.ctx, pause) == nil; {
		err := l.hearsEtcd(l.ttl, interval)
		// Counted from the sending, the deadline is never later than etcd's.
		deadline := time.Now().Add(l.ttl)
		ctx, cancel := context.WithTimeout(l.ctx, interval)
		if err == nil {
			err = l.registry.kv.Renew(ctx, l.current())
		}
		cancel()
		// One that ends with no outage has been revoked, or this machine's clock has stood still.
		if ended := errs.Is(err, errs.NotFound); ended && l.registry.LatelyAway(l.ttl) || err == nil && l.vacant.Load() {
			err = l.regain(ended)
		} else if err == nil && l.buriedAfterAll() {
			err = errLeaseLost
		}
		switch pause = interval; {
		case err == nil:
			if l.inOutage() {
				l.registry.back.Store(new(time.Now()))
			}
			l.deadline.Store(&deadline)
			l.timeline = l.registry.followed()
		case errs.Is(err, errs.NotFound):
			l.cancel(err)
		default:
			pause /= 10
		}
	}
}

// inOutage reports whether renewals have been failing, or the process has stood still, for nearly as long as a lease lasts.
func (l *Lease) inOutage() bool {
	return time.Until(*l.deadline.Load()) < l.ttl-outageRenewals*l.ttl/renewalsPerTTL
}

// LatelyAway reports whether this node's latest lease shows that etcd was out of reach within some time. The other
// nodes' leases may then have run out through no fault of theirs.
func (r *Registry) LatelyAway(within time.Duration) bool {
	if l := r.lease.Load(); l != nil && l.inOutage() {
		return true
	}
	back := r.back.Load()
	return back != nil && time.Since(*back) < within
}

// hearsEtcd requires an answer to a read, if no renewal has had one for long. A node whose requests arrive
// and whose answers do not would otherwise keep a lease that it cannot use, and nobody would take its place.
func (l *Lease) hearsEtcd(ttl, patience time.Duration) error {
	if time.Since(*l.deadline.Load()) < ttl {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, patience) // Not out of the renewal's time, which a slow etcd needs all of.
	defer cancel()
	if _, err := l.registry.kv.Get(kv.Unchecked(ctx), leaderKey); err != nil {
		return errs.New(errs.Unreachable, "etcd does not answer: %w", err)
	}
	return nil
}

// Context ends once the lease is known to be gone for good.
func (l *Lease) Context() context.Context { return l.ctx }

// Held reports whether the last renewal is still good. It is false while etcd
// is out of reach, and may then become true again.
func (l *Lease) Held() bool { return l.ctx.Err() == nil && !l.vacant.Load() && !l.Overdue() }

// Overdue reports whether the last renewal has run out, whether or not the lease has ended.
func (l *Lease) Overdue() bool { return !time.Now().Before(*l.deadline.Load()) }

// Release gives the lease up, so that nobody has to wait for it to run out.
func (l *Lease) Release() {
	l.cancel(nil)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(l.ctx), time.Second)
	defer cancel()
	_ = l.registry.kv.Revoke(ctx, l.current()) // Failing that, it expires.
}

func (l *Lease) put(key string, v any) kv.Op {
	op := put(key, v)
	op.Lease = l.current()
	return op
}
