package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	follow "github.com/terntables/tern/internal/client/replica"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// withPair runs a scenario on two calm sites. The follower has yet to be started.
func withPair(t *testing.T, scenario func(*pair, *followerProcess), cuts ...[]byte) {
	t.Parallel()
	s := calm()
	s.Masters, s.Servers, s.bucket = 1, 2, world.NewBucket()
	simulate(t, s, func(tr *trial) {
		p := tr.newPair(s, new(tally), cuts...)
		scenario(p, p.newFollower(follow.Config{Leg: time.Nanosecond}))
	})
}

func (p *pair) apply(row string, mutations ...tern.Mutation) {
	p.source.must(p.source.admin.Table(mirrored).Apply(p.source.within(serviceLimit), []byte(row), mutations...))
}

func (p *pair) alter(changes ...tern.Change) {
	p.source.must(p.source.admin.AlterTable(p.source.within(serviceLimit), mirrored, changes...))
}

func (p *pair) settle() {
	p.awaitToken(p.second, p.second)
	p.requireEqual()
}

func (p *pair) requireRefusal(err error, phrase string) {
	p.source.t.Helper()
	if !errs.KindOf(err).Final() && !errors.Is(err, tern.ErrPrecondition) || !strings.Contains(err.Error(), phrase) {
		p.source.t.Errorf("got %v, want a refusal that says %q", err, phrase)
	}
}

func putAt(family string, n int) tern.Mutation {
	return tern.Put(family, nil, tern.Timestamp(1000*n), fmt.Append(nil, n))
}

func deleteAt(family string, n int) tern.Mutation {
	return tern.DeleteVersions(family, nil, tern.Timestamp(1000*n), tern.Timestamp(1000*n+1))
}

// killAt kills the follower in place of its nth call of some kind to the second site, and returns then.
func (f *followerProcess) killAt(method string, n int) {
	trap := f.second.lieInWait(n-1, func(s world.Step) bool { return s.Host == f.hosts[1] && s.What == method && s.Begins }, func(world.Step) (world.Fate, func()) {
		f.kill()
		return world.Lose, func() {}
	})
	defer trap.end()
	f.start()
	f.source.eventually(serviceLimit, func(context.Context) error {
		if !trap.hasSprung() {
			return fmt.Errorf("the follower has not made %d calls of %s", n, method)
		}
		return nil
	})
}

// The follower dies before each of its checkpoints in turn, and so repeats each step.
func TestAWindowThatIsAppliedAgainDestroysNothingAndTakesNoRowBack(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		f.start()
		p.settle()
		for n := 1; n <= 4; n++ {
			f.kill()
			p.apply("a0", tern.DeleteRow(), putAt("two", 1))
			p.apply("b0", tern.DeleteRow(), putAt("all", n))
			f.start()
			p.settle()
			f.kill()
			time.Sleep(2 * time.Second)
			p.apply("a0", putAt("two", 3), deleteAt("two", 3))
			p.apply("a0", putAt("two", 4), tern.Add("sum", nil, 0, 5))
			p.source.must(p.source.admin.DropRows(p.source.within(serviceLimit), mirrored, tern.Prefix([]byte("b"))))
			p.apply("b0", putAt("all", 10+n))
			p.history["b0"] = []string{fmt.Sprintf(`all:@%d000="%[1]d" `, n), "", fmt.Sprintf(`all:@%d000="%[1]d" `, 10+n)}
			p.seen = map[string][]string{}
			stop := p.source.inBackground(p.keepLooking)
			f.killAt("advance-replica", n)
			f.start()
			p.settle()
			stop()
			delete(p.seen, "a0")
			p.checkHistory()
		}
	})
}

