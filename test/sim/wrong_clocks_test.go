package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/test/sim/world"
)

// shareLeadersMachine makes the server of a row a container on the leader's machine, and returns both.
func (v *versions) shareLeadersMachine(row string) []*node {
	status, err := v.admin.Status(v.within(serviceLimit))
	v.must(err)
	leader, server := v.named(status.Leader), v.ownerOf(row)
	server.RunOn(leader.Host)
	time.Sleep(3 * time.Second)
	return []*node{leader, server}
}

// B41. Every node has an address of its own, and all have one kernel, whose clock is wrong for two minutes.
func TestBugContainersOnOneHostHaveOneVote(t *testing.T) {
	withClocks(t, calm(), func(v *versions) {
		kernel := v.NewHost("kernel")
		for _, n := range v.nodes() {
			n.RunOn(kernel)
		}
		time.Sleep(5 * time.Second)
		undo := skew(tenYears, v.nodes()...)
		time.Sleep(2 * time.Minute)
		v.requireWatermarkNotAhead()
		v.requireProblem("tern confirm-time")
		undo()
	})
}

// B42. The new family's age limit reaches back to the cells of the leap, so the table's watermark goes back.
func TestBugANewAgeLimitBringsNoCellBack(t *testing.T) {
	month := tern.Rule{MaxAge: 30 * day}
	for name, change := range map[string]tern.Change{"a new family": tern.AddFamily("g", month), "a new rule": tern.SetRule("f", month)} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, onOneMachine(), func(v *versions) {
				v.createFleeting()
				skew(365*day, v.nodes()...)
				time.Sleep(5 * time.Second)
				v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(365*day)))
				time.Sleep(90 * time.Second)
				v.putFleeting()
				time.Sleep(4 * time.Second)
				v.requireFleeting(0, "at twice its age limit")
				v.must(v.admin.AlterTable(v.within(serviceLimit), fleeting, change))
				v.requireFleeting(0, "after the change")
				v.blackout(nil)()
				v.requireFleeting(0, "after a power cut")
			})
		})
	}
}

// A witness measures a failover, so no read waits for the new leader's clock, even if it hears no other.
func TestAWrongClockStopsNoReadAtAFailover(t *testing.T) {
	for _, by := range []time.Duration{tenYears, -tenYears} {
		t.Run(by.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				skew(by, v.masters...)
				time.Sleep(3 * time.Second)
				(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
				(&stage{trial: v.trial}).killMasters()()
				time.Sleep(20 * time.Second)
				v.verify()
			})
		})
	}
}

// The leader hears no other clock, and one is wrong: its own, the server's, or the one that they share.
func TestOneWrongClockStopsNoReadWhileTheLeaderHearsNoOther(t *testing.T) {
	for name, wrong := range map[string]func(*versions) []*node{
		"the leader's": func(v *versions) []*node { return v.masters },
		"the server's": func(v *versions) []*node { return []*node{v.ownerOf("a")} },
		"a shared one": func(v *versions) []*node { return v.shareLeadersMachine("a") },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				nodes := wrong(v)
				(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
				skew(day, nodes...)
				for range 20 {
					time.Sleep(500 * time.Millisecond)
					_, err := v.admin.Table(versionsTable).Get(v.within(500*time.Millisecond), []byte("a"))
					v.must(err)
				}
				v.verify()
			})
		})
	}
}

// B38. Neither of two new leaders hears any clock but its own, which is wrong.
func TestBugAWrongClockStopsReadsAtASecondFailover(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		skew(day, v.masters...)
		time.Sleep(3 * time.Second)
		(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		for range 2 {
			status, err := v.admin.Status(v.within(serviceLimit))
			v.must(err)
			restart := v.named(status.Leader).kill()
			time.Sleep(15 * time.Second)
			restart()
			time.Sleep(3 * time.Second)
		}
		_, err := v.admin.Table(versionsTable).Get(v.within(time.Second), []byte("a"))
		v.must(err)
	})
}

