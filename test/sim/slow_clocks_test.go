package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// rebootAndWrite cuts the power, moves the clocks and calls meanwhile.
func (v *versions) rebootAndWrite(by time.Duration, meanwhile func()) {
	restore := v.blackout(nil)
	skew(by, v.nodes()...)
	meanwhile()
	restore()
	v.awaitWrite()
	v.writeFor(2 * time.Second)
}

// requireTimeAhead requires that the cluster time has followed clocks that were put forward by about a day, and that this has not cost the backup.
func (v *versions) requireTimeAhead() {
	v.t.Helper()
	watermark, err := v.registry.Watermark(v.within(serviceLimit))
	v.must(err)
	if ahead := time.Until(time.UnixMicro(watermark.Time())); ahead < day-time.Hour {
		v.must(fmt.Errorf("the cluster time is only %v ahead", ahead))
	}
	v.requireBackup(true)
}

func (v *versions) confirmAhead(by time.Duration) {
	v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now().Add(by)) })
	time.Sleep(5 * time.Second)
}

// B25 with a clock that boots at about the time of the shutdown, as where there is no battery and the time is saved in a file.
func TestBugClocksThatBootWhereTheyStoppedLoseNoWrite(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		for _, behind := range []time.Duration{day, day + time.Minute, day - time.Hour} {
			t.Run(fmt.Sprint(name, " ", behind), func(t *testing.T) {
				onClocks(t, s, func(v *versions) {
					restore := v.blackout(nil)
					skew(day-behind, v.nodes()...) // The day is a skew too, since sleeping through it takes long.
					restore()
					v.ahead = []string{"a", "z"}
					v.awaitWrite()
					v.writeFor(5 * time.Second)
					skew(behind, v.nodes()...) // NTP.
					v.writeFor(2 * time.Second)
					v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
					time.Sleep(5 * time.Second)
					v.requireTimeAhead()
					v.requireVersions()
				})
			})
		}
	}
}

// B26 with a server whose clock leaps first, and which then stops, so that it has no vote.
func TestBugALeapIsNotForgottenWithItsMachine(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		first := v.ownerOf("a")
		skew(day, first)
		time.Sleep(5 * time.Second)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		restart := first.kill()
		time.Sleep(15 * time.Second)
		restart()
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

// onSlowClocks boots the machines with clocks that are a day behind, and writes. NTP sets them after something else has happened.
func onSlowClocks(t *testing.T, s setting, meanwhile func(*versions)) {
	onClocks(t, s, func(v *versions) {
		v.blackout(nil)()
		v.ahead = []string{"a", "z"}
		v.awaitWrite()
		meanwhile(v)
		skew(day, v.nodes()...)
		v.writeFor(2 * time.Second)
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
		time.Sleep(5 * time.Second)
		v.requireVersions()
	})
}

// B25. Another leader takes over before the clocks are set.
func TestBugASecondStartOnSlowClocksLosesNoWrite(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onSlowClocks(t, s, func(v *versions) {
				v.writeFor(5 * time.Second)
				v.blackout(nil)()
				v.awaitWrite()
				v.writeFor(5 * time.Second)
			})
		})
	}
}

// B25. The same clocks would be seen if the machine had been frozen for a day just before they were set.
func TestBugAClockThatIsSetAfterAnHourLosesWrites(t *testing.T) {
	testkit.Slow(t)
	onSlowClocks(t, onOneMachine(), func(v *versions) {
		time.Sleep(time.Hour + time.Minute)
		clear(v.acknowledged)
		v.writeFor(5 * time.Second)
		time.Sleep(10 * time.Second)
	})
}

// The only machine has been off for a day, and boots with a clock that is far behind, as with a flat battery. It takes writes.
// NTP then sets the clock, and a person confirms the right time. The writes are seconds old.
func TestBugLoneMachineBootsBehindAndLosesItsWrites(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		restore := v.blackout(nil)
		time.Sleep(day)
		ntp := skew(-tenYears, v.nodes()...)
		restore()
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			_ = v.write(v.within(time.Second), "a", "z") // It may make them wait.
		}
		ntp()
		v.awaitWrite()
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
		time.Sleep(5 * time.Second)
		v.requireVersions()
	})
}