func TestAReplacedFollowersWriteIsRefused(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		ctx := p.second.within(time.Hour)
		f.start()
		p.settle()
		for _, replace := range []func(){
			func() { p.newFollower(follow.Config{}).start(); p.settle() },
			func() { _, err := p.second.admin.Promote(ctx, mirrored); p.second.must(err) },
		} {
			table, err := p.second.registry.Table(ctx, mirrored)
			p.second.must(err)
			replaced := client.Derive(p.second.admin, client.Options{Follower: table.Replica.Follower})
			p.second.must(replaced.Table(mirrored).Apply(ctx, []byte("a0"), tern.DeleteRow()))
			f.kill()
			replace()
			p.requireRefusal(p.intrude(ctx, replaced, 0), "another follower")
			p.requireRefusal(p.intrude(ctx, replaced, 3), "another follower")
		}
	})
}

func TestAReplicaChangesItsFamiliesBetweenTheSameWritesAsItsSource(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		p.apply("a0", putAt(altered, 1), putAt(altered, 2), putAt("two", 1), putAt("two", 2))
		f.start()
		p.settle()
		f.kill()
		p.apply("a1", putAt("two", 1), putAt("two", 2), putAt("two", 3), putAt(altered, 1))
		p.alter(tern.SetRule("two", tern.Rule{MaxVersions: 4}), tern.DropFamily(altered), tern.AddAggregateFamily(altered, tern.Max, tern.Rule{}))
		p.apply("a1", putAt("two", 4), tern.Add(altered, nil, 0, 7))
		p.alter(tern.SetRule("sum", tern.Rule{MaxVersions: 1}), tern.AddFamily("new", tern.Rule{}))
		p.apply("a2", putAt("new", 1), tern.Put("new", nil, tern.Timestamp(time.Now().Add(day).UnixMicro()), nil))
		p.alter(tern.SetProtected(true), tern.SetMaxFuture(time.Hour))
		f.start()
		p.settle()
		p.apply("a2", putAt("new", 2))
		p.alter(tern.SetMaxFuture(0))
		p.apply("a2", tern.Put("new", nil, tern.Timestamp(time.Now().Add(2*day).UnixMicro()), nil))
		p.settle()
	})
}

func TestSeedingGoesOnAfterAKillAndNobodyReadsBeforeItsEnd(t *testing.T) {
	var cuts [][]byte
	for i := range 40 {
		cuts = append(cuts, fmt.Appendf(nil, "%02d", i))
	}
	withPair(t, func(p *pair, f *followerProcess) {
		ctx := p.second.within(time.Hour)
		for _, cut := range cuts {
			p.apply(string(cut), putAt("two", 1), putAt(altered, 1), tern.Add("sum", nil, 0, 2))
		}
		f.killAt("advance-replica", 3)
		_, err := p.second.admin.Table(mirrored).Get(ctx, cuts[0])
		p.requireRefusal(err, "still being copied")
		_, err = p.second.admin.Table(mirrored).GetMany(ctx, cuts)
		p.requireRefusal(err, "still being copied")
		_, err = p.second.admin.Table(mirrored).Count(ctx, tern.Prefix(nil))
		p.requireRefusal(err, "still being copied")
		_, err = p.second.admin.CreateBackup(ctx, "early", mirrored, time.Time{})
		p.requireRefusal(err, "still being copied")
		_, err = p.second.admin.Promote(ctx, mirrored)
		p.requireRefusal(err, "first copy is unfinished")

		p.alter(tern.DropFamily(altered), tern.AddFamily(altered, tern.Rule{}))
		f.killAt("advance-replica", 2)
		p.alter(tern.AddFamily("new", tern.Rule{}))
		for _, cut := range cuts {
			p.apply(string(cut), putAt("two", 3), deleteAt("two", 3), putAt("two", 4), putAt("new", 1), tern.Add("sum", nil, 0, 2))
		}
		f.start()
		p.settle()
		if n := p.source.diary.count("copying the table again"); n != 1 {
			t.Errorf("the copy was begun again %d times", n)
		}
	}, cuts...)
}