// B38. Whatever the clocks say, a read is answered at once, and with every live cell.
func TestNoReadWaitsForTheClocks(t *testing.T) {
	const year = 365 * day
	together := func(by time.Duration) func(int) time.Duration { return func(int) time.Duration { return by } }
	for name, c := range map[string]struct {
		setting         setting
		reboot, unheard bool
		skew            func(node int) time.Duration
	}{
		"one machine boots a day ahead":     {onOneMachine(), true, false, together(day)},
		"one machine boots a year ahead":    {onOneMachine(), true, false, together(year)},
		"one machine boots slow":            {onOneMachine(), true, false, together(-day)},
		"one machine leaps a day":           {onOneMachine(), false, false, together(day)},
		"one machine leaps a year":          {onOneMachine(), false, false, together(year)},
		"all machines boot a day ahead":     {calm(), true, false, together(day)},
		"all machines boot ahead, unheard":  {calm(), true, true, together(day)},
		"all machines boot slow":            {calm(), true, false, together(-day)},
		"all machines leap four minutes":    {calm(), false, false, together(4 * time.Minute)},
		"all machines leap a day, unheard":  {calm(), false, true, together(day)},
		"all machines leap a year":          {calm(), false, false, together(year)},
		"no two clocks are near":            {calm(), true, false, func(node int) time.Duration { return year + time.Duration(node)*15*day }},
		"the clocks are some seconds apart": {calm(), true, false, func(node int) time.Duration { return day + time.Duration(node)*5*time.Second }},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, c.setting, func(v *versions) {
				v.ahead = []string{"a", "z"}
				readFor := func(d time.Duration) {
					for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
						_, err := v.admin.Table(versionsTable).Get(v.within(500*time.Millisecond), []byte("a"))
						v.must(err)
						v.requireVersions()
					}
				}
				restore := func() {}
				if c.reboot {
					restore = v.blackout(nil)
				}
				var undo []func()
				for i, n := range v.nodes() {
					undo = append(undo, skew(c.skew(i), n))
				}
				if c.unheard {
					undo = append(undo, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil)))
				}
				restore()
				v.awaitWrite()
				readFor(40 * time.Second)
				v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, versionsTable) })
				restart := (&stage{trial: v.trial}).killMasters()
				readFor(10 * time.Second)
				all(undo...)()
				readFor(5 * time.Second)
				restart()
				readFor(10 * time.Second)
				v.awaitWrite()
				v.verify()
				v.requireBackup(true)
			})
		})
	}
}

// Every clock is 100 days ahead through compactions and power cuts.
func TestFastClocksDeleteNothing(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, s, func(v *versions) {
				defer skew(100*day, v.nodes()...)()
				for range 2 {
					time.Sleep(2 * time.Minute)
					v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, versionsTable) })
					v.blackout(nil)()
				}
				v.requireVersions()
				v.ahead = []string{"a", "z"}
			})
		})
	}
}

// An append that missed a hidden cell would store the mistake.
func TestAnAppendUnderAWrongClockKeepsTheValue(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		_, err := table.Append(v.within(serviceLimit), []byte("a"), "f", nil, []byte("x"))
		v.must(err)
		restore := v.blackout(nil)
		defer skew(day, v.nodes()...)()
		restore()
		v.awaitWrite()
		_, err = table.Append(v.within(serviceLimit), []byte("a"), "f", nil, []byte("y"))
		v.must(err)
		v.requireValues(table, "a", "xy", "x")
	})
}

// B25. The clocks go back a day, and etcd does not take the news. A reboot sets them, so only what was published is left.
func TestAMoveBackThatWasNeverPublishedLosesNoWrite(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, s, func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: time.Hour})
				heal := (&stage{trial: v.trial}).always(world.Lose, func(s world.Step) bool { return s.What == "txn" && strings.Contains(s.On, "horizon") })
				setClocks := skew(-day, v.nodes()...)
				time.Sleep(2500 * time.Millisecond)
				v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", nil, []byte("v")))
				restore := v.blackout(nil)
				all(heal, setClocks, restore)()
				time.Sleep(45 * time.Second)
				v.requireValues(table, "a", "v")
			})
		})
	}
}

// overwriteAndOutlive leaves row a with "old" in a file that stays, and "new" at the same timestamp in one that expires.
func (v *versions) overwriteAndOutlive(age time.Duration, outlive func()) *tern.Table {
	table, ctx, at := v.createAging(tern.Rule{MaxAge: age}), v.within(serviceLimit), tern.At(time.Now())
	v.must(table.Apply(ctx, []byte("a"), tern.Put("f", nil, at, []byte("old"))))
	for i := range 50 {
		v.must(table.Apply(ctx, fmt.Append(nil, "k", i), tern.Put("f", nil, tern.At(time.Now().Add(2*tenYears)), []byte("stays"))))
	}
	v.must(v.admin.Flush(ctx, aging))
	v.must(table.Apply(ctx, []byte("a"), tern.Put("f", nil, at, []byte("new"))))
	v.must(v.admin.Flush(ctx, aging))
	outlive()
	v.requireValues(table, "a")
	return table
}

