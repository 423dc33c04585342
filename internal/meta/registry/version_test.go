package registry

import (
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// One write does both, so no kill comes between them, and old records gain no revision before their timeline has ended.
func TestTheFirstTimelineRaisesTheVersionAndDeposesAnEarlierLeader(t *testing.T) {
	for version := FirstVersion; version < Latest; version++ {
		ctx, store := t.Context(), memkv.New()
		r := New(store)
		before := must(store.Txn(ctx, nil, put(keyspace.ClusterKey, cluster{ID: "x", Format: version}), put(keyspace.EarlierLeaderKey, Leader{Name: "earlier"})))
		if err := must(r.Identity(ctx)).Joinable(); err == nil {
			t.Errorf("a cluster of version %d can be joined", version)
		}
		testkit.Check(t, r.Propose(ctx, timeline.Restart))
		now := must(r.Identity(ctx))
		testkit.Check(t, now.Joinable())
		testkit.Equal(t, "the cluster", now.Cluster, "x")
		testkit.Equal(t, "the revision", now.Revision, before+1)
		earlier := &Term{Registry: r, lasts: kv.Unchanged{Key: keyspace.EarlierLeaderKey, Revision: before}}
		if err := earlier.Confirm(ctx); !errs.Is(err, errs.Precondition) || must(store.Get(ctx, keyspace.EarlierLeaderKey)).Revision == 0 {
			t.Errorf("the earlier master leads, or its post is free: %v", err)
		}
	}
}