// B1015. The follower is killed before each of its checkpoints in turn.
func TestBugAReplicaHasTheCellsThatALongerAgeLimitSaves(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		short, long := tern.Rule{MaxAge: time.Minute}, tern.Rule{MaxAge: day}
		for n := 1; n <= 8; n++ {
			p.alter(tern.SetRule("all", short), tern.SetRule("sum", short))
			aged := func(row string, age time.Duration) {
				when := tern.At(time.Now().Add(-age))
				p.apply(row, tern.Put("all", nil, when, nil), tern.Add("sum", nil, when, 3), putAt("two", n))
			}
			aged("a0", 2*time.Minute)
			aged("a0", 40*time.Second)
			f.start()
			p.settle()
			f.kill()
			aged("b0", 40*time.Second)
			p.alter(tern.SetRule("all", long), tern.SetRule("sum", tern.Rule{}))
			time.Sleep(30 * time.Second)
			f.killAt("advance-replica", n)
			f.start()
			p.settle()
			f.kill()
			time.Sleep(time.Minute)
		}
	}, []byte("b"))
}

// B1016.
func TestBugAFirstCopyKeepsNoCellThatItsSourceHasExpiredMeanwhile(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		p.apply("a0", putAt("all", 1), putAt("two", 1))
		f.killAt("advance-replica", 2)
		p.alter(tern.SetRule("all", tern.Rule{MaxAge: day}))
		p.alter(tern.SetRule("all", tern.Rule{}))
		f.start()
		p.settle()
	})
}

func TestARowWithMoreChangesThanOneWriteTakesIsFollowed(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		f.start()
		p.settle()
		f.kill()
		for part := range 2 {
			var puts []tern.Mutation
			for i := range cell.MaxMutations/2 + 1 {
				puts = append(puts, tern.Put("all", nil, tern.Timestamp(2*i+part), nil))
			}
			p.apply("a0", puts...)
		}
		f.start()
		p.settle()
	})
}

func TestAFollowerThatHasLostItsSourcesChangesSaysSoAndChangesNothing(t *testing.T) {
	for phrase, lose := range map[string]func(*pair, context.Context) error{
		"no change stream": func(p *pair, ctx context.Context) error { return p.source.admin.DisableStream(ctx, mirrored) },
		"another has begun": func(p *pair, ctx context.Context) error {
			return errors.Join(p.source.admin.DisableStream(ctx, mirrored), p.source.admin.EnableStream(ctx, mirrored, 0))
		},
		"made again": func(p *pair, ctx context.Context) error {
			c := p.source.admin
			return errors.Join(c.DropTable(ctx, mirrored), c.CreateTable(ctx, tern.Schema{Name: mirrored}), c.EnableStream(ctx, mirrored, 0))
		},
		"keeps them only from": func(p *pair, ctx context.Context) error {
			defer time.Sleep(wire.MinKeep * 3 / 2)
			return p.source.admin.EnableStream(ctx, mirrored, wire.MinKeep)
		},
	} {
		t.Run(phrase, func(t *testing.T) {
			withPair(t, func(p *pair, f *followerProcess) {
				ctx := p.source.within(time.Hour)
				p.apply("a0", putAt("all", 1))
				f.start()
				p.settle()
				heal := p.source.sever(f.hosts[:1], hostsOf(p.source.nodes()...))
				p.apply("a0", putAt("all", 2))
				p.source.must(lose(p, ctx))
				heal()
				p.requireRefusal(f.result(), "drop the table here") // The answer that waited on the link may tell of an earlier step.
				before, err := p.second.registry.Table(ctx, mirrored)
				p.source.must(err)
				f.kill()()
				p.requireRefusal(f.result(), phrase)
				_, err = p.second.admin.FailOver(ctx, mirrored, p.source.admin)
				p.requireRefusal(err, "tern follow")
				if after, err := p.second.registry.Table(ctx, mirrored); err != nil || after.Version != before.Version {
					t.Errorf("the table is now %+v, %v", after, err)
				}
				_, err = p.second.admin.Promote(ctx, mirrored)
				p.source.must(err)
				if states, err := statesOf(ctx, p.second.admin.Table(mirrored), "", ""); err != nil || states["a0"] != `all:@1000="1" ` {
					t.Errorf("the promoted table has %v, %v", states, err)
				}
			})
		})
	}
}

