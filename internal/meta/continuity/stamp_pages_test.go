package continuity

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// manyStamps begins a test that writes thousands of stamps, one after another.
func manyStamps(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("it has one goroutine, and the race detector makes it ten times as long")
	}
	t.Parallel()
}

func recordsOf(r testNode) *memkv.Store { return r.follower.raw.kv.(*memkv.Store) }

// joined returns a node's registry after its first look at some records.
func joined(t *testing.T, records kv.Store, c FollowerConfig) testNode {
	c.Log, c.Entered = slog.Default(), func(timeline.ID) {}
	f := NewFollower(records, c)
	f.last.Store(new(f.check(t.Context(), *f.last.Load())))
	return nodeOf(f, registry.NewGuarded(followingStore{f}, &guard{follower: f, records: recordsIn(followingStore{f})}, 0))
}

// storeOn starts a storage node whose disk has a Position.
func storeOn(t *testing.T, records kv.Store, name string, seen timeline.Position) testNode {
	return joined(t, records, FollowerConfig{
		Name: name, Votes: true, Cluster: "CLUSTER", Seen: seen, Remember: func(string, timeline.Position) error { return nil },
	})
}

// newStore returns what a new storage node has seen after its start.
func newStore(t *testing.T, r testNode, name string) timeline.Position {
	node := storeOn(t, recordsOf(r), name, timeline.Position{})
	testkit.Check(t, node.follower.Waiting())
	_, err := r.kv.Txn(t.Context(), nil, keyspace.Put(keyspace.StoresPrefix+name, registry.Store{Name: name, Pins: true}))
	testkit.Check(t, err)
	return node.follower.last.Load().seen
}

// turnPages has new processes write stamps until so many more pages are filed, and returns the last stamp.
func turnPages(t *testing.T, r testNode, pages int) (last timeline.Position) {
	last = stampAfterRestarts(t, r, 1)[0]
	for want := last.Quiet.Page + uint64(pages); last.Quiet.Page < want; {
		last = stampAfterRestarts(t, r, 1)[0]
	}
	last.Quiet = timeline.Quiet{}
	return last
}

// B21: a storage node is away from before a restore until the list of writers has moved on several times.
func TestPagesShowALostStampToANodeThatWasAway(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	turnPages(t, r, 2)
	kept := newStore(t, r, "store")
	snapshot := recordsOf(r).Clone()
	lost := map[string]timeline.Position{"on the pinned page": stampAfterRestarts(t, r, 1)[0], "on the next": turnPages(t, r, 1), "beyond": turnPages(t, r, 1)}

	restored := joined(t, snapshot, FollowerConfig{Name: "server"})
	turnPages(t, restored, 4)
	for where, seen := range lost {
		seen.Quiet = timeline.Quiet{}
		records := snapshot.Clone()
		for range 2 { // It ends the timeline, and then refuses the next.
			if storeOn(t, records, "store", seen).follower.Waiting() == nil {
				t.Errorf("a node with a lost stamp %s follows the records", where)
			}
		}
		now, err := registry.New(records).Identity(t.Context())
		if testkit.Check(t, err); now.State != timeline.Refused {
			t.Errorf("with a lost stamp %s, the timeline is %s", where, now.State)
		}
	}
	if storeOn(t, snapshot.Clone(), "joined since", lost["beyond"]).follower.Waiting() == nil {
		t.Error("a node that joined after the snapshot follows the records")
	}
	testkit.Check(t, storeOn(t, snapshot, "store", kept).follower.Waiting())
}

// B21: the history keeps the lists of only eight timelines.
func TestRestartsDoNotHideALostStamp(t *testing.T) {
	restored, lost := stamper(t), mustStamp(t, stamper(t))
	stampAfterRestarts(t, restored, 2)
	raw := restored.follower.raw
	for range 10 {
		testkit.Check(t, raw.Propose(t.Context(), timeline.Restart))
		now, err := raw.Identity(t.Context())
		testkit.Check(t, err)
		next := now.History
		next.State = timeline.Confirmed
		testkit.Check(t, raw.ReplaceHistory(t.Context(), now, next))
	}
	if lost.Quiet = (timeline.Quiet{}); storeOn(t, raw.kv, "store", lost).follower.Waiting() == nil {
		t.Error("a node with a lost stamp follows the records")
	}
}

