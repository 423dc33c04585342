package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/test/sim/world"
)

const (
	day      = 24 * time.Hour
	tenYears = 3650 * day
)

// onClocks runs a scenario on a table of versions that has a backup, which expires in half an hour.
func onClocks(t *testing.T, s setting, scenario func(*versions)) {
	t.Parallel()
	simulate(t, s, func(tr *trial) {
		v := tr.newVersions()
		v.writeFor(time.Second)
		_, err := tr.admin.CreateBackup(tr.within(serviceLimit), "kept", versionsTable, time.Now().Add(30*time.Minute))
		tr.must(err)
		scenario(v)
	})
}

// withClocks is onClocks for a scenario after which every version and the backup must be there.
func withClocks(t *testing.T, s setting, scenario func(*versions)) {
	onClocks(t, s, func(v *versions) {
		scenario(v)
		v.writeFor(3 * time.Second)
		v.verify()
		v.requireBackup(true)
		v.awaitRepair()
	})
}

func (v *versions) requireBackup(kept bool) {
	v.t.Helper()
	backups, err := v.admin.ListBackups(v.within(serviceLimit))
	if v.must(err); (len(backups) > 0) != kept {
		v.must(fmt.Errorf("the backups are %+v", backups))
	}
}

func onOneMachine() setting {
	s := calm()
	s.machine = "machine:"
	return s
}

func skew(d time.Duration, nodes ...*node) (undo func()) {
	var each []func()
	for _, n := range nodes {
		each = append(each, n.SkewClock(d))
	}
	return all(each...)
}

// ownerOf returns the server of a row of the versions.
func (v *versions) ownerOf(row string) *node {
	rows := (&stage{trial: v.trial}).rows(versionsTable)
	for _, r := range rows {
		if r.Range.Contains([]byte(row)) {
			return v.named(r.Owner.Name)
		}
	}
	return nil
}

// awaitNeed waits until tern status asks for a person with a note that has all these words.
func (tr *trial) awaitNeed(words ...string) {
	tr.t.Helper()
	tr.eventually(serviceLimit, func(ctx context.Context) error {
		status, err := tr.admin.Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Needs, hasAll(words)) {
			err = fmt.Errorf("the status needs %q, and should speak of %q", status.Needs, words)
		}
		return err
	})
}

func hasAll(words []string) func(string) bool {
	return func(note string) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(note, word) })
	}
}

// requireProblem requires that tern check reports something with all these words.
func (tr *trial) requireProblem(words ...string) {
	tr.t.Helper()
	report, err := tr.admin.Check(tr.within(serviceLimit))
	tr.must(err)
	if !slices.ContainsFunc(report.Problems, hasAll(words)) {
		tr.must(fmt.Errorf("check says %q, and should speak of %q", report.Problems, words))
	}
}

func TestAServersWrongClockLosesNoVersion(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour, 1500 * time.Millisecond, tenYears, -4 * tenYears} {
		t.Run(by.String(), func(t *testing.T) {
			withClocks(t, calm(), func(v *versions) {
				owner := v.ownerOf("a")
				undo := skew(by, owner)
				v.writeFor(2 * time.Second)
				undo()
				v.writeFor(2 * time.Second)

				// It starts again with the wrong clock, and takes the tablet back.
				defer skew(by, owner)()
				owner.kill()()
				v.awaitWrite()
				time.Sleep(3 * time.Second)
				v.awaitServers()
				v.must(v.admin.Move(v.within(serviceLimit), versionsTable, []byte("a"), owner.Name))
				v.writeFor(time.Second)
			})
		})
	}
}

func TestStatusNamesEveryMachineWhoseClockIsOff(t *testing.T) {
	withClocks(t, calm(), func(v *versions) {
		for _, n := range slices.Concat(v.masters, v.servers[:1], v.stores[:1]) {
			undo := skew(-time.Hour, n)
			v.awaitNeed(n.Name, "1h0m0s behind")
			undo()
		}
		v.eventually(serviceLimit, func(ctx context.Context) error {
			status, err := v.admin.Status(ctx)
			if err == nil && len(status.Needs) > 0 {
				err = fmt.Errorf("the status still needs %q", status.Needs)
			}
			return err
		})
	})
}

func TestALeapOfEveryClockDeletesNothing(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		for _, by := range []time.Duration{tenYears, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, " ", by), func(t *testing.T) {
				withClocks(t, s, func(v *versions) {
					if by == time.Hour { // Timestamps follow machines that agree on a likely time.
						v.ahead = []string{"a", "z"}
					}
					defer skew(by, v.nodes()...)()
					v.writeFor(3 * time.Second)
					if time.Sleep(40 * time.Second); by == tenYears {
						v.requireProblem("tern confirm-time")
						v.awaitNeed("tern confirm-time")
					}

					// Nor does it once every process has started again.
					for _, n := range v.nodes() {
						if s.machine != "" {
							n.kill()()
						}
					}
					v.awaitWrite()
					v.writeFor(3 * time.Second)
				})
			})
		}
	}
}

