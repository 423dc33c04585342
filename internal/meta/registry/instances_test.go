package registry

import (
	"testing"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestAnUpgradedClusterTakesAnyInstanceUntilToldOtherwise(t *testing.T) {
	ctx, store := t.Context(), memkv.New()
	r := New(store)
	check(r.Found(ctx, "CLUSTER"))
	want := func(when string, open bool) {
		t.Helper()
		if read, followed := must(r.Instances(ctx)), must(r.FollowInstances(ctx))(); read.Any != open || followed.Any != open {
			t.Errorf("%s: read %+v, and followed %+v", when, read, followed)
		}
	}
	want("when new", false)
	_ = r.FoundAs(ctx, "ANOTHER", Founding{Instances: wire.Instances{Any: true}})
	want("after a second founding was tried", false)

	must(store.Txn(ctx, nil, kv.Op{Key: keyspace.InstancesKey})) // Earlier versions wrote none.
	want("when upgraded", true)
	_, term := lead(ctx, r, "master-1")
	must(term.ChangeInstances(ctx, wire.InstancesChange{Add: []string{"fleet"}}))
	want("after the first name", true) // Other programs may still give others.
	must(term.ChangeInstances(ctx, wire.InstancesChange{Any: new(false)}))
	want("when restricted", false)
}
