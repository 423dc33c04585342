package continuity

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// A member checks a call's requirement before it runs the call. So a master's write can land just after its timeline has ended.
func TestAMasterDoesNotObjectForItsOwnWriteAfterAProposal(t *testing.T) {
	ctx, store := context.Background(), memkv.New()
	others := registry.New(store)
	testkit.Check(t, others.Found(ctx, "CLUSTER"))
	founding, err := others.Identity(ctx)
	testkit.Check(t, err)
	confirmed := founding.History
	confirmed.State = timeline.Confirmed
	testkit.Check(t, others.ReplaceHistory(ctx, founding, confirmed))

	master := NewFollower(store, FollowerConfig{
		Name: "master", Log: slog.Default(), Tallies: true,
		Entered: func(timeline.ID) {}, Remember: func(string, timeline.Position) error { return nil },
	})
	check := func() { master.last.Store(new(master.check(ctx, *master.last.Load()))) }
	check()
	testkit.Check(t, master.Waiting())

	testkit.Check(t, others.Propose(ctx, timeline.Restart))
	_, err = followingStore{master}.Txn(ctx, nil, keyspace.Put(keyspace.DeletesHeldKey, "a late write"))
	testkit.Check(t, err)
	check()
	now, err := others.Identity(ctx)
	testkit.Check(t, err)
	if now.State == timeline.Refused {
		t.Errorf("the new timeline was refused: %s", now.Objection)
	}
}

// B44. A master that was only frozen answers in the old timeline as soon as a restored one gives it a quorum, and before that one's proposal.
func TestBugACopyThatGlimpsesTheOldTimelineVotesAsAnOriginal(t *testing.T) {
	for name, c := range map[string]struct {
		followsFor       time.Duration
		confirms, copied bool
	}{
		"a glimpse":          {followsFor: time.Second, copied: true},
		"a long time":        {followsFor: time.Minute},
		"a vote that passed": {confirms: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, store := context.Background(), memkv.New()
			masters := recordsIn(store)
			confirm := func() {
				proposed, err := masters.Identity(ctx)
				testkit.Check(t, err)
				confirmed := proposed.History
				confirmed.State = timeline.Confirmed
				testkit.Check(t, masters.ReplaceHistory(ctx, proposed, confirmed))
			}
			testkit.Check(t, masters.Found(ctx, "CLUSTER"))
			confirm()
			recordStores(t, masters, "store", "b", "c")

			caughtUp := false
			node := NewFollower(store, FollowerConfig{
				Name: "store", Log: slog.Default(), Votes: true, Cluster: "CLUSTER", Copied: true, CaughtUp: func() { caughtUp = true },
				Entered: func(timeline.ID) {}, Remember: func(string, timeline.Position) error { return nil },
			})
			check := func() { node.last.Store(new(node.check(ctx, *node.last.Load()))) }
			if c.confirms {
				testkit.Check(t, masters.Propose(ctx, timeline.Restart))
				check()
				confirm()
			}
			check()
			time.Sleep(c.followsFor)
			check()
			testkit.Check(t, node.Waiting())

			testkit.Check(t, masters.Propose(ctx, timeline.Restart))
			check()
			_, votes, err := masters.votes(ctx)
			if testkit.Check(t, err); len(votes) != 1 || votes[0].Copied != c.copied || caughtUp == c.copied {
				t.Errorf("after %s the votes are %+v, and caught up is %t", name, votes, caughtUp)
			}
		})
	}
}

