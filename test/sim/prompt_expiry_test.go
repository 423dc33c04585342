package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/test/sim/world"
)

// fleeting is a table whose cells live for two seconds.
const fleeting = "fleeting"

func (v *versions) createFleeting() {
	v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 2 * time.Second}}}}))
}

func (v *versions) putFleeting() {
	v.must(v.admin.Table(fleeting).Put(v.within(serviceLimit), []byte("a"), "f", nil, []byte("v")))
}

func (v *versions) requireFleeting(cells int, when string) {
	v.t.Helper()
	row, err := v.admin.Table(fleeting).Get(v.within(serviceLimit), []byte("a"))
	if v.must(err); len(row.Cells) != cells {
		v.must(fmt.Errorf("%s, the row has %d cells, and should have %d", when, len(row.Cells), cells))
	}
}

// requireNoExpiredCell reads the fleeting cell again and again. A read may wait, but not return it.
func (v *versions) requireNoExpiredCell(lasting time.Duration) {
	v.t.Helper()
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(100 * time.Millisecond) {
		if row, err := v.admin.Table(fleeting).Get(v.within(500*time.Millisecond), []byte("a")); err == nil && len(row.Cells) > 0 {
			v.must(fmt.Errorf("an expired cell was returned after %v", time.Since(began)))
		}
	}
}

// requireTimelyExpiry writes cells that live for two seconds, and reads each before and after.
func (v *versions) requireTimelyExpiry() {
	for range 5 {
		v.putFleeting()
		time.Sleep(1800 * time.Millisecond)
		v.requireFleeting(1, "within its age limit")
		time.Sleep(1700 * time.Millisecond)
		v.requireFleeting(0, "well after it has expired")
	}
}

// createReadings makes a table in which a cell expires every 100 ms, for a minute. Row "wide" has them in one column, and
// a cell that stays in another family. The rows under "tall/" have one each, oldest first, and those under "back/" newest first.
func (v *versions) createReadings() *tern.Table {
	const age = 10 * time.Minute
	families := []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: age}}, {Name: "g"}}
	v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: "readings", Families: families}))
	var cells tern.Batch
	cells.Put([]byte("wide"), "g", nil, 1000, nil)
	for i := range 700 {
		at := time.Now().Add(time.Second + time.Duration(i)*100*time.Millisecond)
		if i < 600 {
			at = at.Add(-age)
		}
		cells.Put([]byte("wide"), "f", nil, tern.At(at), nil)
		cells.Put(fmt.Appendf(nil, "tall/%03d", i), "f", nil, tern.At(at), nil)
		cells.Put(fmt.Appendf(nil, "back/%03d", 699-i), "f", nil, tern.At(at), nil)
	}
	table := v.admin.Table("readings")
	v.must(table.Write(v.within(serviceLimit), &cells))
	return table
}

// requireTimelyReadings reads cells that expire all the time. No read may return one that is overdue, or lack one that is live.
func (v *versions) requireTimelyReadings(table *tern.Table, lasting, timeout time.Duration) {
	v.t.Helper()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		row, err := table.Get(v.within(timeout), []byte("wide"), tern.Where(tern.InFamily("f")))
		v.must(err)
		expiry := row.Cells[len(row.Cells)-1].Timestamp.Time().Add(10 * time.Minute)
		if late := began.Sub(expiry); late > 1200*time.Millisecond {
			v.must(fmt.Errorf("a cell was returned %v after it had expired", late))
		}
		if early := time.Until(expiry) - 100*time.Millisecond; early > time.Millisecond {
			v.must(fmt.Errorf("a cell has expired %v early", early))
		}
	}
}

// requirePromptReads reads cells that expire all the time, for 20 s.
func (v *versions) requirePromptReads(table *tern.Table) {
	v.t.Helper()
	for range 200 {
		_, err := table.Get(v.within(time.Second), []byte("wide"))
		v.must(err)
		time.Sleep(100 * time.Millisecond)
	}
}

// lagServers holds up etcd's news to every server.
func (v *versions) lagServers() (undo func()) {
	var each []func()
	for _, n := range v.servers {
		each = append(each, n.LagWatches(4*time.Second))
	}
	return all(each...)
}

