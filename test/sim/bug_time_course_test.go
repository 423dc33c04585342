package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// requireTimelyReadings reads cells that expire all the time. No read may return one that is overdue, or lack one that is live.
func (v *versions) requireTimelyReadings(table *tern.Table, lasting, patience time.Duration) {
	v.t.Helper()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		row, err := table.Get(v.within(patience), []byte("wide"), tern.Where(tern.InFamily("f")))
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

// B38. The time was an hour ahead. The servers' clocks still are, and no poll tells them that the watermark has been set back.
func TestNoServerUndoesASetBackThatItWasNotPolledAbout(t *testing.T) {
	t.Run("by the same leader", func(t *testing.T) { afterAnUnheardSetBack(t, false) })
	t.Run("by the next", func(t *testing.T) { afterAnUnheardSetBack(t, true) })
}

func afterAnUnheardSetBack(t *testing.T, failover bool) {
	onClocks(t, calm(), func(v *versions) {
		skew(time.Hour, v.servers...)
		setClocks := skew(time.Hour, slices.Concat(v.masters, v.stores)...)
		time.Sleep(time.Minute)
		v.requireBackup(false)
		defer v.Cut(hostsOf(v.masters...), hostsOf(v.servers...))()
		setClocks()
		if failover {
			(&stage{trial: v.trial}).killMasters()()
		}
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now()) })
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(20 * time.Second)
		watermark, err := v.registry.Watermark(v.ctx)
		v.must(err)
		if late := time.Since(time.UnixMicro(watermark.Micros)); late < 0 || late > 5*time.Second {
			v.must(fmt.Errorf("the watermark is %v late", late))
		}
	})
}

// B26 and B38. This looks just like TestBugAFastClockThatIsGoneDelaysExpiryAfterAnOutage to every node. But the clocks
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

// B38. The last leader published the time, and died before any server had heard from it.
// It may also have found the clocks set back.
func TestBugALeaderThatPolledNobodyHidesALateWatermark(t *testing.T) {
	for _, step := range []time.Duration{0, -1500 * time.Millisecond} {
		t.Run(step.String(), func(t *testing.T) { afterALeaderThatPolledNobody(t, step) })
	}
}

// B38. That leader had followed the clocks forward, which only its record tells the servers.
func TestBugAnUnheardStepForwardHidesALateWatermark(t *testing.T) {
	afterALeaderThatPolledNobody(t, 1500*time.Millisecond)
}

func afterALeaderThatPolledNobody(t *testing.T, step time.Duration) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		v.putFleeting()
		restart := (&stage{trial: v.trial}).killMasters()
		time.Sleep(10 * time.Second)
		before, err := v.registry.Time(v.ctx)
		v.must(err)
		defer v.Cut(hostsOf(v.masters...), hostsOf(v.servers...))()
		skew(step, v.nodes()...)
		restart()
		v.eventually(serviceLimit, func(ctx context.Context) error {
			now, err := v.registry.Time(ctx)
			if err == nil && now.At == before.At {
				return errors.New("no master has published the time")
			}
			return err
		})
		defer (&stage{trial: v.trial}).killMasters()()
		for _, n := range v.servers {
			defer n.LagWatches(4 * time.Second)()
		}
		time.Sleep(20 * time.Second)
		for range 5 {
			v.putFleeting()
			time.Sleep(3500*time.Millisecond + max(-step, 0)) // The watermark goes by the clocks, and the timestamps do not go back.
			v.requireFleeting(0, "well after it has expired")
		}
	})
}
