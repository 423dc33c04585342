package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// B38. Timestamps follow none of these clocks, and yet a year may have passed. So a read waits, and gets its cells once the clocks show that none has.
func TestBugCellsOutliveAnOutageThatTimestampsIgnore(t *testing.T) {
	const year = 365 * day
	together := func(by time.Duration) func(int) time.Duration { return func(int) time.Duration { return by } }
	for name, c := range map[string]struct {
		setting setting
		reboot  bool
		skew    func(node int) time.Duration
	}{
		"one machine boots a year ahead": {onOneMachine(), true, together(year)},
		"one machine boots slow":         {onOneMachine(), true, together(-day)},
		"one machine was paused":         {onOneMachine(), false, together(year)},
		"all machines were paused":       {calm(), false, together(year)},
		"all machines boot slow":         {calm(), true, together(-day)},
		"no two clocks are near":         {calm(), true, func(node int) time.Duration { return year + time.Duration(node)*15*day }},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, c.setting, func(v *versions) {
				restore := func() {}
				if c.reboot {
					restore = v.blackout(nil)
				}
				var undo []func()
				for i, n := range v.nodes() {
					undo = append(undo, skew(c.skew(i), n))
				}
				restore()
				time.Sleep(20 * time.Second)
				v.requireReadToWait("a")
				v.awaitNeed("reads that reach", "tern confirm-time")
				if c.setting.machine != "" { // A cell that is written since is read at once.
					v.createFleeting()
					v.putFleeting()
					v.requireFleeting(1, "just after it was written")
				}

				all(undo...)()
				v.verify()
			})
		})
	}
}

// B38. The leader has heard no clock but its own, which shows the outage.
func TestBugCellsOutliveAnOutageBeforeTheVotes(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		skew(day, v.nodes()...)
		hear := (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		restore()
		v.awaitWrite()
		v.requireReadToWait("a")
		hear()
		v.requireCount("a", 1)
	})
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

// replaceLeader kills the leader, and restarts it once another leads. The same one would know the time by its own uptime.
func (v *versions) replaceLeader() {
	status, err := v.admin.Status(v.within(serviceLimit))
	v.must(err)
	restart := v.named(status.Leader).kill()
	time.Sleep(20 * time.Second)
	next, err := v.admin.Status(v.within(serviceLimit))
	if v.must(err); next.Leader == status.Leader {
		v.must(fmt.Errorf("%s still leads", next.Leader))
	}
	restart()
	time.Sleep(3 * time.Second)
}

// B38. The later leaders have witnesses, but none that has measured the outage.
func TestFailoversHideNoOutageBeforeTheVotes(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		v.replaceLeader()
		restore := v.blackout(nil)
		skew(day, v.nodes()...)
		restore()
		time.Sleep(20 * time.Second)
		for range 2 {
			v.replaceLeader()
			v.requireReadToWait("a")
		}
	})
}

// B38. The uptimes stood still between two failovers, so the witnesses have not measured all the time.
func TestWitnessesHideNoPauseBetweenTwoFailovers(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		v.replaceLeader()
		skew(day, v.nodes()...)
		v.replaceLeader()
		v.requireReadToWait("a")
	})
}

// B38. A leader that hears no other clock takes a pause of all machines for a leap of its own, but the server's clock shows it too.
func TestBugCellsOutliveAPauseWhileTheLeaderHearsNoOtherClock(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		skew(day, v.nodes()...)
		time.Sleep(5 * time.Second)
		v.requireReadToWait("a")
	})
}

// Two clocks that agree prove nothing. Cells that are written meanwhile can be read, and the others once the clocks are set.
func TestALeapThatAServerSecondsExpiresNothing(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		setClocks := skew(day, v.nodes()...)
		time.Sleep(40 * time.Second)
		v.requireReadToWait("a")
		v.putFleeting()
		v.requireFleeting(1, "just after it was written")
		setClocks()
		v.verify()
	})
}

// shareLeadersMachine makes the server of a row a container on the leader's machine, and returns both.
func (v *versions) shareLeadersMachine(row string) []*node {
	status, err := v.admin.Status(v.within(serviceLimit))
	v.must(err)
	leader, server := v.named(status.Leader), v.ownerOf(row)
	server.RunOn(leader.Host)
	time.Sleep(3 * time.Second)
	return []*node{leader, server}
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

// What is left of B38. The leader and this server have only one clock between them, which may be wrong.
func TestBugCellsOnTheLeadersMachineOutliveAPauseWhileItHearsNoOtherClock(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		v.shareLeadersMachine("a")
		(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		skew(day, v.nodes()...)
		time.Sleep(5 * time.Second)
		v.requireReadToWait("a")
	})
}

// What is left of B38. A clock that boots where it stopped shows no outage.
func TestBugCellsOutliveAnOutageThatNoClockShows(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, onOneMachine(), func(v *versions) {
		restore := v.blackout(nil)
		time.Sleep(time.Hour)
		skew(-time.Hour, v.nodes()...)
		restore()
		time.Sleep(20 * time.Second)
		v.requireReadToWait("a")
	})
}

// What is left of B38. A read waits only for cells from before the timestamps that ignored the leap, since those are live.
func TestBugCellsFromAfterAnUnconfirmedLeapExpireLate(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, onOneMachine(), func(v *versions) {
		skew(day, v.nodes()...)
		time.Sleep(40 * time.Second)
		v.createFleeting()
		v.putFleeting()
		time.Sleep(4 * time.Second)
		v.requireNoExpiredCell(2 * time.Second)
	})
}

// What is left of B38. A leap of under five minutes with no reboot is made up gradually, and no read waits for that.
func TestBugCellsOutliveAShortPauseOfAllMachines(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: time.Minute}}}}))
		v.putFleeting()
		skew(4*time.Minute, v.nodes()...)
		time.Sleep(10 * time.Second)
		v.requireNoExpiredCell(2 * time.Second)
	})
}

// What is left of B38. Reads wait by one time for each table, which must spare the live cells of its shortest age limit.
func TestBugCellsOfALongerAgeLimitOutliveAPause(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, onOneMachine(), func(v *versions) {
		families := []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: time.Hour}}, {Name: "g", Rule: tern.Rule{MaxAge: time.Minute}}}
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: families}))
		v.putFleeting()
		time.Sleep(3 * time.Second)
		skew(day, v.nodes()...)
		time.Sleep(10 * time.Second)
		v.requireNoExpiredCell(2 * time.Second)
	})
}

// What the fix of B38 costs. The first new leader heard no other clock, so the second cannot tell these failovers from an outage.
func TestBugAWrongClockStopsReadsAtASecondFailover(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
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

// What is left of B38. The fast clock may be the right one, so every timestamp since it leapt may have ignored the outage.
func TestBugAFastClockThatStaysDelaysExpiryAfterAnOutage(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		skew(day, v.stores[0])
		time.Sleep(5 * time.Second)
		v.outliveFleeting(6*time.Minute, func() {})
		time.Sleep(35 * time.Second)
		v.requireNoExpiredCell(2 * time.Second)
	})
}