// B148. The time goes back beyond the cell's expiry. It stays gone, and new cells with older timestamps than its horizon live.
func TestNoCellReturnsWhenTheTimeGoesBack(t *testing.T) {
	for name, scenario := range map[string]func(v *versions) *tern.Table{
		"the clocks boot slow": func(v *versions) *tern.Table {
			table := v.overwriteAndOutlive(time.Minute, func() { time.Sleep(3 * time.Minute) })
			restore := v.blackout(nil)
			skew(-4*time.Minute, v.nodes()...)
			restore()
			return table
		},
		"a wrong time was confirmed": func(v *versions) (table *tern.Table) {
			var setClocks func()
			table = v.overwriteAndOutlive(time.Hour, func() {
				setClocks = skew(tenYears, v.nodes()...)
				_, err := v.admin.ExpireOverdue(v.within(serviceLimit), time.Now().Add(tenYears))
				v.must(err)
				time.Sleep(time.Minute)
			})
			setClocks()
			v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
			return table
		},
		"the masters' records go back": func(v *versions) *tern.Table {
			var old *memkv.Store
			table := v.overwriteAndOutlive(time.Minute, func() {
				old = v.CopyEtcd()
				time.Sleep(3 * time.Minute)
			})
			ctx := v.within(serviceLimit)
			e, err := old.Get(ctx, "/tern/horizon")
			v.must(err)
			restore := v.blackout(nil)
			_, err = v.Store().Txn(ctx, nil, kv.Op{Key: e.Key, Value: e.Value})
			v.must(err)
			restore()
			return table
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := scenario(v)
				time.Sleep(10 * time.Second)
				v.requireValues(table, "a")
				v.must(table.Put(v.within(serviceLimit), []byte("b"), "f", nil, []byte("server's")))
				v.must(table.Apply(v.within(serviceLimit), []byte("c"), tern.Put("f", nil, tern.At(time.Now()), []byte("client's"))))
				for _, change := range []func(context.Context) error{
					func(context.Context) error { return nil },
					func(context.Context) error { v.blackout(nil)(); return nil },
					func(ctx context.Context) error { return v.admin.Split(ctx, aging, []byte("b")) },
					func(ctx context.Context) error { return v.admin.Merge(ctx, aging, []byte("a")) },
					func(ctx context.Context) error { return v.admin.Compact(ctx, aging) },
				} {
					v.eventually(serviceLimit, change)
					v.requireValues(table, "a")
					v.requireValues(table, "b", "server's")
					v.requireValues(table, "c", "client's")
					v.requireValues(table, "k0", "stays")
				}
			})
		})
	}
}

// Only one of two tablets is written after the time has gone back, so their horizons differ when they merge.
func TestAMergeAfterTheTimeWentBackLosesAndRevivesNothing(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.overwriteAndOutlive(time.Minute, func() { time.Sleep(2 * time.Minute) })
		v.must(v.admin.Split(v.within(serviceLimit), aging, []byte("x")))
		skew(-time.Hour, v.nodes()...)
		time.Sleep(3 * time.Second)
		v.must(table.Put(v.within(serviceLimit), []byte("z"), "f", nil, []byte("v")))
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Merge(ctx, aging, []byte("a")) })
		v.requireValues(table, "a")
		v.requireValues(table, "z", "v")
	})
}

// B26. All machines have been frozen for a day, and NTP sets one clock first. That machine dies, and a spare
// takes its place, before NTP sets the others. The writes in between are to get their whole age.
func TestBugALeapIsForgottenWhenItsMachineIsReplaced(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		first := v.ownerOf("a")
		skew(day, first)
		time.Sleep(5 * time.Second)
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		first.kill()
		v.servers = append(v.servers, v.addNodes("spare", 1, first.run)...)
		time.Sleep(20 * time.Second)
		for _, n := range v.nodes() {
			if n != first {
				skew(day, n)
			}
		}
		time.Sleep(time.Minute)
		v.requireTimeAhead()
		v.requireVersions()
	})
}
