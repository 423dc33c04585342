package snapshot

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

const goldenSaved = "testdata/records.json.gz"

func TestGoldenSavedRecords(t *testing.T) {
	want := savedRecords{
		Format: savedFormat, Node: "a", Time: time.Unix(1_800_000_000, 0).UTC(), At: point{1, 70},
		History: timeline.History{Generation: 1, Current: 5, State: timeline.Confirmed, Past: []timeline.Ended{{ID: 3, Last: 9}}},
		Values:  map[string]string{keyspace.MarkKey: `{"Count":1,"Token":"T"}`},
	}
	encoded := testkit.Golden(t, goldenSaved, want.encode())
	if got, err := decodeSaved(encoded); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	encoded[len(encoded)-5]++ // In the checksum.
	if _, err := decodeSaved(encoded); !errs.Is(err, errs.Corrupt) {
		t.Errorf("a damaged copy gave %v", err)
	}
}

func FuzzSavedRecords(f *testing.F) {
	f.Add(must(os.ReadFile(goldenSaved)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := decodeSaved(encoded); err != nil && !errs.Is(err, errs.Corrupt) {
			t.Fatal(err)
		}
	})
}

func TestWhichCopyARecoveryTakes(t *testing.T) {
	type end = timeline.Ended
	copyIn := func(node string, current timeline.ID, revision kv.Revision, past ...end) savedRecords {
		history := timeline.History{Current: current, State: timeline.Confirmed, Past: past}
		return savedRecords{Node: node, At: point{Revision: revision}, History: history, Values: map[string]string{}}
	}
	restored := copyIn("a", 3, 20, end{ID: 1, Last: 10}) // From a folder of timeline 1, and a copy of timeline 2.
	restored.Values[keyspace.RestoredKey] = string(keyspace.Put(keyspace.RestoredKey, []end{{ID: 1, Last: 40}, {ID: 2, Last: 90}}).Value)
	replaced := []savedRecords{copyIn("a", 1, 275), copyIn("b", 2, 60, end{ID: 1, Last: 40})} // a has followed a master that was replaced.
	strayed := []savedRecords{copyIn("a", 2, 275, end{ID: 1, Last: 40}), copyIn("b", 1, 60), copyIn("c", 1, 61)}
	attempted := func(s savedRecords, generation uint64, from attempt) savedRecords {
		s.At.Generation, s.Values[keyspace.AttemptKey] = generation, string(keyspace.Put(keyspace.AttemptKey, from).Value)
		return s
	}
	tenth := end{ID: 1, Last: 10}
	alone := []savedRecords{attempted(copyIn("a", 2, 30, tenth), 1, attempt{FolderAlone: true}), attempted(copyIn("b", 2, 31, tenth), 1, attempt{FolderAlone: true})}
	fromCopy := attempted(copyIn("b", 3, 60, end{ID: 1, Last: 90}), 2, attempt{})
	confirmed := copyIn("b", 2, 31, tenth)
	confirmed.At.Generation = 1
	for name, c := range map[string]struct {
		folder end
		copies []savedRecords
		want   string
	}{
		"an old folder":                         {end{ID: 1, Last: 10}, []savedRecords{copyIn("a", 1, 90), copyIn("b", 1, 80)}, "a"},
		"an old copy":                           {end{ID: 1, Last: 90}, []savedRecords{copyIn("a", 1, 10)}, ""},
		"another old folder after a recovery":   {end{ID: 2, Last: 50}, []savedRecords{restored}, "a"},
		"a folder that has more than was found": {end{ID: 2, Last: 95}, []savedRecords{restored}, ""},
		"the replacement's folder":              {end{ID: 2, Last: 52}, replaced, "b"},
		"that folder, and only the stray copy":  {end{ID: 2, Last: 52}, replaced[:1], ""},
		"a folder from before the replacement":  {end{ID: 1, Last: 10}, replaced, "b"},
		"the replaced master's folder":          {end{ID: 1, Last: 200}, replaced, "a"},
		"a node of a copy of the cluster":       {end{ID: 1, Last: 10}, strayed, "c"},
		"after an attempt without a copy":       {tenth, []savedRecords{alone[0], alone[1], copyIn("c", 1, 90)}, "c"},
		"that attempt's own folder":             {end{ID: 2, Last: 20}, []savedRecords{alone[0], alone[1], copyIn("c", 1, 90)}, "b"},
		"after a second attempt with one":       {tenth, []savedRecords{alone[0], fromCopy, copyIn("c", 1, 90)}, "b"},
		"one node has more than that had":       {tenth, []savedRecords{fromCopy, copyIn("c", 1, 95)}, "b"},
		"two nodes have more than that had":     {tenth, []savedRecords{fromCopy, copyIn("a", 1, 94), copyIn("c", 1, 95)}, "c"},
		"after a confirmed loss":                {tenth, []savedRecords{confirmed, copyIn("c", 1, 90)}, "b"},
	} {
		var votes []timeline.Vote
		for _, s := range c.copies {
			votes = append(votes, timeline.Vote{Node: s.Node, Seen: timeline.Position{Timeline: s.History.Current}})
		}
		if chosen, _ := chooseCopy(c.folder, c.copies, nil, votes); chosen.Node != c.want {
			t.Errorf("%s: it takes the copy of %q, and should take that of %q", name, chosen.Node, c.want)
		}
	}
}