// All machines have been frozen for a day, and NTP sets one clock first. The writes that follow are
// to get their whole age. One reading of that clock is then lost, before NTP sets the others.
func TestBugOneLostClockReadingForgetsTheLeap(t *testing.T) {
	for name, lost := range map[string]bool{"every reading arrives": false, "one is lost": true} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				first := v.ownerOf("a")
				skew(day, first)
				time.Sleep(5 * time.Second)
				v.ahead = []string{"a", "z"}
				v.writeFor(3 * time.Second)
				if st := (&stage{trial: v.trial}); lost {
					st.await(st.once(world.Lose, step(nil, "clock.read", first.Host)))
				}
				time.Sleep(5 * time.Second)
				for _, n := range v.nodes() {
					if n != first {
						skew(day, n)
					}
				}
				time.Sleep(time.Minute)
				v.requireTimeAhead()
				v.requireVersions()
			})
		})
	}
}

// B25. The clocks boot with a time that was saved a little before the power was cut, so they are surely wrong. Another reboot sets them.
func TestBugARebootThatSetsAClockKnownToBeSlowLosesWrites(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		for _, behind := range []time.Duration{10 * time.Second, 4 * time.Minute} {
			t.Run(name+" "+behind.String(), func(t *testing.T) {
				onClocks(t, s, func(v *versions) {
					restore := v.blackout(nil)
					skew(-behind, v.nodes()...)
					restore()
					v.ahead = []string{"a", "z"}
					v.awaitWrite()
					v.writeFor(5 * time.Second)
					v.blackout(nil)() // This one sets nothing.
					v.awaitWrite()
					restore = v.blackout(nil)
					skew(day+behind, v.nodes()...)
					restore()
					v.awaitWrite()
					time.Sleep(40 * time.Second)
					v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
					time.Sleep(5 * time.Second)
					v.requireTimeAhead()
					v.requireVersions()
				})
			})
		}
	}
}

// B25. The clocks start from a time that was saved a little before the power cut, and have passed the last publication when a master leads.
func TestBugALongBootHidesAClockThatStartedFromASavedTime(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, s, func(v *versions) {
				const behind = 10 * time.Second
				restore := v.blackout(nil)
				skew(-behind, v.nodes()...)
				time.Sleep(30 * time.Second) // A simulated machine's uptime counts from here, so this is its boot.
				restore()
				v.ahead = []string{"a", "z"}
				v.awaitWrite()
				v.writeFor(5 * time.Second)
				restore = v.blackout(nil)
				skew(day+behind, v.nodes()...)
				restore()
				v.awaitWrite()
				time.Sleep(40 * time.Second)
				v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
				time.Sleep(5 * time.Second)
				v.requireTimeAhead()
				v.requireVersions()
			})
		})
	}
}

// B139. The clocks start from a saved time, and the last leader's machine is not there to show it. Another reboot sets them.
func TestBugASlowBootGoesUnnoticedWithoutTheLastLeader(t *testing.T) {
	for name, before := range map[string]func(*versions){
		"the time was proven": func(*versions) {},
		"an earlier outage was not yet proven": func(v *versions) {
			v.rebootAndWrite(0, func() { time.Sleep(10 * time.Second) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				before(v)
				v.ahead = []string{"a", "z"}
				status, err := v.admin.Status(v.within(serviceLimit))
				v.must(err)
				v.named(status.Leader).kill()
				v.rebootAndWrite(-10*time.Second, func() { time.Sleep(30 * time.Second) })
				v.rebootAndWrite(day, func() {})
				v.confirmAhead(day)
				v.requireTimeAhead()
				v.requireVersions()
			})
		})
	}
}

