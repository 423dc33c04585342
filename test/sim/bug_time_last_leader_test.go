package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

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
				clear(v.acknowledged)
				v.ahead = []string{"a", "z"}
				status, err := v.admin.Status(v.within(serviceLimit))
				v.must(err)
				v.named(status.Leader).kill()
				v.rebootAndWrite(-10*time.Second, func() { time.Sleep(30 * time.Second) })
				v.rebootAndWrite(day, func() {})
				v.confirmAhead(day)
				v.requireBackup(false) // So the watermark has followed.
				v.requireVersions()
			})
		})
	}
}

// B139. The opposite case. A machine has booted, but its node has not started when the masters fail.
func TestAMachineThatTheLastLeaderNeverHeardShowsNoSlowBoot(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		late := v.servers[0]
		start := late.kill()
		v.rebootAndWrite(0, func() { time.Sleep(10 * time.Second) })
		restart := (&stage{trial: v.trial}).killMasters()
		start()
		restart()
		time.Sleep(45 * time.Second)
		v.requireExpiryThroughAnOutage()
	})
}

// bootUnheard cuts the power for a while, moves the clocks, and writes while the leader hears no clock but its own.
func (v *versions) bootUnheard(outage, by time.Duration) (hear func()) {
	clear(v.acknowledged)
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
		"a reboot comes first, and they have no source": func(v *versions) {
			ntp := unsetClocks(v.nodes()...)
			v.rebootAndWrite(day, all(v.bootUnheard(0, 0), ntp))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				scenario(v)
				v.confirmAhead(day)
				v.requireBackup(false) // So the watermark has followed.
				v.requireVersions()
			})
		})
	}
}

// B139. The opposite case: the leader's own clock is slow, and the votes that come late show that the others are right.
func TestOneSlowClockBeforeTheVotesDelaysNoExpiry(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		set := skew(-10*time.Second, v.masters...)
		v.bootUnheard(0, 0)()
		time.Sleep(5 * time.Second)
		set()
		v.requireExpiryThroughAnOutage()
	})
}

// B139. The opposite case: the clocks are right, and the first leader after an outage does not live to hear them.
func TestALeaderThatDiesBeforeTheVotesDelaysNoExpiry(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		hear := v.bootUnheard(4*time.Minute, 0)
		restart := (&stage{trial: v.trial}).killMasters()
		hear()
		restart()
		time.Sleep(50 * time.Second)
		record, err := v.registry.Time(v.within(serviceLimit))
		if v.must(err); record.Gap || record.Slow || len(record.Leaps) > 0 || record.Suspicion.From != 0 {
			t.Errorf("the record of the time is %+v", record)
		}
		v.requireExpiryThroughAnOutage()
	})
}
