package registry

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	golden = "testdata/keys.txt"
	ttl    = 5 * time.Second
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func lead(ctx context.Context, r *Registry, name string) (*Lease, *Term) {
	lease := must(r.NewLease(ctx, ttl))
	return lease, must(r.Campaign(ctx, lease, name, name+":1"))
}

func TestGoldenKeys(t *testing.T) {
	ctx, store := t.Context(), memkv.New()
	r := New(store)
	check(r.Found(ctx, "CLUSTER"))
	founded := must(r.Identity(ctx))
	founded.State = timeline.Confirmed
	check(r.ReplaceHistory(ctx, founded, founded.History))
	check(r.Propose(ctx, timeline.Recovery))
	recovered := must(r.Identity(ctx))
	recovered.History, _ = recovered.Tally([]timeline.Voter{{Name: "a"}}, []timeline.Vote{{Node: "a", Timeline: recovered.Current}}, 0)
	check(r.ReplaceHistory(ctx, recovered, recovered.History))
	check(r.PutVote(ctx, must(r.Identity(ctx)), timeline.Vote{Node: "a", Timeline: recovered.Current}))
	lease, term := lead(ctx, r, "master-1")
	server := must(r.Join(ctx, lease, "server-1", "server-1:1"))
	moved := clock.History{Steps: []clock.Step{{Kind: clock.Move, Run: 5, Heard: 4, Offset: 3}}, Leaps: []clock.Leap{{From: 1, To: 2, By: 3}}}
	must(term.PutTime(ctx, Watermark{}, clock.Record{Run: 1_800_000_000_000_000, Heard: 6, Term: 2, WaitUntil: 7, History: moved}, Time{
		Witnesses: map[string]int64{"a B": 2}, Servers: map[string][]ids.Incarnation{"a B": {1}}, Gap: true, Agreed: true,
	}, Paces{1: {Boot: "a B", Lead: 2}}))
	check(term.ClaimTurn(ctx))
	check(r.PutStore(ctx, lease, Store{Name: "a", Domain: "rack-1", Addr: "a:1", Disk: "D", Run: 3, IntactSince: 2, Replaced: []KnownDisk{{Disk: "C", IntactSince: 1, Count: 7}}, Condition: Condition{Fill: 40}}))
	check(term.SetDraining(ctx, "d", true))
	check(term.PutSettings(ctx, wire.Settings{Automatic: true, TabletBytes: 1, MergeAfter: 2, CompactionBytesPerS: 3, Pushback: true}))
	must(term.ChangeInstances(ctx, wire.InstancesChange{Add: []string{"fleet"}}))
	check(r.PutCount(ctx, "a", 12))
	check(term.AddVolumes(ctx, []Volume{{ID: 1, Stores: [Copies]string{"a", "b", "c"}, Former: Names{"d"}}}))
	rule := schema.Rule{Union: []schema.Rule{{MaxVersions: 2}, {MaxAge: time.Hour}}}
	table := must(term.PutTable(ctx, Table{Stage: Ready, Table: schema.Table{ID: 9, Name: "t", Version: 1, Families: schema.Families{{Name: "f", Born: 1, Rule: rule}}}}))
	must(term.CloseTable(ctx, table, []string{"f"}))
	backup := &schema.Backup{Name: "b", Table: "t", CopyOf: "a", Started: 1, Ended: 2, Horizon: 3, Expires: 4, Bytes: 5, Tablets: 6}
	sums := schema.Families{{Name: "s", Born: 1, Aggregate: schema.Sum}}
	must(term.PutTable(ctx, Table{Stage: Kept, Table: schema.Table{ID: 10, Name: schema.BackupTable("b"), Version: 1, Families: sums, Backup: backup}}))
	owned := &schema.Backup{Name: "c", Instance: "projects/p/instances/a", TableInstance: "projects/p/instances/b", CopyOfInstance: "projects/p/instances/c"}
	must(term.PutTable(ctx, Table{Stage: Ready, Table: schema.Table{ID: 11, Name: "u", Version: 1, Instance: "projects/p/instances/d", Backup: owned}}))
	token := access.Token{Name: "ingest", Created: time.Unix(1_800_000_000, 0).UTC()}
	token.Grants = access.Grants{Read: []string{"t"}, Write: []string{"*"}, Admin: []string{"u"}, Monitor: true}
	check(term.AddToken(ctx, Token{token, access.HashOf("secret")}))
	owner := wire.Owner{Incarnation: server.Incarnation, Name: server.Name, Addr: server.Addr}
	must(r.PutRoots(ctx, []Root{{Location: wire.Location{Table: ids.Catalog, Range: keys.Range{Start: []byte("k")}, Epoch: 2, Owner: owner}, Stored: []byte{1}}}))
	segment := Segment{File: ids.File{Volume: 1, Writer: server.Incarnation, Seq: 7}, Holders: [Copies]Holder{{"a", "D", 3}}, First: 1}
	check(must(r.PrepareRoll(ctx, ids.Log{Writer: server.Incarnation})).Commit(ctx, nil, segment))
	must(r.AddProgress(ctx, segment, Progress{Synced: [Copies]int64{48}, CutShort: [Copies]bool{true}}))
	check(term.PutTail(ctx, Tail{Node: "a", Disk: "D", File: segment.File, Last: 2, Bytes: 48, Records: 3, Acknowledged: true}))
	check(term.ChangeEvents(ctx, []event.Event{{
		Time: 1_800_000_000_000_000, Node: "server-1", Kind: "split", What: "split a tablet", Why: "it was big", Facts: "pieces 2", Table: "t", Keys: []string{"a", ""},
	}}, nil))

	check(r.ProposeBucket(ctx, "s3://name/prefix"))
	check(r.ProposeBucket(ctx, "s3://too/late"))
	must(r.NextMark(ctx, Mark{}))
	earlier := must(term.BeginErasure(ctx, Erasure{Table: 9}))
	must(term.BeginErasure(ctx, Erasure{Table: 9}))
	check(term.EndErasure(ctx, earlier)) // The later one stays.
	must(term.BeginErasure(ctx, Erasure{Table: 9, Partial: true}))
	must(term.PutTable(ctx, Table{Stage: Ready, BeganEmpty: true, Table: schema.Table{ID: 12, Name: "v", Version: 1}}))
	check(term.PutDrop(ctx, &Drop{Name: "t", Drop: wire.Drop{
		Table: 9, ID: 20, Ticket: 21, Token: "the admin", Host: "h", Rows: wire.PackRows(keys.Set{keys.Prefix([]byte("a"))}), Began: 1, Ended: 2, Complete: true, Erased: 3,
	}}))
	check(term.PutDrop(ctx, &Drop{Name: "t", Issued: 22, Drop: wire.Drop{Table: 9, Forgotten: 4, Rows: wire.PackRows(keys.Set{{}}), Began: 1, Ended: 2}}))

	entries, _, err := store.List(ctx, "")
	check(err)
	got := ""
	for _, e := range entries {
		got += fmt.Sprintf("%s %s\n", e.Key, e.Value)
	}
	got = regexp.MustCompile(`"(ID|Token)":"\w+"`).ReplaceAllString(got, `"$1":"RANDOM"`)
	got = regexp.MustCompile(`"(ID|Current|Timeline)":\d{9,}`).ReplaceAllString(got, `"$1":1234567890`)
	got = regexp.MustCompile(`confirmed/\w+`).ReplaceAllString(got, "confirmed/00000000499602d2")
	if want := string(testkit.Golden(t, golden, []byte(got))); got != want {
		t.Errorf("the registry holds\n%s\nand not\n%s", got, want)
	}
}