func TestARecoveryTakesTheLastMarkFromAnyCopy(t *testing.T) {
	ctx, store := t.Context(), memkv.New()
	r := registry.New(store)
	on := proposeALoss(ctx, r)
	last := registry.Mark{Count: 7, Token: "T"}
	other := savedRecords{Format: savedFormat, Node: "a", Values: map[string]string{keyspace.MarkKey: string(keyspace.Put(keyspace.MarkKey, last).Value)}}
	check(Offer(ctx, store, on, "a", 0, other.encode()))
	must(Restore(ctx, store, on, nil, []timeline.Vote{{Node: "a", Offers: true}}))
	must(r.ClusterID(ctx)) // The copy is of another history, so nothing else is taken from it.
	must(r.NextMark(ctx, last))
}

// B107: the folder has a token, and cannot know whether it was revoked later.
func TestBugARecoveryFromAFolderAloneMakesRevokedTokensGood(t *testing.T) {
	for seen, kept := range map[int64]bool{1: true, 1000: false} {
		ctx, store := t.Context(), memkv.New()
		r := registry.New(store)
		must(store.Txn(ctx, nil, keyspace.Put(keyspace.TokensPrefix+"leaked", registry.Token{})))
		on := proposeALoss(ctx, r)
		votes := []timeline.Vote{{Node: "a", Timeline: on.Current, Seen: timeline.Position{Timeline: on.Past[0].ID, Revision: seen}}}
		check(r.ReplaceHistory(ctx, on, on.History, must(Restore(ctx, store, on, nil, votes))...))
		said := strings.Contains(must(r.DeletesHeld(ctx)), "tokens have been revoked")
		if tokens := must(r.Tokens(ctx)); len(tokens) > 0 != kept || said == kept {
			t.Errorf("after a node had seen revision %d, there are %d tokens, and the status says: %s", seen, len(tokens), must(r.DeletesHeld(ctx)))
		}
	}
}

// B740: the folder cannot know of later log segments, so a table may lack rows that its offsets have passed.
func TestBugARecoveryFromAFolderAloneLeavesKafkaOffsetsBelieved(t *testing.T) {
	for seen, doubted := range map[int64]bool{1: false, 1000: true} {
		ctx, store := t.Context(), memkv.New()
		r := registry.New(store)
		for _, name := range []string{"fed", "fed.kafka-offsets"} {
			table := registry.Table{Stage: registry.Ready}
			table.Name = name
			must(store.Txn(ctx, nil, keyspace.Put(keyspace.TablesPrefix+name, table)))
		}
		on := proposeALoss(ctx, r)
		votes := []timeline.Vote{{Node: "a", Timeline: on.Current, Seen: timeline.Position{Timeline: on.Past[0].ID, Revision: seen}}}
		check(r.ReplaceHistory(ctx, on, on.History, must(Restore(ctx, store, on, nil, votes))...))
		if loss := must(r.Table(ctx, "fed")).Offsets.Loss; loss != 0 != doubted {
			t.Errorf("after a node had seen revision %d, the table's loss is %d", seen, loss)
		}
	}
}

