package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// requireNoExpiredCell reads the fleeting cell again and again. A read may wait, but not return it.
func (v *versions) requireNoExpiredCell(lasting time.Duration) {
	v.t.Helper()
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(100 * time.Millisecond) {
		if row, err := v.admin.Table(fleeting).Get(v.within(500*time.Millisecond), []byte("a")); err == nil && len(row.Cells) > 0 {
			v.must(fmt.Errorf("an expired cell was returned after %v", time.Since(began)))
		}
	}
}

// outliveFleeting writes a cell that lives for a minute, and cuts the power for longer. It calls meanwhile before the power is back.
func (v *versions) outliveFleeting(outage time.Duration, meanwhile func()) {
	v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: time.Minute}}}}))
	v.putFleeting()
	restore := v.blackout(nil)
	time.Sleep(outage)
	meanwhile()
	restore()
	v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Table(fleeting).Put(ctx, []byte("b"), "f", nil, nil) })
}

// B38. The clocks agree on the length of an outage, and the leader dies before they have done so for long enough.
func TestBugCellsOutliveAnOutageWhoseLeaderDiesBeforeTheProof(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Minute, 6 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.outliveFleeting(outage, func() {})
				v.requireNoExpiredCell(5 * time.Second)
				restart := (&stage{trial: v.trial}).killMasters()
				time.AfterFunc(6*time.Second, v.LoseQuorum())
				v.requireNoExpiredCell(15 * time.Second)
				if row, err := v.admin.Table(fleeting).Get(v.within(time.Second), []byte("b")); err != nil || len(row.Cells) != 1 {
					t.Errorf("a read of a live cell gave %v, %v", row.Cells, err)
				}
				restart()
				v.requireFleeting(0, "under the next leader")
			})
		})
	}
}

// B38. The same, on a server whose clock is behind the time that is to be proven, but not behind the watermark.
func TestBugASlowClockHidesAnOutageWhoseLeaderDies(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.outliveFleeting(2*time.Minute, func() {})
		st := &stage{trial: v.trial}
		skew(-90*time.Second, v.named(st.rows(fleeting)[0].Owner.Name))
		v.requireNoExpiredCell(3 * time.Second)
		defer st.killMasters()()
		v.requireNoExpiredCell(10 * time.Second)
		if row, err := v.admin.Table(fleeting).Get(v.within(time.Second), []byte("b")); err != nil || len(row.Cells) != 1 {
			t.Errorf("a read of a live cell gave %v, %v", row.Cells, err)
		}
	})
}

// B38. The opposite case: the clocks were wrong, and are set while no master leads.
func TestAReadWaitsForNoLeaderOnceTheClocksDenyTheOutage(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		var setClocks func()
		v.outliveFleeting(0, func() { setClocks = skew(day, v.nodes()...) })
		time.Sleep(5 * time.Second)
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(10 * time.Second)
		setClocks()
		began := time.Now()
		v.requireFleeting(1, "once the clocks are set")
		if took := time.Since(began); took > time.Second {
			t.Errorf("the read took %v", took)
		}
	})
}

// B38. The clocks agree only after the leader has died, so nobody tells the servers of the outage.
func TestBugCellsOutliveAnOutageThatNoLeaderSawAgreed(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		var setClocks []func()
		v.outliveFleeting(6*time.Minute, func() {
			for i, n := range v.nodes() {
				setClocks = append(setClocks, skew(time.Duration(i)*5*time.Second, n))
			}
		})
		defer (&stage{trial: v.trial}).killMasters()()
		all(setClocks...)()
		time.Sleep(10 * time.Second)
		v.requireNoExpiredCell(5 * time.Second)
	})
}

// B38. The polls have only just stopped, so the server has not yet asked whether its clock is slow.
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

// B38. The servers can read of the step only seconds after it, and no witness is left to say how many.
func TestBugAnUnheardStepWithNoWitnessHidesALateWatermark(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		v.putFleeting()
		defer v.lagServers()()
		defer v.leadUnheard(func() {}, func() {
			v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now()) })
			skew(time.Minute, v.nodes()...)
			v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
			time.AfterFunc(3*time.Second, v.LoseQuorum())
			for _, n := range v.stores {
				n.RunOn(v.NewHost("rebooted-" + n.Name))
			}
		})()
		time.Sleep(20 * time.Second)
		for range 3 {
			at := time.Now().Add(time.Minute)
			var cell tern.Batch
			cell.Put([]byte("a"), "f", nil, tern.At(at), nil)
			v.must(v.admin.Table(fleeting).Write(v.within(serviceLimit), &cell))
			time.Sleep(1800 * time.Millisecond)
			v.requireFleeting(1, "within its age limit")
			time.Sleep(1700 * time.Millisecond)
			v.requireFleeting(0, "well after it has expired")
		}
	})
}