func TestOfTwoCopiesOfAClusterOnlyOneGoesOnMarking(t *testing.T) {
	ctx, one, other := t.Context(), New(memkv.New()), New(memkv.New())
	first := must(one.NextMark(ctx, Mark{}))
	must(other.NextMark(ctx, Mark{})) // At the same moment, but the first one's lands last.
	second := must(one.NextMark(ctx, first))
	for _, found := range []Mark{first, second} {
		if _, err := other.NextMark(ctx, found); !errs.Is(err, errs.Precondition) {
			t.Errorf("the copy finds %v, and is told: %v", found, err)
		}
	}
	for _, found := range []Mark{second, first, {}} { // A mark may be lost, land late or be deleted.
		must(one.NextMark(ctx, found))
	}
}

func FuzzValues(f *testing.F) {
	for line := range strings.Lines(string(must(os.ReadFile(golden)))) {
		key, value, _ := strings.Cut(line, " ")
		f.Add(key, []byte(value))
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		ctx, store := t.Context(), memkv.New()
		must(store.Txn(ctx, nil, kv.Op{Key: key, Value: value}))
		must(store.Txn(ctx, []kv.Unchanged{{Key: keyspace.ClusterKey}}, put(keyspace.ClusterKey, cluster{ID: "x", Format: Latest})))
		r := New(store)
		for _, err := range []error{
			second(r.Events(ctx)), second(r.ClusterID(ctx)), func() error { _, _, err := r.Time(ctx); return err }(), second(r.Roots(ctx)), second(r.Tables(ctx)), second(r.Servers(ctx)),
			second(r.Identity(ctx)), second(r.Instances(ctx)), second(r.Drops(ctx)),
			second(r.Incarnations(ctx)), second(r.AllSegments(ctx)), second(r.MirrorLeader(ctx)), second(r.MirrorStores(ctx)),
			second(r.MirrorRunningStores(ctx)), second(r.MirrorVolumes(ctx)), second(r.Tokens(ctx)), second(r.Bucket(ctx)), second(r.Settings(ctx)),
		} {
			if err != nil && !errs.Is(err, errs.Corrupt) && !errs.Is(err, errs.Precondition) {
				t.Fatal(err)
			}
		}
	})
}

