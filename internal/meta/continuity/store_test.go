package continuity

import (
	"context"
	"iter"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// swappedStore is an etcd whose data can be replaced. Its watches go on through that, and tell of no difference.
type swappedStore struct {
	kv.Store
	data atomic.Pointer[memkv.Store]
}

func (s *swappedStore) Get(ctx context.Context, key string) (kv.Entry, error) {
	return s.data.Load().Get(ctx, key)
}

func (s *swappedStore) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	return s.data.Load().List(ctx, prefix)
}

func (*swappedStore) Watch(ctx context.Context, _ string, _ kv.Revision) iter.Seq[[]kv.Entry] {
	return func(func([]kv.Entry) bool) { <-ctx.Done() }
}

// B585. A server starts on old records, in which no storage node runs. They are refused, and the newest are put back.
func TestBugAMirrorOutlivesTheRefusedRecordsThatItWasReadFrom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, newest := t.Context(), memkv.New()
		decide := func(masters records, state timeline.State) {
			now, err := masters.Identity(ctx)
			testkit.Check(t, err)
			decided := now.History
			decided.State = state
			testkit.Check(t, masters.ReplaceHistory(ctx, now, decided))
		}
		testkit.Check(t, recordsIn(newest).Found(ctx, "CLUSTER"))
		decide(recordsIn(newest), timeline.Confirmed)
		old := newest.Clone()
		recordStores(t, recordsIn(newest), "a", "b", "c")

		var etcd swappedStore
		etcd.data.Store(old)
		server := NewFollower(&etcd, FollowerConfig{Name: "server", Log: slog.New(slog.DiscardHandler), Entered: func(timeline.ID) {}})
		go func() { _ = server.Run(ctx) }()
		reg, err := server.Await(ctx)
		testkit.Check(t, err)
		running, err := reg.MirrorRunningStores(ctx)
		testkit.Check(t, err)

		testkit.Check(t, recordsIn(old).Propose(ctx, timeline.Restart))
		decide(recordsIn(old), timeline.Refused)
		time.Sleep(2 * checkEveryWithoutDisk)
		testkit.Equal(t, "the records are refused", server.Refused() != nil, true)
		etcd.data.Store(newest)
		time.Sleep(2 * checkEveryWithoutDisk)
		testkit.Check(t, server.Waiting())
		testkit.Equal(t, "storage nodes that run", len(running.All()), 3)
	})
}
