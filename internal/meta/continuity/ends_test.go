package continuity

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
)

// readCounter counts the reads of a store.
type readCounter struct {
	kv.Store
	gets, lists int
}

func (c *readCounter) Get(ctx context.Context, key string) (kv.Entry, error) {
	c.gets++
	return c.Store.Get(ctx, key)
}

func (c *readCounter) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	c.lists++
	return c.Store.List(ctx, prefix)
}

// restarted is a node of a cluster that has just started again, and the marks of a client that has used all of its 600 servers.
type restarted struct {
	t       *testing.T
	store   *readCounter
	reg     *registry.Registry
	guard   *guard
	entered time.Time
	marks   []wire.LogMark
}

func newRestarted(t *testing.T) *restarted {
	c := &restarted{t: t, store: &readCounter{Store: memkv.New()}, entered: time.Now()}
	c.reg, c.guard = registry.New(c.store), &guard{records: recordsIn(c.store)}
	for i := range ids.Incarnation(600) {
		id := 1 + i*64 // They are revisions, and so not consecutive.
		must(c.store.Txn(t.Context(), nil, keyspace.Put(keyspace.Numbered(keyspace.IncarnationsPrefix, id), registry.Incarnation{ID: id, Fate: registry.Dead})))
		c.marks = append(c.marks, wire.LogMark{Writer: id, Position: 7})
	}
	return c
}

func (c *restarted) seal(marks ...wire.LogMark) {
	for _, end := range marks {
		must(c.store.Txn(c.t.Context(), nil, keyspace.Put(keyspace.EndKey(end.Writer), end)))
	}
}

func (c *restarted) expect(want wire.HistoryReply) {
	c.t.Helper()
	var reply wire.HistoryReply
	check(c.guard.checkWrites(c.t.Context(), c.marks, c.entered, 1<<30, &reply))
	if reply != want {
		c.t.Fatalf("the reply is %+v, and should be %+v", reply, want)
	}
}

func TestAShortLogIsFoundAmongThoseOf600Servers(t *testing.T) {
	for _, short := range []int{0, 16, 300, 599} {
		synctest.Test(t, func(t *testing.T) {
			c := newRestarted(t)
			c.seal(c.marks[:short]...)
			c.seal(c.marks[short+1:]...)
			c.expect(wire.HistoryReply{Undecided: true})
			c.seal(wire.LogMark{Writer: c.marks[short].Writer, Position: 6})
			time.Sleep(readEndsEvery)
			c.expect(wire.HistoryReply{LacksWrites: true})
		})
	}
}

func TestClientsThatWaitFor600LogsCostFewReadsOfEtcd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRestarted(t)
		const questions = 100
		for range questions {
			c.expect(wire.HistoryReply{Undecided: true})
			time.Sleep(100 * time.Millisecond)
		}
		c.seal(c.marks...)
		for range questions {
			c.expect(wire.HistoryReply{})
			time.Sleep(time.Second)
		}
		if c.store.lists > 4 || c.store.gets > 2*(questions+1) {
			t.Errorf("the node has read %d lists and %d single keys", c.store.lists, c.store.gets)
		}
	})
}

func TestALogThatStaysOpenHidesNoShortOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRestarted(t)
		c.expect(wire.HistoryReply{Undecided: true})
		time.Sleep(sealTimeout)
		c.expect(wire.HistoryReply{Undecided: true}) // B252: a dead server's log may yet turn out short.
		for _, mark := range c.marks {
			alive := registry.Incarnation{ID: mark.Writer, Fate: registry.Alive}
			must(c.store.Txn(t.Context(), nil, keyspace.Put(keyspace.Numbered(keyspace.IncarnationsPrefix, mark.Writer), alive)))
		}
		time.Sleep(readEndsEvery)
		c.expect(wire.HistoryReply{})
		c.seal(wire.LogMark{Writer: 1, Position: 6})
		time.Sleep(readEndsEvery)
		c.expect(wire.HistoryReply{LacksWrites: true})
	})
}

func TestEndsAreReadAgainInEachTimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRestarted(t)
		c.seal(c.marks...)
		c.expect(wire.HistoryReply{})
		c.seal(wire.LogMark{Writer: 1 << 20, Position: 6})
		c.marks = append(c.marks, wire.LogMark{Writer: 1 << 20, Position: 7})
		c.entered = c.entered.Add(time.Nanosecond)
		c.expect(wire.HistoryReply{LacksWrites: true})
	})
}

func TestTheEndsThatWereRecordedLastAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRestarted(t)
		for id := range ids.Incarnation(2 * registry.KeptEnds) {
			c.seal(wire.LogMark{Writer: 1<<20 + id, Position: 1})
		}
		c.seal(wire.LogMark{Writer: 1, Position: 6}) // Of a server that has outlived them all.
		c.seal(c.marks[1:]...)
		check(c.reg.TrimEnds(t.Context()))
		if left := len(must(keyspace.List[wire.LogMark](t.Context(), c.store, keyspace.EndsPrefix))); left != registry.KeptEnds {
			t.Errorf("%d are left", left)
		}
		c.expect(wire.HistoryReply{LacksWrites: true})
	})
}

func TestALargeClusterKeepsTheEndsOfAllItsLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRestarted(t)
		for id := range ids.Incarnation(registry.KeptEnds + 1) {
			must(c.store.Txn(t.Context(), nil, keyspace.Put(keyspace.Numbered(keyspace.IncarnationsPrefix, 1<<20+id), registry.Incarnation{ID: 1<<20 + id})))
			c.seal(wire.LogMark{Writer: 1<<21 + id, Position: 1})
		}
		check(c.reg.TrimEnds(t.Context()))
		if left := len(must(keyspace.List[wire.LogMark](t.Context(), c.store, keyspace.EndsPrefix))); left != registry.KeptEnds+1 {
			t.Errorf("%d are left", left)
		}
	})
}

// B252. The client has read position 7 in a timeline whose last publication of the time, in these records, has revision 50.
func TestBugANodeOfAnImageVouchesForWritesThatItLacks(t *testing.T) {
	for name, c := range map[string]struct {
		joined kv.Revision
		writer ids.Incarnation
		lacks  bool
	}{"a node that ran on": {40, 10, false}, "a node of the image": {55, 10, true}, "a writer that joined after the image": {55, 60, true}} {
		store := memkv.New()
		must(store.Txn(t.Context(), nil, keyspace.Put(keyspace.EndKey(10), wire.LogMark{Writer: 10, Position: 6})))
		g := &guard{follower: NewFollower(store, FollowerConfig{}), records: recordsIn(store)}
		history := timeline.History{Current: 2, State: timeline.Confirmed, Past: []timeline.Ended{{ID: 1, Last: 90, Tick: 50}}}
		g.follower.last.Store(&followerState{began: time.Now().Add(time.Hour), cluster: "C", followed: registry.Identity{History: history}})
		g.follower.entries.Store(timeline.ID(1), c.joined)
		request := &wire.HistoryRequest{Seen: wire.Seen{Cluster: "C", Timeline: 1, Revision: 52}, Writes: []wire.LogMark{{Writer: c.writer, Position: 7}}}
		if reply := must(g.CheckHistory(t.Context(), request)); reply.LacksWrites != c.lacks {
			t.Errorf("%s: %+v", name, reply)
		}
	}
}