// bootUnheard cuts the power for a while, moves the clocks, and writes while the leader hears no clock but its own.
func (v *versions) bootUnheard(outage, by time.Duration) (hear func()) {
	v.ahead = []string{"a", "z"}
	v.rebootAndWrite(by, func() {
		time.Sleep(outage)
		hear = (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
	})
	return hear
}

// B139. The clocks boot slow, and writes are taken before the leader has heard most of them. Then the clocks are put a day forward.
func TestBugWritesBeforeTheVotesAreLostWhenSlowClocksAreSet(t *testing.T) {
	setWhileRunning := func(v *versions, hear func()) {
		hear()
		v.writeFor(2 * time.Second)
		skew(day, v.nodes()...)
	}
	for name, scenario := range map[string]func(*versions){
		"the votes come late": func(v *versions) { setWhileRunning(v, v.bootUnheard(0, 0)) },
		"after an earlier boot": func(v *versions) {
			v.rebootAndWrite(0, func() {})
			setWhileRunning(v, v.bootUnheard(3*time.Minute, 0))
		},
		"only the next leader counts them": func(v *versions) {
			hear := v.bootUnheard(0, 0)
			(&stage{trial: v.trial}).killMasters()()
			time.Sleep(10 * time.Second)
			setWhileRunning(v, hear)
		},
		"only the next leader counts them, after a long outage": func(v *versions) {
			hear := v.bootUnheard(3*time.Minute, 0)
			restart := (&stage{trial: v.trial}).killMasters()
			hear()
			restart()
			time.Sleep(45 * time.Second)
			skew(day, v.nodes()...)
		},
		"they are set before the votes": func(v *versions) {
			hear := v.bootUnheard(0, 0)
			skew(day, v.nodes()...)
			time.Sleep(5 * time.Second)
			hear()
			time.Sleep(5 * time.Second)
		},
		"they are set between two leaders": func(v *versions) {
			hear := v.bootUnheard(0, 0)
			restart := (&stage{trial: v.trial}).killMasters()
			skew(day, v.nodes()...)
			hear()
			restart()
			time.Sleep(15 * time.Second)
		},
		"a reboot comes first": func(v *versions) { v.rebootAndWrite(day, v.bootUnheard(0, -10*time.Second)) },
		"a reboot comes first, and they booted where they stopped": func(v *versions) { v.rebootAndWrite(day, v.bootUnheard(0, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				scenario(v)
				v.confirmAhead(day)
				v.requireTimeAhead()
				v.requireVersions()
			})
		})
	}
}

// B26. The machines were frozen for a day, and one clock is set. A short outage comes before the others are.
func TestBugASmallerLeapEndsTheSuspicionOfALargerOne(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		first := v.ownerOf("a")
		skew(day, first)
		time.Sleep(5 * time.Second)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		restore := v.blackout(nil)
		time.Sleep(4 * time.Minute)
		restore()
		time.Sleep(45 * time.Second)
		v.requireVersions()
		skew(day, slices.DeleteFunc(v.nodes(), func(n *node) bool { return n == first })...)
		time.Sleep(time.Minute)
		v.requireTimeAhead()
		v.requireVersions()
	})
}

// B25. The same would be seen after a quick reboot and then a day's outage. So an outage cannot count towards a cell's age.
func TestBugARebootThatSetsASlowClockLosesWrites(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		v.blackout(nil)() // It has been off for a day, and boots with the time of its shutdown.
		v.ahead = []string{"a", "z"}
		v.awaitWrite()
		v.writeFor(5 * time.Second)
		restore := v.blackout(nil)
		skew(day, v.nodes()...)
		restore()
		v.awaitWrite()
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
		time.Sleep(5 * time.Second)
		v.requireVersions()
	})
}