func TestALoneMachineThatBootsFarAheadDeletesNothing(t *testing.T) {
	withClocks(t, onOneMachine(), func(v *versions) {
		restore := v.blackout(nil)
		defer skew(tenYears, v.nodes()...)()
		restore()
		v.awaitWrite()
		time.Sleep(time.Minute)
		v.writeFor(3 * time.Second)
		v.requireProblem("tern confirm-time")
	})
}

// The new leader sees what it would after 15 days without power, with one right clock.
func TestTimestampsGoNoFurtherThanTheEarliestOfClocksThatAreAllWrong(t *testing.T) {
	withClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		for i, n := range v.nodes() {
			defer skew(time.Duration(i+1)*15*day, n)()
		}
		restore()
		v.awaitWrite()
		v.writeFor(3 * time.Second)
	})
}

func TestTheFirstMachinesToBootCannotMoveTheWatermark(t *testing.T) {
	withClocks(t, calm(), func(v *versions) {
		first := []*node{v.masters[0], v.servers[0]}
		var others []func()
		for _, n := range v.nodes() {
			if restore := n.powerOff(nil); slices.Contains(first, n) {
				defer skew(100*day, n)()
				restore()
			} else {
				others = append(others, restore)
			}
		}
		time.Sleep(time.Minute)
		if watermark, err := v.registry.Watermark(v.within(serviceLimit)); err != nil || watermark.Offset() > 0 {
			t.Errorf("the time has moved: %+v, %v", watermark, err)
		}
		all(others...)()
		v.awaitWrite()
		v.writeFor(3 * time.Second)
	})
}

func TestMachinesThatAgreeAfterAnOutageNeedNoPerson(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		defer skew(tenYears, v.masters[0])()
		defer skew(-tenYears, v.servers[0])()
		time.Sleep(day)
		restore()
		v.awaitWrite()
		v.writeFor(3 * time.Second)
		v.verify()
		v.awaitExpiry(time.Now().Add(-time.Hour), true)
	})
}

// The leader can give out tablets before it has heard any other clock, and knows only that the time is after the outage began.
func TestWritesAfterAnOutageSurviveThoughTheClocksAreReadLate(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		time.Sleep(day)
		hear := (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		restore()
		v.awaitWrite()
		v.writeFor(time.Second)
		hear()
		v.writeFor(3 * time.Second)
		v.awaitRepair()
		v.verify()
	})
}

// Timestamps do not follow a leap of a year until a person confirms it. The year is a skew, since sleeping through it takes too long.
func TestWritesAfterAYearsOutageSurviveTheProofOfTheTime(t *testing.T) {
	const year = 365 * day
	for name, c := range map[string]struct {
		bootsAt time.Duration // The skew for the first ten seconds.
		unheard bool          // No clock can be read in those.
	}{
		"right clocks":              {bootsAt: year},
		"clocks that are read late": {bootsAt: year, unheard: true},
		"clocks that wait for NTP":  {bootsAt: -tenYears},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				restore := v.blackout(nil)
				skew(c.bootsAt, v.nodes()...)
				hear := func() {}
				if c.unheard {
					hear = (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
				}
				time.AfterFunc(10*time.Second, func() {
					hear()
					skew(year-c.bootsAt, v.nodes()...)
				})
				restore()

				v.ahead = []string{"a", "z"}
				appended := make(chan error)
				_, err := v.admin.Table(versionsTable).Get(v.within(serviceLimit), []byte("b")) // An append is not sent again on a new connection.
				v.must(err)
				go func() {
					_, err := v.admin.Table(versionsTable).Append(v.within(serviceLimit), []byte("b"), "f", nil, []byte("x"))
					appended <- err
				}()
				v.awaitWrite()
				v.must(<-appended)
				time.Sleep(time.Minute)
				v.confirmAhead(year)
				v.requireTimeAhead()
				v.requireVersions()
				row, err := v.admin.Table(versionsTable).Get(v.within(serviceLimit), []byte("b"))
				if v.must(err); len(row.Cells) == 0 {
					t.Error("the cell that was appended to is gone")
				}
			})
		})
	}
}