func TestAnUnplannedFailoverNeedsNoSourceAndSaysWhatIsLost(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		ctx := p.source.within(time.Hour)
		acknowledged := map[string]time.Time{}
		f.start()
		p.settle()
		stop := p.source.inBackground(p.bridge(), func(ctx context.Context) {
			for i := 0; backoff.Sleep(ctx, 50*time.Millisecond) == nil; i++ {
				if p.source.admin.Table(mirrored).Apply(ctx, fmt.Append(nil, "timed ", i), putAt("all", 1)) == nil {
					acknowledged[fmt.Sprint("timed ", i)] = time.Now()
				}
			}
		})
		time.Sleep(8 * time.Second)
		p.source.restartEtcd(nil) // Stamps then run ahead of the time.
		time.Sleep(8300 * time.Millisecond)
		stop()
		p.source.blackout(nil)
		time.Sleep(70 * time.Second)
		status, err := p.second.admin.Status(ctx)
		p.source.must(err)
		if r := status.Replicas; len(r) != 1 || r[0].LagS < 70 || r[0].LagS > 73 || !strings.Contains(fmt.Sprint(status), "behind its source") {
			t.Errorf("the status is %+v", status)
		}
		_, err = p.second.admin.CreateBackup(ctx, "kept", mirrored, time.Time{})
		p.source.must(err)
		promotion, err := p.second.admin.Promote(ctx, mirrored)
		p.source.must(errors.Join(err, f.result()))
		states, err := statesOf(ctx, p.second.admin.Table(mirrored), "timed", "")
		p.source.must(err)
		for row, at := range acknowledged {
			if states[row] == "" && at.Before(promotion.CompleteUntil) {
				t.Errorf("row %s is lost, though it was acknowledged at %v, and the promotion says %+v", row, at, promotion)
			}
		}
		if promotion.Lossless || promotion.LagS < 70 || promotion.LagS > 75 || len(states) == len(acknowledged) || p.checkOffsets() == 0 {
			t.Errorf("with %d rows of %d, the promotion says %+v", len(states), len(acknowledged), promotion)
		}
		p.source.must(p.second.admin.RestoreTable(ctx, "restored", "kept", tern.RestoreOptions{}))
		for _, table := range []string{mirrored, "restored"} {
			p.source.must(p.second.admin.Table(table).Apply(ctx, []byte("a0"), putAt("all", 1)))
		}
	})
}

func TestALossAtTheSecondSiteEndsTheFollowing(t *testing.T) {
	for name, lose := range map[string]func(*stage){
		"the end of a log": func(st *stage) {
			owner := st.rows(mirrored)[0].Owner
			segments := st.segmentsOf(owner.Incarnation, ids.DataGroup)
			restart := st.named(owner.Name).kill()
			st.zeroEverywhere(segments[len(segments)-1].File, 0)
			restart()
			st.eventually(repairLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, owner.Name) })
		},
		"the masters' records": func(st *stage) {
			var restore []func()
			for _, n := range st.nodes() {
				restore = append(restore, n.powerOff(nil))
			}
			st.RestartEtcd(nil, func(records kv.Store) { st.must(registry.New(records).Propose(st.ctx, timeline.AcceptedLoss)) })
			all(restore...)()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair, f *followerProcess) {
				p.apply("a0", putAt("all", 1))
				f.start()
				p.settle()
				restart := f.kill()
				lose(&stage{trial: p.second})
				restart()
				p.requireRefusal(f.result(), "may lack rows")
				admin, err := p.second.connect(p.second.within(serviceLimit))
				p.second.must(err)
				_, err = admin.FailOver(p.second.within(serviceLimit), mirrored, p.source.admin)
				p.requireRefusal(err, "may lack rows")
				p.apply("a0", putAt("all", 2))
			})
		})
	}
}