func TestAnotherFormatIsRefused(t *testing.T) {
	store := memkv.New()
	must(store.Txn(t.Context(), nil, put(keyspace.ClusterKey, cluster{ID: "x", Format: Latest + 1})))
	if _, err := New(store).ClusterID(t.Context()); !errs.Is(err, errs.Precondition) {
		t.Errorf("got %v", err)
	}
}

func TestOneMasterLeadsAndADeposedOneChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), New(memkv.New())
		lease, old := lead(ctx, r, "a")
		next := make(chan *Term, 1)
		go func() { _, term := lead(ctx, r, "b"); next <- term }()
		if time.Sleep(10 * ttl); len(next) > 0 {
			t.Fatal("two masters lead")
		}
		check(putRun(ctx, old, 10))
		lease.Release()
		term := <-next
		for _, err := range []error{putRun(ctx, old, 20), second(old.PutTable(ctx, Table{})), old.AddVolumes(ctx, []Volume{{ID: 1}})} {
			if !errs.Is(err, errs.Precondition) {
				t.Errorf("the deposed master got %v", err)
			}
		}
		if must(term.Watermark(ctx)).Run != 10 {
			t.Error("the horizon moved")
		}
		began := time.Now()
		if lead(ctx, r, "b"); time.Since(began) >= ttl {
			t.Error("a master that restarted waited for its own old lease")
		}
	})
}

// lateTxn fails the next transaction, and keeps it to be applied later.
type lateTxn struct {
	kv.Store
	armed bool
	land  func()
}

func (s *lateTxn) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	if !s.armed || len(ops) == 0 {
		return s.Store.Txn(ctx, conditions, ops...)
	}
	s.armed = false
	s.land = func() { _, _ = s.Store.Txn(ctx, conditions, ops...) }
	return 0, context.DeadlineExceeded
}

// Servers follow the latest publication, even if it is lower.
func TestALatePublicationDoesNotSetTheWatermarkBack(t *testing.T) {
	ctx, store := t.Context(), &lateTxn{Store: memkv.New()}
	lease, term := lead(ctx, New(store), "a")
	defer lease.Release()
	store.armed = true
	_ = putRun(ctx, term, 5)
	check(putRun(ctx, term, 10))
	store.land()
	if got := must(term.Watermark(ctx)).Run; got != 10 {
		t.Errorf("the watermark is %d", got)
	}
}

// slowRenewals answers a renewal late, or not at all.
type slowRenewals struct {
	kv.Store
	until time.Time
}

func (s slowRenewals) Renew(ctx context.Context, lease kv.Lease) error {
	if time.Now().After(s.until) {
		return errors.New("no answer")
	}
	defer time.Sleep(ttl / 10)
	return s.Store.Renew(ctx, lease)
}

func TestAHolderStopsNoLaterThanItsLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, until := t.Context(), time.Now().Add(3*ttl)
		r := New(slowRenewals{memkv.New(), until})
		lease := must(r.NewLease(ctx, ttl))
		must(r.Join(ctx, lease, "s", "s:1"))
		for servers := must(r.MirrorServers(ctx)); len(servers.All()) > 0; synctest.Wait() {
			if !lease.Held() && time.Now().Before(until) {
				t.Fatal("a lease that is being renewed is not held")
			}
			time.Sleep(7 * time.Millisecond)
		}
		if lease.Held() {
			t.Error("the lease is gone, and its holder thinks that it holds")
		}
	})
}

// delayed is late with every renewal and read, and drops one whose caller has left by then.
type delayed struct {
	kv.Store
	by time.Duration
}

func (s delayed) Renew(ctx context.Context, lease kv.Lease) error {
	if err := backoff.Sleep(ctx, s.by); err != nil {
		return err
	}
	return s.Store.Renew(ctx, lease)
}

