package registry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// renewalsPerTTL lets several renewals in a row fail without harm.
const renewalsPerTTL = 5

// Lease is a node's sign of life, renewed in the background. It decides when
// others may act and when its holder should stop. It never decides who can
// write: the fence does.
type Lease struct {
	id       kv.Lease
	store    kv.Store
	deadline atomic.Pointer[time.Time]
	ctx      context.Context
	cancel   context.CancelCauseFunc
}

// NewLease takes a lease, and renews it until ctx ends.
func (r *Registry) NewLease(ctx context.Context, ttl time.Duration) (*Lease, error) {
	deadline := time.Now().Add(ttl)
	id, err := r.kv.Grant(ctx, ttl)
	if err != nil {
		return nil, err
	}
	l := &Lease{id: id, store: r.kv}
	l.deadline.Store(&deadline)
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	go l.renew(ttl)
	return l, nil
}

func (l *Lease) renew(ttl time.Duration) {
	interval := ttl / renewalsPerTTL
	for pause := interval; backoff.Sleep(l.ctx, pause) == nil; {
		err := l.hearsEtcd(ttl, interval)
		// Counted from the sending, the deadline is never later than etcd's.
		deadline := time.Now().Add(ttl)
		ctx, cancel := context.WithTimeout(l.ctx, interval)
		if err == nil {
			err = l.store.Renew(ctx, l.id)
		}
		cancel()
		switch pause = interval; {
		case err == nil:
			l.deadline.Store(&deadline)
		case errs.Is(err, errs.NotFound):
			l.cancel(err)
		default:
			pause /= 10
		}
	}
}

// hearsEtcd requires an answer to a read, if no renewal has had one for long. A node whose requests arrive
// and whose answers do not would otherwise keep a lease that it cannot use, and nobody would take its place.
func (l *Lease) hearsEtcd(ttl, timeout time.Duration) error {
	if time.Since(*l.deadline.Load()) < ttl {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, timeout) // Not out of the renewal's time, which a slow etcd needs all of.
	defer cancel()
	if _, err := l.store.Get(kv.Unchecked(ctx), keyspace.LeaderKey); err != nil {
		return errs.New(errs.Unreachable, "etcd does not answer: %w", err)
	}
	return nil
}

// Context ends once the lease is known to be gone for good.
func (l *Lease) Context() context.Context { return l.ctx }

// Held reports whether the last renewal is still good. It is false while etcd
// is out of reach, and may then become true again.
func (l *Lease) Held() bool { return l.ctx.Err() == nil && time.Now().Before(*l.deadline.Load()) }

// Overdue reports whether the last renewal has run out, whether or not the lease has ended.
func (l *Lease) Overdue() bool { return !time.Now().Before(*l.deadline.Load()) }

// Release gives the lease up, so that nobody has to wait for it to run out.
func (l *Lease) Release() {
	l.cancel(nil)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(l.ctx), time.Second)
	defer cancel()
	_ = l.store.Revoke(ctx, l.id) // Failing that, it expires.
}

func (l *Lease) put(key string, v any) kv.Op {
	op := put(key, v)
	op.Lease = l.id
	return op
}