// B196. A node checks once a second, so it has often missed the last publication of the time when etcd stops.
func TestANodeThatRanOnIsInTouchHoweverLongEtcdWasAway(t *testing.T) {
	for name, c := range map[string]struct {
		joinsFirst bool
		missed     time.Duration
		inTouch    bool
	}{
		"it missed a second":              {missed: time.Second, inTouch: true},
		"it joined before the first time": {joinsFirst: true, missed: time.Second, inTouch: true},
		"it missed a lease":               {missed: inTouchFor},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, store := t.Context(), memkv.New()
			masters := recordsIn(store)
			publish := func(run time.Duration) {
				old, err := masters.Watermark(ctx)
				testkit.Check(t, err)
				_, err = masters.AdvanceWatermark(ctx, old, clock.Record{Run: run.Microseconds()})
				testkit.Check(t, err)
			}
			testkit.Check(t, masters.Found(ctx, "CLUSTER"))
			founding, err := masters.Identity(ctx)
			testkit.Check(t, err)
			confirmed := founding.History
			confirmed.State = timeline.Confirmed
			testkit.Check(t, masters.ReplaceHistory(ctx, founding, confirmed))
			if !c.joinsFirst {
				publish(time.Hour)
			}

			node := NewFollower(store, FollowerConfig{
				Name: "store", Log: slog.Default(), Votes: true,
				Entered: func(timeline.ID) {}, Remember: func(string, timeline.Position) error { return nil },
			})
			reachable, cutOff := context.WithCancel(ctx)
			go func() { _ = node.Run(reachable) }()
			time.Sleep(checkEvery / 10)
			if c.joinsFirst {
				publish(time.Hour)
			}
			time.Sleep(checkEvery / 10)
			cutOff()
			synctest.Wait()
			publish(time.Hour + c.missed)
			time.Sleep(time.Minute)

			testkit.Check(t, masters.Propose(ctx, timeline.Restart))
			node.check(ctx, *node.last.Load())
			_, votes, err := masters.votes(ctx)
			if testkit.Check(t, err); len(votes) != 1 || votes[0].InTouch != c.inTouch {
				t.Errorf("%s, and the votes are %+v", name, votes)
			}
		})
	}
}

// recordStores records a volume on three storage nodes that run, each in a failure domain of its name.
func recordStores(t *testing.T, masters records, a, b, c string) {
	names := [registry.Copies]string{a, b, c}
	ops := []kv.Op{keyspace.Put(keyspace.VolumesPrefix+"1", registry.Volume{ID: 1, Stores: names})}
	for _, name := range names {
		s := registry.Store{Name: name, Domain: name}
		ops = append(ops, keyspace.Put(keyspace.StoresPrefix+name, s), keyspace.Put(keyspace.RunningPrefix+name, s))
	}
	_, err := masters.kv.Txn(t.Context(), nil, ops...)
	testkit.Check(t, err)
}

// followOnACopy has a storage node start on a copy of its folder, and find the records that were restored with it still confirmed.
func followOnACopy(t *testing.T) (masters records, node *Follower, check func()) {
	ctx, store := context.Background(), memkv.New()
	masters = recordsIn(store)
	testkit.Check(t, masters.Found(ctx, "CLUSTER"))
	founding, err := masters.Identity(ctx)
	testkit.Check(t, err)
	confirmed := founding.History
	confirmed.State = timeline.Confirmed
	testkit.Check(t, masters.ReplaceHistory(ctx, founding, confirmed))

	node = NewFollower(store, FollowerConfig{
		Name: "copy", Log: slog.Default(), Votes: true, Cluster: "CLUSTER", Copied: true, CaughtUp: func() {},
		Seen:    timeline.Position{Generation: confirmed.Generation, Timeline: confirmed.Current},
		Entered: func(timeline.ID) {}, Remember: func(string, timeline.Position) error { return nil },
	})
	check = func() { node.last.Store(new(node.check(ctx, *node.last.Load()))) }
	check()
	testkit.Check(t, node.Waiting())
	return masters, node, check
}

// B44. No master has proposed a new timeline yet, and the node may have forgotten any amount of the old one.
func TestBugACopyVouchesForTheOldTimelineUntilAProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node, _ := followOnACopy(t)
		reg, err := node.Await(t.Context())
		testkit.Check(t, err)
		if reg.Vouch(uint64(node.Seen.Timeline)) == nil {
			t.Error("a node that has just started on a copy of its folder vouches for records that no vote has checked")
		}
	})
}