// leadUnheard has a new leader publish the time and die, with no word to any server. It calls between while no master runs,
// and meanwhile once that leader has published.
func (v *versions) leadUnheard(between, meanwhile func()) (undo func()) {
	restart := (&stage{trial: v.trial}).killMasters()
	time.Sleep(10 * time.Second)
	before, _, err := v.registry.Time(v.ctx)
	v.must(err)
	heal := v.Cut(hostsOf(v.masters...), hostsOf(v.servers...))
	between()
	restart()
	v.eventually(serviceLimit, func(ctx context.Context) error {
		now, _, err := v.registry.Time(ctx)
		if err == nil && maps.Equal(now.Witnesses, before.Witnesses) {
			return errors.New("no master has published the time")
		}
		return err
	})
	meanwhile()
	return all(heal, (&stage{trial: v.trial}).killMasters())
}

// B38. After the power cut a lone machine cannot tell how much time has passed, and goes on from what etcd has.
func TestBugCellsExpireWithoutALeaderAndStayExpired(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, s, func(v *versions) {
				v.createFleeting()
				restart := (&stage{trial: v.trial}).killMasters()
				time.Sleep(20 * time.Second)
				v.putFleeting()
				time.Sleep(1900 * time.Millisecond)
				v.requireFleeting(1, "just within its age limit")
				time.Sleep(time.Second)
				v.requireFleeting(0, "a second after it has expired")
				restart()
				v.blackout(nil)()
				v.requireFleeting(0, "after a power cut")
				v.verify()
			})
		})
	}
}

// Only a leader can tell that a silent server was not paused. No read waits for one.
func TestACellThatIsStampedWithNoLeaderExpiresUnderTheNext(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		st := &stage{trial: v.trial}
		restart := all(st.always(world.Lose, step(nil, "clock.read", nil)), st.killMasters())
		time.Sleep(20 * time.Second)
		v.putFleeting()
		v.awaitPut(table, "a")
		written := time.Now()
		time.Sleep(20 * time.Second)
		v.requireFleeting(1, "with no leader")
		restart()
		time.Sleep(3 * time.Second)
		v.requireFleeting(0, "under a leader")
		time.Sleep(time.Until(written.Add(time.Minute + time.Second)))
		v.requireValues(table, "a")
	})
}

// One server has run on while the others were paused. Their records are always late by its count, and must not hold up its reads.
func TestNoReadWaitsForAPausedServerThatPublishesTheTime(t *testing.T) {
	for i := range 8 { // Each server stands by for a random time.
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				const pause = 2 * time.Second
				v.createFleeting()
				st := &stage{trial: v.trial}
				owner := v.named(st.rows(fleeting)[0].Owner.Name)
				time.Sleep(3 * time.Second)
				v.putFleeting()
				defer st.killMasters()()
				owner.SkewClock(pause)
				owner.SkewUptime(pause)
				for range 20 {
					_, err := v.admin.Table(fleeting).Get(v.within(2*time.Second), []byte("a"))
					v.must(err)
					time.Sleep(300 * time.Millisecond)
				}
			})
		})
	}
}

// B38 and B41. Containers on one host have one vote, which proves no outage. But the next leader can read the same uptime.
func TestBugCellsExpireOnTimeUnderAnotherContainersLead(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		kernel := v.NewHost("kernel")
		for _, n := range v.nodes() {
			n.RunOn(kernel)
		}
		v.createFleeting()
		time.Sleep(5 * time.Second)
		status, err := v.admin.Status(v.within(serviceLimit))
		v.must(err)
		var restart []func()
		for _, n := range slices.Concat(v.masters, v.servers) {
			if again := n.kill(); n.Name != status.Leader {
				restart = append(restart, again)
			}
		}
		time.Sleep(20 * time.Second)
		all(restart...)()
		v.putFleeting()
		time.Sleep(3 * time.Second)
		v.requireFleeting(0, "a second after it has expired")
	})
}

// B38. Containers on one host have one vote, but their uptime proves an outage of any length, to any leader.
func TestBugUptimeProvesAnOutageToAnotherContainer(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		kernel := v.NewHost("kernel")
		for _, n := range v.nodes() {
			n.RunOn(kernel)
		}
		v.createFleeting()
		time.Sleep(5 * time.Second)
		status, err := v.admin.Status(v.within(serviceLimit))
		v.must(err)
		var restart []func()
		for _, n := range v.nodes() {
			if again := n.kill(); n.Name != status.Leader {
				restart = append(restart, again)
			}
		}
		time.Sleep(10 * time.Minute)
		all(restart...)()
		v.putFleeting()
		time.Sleep(3 * time.Second)
		v.requireFleeting(0, "a second after it has expired")
	})
}

