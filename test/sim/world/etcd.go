package world

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
)

// etcdTimeout is that of the real client.
const etcdTimeout = 3 * time.Second

var errLost = errors.New("etcd: the connection was lost")

// LoseQuorum keeps etcd from answering. No lease ends meanwhile: a new etcd
// leader starts them all afresh.
func (w *World) LoseQuorum() (regain func()) {
	resume := w.Etcd.Pause()
	ctx, cancel := context.WithCancel(w.ctx)
	go w.keepLeases(ctx)
	return func() { cancel(); resume() }
}

func (w *World) keepLeases(ctx context.Context) {
	for ; ctx.Err() == nil; _ = backoff.Sleep(ctx, time.Second) {
		w.eachLease(w.store.Renew)
	}
}

// etcdRun is etcd from one start to the next.
type etcdRun struct {
	store *memkv.Store
	ctx   context.Context
	end   context.CancelFunc
}

func (w *World) newEtcdRun(store *memkv.Store) *etcdRun {
	ctx, end := context.WithCancel(w.ctx)
	return &etcdRun{store, ctx, end}
}

// CopyEtcd returns a copy of etcd's folder, for RestartEtcd.
func (w *World) CopyEtcd() *memkv.Store {
	folder := w.store.Clone()
	folder.Freeze()
	return folder
}

// RestartEtcd starts etcd again, from its own folder if other is nil. resumed is called before any client
// is answered. Another folder serves until the next restart, and etcd's own loses no lease meanwhile.
func (w *World) RestartEtcd(other *memkv.Store, resumed func(kv.Store)) {
	run := w.newEtcdRun(w.store)
	if other != nil {
		run.store = other.Clone()
		go w.keepLeases(run.ctx)
	}
	w.change(func() {
		resumed(run.store)
		w.serving.end()
		w.serving = run
	})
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
	delay := l.from.distance + w.delay(fate, l.from.slowNet+l.to.slowNet)
	w.mu.Unlock()
	return backoff.Sleep(ctx, delay) == nil && w.await(ctx, func() bool { return w.open(l) })
}

// etcd is one process's client of etcd.
type etcd struct {
	*Process
	world    *World
	required *atomic.Pointer[kv.Requirement]
}

// Etcd returns a new client of etcd for the process.
func (p *Process) Etcd() kv.Store { return etcd{p, p.host.world, new(atomic.Pointer[kv.Requirement])} }

// Require implements kv.Requiring.
func (e etcd) Require(r kv.Requirement) { e.required.Store(&r) }

// reach returns the etcd that is running, if it meets a requirement, which may be nil.
func (w *World) reach(r *kv.Requirement) (*etcdRun, error) {
	w.mu.Lock()
	run := w.serving
	w.mu.Unlock()
	if r == nil {
		return run, nil
	}
	if found, revision, _ := run.store.List(w.ctx, r.Key); len(found) == 0 || revision < r.Revision {
		return nil, fmt.Errorf("etcd: %w", kv.ErrRequirement)
	}
	return run, nil
}

// call is two steps, the request and the reply. A request that has been sent lands
// whenever it gets through, however long its sender has given up or been dead.
func call[T any](ctx context.Context, e etcd, what, key string, land func(context.Context, kv.Store) (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, fmt.Errorf("etcd: %w", ctx.Err())
	}
	w, required := e.world, e.requirement(ctx)
	var value T
	answered := make(chan error, 1)
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	fate := e.step(Step{Host: e.host, To: w.Etcd, What: what, On: key})
	go func() {
		err := errLost
		if w.travel(w.ctx, link{e.host, w.Etcd}, fate) && fate != Lose {
			var run *etcdRun
			if run, err = w.reach(required); err == nil {
				value, err = land(w.ctx, run.store)
			}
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

func (e etcd) requirement(ctx context.Context) *kv.Requirement {
	if kv.IsUnchecked(ctx) {
		return nil
	}
	return e.required.Load()
}

func (e etcd) Get(ctx context.Context, key string) (kv.Entry, error) {
	return call(ctx, e, "get", key, func(ctx context.Context, store kv.Store) (kv.Entry, error) { return store.Get(ctx, key) })
}

func (e etcd) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	type listing struct {
		entries  []kv.Entry
		revision kv.Revision
	}
	l, err := call(ctx, e, "list", prefix, func(ctx context.Context, store kv.Store) (l listing, err error) {
		l.entries, l.revision, err = store.List(ctx, prefix)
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
	return call(ctx, e, "txn", key, func(ctx context.Context, store kv.Store) (kv.Revision, error) {
		return store.Txn(ctx, conditions, ops...)
	})
}

func (e etcd) Watch(ctx context.Context, prefix string, after kv.Revision) iter.Seq[[]kv.Entry] {
	w := e.world
	return func(yield func([]kv.Entry) bool) {
		var run *etcdRun
		if backoff.Until(ctx, func() (err error) { run, err = w.reach(e.requirement(ctx)); return err }) != nil {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(run.ctx, cancel)()
		for changes := range run.store.Watch(ctx, prefix, after) {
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
	return call(ctx, e, "grant", "", func(ctx context.Context, store kv.Store) (kv.Lease, error) {
		lease, err := store.Grant(ctx, ttl)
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
	_, err := call(ctx, e, "renew", "", func(ctx context.Context, store kv.Store) (any, error) { return nil, store.Renew(ctx, lease) })
	return err
}

func (e etcd) Revoke(ctx context.Context, lease kv.Lease) error {
	_, err := call(ctx, e, "revoke", "", func(ctx context.Context, store kv.Store) (any, error) { return nil, store.Revoke(ctx, lease) })
	return err
}