func (s delayed) Get(ctx context.Context, key string) (kv.Entry, error) {
	if err := backoff.Sleep(ctx, s.by); err != nil {
		return kv.Entry{}, err
	}
	return s.Store.Get(ctx, key)
}

// B468 and B1085.
func TestASlowLinkEndsALeaseAndTheHoldersOwnPausesDoNot(t *testing.T) {
	for name, c := range map[string]struct {
		delay, pause time.Duration // No timer of the holder is shorter than the pause.
		lasts        bool
	}{
		"a link that is just quick enough": {delay: ttl * 19 / 100, lasts: true},
		"a link that is just too slow":     {delay: ttl * 21 / 100},
		"a much slower link":               {delay: ttl / 2},
		"pauses":                           {delay: ttl * 3 / 10, pause: ttl * 3 / 10, lasts: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, store := t.Context(), memkv.New()
			lease := must(New(delayed{store, c.delay}).newLease(ctx, ttl, func(d time.Duration) <-chan time.Time { return time.After(max(d, c.pause)) }))
			must(New(store).Join(ctx, lease, "s", "s:1"))
			servers := must(New(store).MirrorServers(ctx))
			time.Sleep(ttl)
			for range 30 {
				if time.Sleep(ttl / 10); lease.Held() != c.lasts {
					t.Fatalf("with %s, the lease is held: %v", name, lease.Held())
				}
			}
			if member := len(servers.All()) > 0; member != c.lasts {
				t.Errorf("with %s, the server is still a member: %v", name, member)
			}
		})
	}
}

func TestAFateOnlyAdvances(t *testing.T) {
	ctx, r := t.Context(), New(memkv.New())
	id := must(r.Join(ctx, must(r.NewLease(ctx, ttl)), "s", "s:1")).Incarnation
	fates := []Fate{Alive, Dead, Sealed, Forgotten}
	for i := 1; i < len(fates); i++ {
		for late := i; late > 0; late-- {
			check(r.Advance(ctx, id, fates[late-1], fates[late]))
		}
		_, err := r.PrepareRoll(ctx, ids.Log{Writer: id})
		if fate := must(r.Fate(ctx, id)); fate != fates[i] || !errs.Is(err, errs.Fenced) {
			t.Errorf("the fate is %q and a roll gave %v; want %q", fate, err, fates[i])
		}
	}
}

// B44. A copy of a folder waits for a node that is overdue, so a person must be able to end that, and the timer must not undo it.
func TestAStoreIsOverdueUntilItIsForgottenOrReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), New(memkv.New())
		leading, term := lead(ctx, r, "m")
		defer leading.Release()
		run := func() error {
			lease := must(r.NewLease(ctx, ttl))
			defer lease.Release()
			return r.PutStore(ctx, lease, Store{Name: "a"})
		}
		timer := func() error { return term.DeclareLost(ctx, "a", true) }
		person := func() error { return term.DeclareLost(ctx, "a", false) }
		for i, step := range []struct {
			do            func() error
			lost, overdue bool
		}{
			{run, false, false}, {timer, true, true}, {run, false, false}, {timer, true, true},
			{person, true, false}, {timer, true, false}, {run, false, false}, {person, true, false},
		} {
			check(step.do())
			if s := must(r.Store(ctx, "a")); s.Lost != step.lost || s.Overdue != step.overdue {
				t.Errorf("after step %d, lost is %t and overdue is %t", i, s.Lost, s.Overdue)
			}
		}
	})
}

func TestClientsSeeOnlyTablesThatAreReady(t *testing.T) {
	ctx, r := t.Context(), New(memkv.New())
	_, term := lead(ctx, r, "a")
	for _, stage := range []Stage{Creating, Ready, Dropping} {
		must(term.PutTable(ctx, Table{Table: schema.Table{Name: string(stage)}, Stage: stage}))
		_, err := r.ReadyTable(ctx, string(stage))
		if errs.Is(err, errs.NotFound) != (stage == Creating) || errs.Is(err, errs.Busy) != (stage == Dropping) || (err == nil) != (stage == Ready) {
			t.Errorf("a table that is %s gave %v", stage, err)
		}
	}
	failing, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := r.ReadyTable(failing, "absent"); !errs.KindOf(err).Retryable() {
		t.Errorf("a failed look-up gave %v", err)
	}
}