// B113 and B38. The masters reboot, and only the storage nodes have measured for how long they were off.
func TestBugAFailoverExpiresNothingEarlyOrLate(t *testing.T) {
	for name, c := range map[string]struct {
		wrong   time.Duration
		unheard bool // No clock can be read at first.
	}{"right clocks": {}, "clocks that are read late": {unheard: true}, "wrong clocks": {wrong: 3 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				time.Sleep(2 * time.Second)
				v.putFleeting()
				var restore []func()
				for _, n := range slices.Concat(v.masters, v.servers) {
					restore = append(restore, n.powerOff(nil))
				}
				time.Sleep(time.Minute)
				defer skew(c.wrong, v.nodes()...)()
				if c.unheard {
					time.AfterFunc(3*time.Second, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil)))
				}
				all(restore...)()
				time.Sleep(6 * time.Second)
				v.requireFleeting(0, "a minute after it has expired")
				watermark, err := v.registry.Watermark(v.within(serviceLimit))
				v.must(err)
				if lead := time.Until(time.UnixMicro(watermark.Run)); lead > 2*time.Second {
					t.Errorf("cells expire %v early", lead)
				}
			})
		})
	}
}

// B38. Servers hide a cell only by a watermark that etcd has, since no later owner may bring it back. So a read of it must wait, and no other.
func TestBugNothingExpiresWhileEtcdHasNoQuorum(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		v.putFleeting()
		table, ahead := v.admin.Table(fleeting), tern.At(time.Now().Add(time.Minute))
		v.must(table.Apply(v.within(serviceLimit), []byte("b"), tern.Put("f", nil, ahead, nil)))
		regain := v.LoseQuorum()
		time.Sleep(3500 * time.Millisecond)
		if row, err := table.Get(v.within(100*time.Millisecond), []byte("b")); err != nil || len(row.Cells) != 1 {
			t.Errorf("a read of a live cell gave %v, %v", row.Cells, err)
		}
		time.AfterFunc(2*time.Second, regain)
		v.requireFleeting(0, "well after it has expired")
	})
}

// B38. The rule keeps a column's newest version for ever, and the others for two seconds.
func TestBugOldVersionsOutliveTheirAgeWhileEtcdHasNoQuorum(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		rule := tern.Rule{Intersection: []tern.Rule{{MaxAge: 2 * time.Second}, {MaxVersions: 1}}}
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: rule}}}))
		table := v.admin.Table(fleeting)
		for _, column := range []string{"", "other"} {
			v.must(table.Put(v.within(serviceLimit), []byte("b"), "f", []byte(column), nil))
		}
		for range 2 {
			v.putFleeting()
			time.Sleep(2 * time.Millisecond)
		}
		regain := v.LoseQuorum()
		time.Sleep(3500 * time.Millisecond)
		if row, err := table.Get(v.within(100*time.Millisecond), []byte("b")); err != nil || len(row.Cells) != 2 {
			t.Errorf("a read of live cells gave %v, %v", row.Cells, err)
		}
		if _, err := table.Get(v.within(100*time.Millisecond), []byte("a"), tern.Where(tern.Between(tern.At(time.Now()), tern.At(time.Now().Add(day))))); err != nil {
			t.Errorf("a read of later times gave %v", err)
		}
		time.AfterFunc(2*time.Second, regain)
		v.requireFleeting(1, "well after the older version has expired")
	})
}

// B562. The first record after the outage is prompt, but nobody has vouched for the timestamps from around it.
func TestBugACellIsReturnedJustAfterEtcdRegainsItsQuorum(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, 8 * time.Second, 20 * time.Second} {
		for _, led := range []bool{false, true} {
			t.Run(fmt.Sprint(outage, ", with masters: ", led), func(t *testing.T) {
				onClocks(t, calm(), func(v *versions) {
					table := v.createAging(tern.Rule{MaxAge: 2 * time.Second})
					if v.awaitPut(table, "before"); !led {
						defer (&stage{trial: v.trial}).killMasters()()
					}
					v.awaitPut(table, "a")
					regain := v.LoseQuorum()
					time.Sleep(outage)
					regain()
					for end := time.Now().Add(serviceLimit); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
						if row, err := table.Get(v.within(50*time.Millisecond), []byte("a")); err == nil {
							if len(row.Cells) > 0 {
								t.Error("a cell is returned over 3 s after it was due")
							}
							return
						}
					}
					t.Error("no read is answered")
				})
			})
		}
	}
}

