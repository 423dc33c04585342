package world

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/kv"
)

// etcdTimeout is that of the real client.
const etcdTimeout = 3 * time.Second

var errLost = errors.New("etcd: the connection was lost")

// LoseQuorum keeps etcd from answering. No lease ends meanwhile: a new etcd
// leader starts them all afresh.
func (w *World) LoseQuorum() (regain func()) {
	resume := w.Etcd.Pause()
	ctx, cancel := context.WithCancel(w.ctx)
	go func() {
		for ; ctx.Err() == nil; _ = backoff.Sleep(ctx, time.Second) {
			w.eachLease(w.store.Renew)
		}
	}()
	return func() { cancel(); resume() }
}

// ExpireLeases ends every lease at once.
func (w *World) ExpireLeases() { w.eachLease(w.store.Revoke) }

func (w *World) eachLease(f func(context.Context, kv.Lease) error) {
	w.mu.Lock()
	leases := slices.Clone(w.leases)
	w.mu.Unlock()
	for _, lease := range leases {
		_ = f(w.ctx, lease) // Some are gone already.
	}
}

// travel reports whether a message has crossed a link before ctx ended.
func (w *World) travel(ctx context.Context, l link, fate Fate) bool {
	w.mu.Lock()
	delay := w.delay(fate, l.from.slowNet+l.to.slowNet)
	w.mu.Unlock()
	return backoff.Sleep(ctx, delay) == nil && w.await(ctx, func() bool { return w.open(l) })
}

// etcd is one process's client of etcd.
type etcd struct {
	*Process
	world *World
}

// Etcd returns the process's client of etcd.
func (p *Process) Etcd() kv.Store { return etcd{p, p.host.world} }

// call is two steps, the request and the reply. A request that has been sent lands
// whenever it gets through, however long its sender has given up or been dead.
func call[T any](ctx context.Context, e etcd, what, key string, land func(context.Context) (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, fmt.Errorf("etcd: %w", ctx.Err())
	}
	w := e.world
	var value T
	answered := make(chan error, 1)
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	fate := e.step(Step{Host: e.host, To: w.Etcd, What: what, On: key})
	go func() {
		err := errLost
		if w.travel(w.ctx, link{e.host, w.Etcd}, fate) && fate != Lose {
			value, err = land(w.ctx)
			if fate = w.decide(Step{Host: w.Etcd, To: e.host, What: what, On: key}); fate == Lose {
				err = errLost
			}
		}
		if w.travel(ctx, link{w.Etcd, e.host}, fate) {
			answered <- err
		}
	}()
	select {
	case err := <-answered:
		if err != nil {
			return none, err
		}
		return value, nil
	case <-ctx.Done():
		return none, fmt.Errorf("etcd: %w", ctx.Err())
	}
}

func (e etcd) Get(ctx context.Context, key string) (kv.Entry, error) {
	return call(ctx, e, "get", key, func(ctx context.Context) (kv.Entry, error) { return e.world.store.Get(ctx, key) })
}

func (e etcd) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	type listing struct {
		entries  []kv.Entry
		revision kv.Revision
	}
	l, err := call(ctx, e, "list", prefix, func(ctx context.Context) (l listing, err error) {
		l.entries, l.revision, err = e.world.store.List(ctx, prefix)
		return l, err
	})
	return l.entries, l.revision, err
}

func (e etcd) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	var key string
	if len(ops) > 0 {
		key = ops[0].Key
	}
	conditions, ops = slices.Clone(conditions), slices.Clone(ops)
	return call(ctx, e, "txn", key, func(ctx context.Context) (kv.Revision, error) { return e.world.store.Txn(ctx, conditions, ops...) })
}

func (e etcd) Watch(ctx context.Context, prefix string, after kv.Revision) iter.Seq[[]kv.Entry] {
	w := e.world
	return func(yield func([]kv.Entry) bool) {
		for changes := range w.store.Watch(ctx, prefix, after) {
			fate := w.decide(Step{Host: w.Etcd, To: e.host, What: "watch", On: prefix})
			w.mu.Lock()
			lag := e.host.watchLags
			w.mu.Unlock()
			if fate == Lose || backoff.Sleep(ctx, lag) != nil || !w.travel(ctx, link{w.Etcd, e.host}, fate) || !yield(changes) {
				return
			}
		}
	}
}

func (e etcd) Grant(ctx context.Context, ttl time.Duration) (kv.Lease, error) {
	return call(ctx, e, "grant", "", func(ctx context.Context) (kv.Lease, error) {
		lease, err := e.world.store.Grant(ctx, ttl)
		e.world.change(func() { e.world.leases = append(e.world.leases, lease) })
		return lease, err
	})
}

func (e etcd) Renew(ctx context.Context, lease kv.Lease) error {
	e.world.mu.Lock()
	deluded := e.host.deluded > 0
	e.world.mu.Unlock()
	if deluded {
		return nil
	}
	_, err := call(ctx, e, "renew", "", func(ctx context.Context) (any, error) { return nil, e.world.store.Renew(ctx, lease) })
	return err
}

func (e etcd) Revoke(ctx context.Context, lease kv.Lease) error {
	_, err := call(ctx, e, "revoke", "", func(ctx context.Context) (any, error) { return nil, e.world.store.Revoke(ctx, lease) })
	return err
}