// B107: a and b were off when the token was revoked. c had saved that, and is given up now. d has the revocation's stamp.
func TestBugARecoveryFromTwoStaleCopiesMakesRevokedTokensGood(t *testing.T) {
	for _, c := range []struct {
		voters string
		stamp  int64
		kept   bool
	}{{"a b d", 41, false}, {"a b d", 40, true}, {"a b c d", 41, true}} {
		ctx, store := t.Context(), memkv.New()
		r := registry.New(store)
		on := proposeALoss(ctx, r)
		saved := savedRecords{Format: savedFormat, Node: "a", At: point{0, 40}, Values: savedValues(first(store.List(ctx, keyspace.ClusterKey)))}
		saved.History = timeline.History{Current: on.Past[0].ID, State: timeline.Confirmed}
		ops := []kv.Op{keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume), registry.Volume{Stores: [registry.Copies]string{"a", "b", "c"}}), keyspace.Put(keyspace.TokensPrefix+"leaked", registry.Token{})}
		for _, name := range []string{"a", "b", "c"} {
			ops = append(ops, keyspace.Put(keyspace.StoresPrefix+name, registry.Store{Name: name, Domain: name}))
		}
		for _, op := range ops {
			saved.Values[op.Key] = string(op.Value)
		}
		check(Offer(ctx, store, on, "a", 0, saved.encode()))
		var votes []timeline.Vote
		for name := range strings.FieldsSeq(c.voters) {
			seen := timeline.Position{Timeline: on.Past[0].ID, Revision: 40}
			if name == "d" {
				seen.Revision, seen.Stamp = 50, c.stamp
			}
			votes = append(votes, timeline.Vote{Node: name, Timeline: on.Current, Seen: seen, Offers: name == "a"})
		}
		if !c.kept {
			if _, err := Restore(ctx, store, on, nil, votes); err == nil {
				t.Error("the recovery does not wait for c")
			}
			votes = append(votes, timeline.Vote{Node: "c", Timeline: on.Current, Excused: true})
		}
		check(r.ReplaceHistory(ctx, on, on.History, must(Restore(ctx, store, on, nil, votes))...))
		if tokens := must(r.Tokens(ctx)); len(tokens) > 0 != c.kept {
			t.Errorf("with the votes of %s, and a stamp of %d, there are %d tokens", c.voters, c.stamp, len(tokens))
		}
	}
}

// B23: the folder knows none of the nodes that save the records now, and a former one offers its stale copy.
func TestARecoveryWaitsForTheNodesThatTheCopyNames(t *testing.T) {
	ctx, store := t.Context(), memkv.New()
	r := registry.New(store)
	on := proposeALoss(ctx, r)
	stale := savedRecords{Format: savedFormat, Node: "a", At: point{0, 40}, Values: savedValues(first(store.List(ctx, keyspace.ClusterKey)))}
	stale.History = timeline.History{Current: on.Past[0].ID, State: timeline.Confirmed}
	ops := []kv.Op{
		keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume), registry.Volume{Stores: [registry.Copies]string{"a", "e", "f"}}),
		keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume+1), registry.Volume{Stores: [registry.Copies]string{"a", "b", "c"}}),
	}
	for name, domain := range map[string]string{"a": "1", "b": "2", "c": "3", "e": "2", "f": "3"} {
		ops = append(ops, keyspace.Put(keyspace.StoresPrefix+name, registry.Store{Name: name, Domain: domain}))
	}
	for _, op := range ops {
		stale.Values[op.Key] = string(op.Value)
	}
	check(Offer(ctx, store, on, "a", 0, stale.encode()))
	var votes []timeline.Vote
	for _, step := range []struct{ voter, waitsFor string }{{"a", "b, c, e, f"}, {"b", "e, f"}, {"c", "e, f"}, {"e", ""}} {
		votes = append(votes, timeline.Vote{Node: step.voter, Timeline: on.Current, Offers: step.voter == "a"})
		_, err := Restore(ctx, store, on, nil, votes)
		if (err == nil) != (step.waitsFor == "") || err != nil && !strings.Contains(err.Error(), ": "+step.waitsFor+".") {
			t.Errorf("after the vote of %s: %v", step.voter, err)
		}
	}
}