// B38. A server's advance of the watermark waits for etcd's quorum, and is seconds old when it lands.
func TestBugAnAdvanceThatWaitedForTheQuorumPassesForFresh(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 2500 * time.Millisecond, 3 * time.Second, 8 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createReadings()
				defer (&stage{trial: v.trial}).killMasters()()
				time.Sleep(10 * time.Second)
				for range 3 {
					regain := v.LoseQuorum()
					time.Sleep(outage)
					regain()
					v.requireTimelyReadings(table, 3*time.Second, serviceLimit)
				}
				v.requireTimelyReadings(table, 5*time.Second, time.Second)
			})
		})
	}
}

// B38. No master leads, and the clock of the server that is first to advance the watermark is slow.
func TestBugASlowClockHoldsTheWatermarkBackWithoutALeader(t *testing.T) {
	for _, slow := range []time.Duration{500 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
		t.Run(slow.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createReadings()
				roots, err := v.registry.Roots(v.ctx)
				v.must(err)
				first := v.named(roots[0].Location.Owner.Name)
				for _, n := range v.servers {
					if n != first {
						v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Move(ctx, "readings", nil, n.Name) })
						break
					}
				}
				_, err = table.Get(v.within(serviceLimit), []byte("wide"))
				v.must(err)
				skew(-slow, first)
				time.Sleep(3 * time.Second)
				defer (&stage{trial: v.trial}).killMasters()()
				v.requireTimelyReadings(table, 20*time.Second, serviceLimit)
				v.requireTimelyReadings(table, 20*time.Second, 2*time.Second)
			})
		})
	}
}

// B38. The last leader published the time, and died before any server had heard from it.
func TestBugALeaderThatPolledNobodyHidesALateWatermark(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		v.putFleeting()
		defer v.leadUnheard(func() {}, func() {})()
		defer v.lagServers()()
		time.Sleep(20 * time.Second)
		v.requireTimelyExpiry()
	})
}

// B38. The polls have only just stopped, and the server's clock is slow.
func TestBugASlowClockHidesALateWatermarkJustAfterTheLastPoll(t *testing.T) {
	for _, phase := range []time.Duration{0, 700 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(phase.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				v.putFleeting()
				skew(-time.Minute, v.named((&stage{trial: v.trial}).rows(fleeting)[0].Owner.Name))
				time.Sleep(5*time.Second + phase)
				v.putFleeting()
				time.Sleep(1900 * time.Millisecond)
				v.requireFleeting(1, "within its age limit")
				defer (&stage{trial: v.trial}).killMasters()()
				defer v.lagServers()()
				time.Sleep(1300 * time.Millisecond)
				v.requireNoExpiredCell(3 * time.Second)
			})
		})
	}
}

// B38. The servers' clocks are fast, and no master leads.
func TestAFastClockStallsNoReadWithoutALeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createReadings()
		skew(day, v.servers...)
		time.Sleep(3 * time.Second)
		defer (&stage{trial: v.trial}).killMasters()()
		v.requirePromptReads(table)
	})
}

// B38. Each publication of the watermark reaches the servers, but seconds late.
func TestBugAWatermarkThatComesLateReturnsExpiredCells(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		for _, n := range v.servers {
			defer n.LagWatches(4 * time.Second)()
		}
		time.Sleep(10 * time.Second)
		v.putFleeting()
		time.Sleep(1900 * time.Millisecond)
		v.requireFleeting(1, "just within its age limit")
		time.Sleep(1700 * time.Millisecond)
		v.requireFleeting(0, "well after it has expired")
	})
}