// B38. The servers follow a step that no poll has told of. A person takes it back, and the servers' clocks stay ahead.
func TestNoServerKeepsAnUnheardStepThatWasTakenBack(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		v.putFleeting()
		defer v.leadUnheard(func() {}, func() {
			skew(time.Hour, v.servers...)
			setClocks := all(skew(time.Hour, v.masters...), skew(time.Hour, v.stores...))
			v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now().Add(time.Hour)) })
			time.Sleep(2 * time.Second)
			setClocks()
			v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
		})()
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			watermark, err := v.registry.Watermark(v.ctx)
			if v.must(err); watermark.Micros > time.Now().UnixMicro() {
				v.must(errors.New("the watermark is early"))
			}
		}
		v.putFleeting()
		v.requireFleeting(1, "just after its write")
	})
}

// B38. A leader has moved the time forward, and neither it nor etcd can tell the servers yet.
func TestBugAStepThatNobodyCanTellOfHidesNoCell(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 2 * time.Minute}}}}))
		v.putFleeting()
		defer v.lagServers()()
		defer v.leadUnheard(func() {}, func() {
			v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now()) })
			skew(2*time.Minute, v.nodes()...)
			v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
			time.AfterFunc(5*time.Second, v.LoseQuorum())
		})()
		time.Sleep(1500 * time.Millisecond)
		v.requireNoExpiredCell(3 * time.Second)
	})
}

// B38. The cells were stamped during a leap, which the next leader takes for an outage. They will be kept, so no read waits for the proof.
func TestBugLiveCellsWaitForTheProofOfALeap(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: time.Hour}}}}))
		v.putFleeting()
		skew(day, v.nodes()[1:]...)
		time.Sleep(5 * time.Second)
		table := v.admin.Table(fleeting)
		v.must(table.Put(v.within(serviceLimit), []byte("b"), "f", nil, nil))
		status, err := v.admin.Status(v.within(serviceLimit))
		v.must(err)
		defer v.Cut(hostsOf(v.named(status.Leader)), []*world.Host{v.Etcd})()
		for range 50 {
			time.Sleep(time.Second)
			if row, err := table.Get(v.within(time.Second), []byte("b")); err != nil || len(row.Cells) != 1 {
				v.must(fmt.Errorf("a read of a live cell gave %v, %w", row.Cells, err))
			}
		}
		v.requireFleeting(0, "after the proof")
	})
}

// B38. No leader has seen the clocks agree after an outage, and one server's stays slow.
func TestBugASlowClockHidesAnOutageThatNoLeaderSawAgreed(t *testing.T) {
	for _, slow := range []time.Duration{330 * time.Second, 10 * time.Minute} {
		t.Run(slow.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				var setClocks []func()
				v.outliveFleeting(6*time.Minute, func() {
					for i, n := range v.nodes() {
						setClocks = append(setClocks, skew(time.Duration(i)*5*time.Second, n))
					}
				})
				st := &stage{trial: v.trial}
				skew(-slow, v.named(st.rows(fleeting)[0].Owner.Name))
				defer st.killMasters()()
				all(setClocks...)()
				time.Sleep(10 * time.Second)
				v.requireNoExpiredCell(5 * time.Second)
			})
		})
	}
}

// B38. The server's own clock does not show the step, and it is cut off from the leader just before or long before.
func TestBugAServerWhoseClockMissedAnUnheardStepReturnsExpiredCells(t *testing.T) {
	for _, cutFor := range []time.Duration{0, 10 * time.Second} {
		t.Run(cutFor.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 2 * time.Minute}}}}))
				v.putFleeting()
				owner := v.named((&stage{trial: v.trial}).rows(fleeting)[0].Owner.Name)
				defer v.lagServers()()
				defer v.Cut(hostsOf(v.masters...), hostsOf(v.servers...))()
				time.Sleep(cutFor)
				skew(3*time.Minute, slices.DeleteFunc(v.nodes(), func(n *node) bool { return n == owner })...)
				v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(3*time.Minute)))
				time.Sleep(1100 * time.Millisecond)
				v.requireNoExpiredCell(3 * time.Second)
			})
		})
	}
}

// B38. The opposite case: a server's clock is wrong, and etcd says that there has been no step.
func TestAFastClockStallsNoReadWithoutALeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createReadings()
		skew(day, v.servers...)
		time.Sleep(3 * time.Second)
		defer (&stage{trial: v.trial}).killMasters()()
		v.requirePromptReads(table)
	})
}

// B38. The server's own clock does not show the step, and it reads no other. Only the notice in its last poll can warn it.
func TestBugAServerThatIsCutOffAtAConfirmedStepReturnsExpiredCells(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 2 * time.Minute}}}}))
		v.putFleeting()
		st := &stage{trial: v.trial}
		owner := v.named(st.rows(fleeting)[0].Owner.Name)
		defer v.lagServers()()
		defer st.always(world.Lose, step(owner.Host, "clock.read", nil))()
		skew(3*time.Minute, slices.DeleteFunc(v.nodes(), func(n *node) bool { return n == owner })...)
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(3*time.Minute)))
		defer v.Cut(hostsOf(v.masters...), hostsOf(v.servers...))()
		time.Sleep(1100 * time.Millisecond)
		v.requireNoExpiredCell(time.Second)
	})
}