// B44. An outside etcd needs no master to answer. The first starts a minute later, and the domain that knows better is off.
func TestBugACopyCountsInFullBesideARestoredOutsideEtcd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		masters, _, check := followOnACopy(t)
		time.Sleep(time.Minute)
		check()
		testkit.Check(t, masters.Propose(t.Context(), timeline.Restart))
		check()
		proposed, err := masters.Identity(t.Context())
		testkit.Check(t, err)
		_, votes, err := masters.votes(t.Context())
		testkit.Check(t, err)
		votes = append(votes, timeline.Vote{Node: "was down", Timeline: proposed.Current})
		voters := []timeline.Voter{{Name: "was down", Domain: "1"}, {Name: "copy", Domain: "2"}, {Name: "off", Domain: "3"}}
		if next, _ := proposed.Tally(voters, votes, time.Minute); next.State == timeline.Confirmed {
			t.Errorf("the old records were confirmed without the third domain, by the votes %+v", votes)
		}
	})
}

// B44. The domain that is off may know better, until it runs or is declared lost.
func TestACopyIsInDoubtUntilEveryDomainRunsOrIsLost(t *testing.T) {
	for name, end := range map[string]kv.Op{
		"runs":    keyspace.Put(keyspace.RunningPrefix+"off", registry.Store{Name: "off", Domain: "off"}),
		"is lost": keyspace.Put(keyspace.StoresPrefix+"off", registry.Store{Name: "off", Domain: "off", Lost: true}),
	} {
		synctest.Test(t, func(t *testing.T) {
			masters, node, check := followOnACopy(t)
			inDoubtAfter := func(wait time.Duration, ops ...kv.Op) bool {
				_, err := masters.kv.Txn(t.Context(), nil, ops...)
				testkit.Check(t, err)
				time.Sleep(wait)
				check()
				testkit.Check(t, node.Waiting())
				reg, err := node.Await(t.Context())
				testkit.Check(t, err)
				return reg.Vouch(uint64(node.Seen.Timeline)) != nil
			}
			recordStores(t, masters, "was down", "copy", "off")
			if !inDoubtAfter(time.Second) {
				t.Error("the doubt has ended by leases that were restored")
			}
			time.Sleep(time.Minute)
			unanswered := *node.last.Load()
			unanswered.err = context.DeadlineExceeded
			node.last.Store(&unanswered)
			if !inDoubtAfter(0) {
				t.Error("the doubt has ended by leases that could not run out while etcd was away")
			}
			if !inDoubtAfter(time.Hour, kv.Op{Key: keyspace.RunningPrefix + "off"}) {
				t.Error("the doubt has ended while a domain is off")
			}
			if inDoubtAfter(time.Second, end) {
				t.Errorf("the doubt goes on although the last domain %s", name)
			}
		})
	}
}

// B44. A server that was frozen, and has been fenced since the copy was made, would take the copy's word that it has not.
func TestBugACopyAnswersAServerOfTheOldTimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		masters, node, check := followOnACopy(t)
		reg, err := node.Await(t.Context())
		testkit.Check(t, err)
		if reg.CheckCaller(t.Context(), uint64(node.Seen.Timeline), "store.ping") == nil {
			t.Error("a node that has just started on a copy of its folder answers in a timeline that no vote has checked")
		}
		recordStores(t, masters, "a", "copy", "c")
		time.Sleep(copyDoubt)
		check()
		testkit.Check(t, reg.CheckCaller(t.Context(), uint64(node.Seen.Timeline), "store.ping"))
	})
}