// B214: a and b were replaced, and their copies still name them as savers. Their stamps show that there is a later one.
func TestBugARecoveryTakesAFormerSaversCopy(t *testing.T) {
	for stamp, waits := range map[int64]bool{40: false, 90: true} {
		ctx, store := t.Context(), memkv.New()
		on := proposeALoss(ctx, registry.New(store))
		stale := savedRecords{Format: savedFormat, Node: "a", At: point{0, 40}, Values: savedValues(first(store.List(ctx, keyspace.ClusterKey)))}
		stale.History = timeline.History{Current: on.Past[0].ID, State: timeline.Confirmed}
		ops := []kv.Op{
			keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume), registry.Volume{Stores: [registry.Copies]string{"a", "b", "c"}}),
			keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume+1), registry.Volume{Stores: [registry.Copies]string{"c", "d", "e"}}),
		}
		var votes []timeline.Vote
		for name := range strings.FieldsSeq("a b c d e") {
			ops = append(ops, keyspace.Put(keyspace.StoresPrefix+name, registry.Store{Name: name, Domain: name}))
			seen := timeline.Position{Timeline: on.Past[0].ID, Revision: 100, Stamp: stamp}
			votes = append(votes, timeline.Vote{Node: name, Timeline: on.Current, Seen: seen, Offers: name == "a"})
		}
		for _, op := range ops {
			stale.Values[op.Key] = string(op.Value)
		}
		check(Offer(ctx, store, on, "a", 0, stale.encode()))
		if _, err := Restore(ctx, store, on, nil, votes[:3]); waits != (err != nil) || waits && !strings.Contains(err.Error(), ": d, e.") {
			t.Errorf("with a stamp of %d: %v", stamp, err)
		}
		must(Restore(ctx, store, on, nil, votes))
	}
}

// B334: after they had offered revision 40, two nodes saved revision 57 from memory.
func TestBugASecondRecoveryUndoesTheFirst(t *testing.T) {
	ctx, store := t.Context(), memkv.New()
	on := proposeALoss(ctx, registry.New(store))
	var copies []savedRecords
	var votes []timeline.Vote
	for _, node := range []string{"a", "b"} {
		saved := savedRecords{Format: savedFormat, Node: node, At: point{0, 40}, Values: savedValues(first(store.List(ctx, keyspace.ClusterKey)))}
		saved.History = timeline.History{Current: on.Past[0].ID, State: timeline.Confirmed}
		check(Offer(ctx, store, on, node, 0, saved.encode()))
		saved.At.Revision = 57
		copies, votes = append(copies, saved), append(votes, timeline.Vote{Node: node, Offers: true})
	}
	must(store.Txn(ctx, nil, must(Restore(ctx, store, on, nil, votes))...))
	later := savedRecords{Node: "a", At: point{1, 30}, Values: savedValues(first(store.List(ctx, keyspace.Root)))}
	later.History = timeline.History{Current: on.Current, State: timeline.Confirmed}
	if chosen, _ := chooseCopy(timeline.Ended{}, append(copies, later), nil, nil); chosen.At != later.At {
		t.Errorf("the second recovery goes on from %+v", chosen.At)
	}
}

// B333: the node has seen more than these records hold.
func TestBugRecordsThatHaveGoneBackAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		store := memkv.New()
		must(store.Txn(ctx, nil, keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume), registry.Volume{Stores: [registry.Copies]string{"a", "b", "c"}})))
		saver := &Saver{Verify: func(context.Context) error { return errs.New(errs.Busy, "the records have gone back") }}
		saver.Run(ctx, store, 0, "a", slog.Default(), func([]byte) error {
			t.Error("the node has saved them over its copy")
			return nil
		})
	})
}

// B362: the folder has revision 41, and the other masters went on from 40.
func TestBugAChangeThatWasNeverCommittedVoidsTheCopies(t *testing.T) {
	for _, c := range []struct {
		stamp     int64
		overruled uint64
		taken     bool
	}{{40, 0, true}, {42, 0, false}, {40, 1, false}} {
		history := timeline.History{Current: 2, State: timeline.Confirmed, Past: []timeline.Ended{{ID: 1, Last: 40}}}
		history.Overruled.Generation = c.overruled
		votes := []timeline.Vote{{Node: "b", Seen: timeline.Position{Timeline: 1, Stamp: c.stamp}}}
		if _, taken := chooseCopy(timeline.Ended{ID: 1, Last: 41}, []savedRecords{{Node: "a", History: history}}, nil, votes); taken != c.taken {
			t.Errorf("%+v: the copy is taken: %t", c, taken)
		}
	}
}