// Nodes go away with every kind of stamp that they can have. Only two pages are kept for each, and none objects.
func TestNodesThatWereAwayRaiseNoAlarmAndKeepFewPages(t *testing.T) {
	manyStamps(t)
	r, away := stamper(t), map[string]timeline.Position{}
	away["without a pin"] = newStore(t, r, "without a pin")
	away["with a slow disk"] = turnPages(t, r, 3)
	turnPages(t, r, 1)
	newStore(t, r, "with a slow disk")
	away["pinned"] = newStore(t, r, "pinned")
	newStore(t, r, "told")
	away["told"] = turnPages(t, r, 1)
	away["of an earlier version"] = turnPages(t, r, 1)
	_, err := r.kv.Txn(t.Context(), nil, keyspace.Put(keyspace.StoresPrefix+"of an earlier version", registry.Store{Name: "of an earlier version"}))
	testkit.Check(t, err)
	turnPages(t, r, 4)

	requirePages := func(want ...uint64) {
		t.Helper()
		entries, _, err := r.kv.List(t.Context(), keyspace.PagesPrefix)
		testkit.Check(t, err)
		var keys, wanted []string
		for _, e := range entries {
			keys = append(keys, e.Key)
		}
		for _, n := range want {
			wanted = append(wanted, keyspace.Numbered(keyspace.PagesPrefix, n))
		}
		if fmt.Sprint(keys) != fmt.Sprint(wanted) {
			t.Errorf("the pages are %v, and should be %v", keys, want)
		}
	}
	requirePages(0, 1, 4, 5, 8, 9)
	for name, seen := range away {
		if err := storeOn(t, recordsOf(r), name, seen).follower.Waiting(); err != nil {
			t.Errorf("the node %s: %v", name, err)
		}
	}
	turnPages(t, r, 1)
	requirePages(0, 1, 9, 10)
}

// A server of an earlier version writes a stamp without the count of pages, which then begins again.
func TestAnEarlierVersionsStampRaisesNoAlarm(t *testing.T) {
	manyStamps(t)
	r, away := stamper(t), map[string]timeline.Position{}
	turnPages(t, r, 1)
	newStore(t, r, "before")
	away["before"] = turnPages(t, r, 1)
	last, err := r.kv.Get(t.Context(), keyspace.StampKey)
	testkit.Check(t, err)
	old := registry.StampRecord{Quiet: registry.QuietOf(last), Mark: timeline.NewMark()}
	old.Page, old.Filed = 0, 0
	_, err = r.kv.Txn(t.Context(), nil, keyspace.Put(keyspace.StampKey, old))
	testkit.Check(t, err)
	away["after"] = newStore(t, r, "after")
	for range 3 {
		turnPages(t, r, 1)
		for name, seen := range away {
			if err := storeOn(t, recordsOf(r).Clone(), name, seen).follower.Waiting(); err != nil {
				t.Errorf("the node that left %s: %v", name, err)
			}
		}
	}
}

// A node that cannot reach the masters is handed stamps. One that it cannot judge would replace the one that it has.
func TestANodeTakesNoStampThatIsTooFarAhead(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	node := storeOn(t, recordsOf(r), "store", newStore(t, r, "store"))
	takes := func(stamp timeline.Position) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond) // Neither its checks nor its disk run.
		defer cancel()
		_ = node.Remember(ctx, stamp)
		return node.follower.withTold(node.follower.last.Load().seen).Stamp == stamp.Stamp
	}
	look := func() { node.follower.last.Store(new(node.follower.check(t.Context(), *node.follower.last.Load()))) }
	stamp := stampAfterRestarts(t, r, timeline.RecentWriters+1)[timeline.RecentWriters]
	if takes(stamp) {
		t.Error("the node has taken a stamp whose list has forgotten its own")
	}
	look() // It pins page 1.
	for stamp.Quiet.Page < 3 {
		if stamp = stampAfterRestarts(t, r, 200)[199]; takes(stamp) != (stamp.Quiet.Page < 3) {
			t.Errorf("the node has taken a stamp of page %d: %t", stamp.Quiet.Page, takes(stamp))
		}
	}
	if look(); !takes(mustStamp(t, r)) {
		t.Error("the node takes no stamp after it has reached the masters")
	}
}

// B21: a server of an earlier version loses the race for a stamp, and hands on the winner's without the count of pages.
func TestAStampThatAnEarlierVersionHandsOnRaisesNoAlarm(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	node := storeOn(t, recordsOf(r), "store", newStore(t, r, "store"))
	takes := func(stamp timeline.Position) bool {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // Neither its checks nor its disk run.
		stamp.Quiet.Page, stamp.Quiet.Filed = 0, 0
		_ = node.Remember(ctx, stamp)
		return node.follower.withTold(node.follower.last.Load().seen).Stamp == stamp.Stamp
	}
	for range 6 {
		takes(stampAfterRestarts(t, r, 200)[199])
	}
	turnPages(t, r, 2)
	node.follower.last.Store(new(node.follower.check(t.Context(), *node.follower.last.Load())))
	testkit.Check(t, node.follower.Waiting())
	if !takes(stampAfterRestarts(t, r, 400)[399]) {
		t.Error("the node takes no such stamp after it has reached the masters")
	}
}

