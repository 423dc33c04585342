package tabletserver

import (
	"testing"
	"time"
)

func TestWhichStallsAreTooMany(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		times         int
		length, every time.Duration
		want          steadiness
	}{
		"2 s of every 2.1":   {5, 2000 * ms, 2100 * ms, stalling},
		"many short stalls":  {40, 300 * ms, 500 * ms, stalling},
		"three long freezes": {3, 4500 * ms, 5000 * ms, unsteady},
		"hiccups":            {100, 100 * ms, 2000 * ms, steady},
	} {
		t.Run(name, func(t *testing.T) {
			var m stallMeter
			now := time.Now()
			for range c.times {
				now = now.Add(c.every)
				m.observe(now, c.length)
			}
			if m.verdict() != c.want {
				t.Errorf("the verdict is %d, not %d", m.verdict(), c.want)
			}
			if m.observe(now.Add(steadyWindow/2), 0); (m.verdict() != steady) != (c.want == stalling) {
				t.Errorf("half a minute later it is %d", m.verdict())
			}
			if m.observe(now.Add(steadyWindow), 0); m.verdict() != steady {
				t.Errorf("a minute later it is %d", m.verdict())
			}
		})
	}
}

// The master fences a server that is stalling while the others are steady.
func TestNoServerIsLeftStallingAloneAfterASharedStall(t *testing.T) {
	var last, other stallMeter
	now := time.Now()
	for range 14 {
		now = now.Add(1300 * time.Millisecond)
		last.observe(now, time.Second)
		other.observe(now, 700*time.Millisecond)
	}
	if last.verdict() != stalling {
		t.Fatalf("the verdict is %d", last.verdict())
	}
	for calm := calmSleep; calm < steadyWindow; calm += calmSleep {
		last.observe(now.Add(calm), 0)
		if other.observe(now.Add(calm), 0); last.verdict() == stalling && other.verdict() == steady {
			t.Fatalf("it would be fenced %v after its last stall", calm)
		}
	}
}

// B535.
func TestASettlingServerSaysWhenItsStallsAreOver(t *testing.T) {
	var m stallMeter
	now := time.Now()
	for range 10 {
		now = now.Add(2700 * time.Millisecond)
		m.observe(now, 2*time.Second)
	}
	for _, after := range []time.Duration{stallWindow / 2, stallWindow, steadyWindow / 2} {
		m.observe(now.Add(after), 0)
		if got := m.verdict().record(); !got.Settling || got.Calm != (after >= stallWindow) {
			t.Errorf("%v after its last stall it says %+v", after, got)
		}
	}
}
