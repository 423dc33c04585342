package registry

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/kv/memkv"
	"github.com/terntables/tern/internal/testkit"
)

// faltering is a store that may renew no lease, and may do something just before the next transaction.
type faltering struct {
	kv.Store
	away      atomic.Bool
	beforeTxn atomic.Pointer[func()]
}

func (f *faltering) Renew(ctx context.Context, lease kv.Lease) error {
	if f.away.Load() {
		return errs.New(errs.Unreachable, "no answer")
	}
	return f.Store.Renew(ctx, lease)
}

func (f *faltering) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	if do := f.beforeTxn.Swap(nil); do != nil {
		(*do)()
	}
	return f.Store.Txn(ctx, conditions, ops...)
}

// B82.
func TestAnIncarnationRegainsItsLeaseOrIsDeclaredDeadButNotBoth(t *testing.T) {
	const ttl = 5 * time.Second
	for _, order := range []string{"lease first", "verdict first", "older leader", "loss first", "loss meanwhile", "older server", "older master"} {
		t.Run(order, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, store := t.Context(), memkv.New()
				ofServer, ofLeader := &faltering{Store: store}, &faltering{Store: store}
				r, leader := New(ofServer), New(ofLeader)
				_, err := store.Txn(ctx, nil, put(clusterKey, cluster{ID: "a", Format: Latest}))
				testkit.Check(t, err)
				lease, err := r.NewLease(ctx, ttl)
				testkit.Check(t, err)
				defer lease.Release()
				s, err := r.Join(ctx, lease, "server", "addr")
				testkit.Check(t, err)
				lease.MayRegain(s, func() {})
				ofServer.away.Store(true)
				time.Sleep(2 * ttl)
				if _, err := leader.Readers(ctx); !errs.Is(err, errs.Busy) {
					t.Errorf("the collector would not wait for a server that may come back: %v", err)
				}
				comeBack := func() { ofServer.away.Store(false); time.Sleep(time.Second) }
				declare := func() { _, _ = leader.DeclareDead(ctx, s.Incarnation) }
				giveUp := func() { _, _ = store.Txn(ctx, nil, put(Held{ID: 9}.key(), Held{ID: 9})) }
				switch order {
				case "older server", "older master":
					record := put(numbered(incarnationsPrefix, s.Incarnation+1), Incarnation{ID: s.Incarnation + 1, Fate: Alive})
					if order == "older master" {
						record = put(mastersPrefix+"old", Leader{Name: "old", Version: Latest})
					}
					_, err := store.Txn(ctx, nil, record)
					testkit.Check(t, err)
					comeBack()
					declare()
				case "loss first":
					giveUp()
					comeBack()
					declare()
				case "loss meanwhile":
					ofServer.beforeTxn.Store(&giveUp)
					comeBack()
					time.Sleep(ttl)
					declare()
				case "lease first":
					ofLeader.beforeTxn.Store(&comeBack)
					declare()
				case "verdict first":
					ofServer.beforeTxn.Store(&declare)
					comeBack()
				default:
					comeBack()
					testkit.Check(t, leader.Advance(ctx, s.Incarnation, Alive, Dead))
					time.Sleep(2 * time.Second)
				}
				fate, err := leader.Fate(ctx, s.Incarnation)
				testkit.Check(t, err)
				testkit.Equal(t, "it is alive", fate == Alive, order == "lease first")
				testkit.Equal(t, "its lease is held", lease.Held(), order == "lease first")
			})
		})
	}
}