// The table is promoted just as its follower, in a backlog, has stored later offsets.
func TestABridgeThatIsStartedAfterAPromotionSkipsNoMessage(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		source, second, ctx := p.source, p.second, p.source.within(time.Hour)
		source.must(source.admin.CreateTable(ctx, tern.Schema{Name: fedTable, Families: oneFamily}, []byte("3"), []byte("6")))
		source.must(source.admin.EnableStream(ctx, fedTable, 0))
		topic := &modelTopic{luck: rand.New(rand.NewPCG(source.seed, 1))}
		feedAt := func(site *trial, length time.Duration) error { return topic.feed(site.within(length), site.admin) }
		f.config = follow.Config{Table: fedTable, WindowBytes: 4 << 10}
		f.start()
		time.Sleep(5 * time.Second)
		restart := f.kill()
		if err := feedAt(second, time.Second); err == nil || !strings.Contains(err.Error(), "follows another") {
			t.Errorf("a bridge of the replica ended with %v", err)
		}
		_ = feedAt(source, 15*time.Second)
		restart()
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if offsets, _ := second.registry.ReplicaOffsets(ctx, fedTable); offsets != nil && len(offsets.Feeds) > 0 {
				break
			}
		}
		f.kill()
		_, err := second.admin.Promote(ctx, fedTable)
		second.must(err)
		atSource := topic.acknowledged()
		second.requireFed(fedTable, atSource)
		_ = feedAt(second, 2*time.Second)
		if second.requireFed(fedTable, topic.acknowledged()); topic.acknowledged() == atSource {
			t.Error("the bridge has written nothing at the second site")
		}
	})
}

func TestAnOffsiteCopyHasAReplicaOnceItIsSeededAndAsAnOrdinaryTable(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		all := &sites{trial: p.second, others: []*trial{p.source}}
		defer all.destroyAll()
		all.url = p.second.startCopy(onRequest)
		restoredRow := func() (string, error) {
			p.second.syncCopy()
			site := all.restore(p.second.bucket, offsite.Choice{URL: all.url})
			table, ctx := site.admin.Table(mirrored), site.within(serviceLimit)
			if err := table.Apply(ctx, []byte("a0"), putAt("all", 2)); err != nil {
				return "", err
			}
			row, err := table.Get(ctx, []byte("a0"))
			return stateOf(row, ""), err
		}
		p.apply("a0", putAt("all", 1))
		f.killAt("advance-replica", 2)
		if row, err := restoredRow(); !errors.Is(err, tern.ErrNotFound) {
			t.Errorf("a replica that was half copied has come back with {%s}, %v", row, err)
		}
		f.start()
		p.settle()
		if row, err := restoredRow(); err != nil || row != `all:@2000="2" all:@1000="1" ` {
			t.Errorf("a replica has come back with {%s}, %v", row, err)
		}
	})
}

// B1251. Each restart puts the stamps 20 s further ahead. The follower is killed ever later, and what it has stored is what a promotion would print.
func TestBugAReplicaIsCompleteUntilNoTimeAfterAWriteThatItLacks(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		f.start()
		p.settle()
		f.kill()
		for range 4 {
			p.source.restartEtcd(nil)
			p.consistency(p.source, "")
		}
		p.apply("a0", putAt("all", 1))
		acknowledged, lacked := time.Now().UnixMicro(), 0
		time.Sleep(10 * time.Second)
		for range 20 {
			f.killAt("advance-replica", 2)
			row, err := p.rowAt(p.second, "a0")
			p.second.must(err)
			if row != "" {
				break
			}
			lacked++
			record, err := p.second.registry.Replica(p.second.within(serviceLimit), mirrored)
			if p.second.must(err); record.Progress.AsOf > acknowledged {
				t.Errorf("the replica is said to be complete for %d us after a write that it lacks", record.Progress.AsOf-acknowledged)
			}
		}
		if lacked == 0 {
			t.Error("the first window had the write")
		}
	})
}