// B25. The machines have no battery and no NTP, and boot a day slow, with the time of their shutdown. Another reboot sets the clocks.
func TestBugARebootThatSetsAClockWithNoSourceLosesWrites(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		for how, set := range map[string]func(*versions){
			"by NTP": func(v *versions) { v.rebootAndWrite(day, func() {}) },
			"by hand, after a reboot that sets nothing": func(v *versions) {
				v.rebootAndWrite(0, func() {})
				v.rebootAndWrite(day, func() {})
			},
		} {
			t.Run(name+" "+how, func(t *testing.T) {
				onClocks(t, s, func(v *versions) {
					v.ahead = []string{"a", "z"}
					v.rebootAndWrite(0, func() {})
					set(v)
					time.Sleep(40 * time.Second)
					v.confirmAhead(day)
					v.requireTimeAhead()
					v.requireVersions()
				})
			})
		}
	}
}

// B25. The clocks are known to be slow. A reboot makes up half of the error, and NTP the rest.
func TestBugARebootThatSetsASlowClockInPartLosesLaterWrites(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.ahead = []string{"a", "z"}
		v.rebootAndWrite(-10*time.Second, func() {})
		v.rebootAndWrite(day, func() {})
		time.Sleep(40 * time.Second)
		v.requireTimeAhead()
		v.writeFor(2 * time.Second)
		skew(day, v.nodes()...)
		v.confirmAhead(2 * day)
		v.requireVersions()
	})
}

// B26. The machines were frozen for a day, and one clock is set. Its machine does not come back from an outage.
func TestBugALeapEndsTheSuspicionOfAClockThatIsNotHeard(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		first := v.ownerOf("a")
		skew(day, first)
		time.Sleep(5 * time.Second)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		first.kill()
		restore := v.blackout(nil)
		time.Sleep(4 * time.Minute)
		restore()
		time.Sleep(45 * time.Second)
		v.requireVersions()
		skew(day, slices.DeleteFunc(v.nodes(), func(n *node) bool { return n == first })...)
		time.Sleep(time.Minute)
		v.requireTimeAhead()
		v.requireVersions()
	})
}

func (v *versions) loseAFastClock() {
	gone := v.ownerOf("a")
	skew(day, gone)
	time.Sleep(5 * time.Second)
	gone.kill()
	time.Sleep(20 * time.Second)
}

// B26 and B38. This looks just like an outage of four minutes to every node. But the clocks
// were four minutes slow, and a quick reboot has set them, so the cell is live.
func TestACellOutlivesARebootThatSetsTheClocksAfterAFastOneHasGone(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.loseAFastClock()
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 2 * time.Minute}}}}))
		v.putFleeting()
		restore := v.blackout(nil)
		skew(4*time.Minute, v.nodes()...)
		restore()
		time.Sleep(45 * time.Second)
		v.requireFleeting(1, "within its age limit")
	})
}

// troubleTheMasters makes faults for a while, between the masters, the servers and etcd. It undoes them all.
func (v *versions) troubleTheMasters(r *rand.Rand, lasting time.Duration) {
	etcd := []*world.Host{v.Etcd}
	faults := []func() func(){
		(&stage{trial: v.trial}).killMasters,
		(&stage{trial: v.trial}).killMasters,
		func() func() { return v.Cut(hostsOf(v.masters...), hostsOf(v.servers...)) },
		func() func() { return v.Cut(hostsOf(v.masters...), hostsOf(pick(r, v.servers))) },
		func() func() { return v.Cut(hostsOf(v.masters...), etcd) },
		func() func() { return pick(r, v.masters).powerOff(nil) },
		func() func() { return pick(r, v.masters).freeze() },
		func() func() { return pick(r, v.stores).powerOff(nil) },
		func() func() { return pick(r, v.servers).freeze() },
		func() func() { return pick(r, v.servers).LagWatches(4 * time.Second) },
		v.LoseQuorum,
	}
	undo := make([]func(), 3)
	for end := time.Now().Add(lasting); time.Now().Before(end); {
		i := r.IntN(len(undo))
		if undo[i] != nil {
			undo[i]()
		}
		undo[i] = pick(r, faults)()
		time.Sleep(between(r, 0, 6*time.Second))
	}
	all(slices.DeleteFunc(undo, func(f func()) bool { return f == nil })...)()
}

