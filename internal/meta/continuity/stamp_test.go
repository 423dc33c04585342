package continuity

import (
	"context"
	"log/slog"
	"testing"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// testNode is a node's registry, and what is behind it.
type testNode struct {
	records
	follower *Follower
}

func nodeOf(f *Follower, r *registry.Registry) testNode {
	return testNode{records{r, followingStore{f}}, f}
}

// stamper returns a server's registry, on new records whose revision once rose by 5,000 between two stamps. All such records have the same timeline.
func stamper(t *testing.T) testNode {
	ctx, store := t.Context(), memkv.New()
	testkit.Check(t, registry.New(store).Found(ctx, "CLUSTER"))
	founding, err := registry.New(store).Identity(ctx)
	testkit.Check(t, err)
	testkit.Check(t, registry.New(store).ReplaceHistory(ctx, founding, timeline.History{Current: 1, State: timeline.Confirmed}))
	f := NewFollower(store, FollowerConfig{Name: "server", Log: slog.Default(), Entered: func(timeline.ID) {}})
	f.last.Store(new(f.check(ctx, *f.last.Load())))
	guarded, err := f.Await(ctx)
	testkit.Check(t, err)
	r := nodeOf(f, guarded)
	raiseRevision(t, r, 5000)
	mustStamp(t, r)
	return r
}

func raiseRevision(t *testing.T, r testNode, by int) {
	for range by {
		_, err := r.kv.Txn(t.Context(), nil, kv.Op{Key: "/another-user", Value: []byte("x")})
		testkit.Check(t, err)
	}
}

func mustStamp(t *testing.T, r testNode) timeline.Position {
	stamp, err := r.Stamp(t.Context())
	testkit.Check(t, err)
	return stamp
}

// holds asks both before and after a restart of the masters.
func holds(t *testing.T, r testNode, seen timeline.Position) bool {
	now, err := r.identityFor(t.Context(), "store", seen, false)
	testkit.Check(t, err)
	ended := now
	ended.History = now.Propose(2, timeline.Restart, 0).Stamped(int64(now.Stamp), now.Quiet).EndingAt(int64(now.Revision))
	if now.Holds(seen) != ended.Holds(seen) {
		t.Errorf("a restart changes the verdict on stamp %d", seen.Stamp)
	}
	return now.Holds(seen)
}

// B21: the revision is raised by nothing, so a new stamp has that of the lost one, or by a little.
func TestLaterStampsDoNotHideALostOne(t *testing.T) {
	for bump := range 3 {
		restored, lost := stamper(t), mustStamp(t, stamper(t))
		raiseRevision(t, restored, bump)
		if first := mustStamp(t, restored); first.Mark == lost.Mark {
			lost.Mark = lost.Mark%2 + 1 // Two marks are equal once in 65,535 times.
		}
		for range timeline.RecentStamps - 2 {
			mustStamp(t, restored)
		}
		if holds(t, restored, lost) {
			t.Errorf("with a bump of %d, the records pass for having the lost stamp", bump)
		}
	}
}

// B21: no storage node that knows better reaches etcd until the list of stamps has moved on.
func TestBugManyStampsHideALostOne(t *testing.T) {
	restored, lost := stamper(t), mustStamp(t, stamper(t))
	raiseRevision(t, restored, 10)
	for range timeline.RecentStamps {
		mustStamp(t, restored)
	}
	if holds(t, restored, lost) {
		t.Error("the records pass for having the lost stamp")
	}
}

// The process that wrote the lost stamp goes on. It has seen nothing of that stamp but the answer to its write.
func TestAWriterDoesNotHideItsOwnLostStamp(t *testing.T) {
	r := stamper(t)
	kept := mustStamp(t, r)
	snapshot, err := r.kv.Get(t.Context(), keyspace.StampKey)
	testkit.Check(t, err)
	lost := mustStamp(t, r)
	restored := registry.StampRecord{Quiet: registry.QuietOf(snapshot), Mark: timeline.NewMark()} // With another node's first stamp since.
	_, err = r.kv.Txn(t.Context(), nil, keyspace.Put(keyspace.StampKey, restored))
	testkit.Check(t, err)
	for range 2 * timeline.RecentStamps {
		mustStamp(t, r)
	}
	if holds(t, r, lost) || !holds(t, r, kept) {
		t.Errorf("the records have the lost stamp: %t; the one before it: %t", holds(t, r, lost), holds(t, r, kept))
	}
}

// stampAfterRestarts returns the stamps of so many processes, which write one each.
func stampAfterRestarts(t *testing.T, r testNode, processes int) (stamps []timeline.Position) {
	for range processes {
		r.follower.writers.idle = nil
		stamps = append(stamps, mustStamp(t, r))
	}
	return stamps
}

func TestStampsOfWritersThatAreNoLongerListedAreHeld(t *testing.T) {
	r := stamper(t)
	for _, stamp := range append([]timeline.Position{mustStamp(t, r)}, stampAfterRestarts(t, r, timeline.RecentWriters+10)...) {
		if !holds(t, r, stamp) {
			t.Fatalf("sound records lack stamp %d", stamp.Stamp)
		}
	}
}

// B21: no storage node that knows better reaches etcd until the list of writers has moved on.
func TestBugManyWritersHideALostStamp(t *testing.T) {
	restored, lost := stamper(t), mustStamp(t, stamper(t))
	raiseRevision(t, restored, 10)
	stampAfterRestarts(t, restored, timeline.RecentWriters+1)
	if holds(t, restored, lost) {
		t.Error("the records pass for having the lost stamp")
	}
}

func TestStampsThatAreMadeAtOnceAreAllHeld(t *testing.T) {
	r, stamps := stamper(t), make([]timeline.Position, 2*timeline.RecentStamps)
	testkit.Check(t, parallel.Times(t.Context(), 32, len(stamps), func(ctx context.Context, i int) error {
		change, err := r.kv.Txn(ctx, nil, keyspace.Put(keyspace.SequenceKey, i))
		if err != nil {
			return err
		}
		if stamps[i], err = r.Stamp(ctx); err == nil && stamps[i].Stamp <= int64(change) {
			t.Errorf("stamp %d does not follow the change %d", stamps[i].Stamp, change)
		}
		return err
	}))
	for _, stamp := range stamps {
		if !holds(t, r, stamp) {
			t.Fatalf("sound records lack stamp %d", stamp.Stamp)
		}
	}
}
