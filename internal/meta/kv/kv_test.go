package kv_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func startEtcd(t *testing.T) kv.Store {
	client, peer := testkit.Addr(t), testkit.Addr(t)
	member := must(embedded.StartMember(t.Context(), embedded.MemberConfig{
		Name: "m", Dir: t.TempDir(), ListenClient: client, AdvertiseClient: client, ListenPeer: peer, Peers: map[string]string{"m": peer},
		Founding: func() string { return "test" },
	}))(t)
	t.Cleanup(member.Close)
	store := must(etcd.Dial([]string{client}, nil))(t)
	t.Cleanup(store.Close)
	return store
}

// Tests that use memkv are worth something only if it behaves as etcd does.
func TestEveryStoreKeepsTheContract(t *testing.T) {
	for name, store := range map[string]kv.Store{"memkv": memkv.New(), "etcd": startEtcd(t)} {
		for aspect, test := range map[string]func(*testing.T, kv.Store){
			"transactions": transactions, "limits": limits, "watches": watches, "revocation": revocation, "expiry": expiry,
		} {
			t.Run(name+"/"+aspect, func(t *testing.T) {
				t.Parallel()
				test(t, store)
			})
		}
	}
}

func put(key, value string) kv.Op { return kv.Op{Key: key, Value: []byte(value)} }

func text(entries []kv.Entry) (s string) {
	for _, e := range entries {
		if e.Revision == 0 {
			s += fmt.Sprintf("-%s ", e.Key)
		} else {
			s += fmt.Sprintf("%s=%s ", e.Key, e.Value)
		}
	}
	return s
}

func expect(t *testing.T, s kv.Store, prefix, want string) {
	t.Helper()
	if entries, _, err := s.List(t.Context(), prefix); err != nil || text(entries) != want {
		t.Fatalf("got %q, %v; want %q", text(entries), err, want)
	}
}

func transactions(t *testing.T, s kv.Store) {
	ctx, absent := t.Context(), []kv.Unchanged{{Key: "t/b"}}
	first := must(s.Txn(ctx, absent, put("t/b", "1"), put("t/a", ""), put("t/bb", "2"), put("t0", "")))(t)
	if e := must(s.Get(ctx, "t/b"))(t); first <= 1 || e.Revision != first || string(e.Value) != "1" {
		t.Fatalf("revision %d left %+v", first, e)
	}
	if must(s.Txn(ctx, append(absent, kv.Unchanged{Key: "t/a", Revision: first}), put("t/c", "")))(t) != 0 {
		t.Fatal("a transaction went ahead, with one of its conditions false")
	}
	expect(t, s, "t/", "t/a= t/b=1 t/bb=2 ")
	if must(s.Txn(ctx, []kv.Unchanged{{Key: "t/b", Revision: first}}, kv.Op{Key: "t/b"}))(t) <= first {
		t.Fatal("the revision did not rise")
	}
	if e := must(s.Get(ctx, "t/b"))(t); e.Revision != 0 || e.Key != "t/b" {
		t.Fatalf("a deleted key is %+v", e)
	}
	expect(t, s, "t/", "t/a= t/bb=2 ")
	must(s.Txn(ctx, absent, kv.Op{Key: "t/", Prefix: true}))(t)
	expect(t, s, "t", "t0= ")
	if must(s.Txn(ctx, nil, kv.Op{Key: "t/"}))(t) == 0 {
		t.Fatal("a transaction with no effect was reported as failed")
	}
}

func limits(t *testing.T, s kv.Store) {
	var ops []kv.Op
	for i := range kv.MaxOps + 1 {
		ops = append(ops, put(fmt.Sprint("m/", i), ""))
	}
	if _, err := s.Txn(t.Context(), nil, ops...); err == nil {
		t.Error("too many ops were accepted")
	}
	large := func(bytes int) kv.Op { return kv.Op{Key: "l", Value: make([]byte, bytes)} }
	if _, err := s.Txn(t.Context(), nil, large(2*kv.MaxBytes)); !errs.Is(err, errs.Invalid) {
		t.Errorf("what can never be stored was not refused for good: %v", err)
	}
	must(s.Txn(t.Context(), nil, large(kv.MaxBytes-1)))(t)
	expect(t, s, "m/", "")
	must(s.Txn(t.Context(), []kv.Unchanged{{Key: "m/"}}, ops[1:]...))(t)
}

func watches(t *testing.T, s kv.Store) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	after := must(s.Txn(ctx, nil, put("w/before", "")))(t)
	must(s.Txn(ctx, nil, put("w/a", "1"), put("w0", ""), put("w/b", "2")))(t)
	var seen []string
	for changes := range s.Watch(ctx, "w/", after) {
		if seen = append(seen, text(changes)); len(seen) == 1 {
			must(s.Txn(ctx, nil, kv.Op{Key: "w/a"}))(t)
		} else {
			cancel()
		}
	}
	if want := []string{"w/a=1 w/b=2 ", "-w/a "}; !slices.Equal(seen, want) {
		t.Errorf("saw %q, want %q", seen, want)
	}
}

func revocation(t *testing.T, s kv.Store) {
	ctx := t.Context()
	lease := must(s.Grant(ctx, time.Minute))(t)
	leased := kv.Op{Key: "r/a", Value: []byte{}, Lease: lease}
	must(s.Txn(ctx, nil, leased, put("r/b", "")))(t)
	for i, err := range []error{s.Renew(ctx, lease), s.Revoke(ctx, lease), s.Revoke(ctx, lease)} {
		if err != nil {
			t.Errorf("call %d: %v", i, err)
		}
	}
	if err := s.Renew(ctx, lease); !errs.Is(err, errs.NotFound) {
		t.Errorf("renewing a revoked lease gave %v", err)
	}
	if _, err := s.Txn(ctx, nil, put("r/c", ""), leased); err == nil {
		t.Error("a key was put under a revoked lease")
	}
	expect(t, s, "r/", "r/b= ")
}

func expiry(t *testing.T, s kv.Store) {
	const ttl = 2 * time.Second
	began := time.Now()
	lease := must(s.Grant(t.Context(), ttl))(t)
	after := must(s.Txn(t.Context(), nil, kv.Op{Key: "e/a", Value: []byte{}, Lease: lease}))(t)
	for changes := range s.Watch(t.Context(), "e/", after) {
		if text(changes) != "-e/a " || time.Since(began) < ttl {
			t.Errorf("saw %q after %v", text(changes), time.Since(began))
		}
		break
	}
}
