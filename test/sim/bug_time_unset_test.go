package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// unsetClocks takes every clock's source away.
func unsetClocks(nodes ...*node) (undo func()) {
	var each []func()
	for _, n := range nodes {
		each = append(each, n.UnsetClock())
	}
	return all(each...)
}

// rebootAndWrite cuts the power, moves the clocks and calls meanwhile.
func (v *versions) rebootAndWrite(by time.Duration, meanwhile func()) {
	restore := v.blackout(nil)
	skew(by, v.nodes()...)
	meanwhile()
	restore()
	v.awaitWrite()
	v.writeFor(2 * time.Second)
}

func (v *versions) confirmAhead(by time.Duration) {
	v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now().Add(by)) })
	time.Sleep(5 * time.Second)
}

// B25. The machines have no battery and no NTP, and boot a day slow, with the time of their shutdown. Another reboot sets the clocks.
func TestBugARebootThatSetsAClockWithNoSourceLosesWrites(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		for how, set := range map[string]func(v *versions, ntp func()){
			"by NTP": func(v *versions, ntp func()) { v.rebootAndWrite(day, ntp) },
			"by hand, after a reboot that sets nothing": func(v *versions, _ func()) {
				v.rebootAndWrite(0, func() {})
				v.rebootAndWrite(day, func() {})
			},
		} {
			t.Run(name+" "+how, func(t *testing.T) {
				onClocks(t, s, func(v *versions) {
					ntp := unsetClocks(v.nodes()...)
					clear(v.acknowledged)
					v.ahead = []string{"a", "z"}
					v.rebootAndWrite(0, func() {})
					set(v, ntp)
					time.Sleep(40 * time.Second)
					v.confirmAhead(day)
					v.requireBackup(false) // So the watermark has followed.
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
		clear(v.acknowledged)
		v.rebootAndWrite(day, func() {})
		time.Sleep(40 * time.Second)
		v.requireBackup(false)
		v.writeFor(2 * time.Second)
		skew(day, v.nodes()...)
		v.confirmAhead(2 * day)
		v.requireVersions()
	})
}

// B25. The opposite cases: something has shown that the clocks were right, so the next outage counts towards the cells' age.
func TestClocksThatGetASourceDelayNoExpiryAfterAnOutage(t *testing.T) {
	for name, vouch := range map[string]func(v *versions, first func()){
		"NTP reaches one machine": func(_ *versions, first func()) { first() },
		"a person confirms":       func(v *versions, _ func()) { v.confirmAhead(0) },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				first := unsetClocks(v.nodes()[0])
				unsetClocks(v.nodes()[1:]...)
				v.rebootAndWrite(0, func() {})
				vouch(v, first)
				time.Sleep(3 * time.Second)
				v.requireExpiryThroughAnOutage()
			})
		})
	}
}

// What B25's fix costs. To every node this looks like TestBugARebootThatSetsAClockWithNoSourceLosesWrites, where the cells must be kept.
func TestBugClocksWithNoSourceDelayExpiryAfterAnOutage(t *testing.T) {
	if testkit.KnownBug(t, 25) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		unsetClocks(v.nodes()...)
		v.rebootAndWrite(0, func() {})
		v.requireExpiryThroughAnOutage()
	})
}

func delayNTP(nodes ...*node) (undo func()) {
	var each []func()
	for _, n := range nodes {
		each = append(each, n.DelayNTP())
	}
	return all(each...)
}

// B42. The hardware clocks are a day ahead, and Tern starts 20 s before NTP sets them.
func TestBugTimestampsFollowAClockThatNTPIsAboutToSet(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, s, func(v *versions) {
				restore := v.blackout(nil)
				set := make(chan struct{})
				setClocks, showNTP := skew(day, v.nodes()...), delayNTP(v.nodes()...)
				time.AfterFunc(20*time.Second, func() { setClocks(); showNTP(); close(set) })
				restore()
				back := time.Now()
				v.requireLaterCellWins(func() {
					if took := time.Since(back); took > 25*time.Second {
						t.Errorf("the write took %v", took)
					}
					<-set
				})
			})
		})
	}
}

// B42. The opposite case: the clocks are right, and there is no NTP. A write with the client's time does not wait for it.
func TestWritesWaitForNTPForAMinuteAtMost(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		delayNTP(v.nodes()...)
		restore := v.blackout(nil)
		booted := time.Now()
		time.Sleep(30 * time.Second)
		restore()
		v.must(v.admin.Table(versionsTable).Apply(v.within(15*time.Second), []byte("b"), tern.Put("f", nil, tern.At(time.Now()), nil)))
		v.awaitWrite()
		if took := time.Since(booted); took > 62*time.Second {
			t.Errorf("a write was taken %v after the boot", took)
		}
		v.verify()
	})
}