// B21: a new storage node of an earlier version has pinned nothing, and has stopped before it wrote its record.
// It then looks like one that joined after a snapshot.
func TestBugAnUpgradedNodeWithoutARecordObjects(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	seen := turnPages(t, r, 2)
	turnPages(t, r, 2)
	testkit.Check(t, joined(t, recordsOf(r), FollowerConfig{
		Name: "store", Votes: true, Cluster: "CLUSTER", Seen: seen, Unpinned: true, Remember: func(string, timeline.Position) error { return nil },
	}).follower.Waiting())
}

// latePins holds back the next write of a pin, and tells its caller that it had no answer.
type latePins struct {
	kv.Store
	land func(kv.Store)
}

func (l *latePins) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	if l.land != nil || !strings.HasPrefix(ops[0].Key, keyspace.PinsPrefix) {
		return l.Store.Txn(ctx, conditions, ops...)
	}
	l.land = func(records kv.Store) { _, _ = records.Txn(ctx, conditions, ops...) }
	return 0, context.DeadlineExceeded
}

// B21: an earlier version sets the count of pages back. A node's write of that lands when the count is where it was.
func TestALatePinRaisesNoAlarm(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	turnPages(t, r, 1)
	seen := newStore(t, r, "store")
	records := &latePins{Store: recordsOf(r)}
	node := storeOn(t, records, "store", seen).follower
	last, err := r.kv.Get(t.Context(), keyspace.StampKey)
	testkit.Check(t, err)
	old := registry.StampRecord{Quiet: registry.QuietOf(last), Mark: timeline.NewMark()}
	old.Page, old.Filed = 0, 0
	_, err = r.kv.Txn(t.Context(), nil, keyspace.Put(keyspace.StampKey, old))
	testkit.Check(t, err)
	node.last.Store(new(node.check(t.Context(), *node.last.Load())))
	turnPages(t, r, 1)
	node.last.Store(new(node.check(t.Context(), *node.last.Load())))
	records.land(recordsOf(r))
	told := turnPages(t, r, 1) // Its pin allows that.
	turnPages(t, r, 2)
	testkit.Check(t, storeOn(t, recordsOf(r), "store", told).follower.Waiting())
}

// B21: a node has looked at the records before a restore, and its pin lands after it.
func TestALatePinDoesNotHideALostStamp(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	newStore(t, r, "store")
	snapshot, lost := recordsOf(r).Clone(), mustStamp(t, r)
	lost.Quiet = timeline.Quiet{}
	turnPages(t, r, 2)
	records := &latePins{Store: recordsOf(r)}
	storeOn(t, records, "store", lost)
	records.land(snapshot)
	turnPages(t, joined(t, snapshot, FollowerConfig{Name: "server"}), 2)
	if storeOn(t, snapshot, "store", lost).follower.Waiting() == nil {
		t.Error("a node with a lost stamp follows the records")
	}
}

// B21: a pin lands when its pages have been filed and deleted again. The records are restored to that moment.
func TestAPinDoesNotLandOnDeletedPages(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	seen := newStore(t, r, "store")
	turnPages(t, r, 2)
	records := &latePins{Store: recordsOf(r)}
	storeOn(t, records, "store", seen)
	turnPages(t, r, 4)
	records.land(recordsOf(r))
	snapshot := recordsOf(r).Clone()
	newStore(t, r, "store")
	lost := turnPages(t, r, 0)
	turnPages(t, joined(t, snapshot, FollowerConfig{Name: "server"}), 2)
	if storeOn(t, snapshot, "store", lost).follower.Waiting() == nil {
		t.Error("a node with a lost stamp follows the records")
	}
}

