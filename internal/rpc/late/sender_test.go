package late

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// B123. One change runs out three times. That makes another's attempts long only if they may need it too.
func TestBugOneChangeThatRunsOutMakesAllAttemptsLong(t *testing.T) {
	const short, long = window + firstExtra, 15 * time.Second
	for name, c := range map[string]struct {
		sample   time.Duration
		bytes    int
		answered bool // Some write is answered at once in between.
		want     time.Duration
	}{
		"a stalled node":            {want: short},
		"a slow link":               {sample: 600 * time.Millisecond, want: long},
		"a link that was slow":      {sample: 600 * time.Millisecond, answered: true, want: short},
		"a link that may be thin":   {bytes: 1 << 20, want: long},
		"a node that is well again": {bytes: 1 << 20, answered: true, want: short},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, s := newGuard(), new(Sender)
				begin := func(caller Caller) *Attempt {
					h, err := s.Read(func() (*ClockSample, error) { time.Sleep(c.sample); return new(g.Read()), nil })
					testkit.Check(t, err)
					a, err := s.Begin(h, c.bytes, caller)
					testkit.Check(t, err)
					return a
				}
				lasts := func(caller Caller) time.Duration {
					return time.Until(begin(caller).ends) - time.Duration(c.bytes)*time.Second/slowBytes
				}
				slow := newCaller(t.Context())
				for range 3 {
					a := begin(slow)
					time.Sleep(max(time.Until(a.ends), 3*time.Second))
					a.End(g.Check(&a.Validity, 0))
				}
				if c.answered {
					begin(newCaller(t.Context())).End(nil)
				}
				testkit.Equal(t, "another change's attempt", lasts(newCaller(t.Context())), c.want)
				testkit.Equal(t, "its own next attempt", lasts(slow), long)
			})
		})
	}
}

// B123. Changes that all take as long, and have deadlines, must go on getting through, though the node answers others promptly.
func TestBugASlowChangeLearnsNothingFromThoseBeforeIt(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 5 * time.Second, 10 * time.Second, 25 * time.Second} {
		for _, limit := range []time.Duration{3 * delay / 2, 5 * delay / 2, 7 * delay / 2, 9 * delay / 2} {
			synctest.Test(t, func(t *testing.T) {
				g, s := newGuard(), new(Sender)
				lands := func(ctx context.Context) bool {
					for caller := newCaller(ctx); ; {
						a := attemptFor(t, caller, s, g)
						if time.Sleep(delay); ctx.Err() != nil {
							return false
						} else if !a.RanOut() {
							return true
						}
						a.End(g.Check(&a.Validity, 0))
					}
				}
				lands(t.Context())
				attempt(t.Context(), t, s, g).End(nil)
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				if !lands(ctx) {
					t.Errorf("a change that takes %v did not land within %v", delay, limit)
				}
			})
		}
	}
}

// B123. Attempts are refused after most of a second, as when a lossy link delays them and tablets come to their node.
// They have not run out, and a cancelled call must wait out the next.
func TestBugRefusalsWithTimeToSpareMakeAttemptsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s, change := newGuard(), new(Sender), newCaller(t.Context())
		refuseAfter := func(d time.Duration) (next time.Duration) {
			a := attemptFor(t, change, s, g)
			time.Sleep(d)
			a.End(g.Check(&a.Validity, a.AssignmentEpoch+1))
			return time.Until(attemptFor(t, change, s, g).ends)
		}
		for range 3 {
			if next := refuseAfter(950 * time.Millisecond); next > 2*time.Second {
				t.Fatalf("the next attempt lasts %v", next)
			}
		}
		if next := refuseAfter(window + firstExtra); next < 3*time.Second {
			t.Errorf("after an attempt has run out, the next lasts only %v", next)
		}
	})
}
