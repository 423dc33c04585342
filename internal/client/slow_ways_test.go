package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/rpc/late"
)

func TestAReadingThatWasHeldUpReplacesNoneThatCanBeUsed(t *testing.T) {
	for name, c := range map[string]struct {
		age, lag time.Duration
		bootID   uint64
		kept     bool
	}{
		"prompt":                 {time.Second, 5 * time.Millisecond, 1, false},
		"held up":                {time.Second, 200 * time.Millisecond, 1, true},
		"the last is old":        {29 * time.Second, 200 * time.Millisecond, 1, false},
		"the clock has stood":    {5 * time.Second, 2 * time.Second, 1, false},
		"the owner is a new one": {time.Second, 200 * time.Millisecond, 2, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			had := late.Hear(late.ClockSample{BootID: 1, Elapsed: time.Hour, AssignmentEpoch: 3})
			time.Sleep(c.age)
			got := better(had, late.Hear(late.ClockSample{BootID: c.bootID, Elapsed: time.Hour + c.age - c.lag, AssignmentEpoch: 4}))
			if kept := got.At().Equal(had.At()) && got.Elapsed == time.Hour; kept != c.kept || got.AssignmentEpoch != 4 {
				t.Errorf("%s: the writer goes by %+v", name, got)
			}
		})
	}
}

func TestARelayThatServesOthersPromptlyIsNotLeftAtOnce(t *testing.T) {
	const gap = 6 * time.Second
	now := time.Now()
	prompt, slow := &member{relay: relayState{promptAt: now}}, new(member)
	var s slowness
	for i := range setbacksForgiven + 1 {
		if s.tooSlow(prompt, now, gap, time.Minute); s.avoids(prompt, now) != (i == setbacksForgiven) {
			t.Errorf("after setback %d: %+v", i+1, s)
		}
	}
	s = slowness{}
	s.tooSlow(slow, now, gap, time.Minute)
	for range 2 * setbacksForgiven {
		s.tooSlow(prompt, now, gap, time.Minute)
	}
	if later := now.Add(gap - time.Second); !s.avoids(slow, later) || s.avoids(prompt, later) {
		t.Errorf("a slow owner has sent its writer back to a slow relay: %+v", s)
	}
}
