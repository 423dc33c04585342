package late

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// longAttempt lasts 17 s by its size. Each of its confirmations takes delay to arrive.
func longAttempt(t *testing.T, s *Sender, g *Guard, delay func() time.Duration) (_ *Attempt, end func()) {
	h, err := s.Read(func() (*ClockSample, error) { return new(g.Read()), nil })
	testkit.Check(t, err)
	a, err := s.Begin(h, 16*slowBytes, newCaller(t.Context()))
	testkit.Check(t, err)
	return a, a.KeepConfirming(t.Context(), func(_ context.Context, validity *Validity) (*ClockSample, error) {
		time.Sleep(delay())
		g.Confirm(validity)
		return new(g.Read()), nil
	})
}

func unheard(context.Context, *Validity) error { return errLost }

// B123. Confirmations that are still on their way must revive nothing.
func TestALongAttemptLapsesBeforeItsCallReturns(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			luck := rand.New(rand.NewPCG(seed, 0))
			slowest := []time.Duration{prompt, 4 * time.Second}[seed%2]
			after := time.Duration(luck.Int64N(int64(10 * time.Second)))
			g := newGuard()
			a, end := longAttempt(t, new(Sender), g, func() time.Duration { return time.Duration(luck.Int64N(int64(slowest))) })
			defer end()
			defer g.Follow(&a.Validity)()
			time.Sleep(after)
			if slowest == prompt {
				testkit.Check(t, g.Check(&a.Validity, 0))
			}
			began := time.Now()
			if a.Outlast(t.Context(), errLost, unheard); slowest == prompt && time.Since(began) > shortLapse {
				t.Errorf("seed %d: it was waited out for %v", seed, time.Since(began))
			}
			for range 100 {
				if !Overdue(g.Check(&a.Validity, 0)) {
					t.Fatalf("seed %d: it passes after its call has returned", seed)
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
}

// B123. The request takes longer than its lapse, as over a thin link, and so may its confirmations.
func TestARequestThatComesLateWaitsToBeConfirmed(t *testing.T) {
	admitLate(t, t.Errorf, 8*time.Second, 0, prompt)
	admitLate(t, t.Errorf, 12*time.Second, 0, prompt, 3*time.Second) // Two slow confirmations have shown what the link is like.
}

// B123. The first confirmation that allows for the slow link is still on its way, and comes after the request has stopped waiting.
func TestBugALateRequestIsRefusedOverALinkThatHasJustSlowed(t *testing.T) {
	admitLate(t, testkit.KnownBug(t, 123), 8*time.Second, 3*time.Second)
}

// admitLate has a request come after some time, once for each delay of its confirmations.
func admitLate(t *testing.T, refused testkit.Errorf, comes time.Duration, delays ...time.Duration) {
	for _, delay := range delays {
		synctest.Test(t, func(t *testing.T) {
			g := newGuard()
			a, end := longAttempt(t, new(Sender), g, func() time.Duration { return delay })
			time.Sleep(comes)
			received, err := g.Receive(t.Context(), &a.Validity)
			if Overdue(err) {
				refused("with confirmations that take %v: %v", delay, err)
				end()
				time.Sleep(delay)
				return
			}
			testkit.Check(t, err)
			for range 40 {
				time.Sleep(100 * time.Millisecond)
				testkit.Check(t, g.Check(&a.Validity, 0))
			}
			received()
			end()
			time.Sleep(delay)
			testkit.Equal(t, "requests that the guard follows", len(g.renewed), 0)
		})
	}
}

// B123. Over a link that was slow from the start, no confirmations are needed to show that.
func TestARequestThatComesLateOverASlowLinkIsAdmitted(t *testing.T) {
	const delay = 3 * time.Second
	for comes := time.Second; comes <= 12*time.Second; comes += time.Second {
		synctest.Test(t, func(t *testing.T) {
			g, s := newGuard(), new(Sender)
			_, err := s.Read(func() (*ClockSample, error) { time.Sleep(delay); return new(g.Read()), nil })
			testkit.Check(t, err)
			a, end := longAttempt(t, s, g, func() time.Duration { return delay })
			time.Sleep(comes)
			received, err := g.Receive(t.Context(), &a.Validity)
			testkit.Check(t, err)
			for range 40 {
				time.Sleep(100 * time.Millisecond)
				testkit.Check(t, g.Check(&a.Validity, 0))
			}
			received()
			end()
			time.Sleep(delay)
		})
	}
}

// B123.
func TestOneStallOfManySmallCallsDoesNotLengthenTheLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trips trips
		began := time.Now()
		time.Sleep(8 * time.Second)
		for range 3 {
			trips.note(began)
		}
		testkit.Equal(t, "the lapse", trips.lapse(), shortLapse)
	})
}

// B123. A request holds room while it waits, and any client may make up its terms.
func TestBugARequestThatIsNeverConfirmedHoldsItsRoomForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard()
		time.Sleep(time.Hour)
		for i := range uint64(2 * maxEarly) {
			g.Confirm(&Validity{BootID: g.bootID, Name: Name{ID: i}, Lapses: 24 * time.Hour})
		}
		testkit.Equal(t, "confirmations that are kept", len(g.early), maxEarly)
		began := time.Now()
		_, err := g.Receive(t.Context(), &Validity{BootID: g.bootID, Name: Name{Until: 24 * time.Hour}, Lapses: 1})
		if !Overdue(err) || time.Since(began) > time.Second {
			t.Errorf("after %v it got %v", time.Since(began), err)
		}
		time.Sleep(earlyLife)
		g.Confirm(&Validity{BootID: g.bootID})
		testkit.Equal(t, "confirmations that are kept later", len(g.early), 1)
	})
}
