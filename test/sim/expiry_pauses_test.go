package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// TestExpiryUnderRandomPauses has right clocks, and allows no cell to go early by any amount.
func TestExpiryUnderRandomPauses(t *testing.T) {
	underOracle(t, budget()/64, func(*rand.Rand) setting { return calm() }, func(o *oracle) []func() {
		o.exact, o.ages["xs"] = true, time.Second
		o.must(o.admin.AlterTable(o.within(serviceLimit), aging, tern.AddFamily("xs", tern.Rule{MaxAge: time.Second})))
		return []func(){o.pauseBriefly, o.pauseBriefly, o.pauseBriefly, o.pauseBriefly, o.pauseBeforeAPowerCut, o.pause, o.reboot, o.failOver}
	})
}

// watch sleeps. An exact oracle wakes to read each probe just before it is due.
func (o *oracle) watch(d time.Duration) {
	const ahead = 20 * time.Millisecond // A read takes less.
	for end := time.Now().Add(d); time.Now().Before(end); {
		next := time.Until(end)
		for _, p := range o.probes {
			if left := o.ages[p.family] - o.lived(p, o.now()) - ahead; o.exact && left > 0 {
				next = min(next, left)
			}
		}
		if time.Sleep(next); time.Now().Before(end) {
			o.read()
		}
	}
}

// stampAfterPause lets time pass for all machines but some, and writes cells before those have their clocks set.
func (o *oracle) stampAfterPause(length time.Duration, paused []*node) {
	for _, n := range o.nodes() {
		if !slices.Contains(paused, n) {
			n.SkewClock(length)
			n.SkewUptime(length)
		}
	}
	o.skipped += length
	o.rightFrom.running = o.now().running + settling
	for _, family := range []string{"l", "m", "s", "xs"} {
		o.write(family, false)
	}
	skew(length, paused...)
}

// pauseBriefly stops the servers' machines, and perhaps the masters'. Either may die before the other has heard of it.
func (o *oracle) pauseBriefly() {
	const ms = time.Millisecond
	length := pick(o.r, []time.Duration{between(o.r, 30*ms, 300*ms), between(o.r, 300*ms, 2000*ms), between(o.r, 2000*ms, 5000*ms)})
	masters := pick(o.r, []string{"lead", "lead", "are off", "die", "are paused", "are paused and die"})
	lingers, dies := pick(o.r, []time.Duration{0, between(o.r, 0, time.Second)}), o.r.IntN(3) == 0
	o.note("the servers are paused briefly", fmt.Sprint("for ", length, ", the masters ", masters, ", the servers die: ", dies, ", after ", lingers))

	leaderless, restart, paused := between(o.r, 0, 10*time.Second), func() {}, o.servers
	switch masters {
	case "are off":
		restart = o.killMastersFor(length + lingers + leaderless)
	case "are paused", "are paused and die":
		paused = slices.Concat(o.servers, o.masters)
		o.delayBy(length) // Most clocks are behind for a moment, and the time may follow them.
	}
	o.stampAfterPause(length, paused)
	o.delayBy(2 * length) // Both a leader and a server may count it.
	if o.watch(lingers); masters == "die" || masters == "are paused and die" {
		restart = o.killMastersFor(leaderless)
		o.leaderless[len(o.leaderless)-1].from -= 2*length + lingers
	}
	if dies {
		all(toEach(o.servers, switchOff), restart)()
		time.Sleep(15 * time.Second) // For a leader to be elected.
		o.awaitService()
		o.delayBy(2 * time.Second) // From their last word to their last write.
	} else {
		o.probeFor(leaderless)
		restart()
	}
	o.probeFor(10 * time.Second)
}

// pauseBeforeAPowerCut leaves no trace of when the servers woke and wrote.
func (o *oracle) pauseBeforeAPowerCut() {
	length, paused := between(o.r, time.Second, pick(o.r, []time.Duration{time.Minute, day})), o.servers
	if o.r.IntN(2) == 0 {
		paused = slices.Concat(o.servers, o.stores)
	}
	o.note("a pause ends in a power cut", fmt.Sprint("after ", length, ", of ", len(paused), " nodes"))
	masters := toEach(o.masters, switchOff)
	o.off += length
	o.stampAfterPause(length, paused)
	all(toEach(slices.Concat(o.servers, o.stores), switchOff), masters)()
	time.Sleep(15 * time.Second) // For a leader to be elected.
	o.awaitService()
	o.delayBy(length + settling)
	o.rightFrom.running = o.now().running + settling
}
