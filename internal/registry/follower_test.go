package registry

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/kv/memkv"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/testkit"
)

// A member checks a call's requirement before it runs the call. So a master's write can land just after its timeline has ended.
func TestAMasterDoesNotObjectForItsOwnWriteAfterAProposal(t *testing.T) {
	ctx, store := context.Background(), memkv.New()
	others := New(store)
	testkit.Check(t, others.Found(ctx, "CLUSTER"))
	founding, err := others.Identity(ctx)
	testkit.Check(t, err)
	confirmed := founding.History
	confirmed.State = timeline.Confirmed
	testkit.Check(t, others.replaceHistory(ctx, founding, confirmed))

	master := NewFollower(store, FollowerConfig{
		Name: "master", Log: slog.Default(), Tallies: true,
		Entered: func(timeline.ID) {}, Remember: func(string, timeline.Position) error { return nil },
	})
	check := func() { master.last.Store(new(master.check(ctx, *master.last.Load()))) }
	check()
	testkit.Check(t, master.Waiting())

	testkit.Check(t, others.Propose(ctx, timeline.Restart))
	_, err = followingStore{master}.Txn(ctx, nil, put(deletesHeldKey, "a late write"))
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
			masters := New(store)
			confirm := func() {
				proposed, err := masters.Identity(ctx)
				testkit.Check(t, err)
				confirmed := proposed.History
				confirmed.State = timeline.Confirmed
				testkit.Check(t, masters.replaceHistory(ctx, proposed, confirmed))
			}
			testkit.Check(t, masters.Found(ctx, "CLUSTER"))
			confirm()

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

// followOnACopy has a storage node start on a copy of its folder, and find the records that were restored with it still confirmed.
func followOnACopy(t *testing.T) (masters *Registry, node *Follower, check func()) {
	ctx, store := context.Background(), memkv.New()
	masters = New(store)
	testkit.Check(t, masters.Found(ctx, "CLUSTER"))
	founding, err := masters.Identity(ctx)
	testkit.Check(t, err)
	confirmed := founding.History
	confirmed.State = timeline.Confirmed
	testkit.Check(t, masters.replaceHistory(ctx, founding, confirmed))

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
	if testkit.KnownBug(t, 44) {
		return
	}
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
	if testkit.KnownBug(t, 44) {
		return
	}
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
