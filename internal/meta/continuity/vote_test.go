package continuity

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// slowWrites has the calls of nodes that begin together overlap.
type slowWrites struct{ kv.Store }

func (s slowWrites) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	time.Sleep(time.Millisecond)
	return s.Store.Txn(ctx, conditions, ops...)
}

// B1330. All but one had to try again, each time.
func TestBugStorageNodesThatMissAVoteCompeteForTheBallot(t *testing.T) {
	for _, ranOn := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, store := t.Context(), slowWrites{memkv.New()}
			masters := recordsIn(store)
			confirm := func(more func(timeline.History) []kv.Op) {
				proposed, err := masters.Identity(ctx)
				testkit.Check(t, err)
				confirmed := proposed.History
				confirmed.State = timeline.Confirmed
				testkit.Check(t, masters.ReplaceHistory(ctx, proposed, confirmed, more(confirmed)...))
			}
			testkit.Check(t, masters.Found(ctx, "CLUSTER"))
			confirm(func(timeline.History) []kv.Op { return nil })

			var nodes []*Follower
			var voters []timeline.Voter
			for i := range 30 {
				name := fmt.Sprint("store-", i)
				node := NewFollower(store, FollowerConfig{
					Name: name, Log: slog.Default(), Votes: true, Entered: func(timeline.ID) {}, Remember: func(string, timeline.Position) error { return nil },
				})
				s := node.check(ctx, *node.last.Load())
				s.served, s.barred = ranOn, true
				node.last.Store(&s)
				nodes, voters = append(nodes, node), append(voters, timeline.Voter{Name: name, Domain: name})
			}
			testkit.Check(t, masters.Propose(ctx, timeline.Restart))
			confirm(func(h timeline.History) []kv.Op {
				ballot, _ := h.OpenBallot(voters, nil)
				return []kv.Op{keyspace.Put(keyspace.BallotKey, ballot)}
			})

			var checks sync.WaitGroup
			for _, node := range nodes {
				checks.Go(func() {
					if s := node.check(ctx, *node.last.Load()); s.err != nil {
						t.Errorf("%s does not enter the timeline at its first check: %v", node.Name, s.err)
					}
				})
			}
			checks.Wait()
			now, err := masters.Identity(ctx)
			if testkit.Check(t, err); now.Past[0].Settled != ranOn {
				t.Errorf("after nodes with RanOn %v have voted late, the last timeline is %+v", ranOn, now.Past[0])
			}
		})
	}
}

// slowReads makes every check a slow one.
type slowReads struct{ kv.Store }

func (s slowReads) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	time.Sleep(checkEvery / 8)
	return s.Store.List(ctx, prefix)
}

func TestANodeThatRestsDuringAVoteHearsOfItsEndAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), memkv.New()
		masters := recordsIn(store)
		testkit.Check(t, masters.Found(ctx, "CLUSTER"))
		node := NewFollower(slowReads{store}, FollowerConfig{Name: "server", Log: slog.Default(), Entered: func(timeline.ID) {}})
		go func() { _ = node.Run(ctx) }()
		time.Sleep(checkEvery / 4)

		proposed, err := masters.Identity(ctx)
		testkit.Check(t, err)
		confirmed := proposed.History
		confirmed.State = timeline.Confirmed
		testkit.Check(t, masters.ReplaceHistory(ctx, proposed, confirmed))
		time.Sleep(checkEvery / 4)
		testkit.Check(t, node.Waiting())
		testkit.Equal(t, "the checks", node.last.Load().check, 2)
		time.Sleep(checkEvery)
	})
}