// B38. The leader fails just as it follows a leap. The cells whose timestamps ignored the leap must be kept.
func TestNoServerPublishesALeapThatItWasOnlyPolledAbout(t *testing.T) {
	s := calm()
	onClocks(t, s, func(v *versions) {
		r := rand.New(rand.NewPCG(s.seed, 0))
		skew(day, slices.Concat(v.masters, v.servers, v.stores[1:])...)
		time.Sleep(5 * time.Second)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		skew(day, v.stores[0])
		time.Sleep(20 * time.Second) // The leader is about to follow them.
		heal := func() {}
		if r.IntN(3) > 0 { // The leap is told and never published.
			back := v.Cut(hostsOf(v.masters...), []*world.Host{v.Etcd})
			time.Sleep(6 * time.Second)
			heal = v.Cut(hostsOf(v.masters...), hostsOf(v.servers...))
			restart := (&stage{trial: v.trial}).killMasters()
			back()
			restart()
		}
		v.troubleTheMasters(r, 60*time.Second)
		heal()
		v.requireVersions()
	})
}

// B38. The last master tells the servers of a leap that it does not live to publish. The cells were stamped during that leap.
func TestBugALeapThatWasNeverPublishedStopsReads(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		skew(day, v.nodes()...)
		time.Sleep(5 * time.Second)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		status, err := v.admin.Status(v.within(serviceLimit))
		v.must(err)
		time.Sleep(20 * time.Second)
		defer v.Cut(hostsOf(v.named(status.Leader)), []*world.Host{v.Etcd})()
		time.Sleep(6 * time.Second)
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(15 * time.Second)
		v.requireVersions()
	})
}

// B139. After a day's outage only the servers' clocks are slow. They take writes before the leader, whose clock is right, has heard another.
func TestBugWritesOfSlowServersBeforeTheVotesAreLost(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.ahead = []string{"a", "z"}
		v.rebootAndWrite(0, func() {
			skew(day, slices.Concat(v.masters, v.stores)...)
			hear := (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
			time.AfterFunc(30*time.Second, hear)
		})
		time.Sleep(35 * time.Second)
		skew(day, v.servers...)
		time.Sleep(40 * time.Second)
		v.confirmAhead(day)
		v.requireTimeAhead()
		v.requireVersions()
	})
}

// B139. Only one storage node stays up through a day's outage. The others boot where they stopped, and take writes before its uptime is read.
func TestAWitnessThatAnswersLateExpiresNoNewWrite(t *testing.T) {
	for name, serversSurvive := range map[string]bool{"the servers tell": true, "they die first": false} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				witness, others := v.stores[0], slices.Concat(v.masters, v.servers, v.stores[1:])
				hear := (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", witness.Host))
				for _, n := range others {
					n.powerOff(nil)()
				}
				witness.SkewClock(day)
				witness.SkewUptime(day)
				clear(v.acknowledged) // The witness proves that those are a day old.
				v.ahead = []string{"a", "z"}
				time.Sleep(10 * time.Second)
				v.awaitWrite()
				v.writeFor(5 * time.Second)
				for _, n := range v.servers {
					if !serversSurvive {
						n.powerOff(nil)()
					}
				}
				hear()
				time.Sleep(10 * time.Second)
				v.requireVersions()
				skew(day, others...)
				time.Sleep(time.Minute)
				v.requireVersions()
			})
		})
	}
}

// A server runs through an outage that the next leader takes to have lasted no time, and can reach etcd but no master.
// It must not publish its own run count, by which the cells that the others have stamped since would be old.
func TestAServerThatRanThroughAnOutageExpiresNoNewWrite(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		survivor := v.ownerOf("a")
		others := slices.DeleteFunc(v.nodes(), func(n *node) bool { return n == survivor })
		defer v.Cut(hostsOf(v.masters...), hostsOf(survivor))()
		regain := v.LoseQuorum()
		var boot []func()
		for _, n := range others {
			boot = append(boot, n.powerOff(nil))
		}
		time.Sleep(2 * versionsAge)
		all(append(boot, regain)...)()
		v.awaitWrite()
		time.Sleep(time.Minute)
		v.verify()
	})
}