// B38. A read waits for an overdue watermark. In an ordinary failover that must be no stall.
func TestAFailoverStallsNoReadOfExpiringCells(t *testing.T) {
	for name, fail := range map[string]func(*node) func(){
		"killed":    (*node).kill,
		"power cut": func(n *node) func() { return n.powerOff(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				table := v.admin.Table(fleeting)
				var cells tern.Batch
				for i := range 300 {
					cells.Put([]byte("a"), "f", nil, tern.At(time.Now().Add(time.Duration(i)*100*time.Millisecond)), nil)
				}
				v.must(table.Write(v.within(serviceLimit), &cells))
				time.Sleep(3 * time.Second)
				status, err := v.admin.Status(v.within(serviceLimit))
				v.must(err)
				defer fail(v.named(status.Leader))()
				for range 200 {
					began := time.Now()
					row, err := table.Get(v.within(time.Second), []byte("a"))
					v.must(err)
					if age := began.Sub(row.Cells[len(row.Cells)-1].Timestamp.Time()); age > 3100*time.Millisecond {
						v.must(fmt.Errorf("a cell was returned at an age of %v", age))
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}

// B38. No master leads, and the server's clock is slow.
func TestBugASlowClockHidesALateWatermarkWithoutALeader(t *testing.T) {
	for _, since := range []string{"before the last poll", "after it"} {
		t.Run(since, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				v.putFleeting()
				owner := v.named((&stage{trial: v.trial}).rows(fleeting)[0].Owner.Name)
				if since == "after it" {
					time.AfterFunc(10*time.Second, func() { skew(-time.Minute, owner) })
				} else {
					skew(-time.Minute, owner)
				}
				time.Sleep(5 * time.Second)
				defer (&stage{trial: v.trial}).killMasters()()
				defer v.lagServers()()
				time.Sleep(20 * time.Second)
				v.requireTimelyExpiry()
			})
		})
	}
}

// B38. The servers' clocks are a day fast, and some uptimes are wrong.
func TestNoServerTakesAStepThatTheWitnessesDoNotProve(t *testing.T) {
	skewUptimes := func(d time.Duration, nodes ...*node) {
		for _, n := range nodes {
			n.SkewUptime(d)
		}
	}
	for name, lead := range map[string]func(v *versions) (undo func()){
		"uptimes that stood still": func(v *versions) func() {
			return v.leadUnheard(func() { skewUptimes(-1500*time.Millisecond, slices.Concat(v.masters, v.stores)...) }, func() {})
		},
		"and that leapt afterwards": func(v *versions) func() {
			defer skewUptimes(time.Hour, v.stores...)
			return v.leadUnheard(func() { skewUptimes(-1500*time.Millisecond, slices.Concat(v.masters, v.stores)...) }, func() {})
		},
		"one of them with its clock": func(v *versions) func() {
			defer func() { skew(time.Hour, v.stores[0]) }()
			defer skewUptimes(time.Hour, v.stores[0])
			return v.leadUnheard(func() { skewUptimes(-1500*time.Millisecond, slices.Concat(v.masters, v.stores)...) }, func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				skew(day, v.servers...)
				time.Sleep(5 * time.Second)
				defer v.lagServers()()
				defer lead(v)()
				for range 400 {
					time.Sleep(50 * time.Millisecond)
					watermark, err := v.registry.Watermark(v.ctx)
					v.must(err)
					if early := time.Until(time.UnixMicro(watermark.Run)); early > 0 {
						v.must(fmt.Errorf("the watermark is %v early", early))
					}
				}
			})
		})
	}
}

// B38. Only the last poll of a master that has gone shows that the publications are late.
func TestBugALateWatermarkGoesUnnoticedWithoutALeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		v.putFleeting()
		for _, n := range v.servers {
			defer n.LagWatches(4 * time.Second)()
		}
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(20 * time.Second)
		v.putFleeting()
		time.Sleep(3500 * time.Millisecond)
		v.requireFleeting(0, "well after it has expired")
	})
}