// B1261. Consistency tokens and the time that a promotion prints go by what the follower has stored.
func TestBugAReplicaThatIsCompleteBeyondAChangeOfSettingsHasThem(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		f.start()
		p.settle()
		f.kill()
		_, err := client.Public.Inner(p.source.admin).AlterTable(p.source.within(serviceLimit), &wire.AlterTableRequest{Name: mirrored, MaxFuture: new(day)})
		p.source.must(err)
		changed := time.Now().UnixMicro()
		for i := range 60 {
			p.apply("a0", putAt("all", i))
			time.Sleep(time.Second)
		}
		passed := false
		defer p.second.Intercept(func(s world.Step) world.Fate {
			if s.Host == f.hosts[1] && s.What == "advance-replica" && s.Begins && !passed {
				record, _ := p.second.registry.Replica(p.second.ctx, mirrored)
				table, _ := p.second.registry.Table(p.second.ctx, mirrored)
				if passed = int64(record.Progress.Whole) > changed; passed && table.MaxFuture != day {
					t.Errorf("the replica is complete for %d us after the change, and lacks it", int64(record.Progress.Whole)-changed)
				}
			}
			return world.Proceed
		})()
		f.start()
		p.settle()
		time.Sleep(10 * time.Second)
		testkit.Equal(t, "whether the replica has passed the change", passed, true)
	})
}

// B1263.
func TestBugANewReplicaKnowsNothingOfItsSourcesDrops(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		p.apply("a0", putAt("all", 1))
		backedUp := time.Now()
		p.source.must(p.source.admin.DropRows(p.source.within(serviceLimit), mirrored, tern.Prefix([]byte("a"))))
		f.start()
		p.settle()
		drops, err := p.second.admin.DropsSince(p.second.within(serviceLimit), mirrored, backedUp)
		if p.second.must(err); len(drops) == 0 {
			t.Error("a restore at the second site of an earlier backup would be told of no drop")
		}
	})
}

// requireDropsSince requires that a restore of a site's backup from some time is told of just these prefixes.
func (tr *trial) requireDropsSince(since time.Time, want ...string) {
	tr.t.Helper()
	drops, err := tr.admin.DropsSince(tr.within(serviceLimit), mirrored, since)
	tr.must(err)
	var got []string
	for _, d := range drops {
		for start := range d.Rows.Ranges() {
			got = append(got, string(start))
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		tr.t.Errorf("the drops since %v are of %q, and should be of %q", since, got, want)
	}
}

// B1263. The old site's last backup is later than the drop at the new site, and has its rows all the same.
func TestBugAFailbackHidesNoDropFromARestore(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		east, west := p.source, p.second
		first := time.Now()
		dropAt(east, "a")
		f.start()
		p.settle()
		dropAt(east, "b")
		beforeFailover := time.Now()
		_, err := west.admin.FailOver(west.within(repairLimit), mirrored, east.admin)
		west.must(err)
		west.must(f.result())
		dropAt(west, "c")
		lastBackup := time.Now()
		east.must(east.admin.DropTable(east.within(serviceLimit), mirrored))
		west.must(west.admin.EnableStream(west.within(serviceLimit), mirrored, day))

		back := &pair{source: west, second: east, happened: p.happened, followers: p.followers}
		back.newFollower(follow.Config{}).start()
		back.awaitToken(east, east)
		afterFailback := time.Now()
		east.blackout(nil)()
		east.awaitServers()
		east.requireDropsSince(first, "a", "b", "c")
		east.requireDropsSince(beforeFailover, "c")
		east.requireDropsSince(lastBackup, "c")
		east.requireDropsSince(afterFailback)
		if own, err := east.admin.Drops(east.within(serviceLimit), mirrored); len(own) > 0 || err != nil {
			t.Errorf("the new table's own drops are %+v: %v", own, err)
		}
	})
}

