package registry

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
)

// overtaken lets something happen while a transaction is on its way.
type overtaken struct {
	kv.Store
	meanwhile func()
}

func (o overtaken) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	o.meanwhile()
	return o.Store.Txn(ctx, conditions, ops...)
}

// starter returns a function that registers a run of one storage node on a disk.
func starter(t *testing.T, r *Registry) func(*Registry, Run, string) error {
	lease, err := r.NewLease(t.Context(), time.Minute)
	testkit.Check(t, err)
	t.Cleanup(lease.Release)
	return func(r *Registry, run Run, disk string) error {
		return r.PutStore(t.Context(), lease, Store{Name: "node", Run: run, Disk: disk, Behind: true})
	}
}

func wantLeft(t *testing.T, r *Registry, left string) {
	t.Helper()
	if s, err := r.Store(t.Context(), "node"); err != nil || s.Left != left || s.Behind != (left != "") {
		t.Errorf("the node is to have left %q, and its record is %+v: %v", left, s, err)
	}
}

// B3.
func TestAFolderIsUnconfirmedUntilItsNodeGoesBackOrItIsConfirmed(t *testing.T) {
	r := New(memkv.New())
	_, term := lead(t.Context(), r, "master")
	start := starter(t, r)
	for i, s := range []struct{ disk, left string }{{"own", ""}, {"wrong", "own"}, {"wrong", "own"}, {"third", "own"}, {"own", ""}, {"wrong", "own"}} {
		testkit.Check(t, start(r, Run(i+1), s.disk))
		wantLeft(t, r, s.left)
	}
	if err := term.ConfirmFolder(t.Context(), "node", "third"); !errs.Is(err, errs.Precondition) {
		t.Errorf("a folder that the node has left is confirmed: %v", err)
	}
	testkit.Check(t, term.ConfirmFolder(t.Context(), "node", "wrong"))
	testkit.Check(t, start(r, 6, "wrong")) // The same run, which has not heard of that.
	wantLeft(t, r, "")
	testkit.Check(t, start(r, 7, "own"))
	wantLeft(t, r, "wrong")
}

// B3. A node goes back to its own folder. Its record arrives after that of its next start, on the wrong folder again. So does a confirmation of an earlier one.
func TestNoLateRequestConfirmsAWrongFolder(t *testing.T) {
	store := memkv.New()
	r := New(store)
	_, term := lead(t.Context(), r, "master")
	start := starter(t, r)
	testkit.Check(t, start(r, 1, "own"))
	testkit.Check(t, start(r, 2, "wrong"))
	if start(New(overtaken{store, func() { testkit.Check(t, start(r, 4, "wrong")) }}), 3, "own") == nil || start(r, 3, "own") == nil {
		t.Error("an earlier run has registered after a later one")
	}
	wantLeft(t, r, "own")
	late := &Term{Registry: New(overtaken{store, func() { testkit.Check(t, start(r, 5, "third")) }}), lasts: term.lasts}
	if late.ConfirmFolder(t.Context(), "node", "wrong") == nil {
		t.Error("a confirmation that a start has overtaken succeeds")
	}
	wantLeft(t, r, "own")
}

func TestAFolderThatVersion2HadNotConfirmedStaysUnconfirmed(t *testing.T) {
	r := New(memkv.New())
	_, err := r.kv.Txn(t.Context(), nil, put(keyspace.StoresPrefix+"node", Store{Name: "node", Run: 1, Disk: "wrong"}),
		kv.Op{Key: keyspace.SwapKey, Value: []byte(`{"Node":"node","Left":"own","Run":1}`)}, put(keyspace.StoppedPrefix+"node", 1))
	testkit.Check(t, err)
	testkit.Check(t, starter(t, r)(r, 2, "wrong"))
	wantLeft(t, r, "own")
	for _, key := range []string{keyspace.SwapKey, keyspace.StoppedPrefix + "node"} {
		if e, err := r.kv.Get(t.Context(), key); err != nil || e.Revision != 0 {
			t.Errorf("%s is still there: %v", key, err)
		}
	}
}

func TestADomainHasLapsedOnlyIfAnotherStillRan(t *testing.T) {
	r := New(memkv.New())
	for _, name := range []string{"a", "b", "c"} {
		s := Store{Name: name, Domain: name}
		must(r.kv.Txn(t.Context(), nil, put(keyspace.StoresPrefix+name, s), put(keyspace.RunningPrefix+name, s)))
	}
	for _, step := range []struct {
		stops  string
		lapsed []string
	}{{"b", []string{"b"}}, {"a", []string{"a", "b"}}, {"c", nil}} {
		_, err := r.kv.Txn(t.Context(), nil, kv.Op{Key: keyspace.RunningPrefix + step.stops})
		testkit.Check(t, err)
		if lapsed, err := r.lapsedDomains(t.Context()); err != nil || !slices.Equal(lapsed, step.lapsed) {
			t.Errorf("after %s has stopped, %v have lapsed: %v", step.stops, lapsed, err)
		}
	}
}