// B38. The watermark is overdue, and these reads would return no cell that is near its age limit.
func TestBugAReadOfRecentCellsWaitsForOldOnes(t *testing.T) {
	for name, flushed := range map[string]bool{"buffered": false, "flushed": true} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createReadings()
				if flushed {
					v.must(v.admin.Flush(v.within(serviceLimit), "readings"))
				}
				recent := tern.Where(tern.Between(tern.At(time.Now()), tern.At(time.Now().Add(day))))
				time.Sleep(7 * time.Second)
				defer v.LoseQuorum()()
				time.Sleep(3 * time.Second)
				tall, wide := tern.Prefix([]byte("tall/")), tern.Prefix([]byte("wide"))
				count := func(rows tern.RowSet, options ...tern.ReadOption) (cells int, _ error) {
					for row, err := range table.Scan(v.within(100*time.Millisecond), rows, options...) {
						if err != nil {
							return 0, err
						}
						cells += len(row.Cells)
					}
					return cells, nil
				}
				require := func(what string, wanted int, rows tern.RowSet, options ...tern.ReadOption) {
					if cells, err := count(rows, options...); err != nil || cells != wanted {
						t.Errorf("a read %s gave %d cells of %d, %v", what, cells, wanted, err)
					}
				}
				require("by key", 100, tern.Prefix([]byte("tall/6")))
				require("of rows by time", 100, tall, recent)
				require("of versions by time", 100, wide, recent)
				require("of the last rows", 100, tall, tern.Reverse(), tern.Limit(100))
				require("of the first rows", 100, tern.Prefix([]byte("back/")), tern.Limit(100))
				require("of another family", 1, wide, tern.Where(tern.InFamily("g")))
				if cells, err := count(tall); err == nil {
					t.Errorf("a read of expiring cells did not wait, and gave %d", cells)
				}
			})
		})
	}
}

// B38. No master leads, and the server that would be first to advance the watermark does not.
func TestBugReadsKeepStallingWithoutTheCatalogsServer(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createReadings()
		roots, err := v.registry.Roots(v.ctx)
		v.must(err)
		first := v.named(roots[0].Location.Owner.Name)
		other := v.servers[slices.IndexFunc(v.servers, func(n *node) bool { return n != first })]
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Move(ctx, "readings", nil, other.Name) })
		_, err = table.Get(v.within(serviceLimit), []byte("wide"))
		v.must(err)
		defer all((&stage{trial: v.trial}).killMasters(), first.kill())()
		time.Sleep(5 * time.Second)
		v.requirePromptReads(table)
	})
}

// B38. Neither a frozen leader nor the lack of any stalls a read of expiring cells.
func TestNoReadOfExpiringCellsWaitsForAMaster(t *testing.T) {
	for name, fail := range map[string]func(*versions) func(){
		"frozen": func(v *versions) func() {
			status, err := v.admin.Status(v.within(serviceLimit))
			v.must(err)
			return v.named(status.Leader).Pause()
		},
		"none": func(v *versions) func() { return (&stage{trial: v.trial}).killMasters() },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createReadings()
				time.Sleep(3 * time.Second)
				defer fail(v)()
				v.requirePromptReads(table)
			})
		})
	}
}

// B38. An outside etcd is restored with a higher revision while no master leads, and the storage nodes cannot reach it.
// The revision of the watermark is to show them that the records have gone back, so no server may write it there.
func TestBugNoServerAdvancesAWatermarkThatHasGoneBack(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		t.Run(map[bool]string{false: "the servers run", true: "the servers restart"}[restarted], func(t *testing.T) {
			onStage(t, oldRecordsSetting(), func(st *stage) {
				st.killMasters()
				time.Sleep(10 * time.Second)
				old := st.CopyEtcd()
				time.Sleep(30 * time.Second)
				heal := st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})
				tick := func() kv.Revision {
					e, err := old.Get(st.ctx, "/tern/horizon")
					st.must(err)
					return e.Revision
				}
				before := tick()
				oldRecordsBump(st, old)()
				st.RestartEtcd(old, func(restored kv.Store) { old = restored.(*memkv.Store) })
				for _, n := range st.servers {
					if restarted {
						n.kill()()
					}
				}
				time.Sleep(30 * time.Second)
				if now := tick(); now != before || before == 0 {
					t.Errorf("the watermark of the restored records had revision %d, and now has %d", before, now)
				}
				heal()
			})
		})
	}
}

// A server stands by for seconds before it advances a late record. If the polls show that only its watch is late, it fetches the record at once.
func TestAReadDoesNotWaitLongWhenAWatchBeginsToLag(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		for _, n := range v.servers {
			v.must(v.admin.Move(v.within(serviceLimit), fleeting, []byte("a"), n.Name))
			v.putFleeting()
			time.Sleep(1500 * time.Millisecond)
			undo := n.LagWatches(10 * time.Second)
			time.Sleep(1600 * time.Millisecond)
			began := time.Now()
			if v.requireFleeting(0, "after it has expired"); time.Since(began) > time.Second {
				t.Errorf("a read on %s took %v", n.Name, time.Since(began))
			}
			undo()
			time.Sleep(11 * time.Second)
		}
	})
}