// Timestamps ignore these leaps, for a while or for good. The cells that get them must still live for their whole age limit, and no longer.
func TestWritesThatIgnoreALeapThatIsRightGetTheirWholeAge(t *testing.T) {
	const year = 365 * day
	leap := func(by time.Duration) func(*versions) {
		return func(v *versions) { skew(by, v.nodes()...) }
	}
	for name, c := range map[string]struct {
		setting setting
		by      time.Duration
		happen  func(*versions)
	}{
		"one machine leaps an hour": {onOneMachine(), time.Hour, leap(time.Hour)},
		"one machine leaps a year":  {onOneMachine(), year, leap(year)},
		"one machine boots a year later": {onOneMachine(), year, func(v *versions) {
			restore := v.blackout(nil)
			leap(year)(v)
			restore()
		}},
		"all machines leap an hour": {calm(), time.Hour, leap(time.Hour)},
		"all machines leap a year":  {calm(), year, leap(year)},
		"the masters restart in the leap": {calm(), year, func(v *versions) {
			leap(year)(v)
			for _, master := range v.masters {
				master.kill()()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, c.setting, func(v *versions) {
				c.happen(v)
				v.ahead = []string{"a", "z"}
				v.awaitWrite()
				began := time.Now()
				v.writeFor(3 * time.Second)
				v.must(v.admin.Flush(v.within(serviceLimit), versionsTable))
				v.writeFor(time.Second)
				v.confirmAhead(c.by)
				v.awaitRepair()
				v.writeFor(time.Second)
				v.requireBackup(true)
				v.requireVersions()
				if name != "one machine leaps a year" { // The rest takes long.
					return
				}

				restore := v.blackout(nil)
				restore()
				v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, versionsTable) })
				time.Sleep(time.Until(began.Add(versionsAge - 10*time.Second)))
				v.requireVersions()
				time.Sleep(3 * time.Minute)
				v.requireCount("a", 0)
			})
		})
	}
}

func (v *versions) requireCount(key string, want int) {
	v.t.Helper()
	row, err := v.admin.Table(versionsTable).Get(v.within(serviceLimit), []byte(key))
	if v.must(err); len(row.Cells) != want {
		v.must(fmt.Errorf("row %s has %d versions, and should have %d", key, len(row.Cells), want))
	}
}

func TestALoneMachineThatOnlyStoppedItsProcessesNeedsNoPerson(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		var restart []func()
		for _, n := range v.nodes() {
			restart = append(restart, n.kill())
		}
		time.Sleep(day)
		all(restart...)()
		v.awaitWrite()
		v.writeFor(3 * time.Second)
		v.awaitExpiry(time.Now().Add(-time.Hour), false)
	})
}

// awaitExpiry requires that the backup and the versions from before a time go, that all later
// versions stay, and that tern check passes. If endLag, that takes a person's word first.
func (v *versions) awaitExpiry(before time.Time, endLag bool) {
	v.t.Helper()
	if endLag {
		_, err := v.admin.ExpireOverdue(v.within(serviceLimit), time.Now())
		v.must(err)
	}
	v.awaitRepair()
	time.Sleep(5 * time.Second)
	v.requireBackup(false)
	for key, written := range v.acknowledged {
		v.acknowledged[key] = slices.DeleteFunc(written, func(w version) bool { return w.answered.Before(before) })
		row, err := v.admin.Table(versionsTable).Get(v.within(serviceLimit), []byte(key))
		v.must(err)
		if got, want := len(row.Cells), len(v.acknowledged[key]); got > want {
			v.must(fmt.Errorf("row %s has %d versions, and only %d have not expired", key, got, want))
		}
	}
	v.verify()
}

func TestATabletThatIsAheadKeepsEveryVersionAndTakesNoOtherWithIt(t *testing.T) {
	s := onOneMachine()
	s.Servers = 2 // So one server recovers both tablets, from the same records.
	onClocks(t, s, func(v *versions) {
		// Row z is not written while a person has confirmed a wrong time, so only row a gets ahead.
		v.must(v.admin.Move(v.within(serviceLimit), versionsTable, []byte("z"), v.ownerOf("a").Name))
		undo := skew(tenYears, v.nodes()...)
		_, err := v.admin.ExpireOverdue(v.within(serviceLimit), time.Now().Add(tenYears))
		v.must(err)
		time.Sleep(3 * time.Second)
		clear(v.acknowledged)
		v.ahead = []string{"a"}
		v.must(v.write(v.within(serviceLimit), "a"))
		v.must(v.admin.Flush(v.within(serviceLimit), versionsTable))
		undo()
		time.Sleep(3 * time.Second)
		v.must(v.admin.Table(versionsTable).Apply(v.within(serviceLimit), []byte("b"), tern.Put("f", nil, tern.At(time.Now()), []byte("now"))))

		for range 2 {
			v.writeFor(time.Second)
			v.verify()
			restart := v.ownerOf("a").kill()
			v.awaitWrite()
			restart()
		}
		v.writeFor(time.Second)
		v.must(v.admin.Compact(v.within(serviceLimit), versionsTable))
		v.verify()
		row, err := v.admin.Table(versionsTable).Get(v.within(serviceLimit), []byte("b"))
		if v.must(err); len(row.Cells) != 1 {
			t.Errorf("the cell that was written after the clocks were set back is %v", row.Cells)
		}
		v.awaitRepair()
	})
}

func TestAnUpgradeSetsBackAWatermarkInTheFuture(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, s, func(v *versions) {
				v.must(v.admin.Flush(v.within(serviceLimit), versionsTable))
				restore := v.blackout(nil)
				ahead := fmt.Append(nil, time.Now().Add(tenYears).UnixMicro())
				_, err := v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/time"}, kv.Op{Key: "/tern/horizon", Value: ahead})
				v.must(err)
				restore()
				v.requireUpgradeHeld()
				v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
				v.awaitWrite()
			})
		})
	}
}
