package health

import (
	"testing"
	"time"
)

func TestWhichStallsAreTooMany(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		times         int
		length, every time.Duration
		want          Steadiness
	}{
		"2 s of every 2.1":   {5, 2000 * ms, 2100 * ms, Stalling},
		"many short stalls":  {40, 300 * ms, 500 * ms, Stalling},
		"three long freezes": {3, 4500 * ms, 5000 * ms, Unsteady},
		"hiccups":            {100, 100 * ms, 2000 * ms, Steady},
	} {
		t.Run(name, func(t *testing.T) {
			var m Meter
			now := time.Now()
			for range c.times {
				now = now.Add(c.every)
				m.observe(now, c.length)
			}
			if m.steadiness != c.want {
				t.Errorf("the verdict is %d, not %d", m.steadiness, c.want)
			}
			if m.observe(now.Add(steadyWindow/2), 0); (m.steadiness != Steady) != (c.want == Stalling) {
				t.Errorf("half a minute later it is %d", m.steadiness)
			}
			if m.observe(now.Add(steadyWindow), 0); m.steadiness != Steady {
				t.Errorf("a minute later it is %d", m.steadiness)
			}
		})
	}
}

// The master fences a server that is stalling while the others are steady.
func TestNoServerIsLeftStallingAloneAfterASharedStall(t *testing.T) {
	var last, other Meter
	now := time.Now()
	for range 14 {
		now = now.Add(1300 * time.Millisecond)
		last.observe(now, time.Second)
		other.observe(now, 700*time.Millisecond)
	}
	if last.steadiness != Stalling {
		t.Fatalf("the verdict is %d", last.steadiness)
	}
	for calm := BeatEvery; calm < steadyWindow; calm += BeatEvery {
		last.observe(now.Add(calm), 0)
		if other.observe(now.Add(calm), 0); last.steadiness == Stalling && other.steadiness == Steady {
			t.Fatalf("it would be fenced %v after its last stall", calm)
		}
	}
}

// B535.
func TestASettlingServerSaysWhenItsStallsAreOver(t *testing.T) {
	var m Meter
	now := time.Now()
	for range 10 {
		now = now.Add(2700 * time.Millisecond)
		m.observe(now, 2*time.Second)
	}
	for _, after := range []time.Duration{stallWindow / 2, stallWindow, steadyWindow / 2} {
		m.observe(now.Add(after), 0)
		if got := m.steadiness; got < Settling || (got == Calmed) != (after >= stallWindow) {
			t.Errorf("%v after its last stall it says %+v", after, got)
		}
	}
}