// The same, but the others went on from 40 by a recovery with an accepted loss, in which a voter had some stamp.
func TestBugARecoveryThatLostNothingVoidsTheCopies(t *testing.T) {
	for stamp, want := range map[int64]bool{40: true, 41: false} {
		ctx, store := t.Context(), memkv.New()
		r := registry.New(store)
		on := proposeALoss(ctx, r)
		old := on.Past[0].ID
		saved := savedRecords{Format: savedFormat, Node: "a", At: point{0, 40}, Values: savedValues(first(store.List(ctx, keyspace.ClusterKey)))}
		saved.History = timeline.History{Current: old, State: timeline.Confirmed}
		check(Offer(ctx, store, on, "a", 0, saved.encode()))
		votes := []timeline.Vote{{Node: "a", Timeline: on.Current, Offers: true, Seen: timeline.Position{Timeline: old, Revision: 45, Stamp: stamp}}}
		next, _ := on.Tally(nil, votes, timeline.ObjectionWait)
		check(r.ReplaceHistory(ctx, on, next, must(Restore(ctx, store, on, nil, votes))...))

		later := savedRecords{Node: "a", At: point{1, 9}, History: must(r.Identity(ctx)).History, Values: savedValues(first(store.List(ctx, keyspace.Root)))}
		if _, taken := chooseCopy(timeline.Ended{ID: old, Last: 41}, []savedRecords{later}, nil, nil); taken != want {
			t.Errorf("after a voter had the stamp %d, the copy is taken: %t", stamp, taken)
		}
	}
}

// proposeALoss founds a cluster with one table, and begins its recovery.
func proposeALoss(ctx context.Context, r *registry.Registry) registry.Identity {
	check(r.Found(ctx, "CLUSTER"))
	founded := must(r.Identity(ctx))
	founded.State = timeline.Confirmed
	check(r.ReplaceHistory(ctx, founded, founded.History, keyspace.Put(keyspace.TablesPrefix+"dropped", 1), keyspace.Put(keyspace.LeaderKey, "kept")))
	check(r.Propose(ctx, timeline.AcceptedLoss))
	return must(r.Identity(ctx))
}

// failingStore fails every transaction after the first few.
type failingStore struct {
	kv.Store
	left int
}

func (f *failingStore) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	if f.left == 0 {
		return 0, context.Canceled
	}
	f.left--
	return f.Store.Txn(ctx, conditions, ops...)
}

func TestALargeRestoreCanBeStoppedAndRepeated(t *testing.T) {
	ctx, store := t.Context(), memkv.New()
	r := registry.New(store)
	on := proposeALoss(ctx, r)
	saved := savedRecords{Format: savedFormat, Node: "a", At: point{0, 4}, Values: savedValues(first(store.List(ctx, keyspace.ClusterKey)))}
	saved.History = timeline.History{Current: on.Past[0].ID, State: timeline.Confirmed}
	for i := range 1000 {
		noise := make([]byte, 1000)
		for j := range noise {
			noise[j] = 'a' + byte(testkit.Dice.IntN(26))
		}
		saved.Values[fmt.Sprint(keyspace.TablesPrefix, i)] = string(noise)
	}
	votes := []timeline.Vote{{Node: "a", Offers: true}, {Node: "damaged", Offers: true}}
	check(Offer(ctx, store, on, "a", 0, saved.encode()))
	check(Offer(ctx, store, on, "damaged", 0, saved.encode()[1:]))

	if _, err := Restore(ctx, &failingStore{store, 3}, on, nil, votes); err == nil {
		t.Fatal("it was done in three transactions")
	}
	check(r.ReplaceHistory(ctx, on, on.History, must(Restore(ctx, store, on, nil, votes))...))
	got := savedValues(first(store.List(ctx, keyspace.Root)))
	delete(got, keyspace.RestoredKey)
	delete(got, keyspace.AttemptKey)
	if !maps.Equal(got, saved.Values) {
		t.Errorf("the records have %d keys, which differ from the copy's %d", len(got), len(saved.Values))
	}
	if must(store.Get(ctx, keyspace.LeaderKey)).Revision == 0 || len(first(store.List(ctx, keyspace.OffersPrefix))) > 0 {
		t.Error("a leased key is gone, or the offers are left")
	}
}