// dropAt leaves a second on each side of the drop.
func dropAt(site *trial, prefix string) {
	time.Sleep(time.Second)
	site.must(site.admin.DropRows(site.within(serviceLimit), mirrored, tern.Prefix([]byte(prefix))))
	time.Sleep(time.Second)
}

// B1351.
func TestBugAReplicaThatBeginsAnewIsToldOfTheDropsThatItMissed(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		f.start()
		p.settle()
		f.kill()
		dropAt(p.source, "a")
		backedUp := time.Now()
		p.second.must(p.second.admin.DropTable(p.second.within(serviceLimit), mirrored))
		p.newFollower(follow.Config{}).start()
		p.settle()
		p.second.requireDropsSince(backedUp, "a")
		p.second.requireDropsSince(time.Now())
	})
}

// copyAcross backs up the table at one site and copies that in at another. It returns the time from which drops are then listed.
func copyAcross(from, to *trial, name string) time.Time {
	place := new(memoryPlace)
	_, err := from.admin.CreateBackup(from.within(repairLimit), name, mirrored, time.Time{})
	from.must(err)
	from.must(from.admin.CopyOut(from.within(repairLimit), name, &tern.Copy{Place: place}))
	job := &tern.Copy{Place: place}
	to.must(to.admin.CopyIn(to.within(repairLimit), name, job, tern.RestoreOptions{}))
	return job.Started
}

// B1352.
func TestBugACopyOfATableThatStayedBehindIsToldOfTheDropsThatItMissed(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		east, west := p.source, p.second
		f.start()
		dropAt(east, "a")
		p.settle()
		f.kill()
		dropAt(east, "b")
		east.requireDropsSince(copyAcross(west, east, "of-a-replica"), "b")
	})
}

// B1355. To repeat that drop would delete the rows that were written since.
func TestBugACopyOfAReadOnlyTableIsToldOfNoDropThatItHasHad(t *testing.T) {
	withPair(t, func(p *pair, _ *followerProcess) {
		east := p.source
		dropAt(east, "a")
		east.must(east.admin.AlterTable(east.within(serviceLimit), mirrored, tern.SetReadOnly(true)))
		east.requireDropsSince(copyAcross(east, east, "of-a-read-only-table"))
	})
}

// B1353.
func TestBugACopyOfASourceThatMissedItsFailoverIsToldOfNoDrop(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		east, west := p.source, p.second
		f.start()
		p.settle()
		_, err := west.admin.Promote(west.within(repairLimit), mirrored)
		west.must(err)
		west.must(f.result())
		dropAt(west, "a")
		drops, err := west.admin.DropsSince(west.within(serviceLimit), mirrored, copyAcross(east, west, "late"))
		if west.must(err); len(drops) == 0 {
			testkit.KnownBug(t, 1353)("the copy of the former source is told of no drop")
		}
	})
}

// B1283. The source's drop comes after the replica's first look at its record, and before the place where the second copy takes up the stream.
func TestBugAFirstCopyThatBeginsAgainIsNoDropToRepeat(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		began := time.Now()
		p.apply("a0", putAt("all", 1))
		f.killAt(string(wire.Write), 1)
		p.source.must(p.source.admin.DropRows(p.source.within(serviceLimit), mirrored, tern.Prefix([]byte("a"))))
		p.alter(tern.DropFamily(altered))
		f.start()
		p.settle()
		if p.source.diary.count("copying the table again") == 0 {
			t.Error("the first copy did not begin again")
		}
		p.second.requireDropsSince(began, "a")
	})
}