func TestADropThatHasBeenGivenUpCannotBeCommitted(t *testing.T) {
	ctx, r := t.Context(), New(memkv.New())
	_, term := lead(ctx, r, "a")
	table := must(term.PutTable(ctx, Table{Table: schema.Table{ID: 1, Name: "t"}, Stage: Ready}))
	late := must(term.CloseTable(ctx, table, nil))
	check(term.ReopenTable(ctx, "t"))
	if len(must(r.ClosedTables(ctx, nil))) > 0 {
		t.Error("the table is still closed")
	}
	next := must(term.CloseTable(ctx, table, nil))
	late.Stage, next.Stage = Dropping, Dropping
	if second(term.PutTable(ctx, late)) == nil {
		t.Error("the drop was committed")
	}
	closed := must(r.ClosedTables(ctx, nil))
	must(term.PutTable(ctx, next))
	if !must(r.ClosedTables(ctx, closed))[1].Takes(new(schema.Family)) || len(must(r.Closings(ctx))) > 0 {
		t.Error("the commit should replace the closing")
	}
}

func TestStaleRecordsAreNotWrittenBack(t *testing.T) {
	ctx, r := t.Context(), New(memkv.New())
	_, term := lead(ctx, r, "a")
	must(term.PutTable(ctx, Table{Table: schema.Table{Name: "t"}}))
	table := must(r.Table(ctx, "t"))
	must(term.PutTable(ctx, table))
	if second(term.PutTable(ctx, table)) == nil || term.DeleteTable(ctx, table) == nil {
		t.Error("a stale table was written")
	}
	fresh := []Root{{Stored: []byte("row")}}
	must(r.PutRoots(ctx, fresh))
	roots := must(r.Roots(ctx))
	if must(r.PutRoots(ctx, fresh)) || !must(r.PutRoots(ctx, roots)) || must(r.PutRoots(ctx, roots)) {
		t.Error("a root was not written just once")
	}
	current := must(r.Roots(ctx))
	roots[0].Stored, current[0].Stored = nil, nil
	if must(r.PutRoots(ctx, roots)) || !must(r.PutRoots(ctx, current)) || len(must(r.Roots(ctx))) > 0 {
		t.Error("a root was not deleted just when it was unchanged")
	}
}

func second(_ any, err error) error { return err }

func putRun(ctx context.Context, term *Term, run int64) error {
	_, err := term.PutTime(ctx, must(term.Watermark(ctx)), clock.Record{Run: run}, Time{}, nil)
	return err
}

func TestTheTimeOfEarlierVersionsBecomesARunCount(t *testing.T) {
	const witnessed = `"Proven":50,"At":{"Boot":"a B","Elapsed":2000},"Agreed":true`
	leaps := []clock.Leap{{From: 1, To: 2, By: 3}}
	for name, c := range map[string]struct {
		horizon, time string
		leaps         []clock.Leap
		want          Time
	}{
		"version 1":        {"50", "", nil, Time{}},
		"with a leader":    {"50", `{` + witnessed + `}`, nil, Time{Agreed: true, Witnesses: map[string]int64{"a B": 48}}},
		"with witnesses":   {"50", `{` + witnessed + `,"Witnesses":{"b C":7}}`, nil, Time{Agreed: true, Witnesses: map[string]int64{"b C": 7}}},
		"after an outage":  {"50", `{` + witnessed + `,"Witnesses":{"b C":7},"Gap":true}`, nil, Time{Agreed: true, Gap: true}},
		"in a leap":        {"50", `{` + witnessed + `,"Suspicion":{"From":9,"Ahead":"b"}}`, nil, Time{Agreed: true}},
		"with a past leap": {`{"Micros":50,"Leaps":[{"From":1,"To":2,"By":3}]}`, "", leaps, Time{}},
	} {
		ctx, store := t.Context(), memkv.New()
		must(store.Txn(ctx, nil, kv.Op{Key: keyspace.HorizonKey, Value: []byte(c.horizon)}))
		if c.time != "" {
			must(store.Txn(ctx, nil, kv.Op{Key: keyspace.TimeKey, Value: []byte(c.time)}))
		}
		r := New(store)
		if got, found, err := r.Time(ctx); err != nil || found != (c.time != "") || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: the time is %+v, %v, %v", name, got, found, err)
		}
		for _, steps := range [][]clock.Step{nil, {{Kind: clock.Move}}, {{Kind: clock.Move}}} { // The leaps outlast every publication.
			w := must(r.Watermark(ctx))
			if w.Run != 50 || w.Heard != 50 || !slices.Equal(w.Leaps, c.leaps) {
				t.Errorf("%s: the watermark is %+v", name, w)
			}
			next := w.Record
			next.Steps = steps
			must(r.AdvanceWatermark(ctx, w, next))
		}
	}
}