// B44. A master with old records declares the domain that knows better lost, as time passes. That shows nothing, with a vote or without.
func TestBugAnOverdueDomainEndsTheDoubtOfACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		masters, node, check := followOnACopy(t)
		recordStores(t, masters, "was down", "copy", "off")
		off := registry.Store{Name: "off", Domain: "off", Lost: true, Overdue: true}
		_, err := masters.kv.Txn(t.Context(), nil, keyspace.Put(keyspace.StoresPrefix+"off", off), kv.Op{Key: keyspace.RunningPrefix + "off"})
		testkit.Check(t, err)
		time.Sleep(time.Hour)
		if check(); !node.last.Load().copied {
			t.Error("the doubt has ended by time alone")
		}

		voters, _, err := masters.votes(t.Context())
		testkit.Check(t, err)
		proposed := timeline.History{}.Propose(1, timeline.Restart, 0)
		confirms := func(more ...timeline.Vote) bool {
			next, _ := proposed.Tally(voters, append(more, timeline.Vote{Node: "was down", Timeline: 1}), time.Minute)
			return next.State == timeline.Confirmed
		}
		copied := timeline.Vote{Node: "copy", Timeline: 1, Copied: true}
		if confirms(copied) {
			t.Error("a copy's vote counts without the domain that is overdue")
		}
		if !confirms(copied, timeline.Vote{Node: "off", Timeline: 1, Excused: true}) || !confirms(timeline.Vote{Node: "copy", Timeline: 1}) {
			t.Error("the vote waits although a person has given up the domain, or no folder is a copy")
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

// B44.
func TestAFolderThatIsBehindDoesNotEndTheDoubtOfACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		masters, node, check := followOnACopy(t)
		recordStores(t, masters, "was down", "copy", "empty")
		for _, behind := range []bool{true, false} {
			_, err := masters.kv.Txn(t.Context(), nil, keyspace.Put(keyspace.StoresPrefix+"empty", registry.Store{Name: "empty", Domain: "empty", Left: "own", Behind: behind}))
			testkit.Check(t, err)
			time.Sleep(time.Hour)
			if check(); node.last.Load().copied != behind {
				t.Errorf("beside a folder that is behind (%t), the doubt is the opposite", behind)
			}
		}
	})
}

// B457. The node has seen revisions that the records lack, and comes after the vote.
func TestBugAStorageNodeThatMissesARecoverysVoteStaysOut(t *testing.T) {
	for name, c := range map[string]struct {
		cause      timeline.Cause
		laterStamp int64
		joins      bool
	}{
		"only the time went on": {cause: timeline.Recovery, joins: true},
		"a stamp is lost":       {cause: timeline.Recovery, laterStamp: 1},
		"nobody has recovered":  {cause: timeline.Restart},
	} {
		ctx, store := t.Context(), memkv.New()
		masters := recordsIn(store)
		confirm := func() {
			proposed := must(masters.Identity(ctx))
			confirmed, _ := proposed.Tally(nil, []timeline.Vote{{Node: "other", Timeline: proposed.Current}}, time.Minute)
			check(masters.ReplaceHistory(ctx, proposed, confirmed))
		}
		check(masters.Found(ctx, "CLUSTER"))
		confirm()
		stamp := int64(must(store.Txn(ctx, nil, keyspace.Put(keyspace.StampKey, registry.StampRecord{}))))
		seen := timeline.Position{Timeline: must(masters.Identity(ctx)).Current, Revision: stamp + 50, Tick: stamp + 50, Stamp: stamp + c.laterStamp}
		check(masters.Propose(ctx, c.cause))
		confirm()
		node := NewFollower(store, FollowerConfig{
			Name: "store", Log: slog.Default(), Votes: true, Cluster: "CLUSTER", Seen: seen,
			Entered: func(timeline.ID) {}, Remember: func(string, timeline.Position) error { return nil },
		})
		if err := node.check(ctx, *node.last.Load()).err; (err == nil) != c.joins {
			t.Errorf("%s, and the node says: %v", name, err)
		}
	}
}
