package registry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

const (
	// renewalsPerTTL lets several renewals in a row fail without harm.
	renewalsPerTTL = 5
	// promptSteps is how many short waits make up the time that an answer may take. A pause of the process costs only one.
	promptSteps = 10
)

// Lease is a node's sign of life, renewed in the background. It decides when
// others may act and when its holder should stop. It never decides who can
// write: the fence does.
type Lease struct {
	id       kv.Lease
	ttl      time.Duration
	store    kv.Store
	after    func(time.Duration) <-chan time.Time // It is time.After, but in tests.
	deadline atomic.Pointer[time.Time]
	answered atomic.Pointer[time.Time] // When etcd last did, promptly or not.
	ctx      context.Context
	cancel   context.CancelCauseFunc
}

// NewLease takes a lease, and renews it until ctx ends.
func (r *Registry) NewLease(ctx context.Context, ttl time.Duration) (*Lease, error) {
	return r.newLease(ctx, ttl, time.After)
}

func (r *Registry) newLease(ctx context.Context, ttl time.Duration, after func(time.Duration) <-chan time.Time) (*Lease, error) {
	deadline := time.Now().Add(ttl)
	id, err := r.kv.Grant(ctx, ttl)
	if err != nil {
		return nil, err
	}
	l := &Lease{id: id, ttl: ttl, store: r.kv, after: after}
	l.deadline.Store(&deadline)
	l.answered.Store(new(time.Now()))
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	go l.renew()
	return l, nil
}

// renew neither waits for an attempt nor calls it off. One may have gone to a frozen member, and on starved cores each takes seconds.
func (l *Lease) renew() {
	interval, failed := l.ttl/renewalsPerTTL, notify.NewSignal()
	for {
		select {
		case <-l.after(interval):
		case <-failed:
			_ = backoff.Sleep(l.ctx, interval/10)
		case <-l.ctx.Done():
		}
		if l.ctx.Err() != nil {
			return
		}
		go func() {
			if !l.renewOnce() {
				failed.Raise()
			}
		}()
	}
}

func (l *Lease) renewOnce() bool {
	if !l.hearsEtcd() {
		return false
	}
	// Counted from the sending, the deadline is never later than etcd's.
	deadline := time.Now().Add(l.ttl)
	prompt, err := l.timed(func() error { return l.store.Renew(l.ctx, l.id) })
	if errs.Is(err, errs.NotFound) {
		l.cancel(err)
	}
	for err == nil && prompt {
		if was := l.deadline.Load(); deadline.Before(*was) || l.deadline.CompareAndSwap(was, &deadline) {
			return true
		}
	}
	return false
}

// timed also reports whether a call's answer counts. A server whose link makes every call slower would hold up the cluster's time, and
// with it expiry. The process's own pauses are left out: they may be all servers', and the master's judge sees to one that stalls alone.
func (l *Lease) timed(call func() error) (prompt bool, _ error) {
	answer := make(chan error, 1)
	go func() {
		err := call()
		if err == nil {
			l.answered.Store(new(time.Now()))
		}
		answer <- err
	}()
	for range promptSteps {
		select {
		case err := <-answer:
			return true, err
		case <-l.after(l.ttl / renewalsPerTTL / promptSteps):
		}
	}
	return false, <-answer
}

// hearsEtcd requires an answer to a read, if no renewal has had one for long. A node whose requests arrive
// and whose answers do not would otherwise keep a lease that it cannot use, and nobody would take its place.
func (l *Lease) hearsEtcd() bool {
	if time.Since(*l.deadline.Load()) < l.ttl {
		return true
	}
	prompt, err := l.timed(func() error { _, err := l.store.Get(kv.Unchecked(l.ctx), keyspace.LeaderKey); return err })
	return prompt && err == nil
}

// Context ends once the lease is known to be gone for good.
func (l *Lease) Context() context.Context { return l.ctx }

// Held reports whether the last renewal is still good. It is false while etcd
// is out of reach, and may then become true again.
func (l *Lease) Held() bool { return l.ctx.Err() == nil && time.Now().Before(*l.deadline.Load()) }

// Overdue reports whether the last renewal has run out, whether or not the lease has ended.
func (l *Lease) Overdue() bool { return !time.Now().Before(*l.deadline.Load()) }

// Unanswered reports whether etcd has not answered at all for as long as the lease lasts. Unlike Overdue, it is false if etcd is merely slow.
func (l *Lease) Unanswered() bool { return time.Since(*l.answered.Load()) >= l.ttl }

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