// B21: a server asks the masters for a node that misses them. The node goes on taking stamps, and none replaces one that was lost.
func TestAServerChecksForANodeThatIsBehind(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	node := storeOn(t, recordsOf(r), "store", newStore(t, r, "store"))
	seen := func() timeline.Position { return node.follower.withTold(node.follower.last.Load().seen) }
	hands := func(server testNode) bool {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // Neither its checks nor its disk run.
		stamp := mustStamp(t, server)
		if ask, _ := node.RememberOrAsk(ctx, stamp, timeline.Position{}); ask.Timeline != 0 && server.CheckFor(t.Context(), "store", ask, stamp) == nil {
			_, _ = node.RememberOrAsk(ctx, stamp, ask)
		}
		return seen().Stamp == stamp.Stamp
	}
	var snapshot *memkv.Store
	for range 2 {
		turnPages(t, r, 2)
		if snapshot = recordsOf(r).Clone(); !hands(r) {
			t.Fatal("the node takes no stamp")
		}
	}
	earlier := seen()
	later := recordsOf(r).Clone()
	if !hands(r) {
		t.Fatal("the node takes no second stamp")
	}
	turnPages(t, r, 3)
	testkit.Check(t, storeOn(t, recordsOf(r), "store", seen()).follower.Waiting())
	stamp := mustStamp(t, r)
	if ask, _ := node.RememberOrAsk(t.Context(), stamp, earlier); ask != seen() {
		t.Error("the node relies on a check of an earlier stamp than its own")
	}
	for when, records := range map[string]*memkv.Store{"before": snapshot, "after": later} {
		restored := joined(t, records, FollowerConfig{Name: "server"})
		if turnPages(t, restored, 3); hands(restored) || storeOn(t, records, "store", seen()).follower.Waiting() == nil {
			t.Errorf("records from %s the pin was moved pass for having a later stamp", when)
		}
	}
}

// B21: a server has a node's answer from before a restore, and checks after it. The node has taken a lost stamp meanwhile.
func TestALateCheckDoesNotHideALostStamp(t *testing.T) {
	manyStamps(t)
	r := stamper(t)
	ask := newStore(t, r, "store")
	turnPages(t, r, 1)
	stampAfterRestarts(t, r, timeline.RecentWriters-10)
	kept, snapshot, lost := mustStamp(t, r), recordsOf(r).Clone(), stampAfterRestarts(t, r, 1)[0]
	seen := lost
	seen.Quiet = timeline.Quiet{}
	restored := joined(t, snapshot, FollowerConfig{Name: "server"})
	turnPages(t, restored, 1)
	testkit.Check(t, restored.CheckFor(t.Context(), "store", ask, kept))
	turnPages(t, restored, 2)
	if restored.CheckFor(t.Context(), "store", ask, lost) == nil {
		t.Error("a lost stamp passes, since the list has forgotten it")
	}
	if storeOn(t, snapshot, "store", seen).follower.Waiting() == nil {
		t.Error("a node with a lost stamp follows the records")
	}
}

// B21: the records are restored after a change, and before its stamp. The snapshot lacks no earlier stamp, so no storage node can
// object, and the node that made the change must notice. A later change to the same key must neither hide the loss nor pass for one.
func TestBugARestoreBetweenAChangeAndItsStamp(t *testing.T) {
	for _, restore := range []bool{false, true} {
		r, ctx := stamper(t), t.Context()
		lease, err := r.NewLease(ctx, time.Hour)
		testkit.Check(t, err)
		term, err := r.Campaign(ctx, lease, "master", "master:1")
		testkit.Check(t, err)
		server, err := r.Join(ctx, lease, "server", "server:1")
		testkit.Check(t, err)
		roll, err := r.PrepareRoll(ctx, ids.Log{Writer: server.Incarnation})
		testkit.Check(t, err)
		changeTable := func() *registry.Receipts {
			ctx, receipts := term.WithReceipts(ctx)
			table, _ := r.Table(ctx, "t") // There may be none.
			table.Name = "t"
			_, err := term.PutTable(ctx, table)
			testkit.Check(t, err)
			return receipts
		}
		changeTable().Release()

		snapshot, segment := recordsOf(r).Clone(), registry.Segment{File: ids.File{Volume: 1, Writer: server.Incarnation, Seq: 1}}
		testkit.Check(t, roll.Commit(ctx, nil, segment))
		first := changeTable()
		if restore {
			raiseRevision(t, joined(t, snapshot, FollowerConfig{Name: "another"}), 10000)
			r.follower.raw.kv, r.follower.required.store = snapshot, snapshot
		}
		second := changeTable()
		mustStamp(t, r)
		if err := roll.Confirm(ctx, segment); (err != nil) != restore {
			t.Errorf("restored: %t, and the check of the roll says %v", restore, err)
		}
		if err := first.Check(ctx); (err != nil) != restore {
			t.Errorf("restored: %t, and the check of the table says %v", restore, err)
		}
		testkit.Check(t, second.Check(ctx))
	}
}