func first(entries []kv.Entry, _ kv.Revision, err error) []kv.Entry { return must(entries, err) }

// dyingStore answers no List once it is dead.
type dyingStore struct {
	kv.Store
	dead atomic.Bool
}

func (d *dyingStore) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	if d.dead.Load() {
		return nil, 0, context.DeadlineExceeded
	}
	return d.Store.List(ctx, prefix)
}

func TestTheLastChangeIsSavedThoughTheMastersDieAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		store := &dyingStore{Store: memkv.New()}
		must(store.Txn(ctx, nil, keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume), registry.Volume{Stores: [registry.Copies]string{"a", "b", "c"}}), keyspace.Put(keyspace.TablesPrefix+"dropped", 1)))
		var saved sync.Map
		for _, node := range []string{"a", "d"} {
			go new(Saver).Run(ctx, store, 0, node, slog.Default(), func(encoded []byte) error {
				saved.Store(node, must(decodeSaved(encoded)))
				return nil
			})
		}
		time.Sleep(time.Second)
		must(store.Txn(ctx, nil, kv.Op{Key: keyspace.TablesPrefix + "dropped"}))
		synctest.Wait() // The node is resting after that save.
		last := must(store.Txn(ctx, nil, keyspace.Put(keyspace.TablesPrefix+"new", 2), keyspace.Put(keyspace.LeaderKey, "not saved")))
		store.dead.Store(true)
		time.Sleep(time.Second)

		got, _ := saved.Load("a")
		records, _ := got.(savedRecords)
		if want := savedValues(first(store.Store.List(ctx, keyspace.Root))); !maps.Equal(records.Values, want) || records.At.Revision != last {
			t.Errorf("it has saved %+v, and revision %d has %v", records, last, want)
		}
		if _, ok := saved.Load("d"); ok {
			t.Error("a node that is not in the volume has saved a copy")
		}
	})
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// B370: all three savers vote, and one has the stamp of a log's roll, which waits for no copy. The tokens go only if that may follow a revocation.
func TestBugARecoveryWithAllSaversRevokesTheTokens(t *testing.T) {
	for _, c := range []struct {
		gone         string
		tokensBefore int64
		kept         bool
	}{{"", 0, true}, {"d", 0, true}, {"d e", 41, true}, {"d e", 42, false}, {"d e", 0, false}} {
		gone := c.gone
		ctx, store := t.Context(), memkv.New()
		r := registry.New(store)
		on := proposeALoss(ctx, r)
		saved := savedRecords{Format: savedFormat, Node: "a", At: point{0, 40}, Values: savedValues(first(store.List(ctx, keyspace.ClusterKey)))}
		saved.History = timeline.History{Current: on.Past[0].ID, State: timeline.Confirmed}
		ops := []kv.Op{
			keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume), registry.Volume{Stores: [registry.Copies]string{"a", "b", "c"}}),
			keyspace.Put(keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume+1), registry.Volume{Stores: [registry.Copies]string{"c", "d", "e"}}),
			keyspace.Put(keyspace.TokensPrefix+"app", registry.Token{}),
		}
		var votes []timeline.Vote
		for name := range strings.FieldsSeq("a b c d e") {
			ops = append(ops, keyspace.Put(keyspace.StoresPrefix+name, registry.Store{Name: name, Domain: name}))
			vote := timeline.Vote{Node: name, Timeline: on.Current, Offers: name == "a", Excused: strings.Contains(gone, name)}
			if !vote.Excused {
				vote.Seen = timeline.Position{Timeline: on.Past[0].ID, Revision: 41, Stamp: 41, TokensBefore: c.tokensBefore}
			}
			votes = append(votes, vote)
		}
		for _, op := range ops {
			saved.Values[op.Key] = string(op.Value)
		}
		check(Offer(ctx, store, on, "a", 0, saved.encode()))
		check(r.ReplaceHistory(ctx, on, on.History, must(Restore(ctx, store, on, nil, votes))...))
		if kept := len(must(r.Tokens(ctx))) > 0; kept != c.kept {
			t.Errorf("in the case %+v, kept is %v", c, kept)
		}
	}
}
