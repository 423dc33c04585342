package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B25 with a clock that boots at about the time of the shutdown, as where there is no battery and the time is saved in a file.
func TestBugClocksThatBootWhereTheyStoppedLoseNoWrite(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		for _, behind := range []time.Duration{day, day + time.Minute, day - time.Hour} {
			t.Run(fmt.Sprint(name, " ", behind), func(t *testing.T) {
				onClocks(t, s, func(v *versions) {
					restore := v.blackout(nil)
					skew(day-behind, v.nodes()...) // The day is a skew too, since sleeping through it takes long.
					restore()
					clear(v.acknowledged)
					v.ahead = []string{"a", "z"}
					v.awaitWrite()
					v.writeFor(5 * time.Second)
					skew(behind, v.nodes()...) // NTP.
					v.writeFor(2 * time.Second)
					v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
					time.Sleep(5 * time.Second)
					v.requireBackup(false)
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
		clear(v.acknowledged)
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
		v.requireBackup(false)
		v.requireVersions()
	})
}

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

// requireReadToWait requires that a row of the versions is refused, for a cell that may have expired.
func (v *versions) requireReadToWait(key string) {
	v.t.Helper()
	row, err := v.admin.Table(versionsTable).Get(v.within(2*time.Second), []byte(key))
	if err == nil || !strings.Contains(err.Error(), "due to expire") {
		v.must(fmt.Errorf("a read of cells that may have expired gave %d, %w", len(row.Cells), err))
	}
}

// B38. The machine cannot tell these two histories apart, so the read must wait until something does.
func TestBugCellsOutliveALoneMachinesOutage(t *testing.T) {
	t.Run("it was off for a day", func(t *testing.T) {
		onClocks(t, onOneMachine(), func(v *versions) {
			restore := v.blackout(nil)
			time.Sleep(day)
			restore()
			time.Sleep(time.Minute)
			v.requireReadToWait("a")
			v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
			v.requireCount("a", 0)
		})
	})
	t.Run("it boots a day ahead", func(t *testing.T) {
		onClocks(t, onOneMachine(), func(v *versions) {
			restore := v.blackout(nil)
			setClock := skew(day, v.nodes()...)
			restore()
			time.Sleep(time.Minute)
			v.requireReadToWait("a")
			setClock()
			v.verify()
		})
	})
}

// B38. A short outage is made up with no person. Meanwhile only those requests wait to which an expired cell matters.
func TestBugCellsOutliveALoneMachinesReboot(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 30 * time.Second}}}}))
		table, a := v.admin.Table(fleeting), []byte("a")
		v.putFleeting()
		v.must(table.Put(v.within(serviceLimit), a, "f", []byte("z"), nil))
		restore := v.blackout(nil)
		time.Sleep(32 * time.Second)
		restore()
		v.eventually(serviceLimit, func(ctx context.Context) error { return table.Put(ctx, []byte("b"), "f", nil, nil) })
		v.requireNoExpiredCell(2 * time.Second)

		v.must(table.Put(v.within(time.Second), a, "f", []byte("z"), []byte("x")))
		_, err := table.Append(v.within(time.Second), a, "f", []byte("z"), []byte("y"))
		v.must(err)
		v.putFleeting()
		row, err := table.Get(v.within(time.Second), a, tern.Where(tern.Newest(1)))
		if value, _ := row.Value("f", []byte("z")); err != nil || string(value) != "xy" {
			t.Errorf("a read of the newest versions gave %v, %v", row.Cells, err)
		}
		v.requireFleeting(3, "once the old versions have expired")
	})
}

// What the fix of B38 costs: the limit on a recovery does not hold for such a read.
func TestBugAReadWaitsOverAMinuteAfterALoneMachinesReboot(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, onOneMachine(), func(v *versions) {
		restore := v.blackout(nil)
		time.Sleep(versionsAge + time.Minute)
		restore()
		v.requireCount("a", 0)
	})
}

// B38. Timestamps take a leap of over 180 days for a wrong clock, but it may be right.
func TestBugCellsOutliveALoneMachinesOutageOfAYear(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		restore := v.blackout(nil)
		skew(365*day, v.nodes()...) // Sleeping through it takes too long.
		restore()
		time.Sleep(time.Minute)
		v.requireReadToWait("a")
	})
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

// requireLaterCellWins sets the clocks, and requires that a cell with the client's time is newer than the one before it, with the server's.
func (v *versions) requireLaterCellWins(setClocks func()) {
	table := v.admin.Table(versionsTable)
	v.eventually(serviceLimit, func(ctx context.Context) error { return table.Put(ctx, []byte("b"), "f", nil, []byte("first")) })
	setClocks()
	time.Sleep(10 * time.Second)
	v.must(table.Apply(v.within(serviceLimit), []byte("b"), tern.Put("f", nil, tern.At(time.Now()), []byte("second"))))
	row, err := table.Get(v.within(serviceLimit), []byte("b"))
	v.must(err)
	if value, _ := row.Value("f", nil); string(value) != "second" {
		v.must(errors.New("a cell whose timestamp is in the future hides the one that was written after it"))
	}
}

// B42. A new leader finds every clock ahead, and no two near each other.
func TestBugTimestampsFollowNoClockThatStandsAlone(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		var undo []func()
		for i, n := range v.nodes() {
			undo = append(undo, skew(time.Duration(i+1)*15*day, n))
		}
		restore()
		v.requireLaterCellWins(all(undo...))
	})
}

// What is left of B42. The same clocks would be seen after an outage of a day.
func TestBugTimestampsThatFollowedAWrongLeapHideLaterCells(t *testing.T) {
	if testkit.KnownBug(t, 42) {
		return
	}
	onClocks(t, onOneMachine(), func(v *versions) {
		restore := v.blackout(nil)
		undo := skew(day, v.nodes()...)
		restore()
		v.requireLaterCellWins(undo)
	})
}

// B42. The leader's clock stands alone too, and the servers are on the leader's machine.
func TestBugALeadersClockIsNotVouchedForByItsOwnMachine(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		kernel, together := v.NewHost("kernel"), slices.Concat(v.masters, v.servers)
		for _, n := range together {
			n.RunOn(kernel)
		}
		undo := []func(){skew(15*day, together...)}
		for i, n := range v.stores {
			undo = append(undo, skew(time.Duration(i+2)*15*day, n))
		}
		restore()
		v.requireLaterCellWins(all(undo...))
	})
}

// onSlowClocks boots the machines with clocks that are a day behind, and writes. NTP sets them after something else has happened.
func onSlowClocks(t *testing.T, s setting, meanwhile func(*versions)) {
	onClocks(t, s, func(v *versions) {
		v.blackout(nil)()
		clear(v.acknowledged)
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
