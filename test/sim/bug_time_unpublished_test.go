package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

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

// watchWatermark fails the test if, before stop is called, etcd has a watermark that has leapt with no record of the leap.
func (v *versions) watchWatermark() (stop func()) {
	ctx, cancel := context.WithCancel(v.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for backoff.Sleep(ctx, 50*time.Millisecond) == nil {
			w, err := v.registry.Watermark(ctx)
			if lead := time.Until(time.UnixMicro(w.Micros)); err == nil && lead > timeSlack && len(w.Leaps) == 0 {
				v.t.Errorf("the GC watermark is %v in the future", lead)
				return
			}
		}
	}()
	return func() { cancel(); <-done }
}

// B38. The cells whose timestamps ignored a leap would be lost if a server published it.
func TestNoServerPublishesALeapThatItWasOnlyPolledAbout(t *testing.T) {
	s := calm()
	onClocks(t, s, func(v *versions) {
		r := rand.New(rand.NewPCG(s.seed, 0))
		skew(day, slices.Concat(v.masters, v.servers, v.stores[1:])...) // One clock that has not leapt makes the timestamps ignore it.
		time.Sleep(5 * time.Second)
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		skew(day, v.stores[0])
		defer v.watchWatermark()()
		time.Sleep(28 * time.Second)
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

// What B25's fix costs. To every node this looks like TestBugARebootThatSetsAClockKnownToBeSlowLosesWrites, where the cells must be kept.
func TestBugClocksThatOnceBootedEarlierDelayExpiryAfterAnOutage(t *testing.T) {
	if testkit.KnownBug(t, 25) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		restore := v.blackout(nil)
		skew(-10*time.Second, v.nodes()...)
		restore()
		v.awaitWrite()
		time.Sleep(time.Minute)
		v.requireExpiryThroughAnOutage()
	})
}
