package late

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
)

func newGuard() *Guard { return NewGuard(new(rpc.Server), func(ids.Incarnation) bool { return true }) }

func newCaller(ctx context.Context) Caller { return Caller{ctx, new(Change)} }

// attempt returns the first of a new change.
func attempt(ctx context.Context, t *testing.T, s *Sender, g *Guard) *Attempt {
	t.Helper()
	return attemptFor(t, newCaller(ctx), s, g)
}

func attemptFor(t *testing.T, c Caller, s *Sender, g *Guard) *Attempt {
	t.Helper()
	h, err := s.Read(func() (*ClockSample, error) { return new(g.Read()), nil })
	testkit.Check(t, err)
	a, err := s.Begin(h, 0, c)
	testkit.Check(t, err)
	return a
}

var errLost = errs.New(errs.Unknown, "no answer")

func TestAnAttemptStaysCalledOffWhateverTheGuardsClockDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newGuard(), new(Sender)
		first := attempt(t.Context(), t, s, g)
		first.End(errLost)
		time.Sleep(time.Hour)
		g.began = g.began.Add(time.Hour) // It has stood still.
		testkit.Check(t, g.Check(&first.Validity, 0))
		for range 20 {
			next := attempt(t.Context(), t, s, g)
			testkit.Check(t, g.Admit(t.Context(), &next.Validity))
			next.End(errLost)
			if !Overdue(g.Check(&first.Validity, 0)) {
				t.Fatalf("it passes after %v", time.Since(g.began))
			}
			time.Sleep(window / 4)
		}
		if len(g.cancelled) > 4 || len(s.abandoned) > 5 {
			t.Errorf("the guard remembers %d attempts, and the sender %d", len(g.cancelled), len(s.abandoned))
		}
	})
}

func TestAnAttemptRunsOutByItsDeadlineHoweverLateTheReadingCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, delay := range []time.Duration{0, time.Millisecond, time.Minute} {
			g, s := newGuard(), new(Sender)
			_, err := s.Read(func() (*ClockSample, error) {
				time.Sleep(delay)
				defer time.Sleep(delay)
				return new(g.Read()), nil
			})
			testkit.Check(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), window/2)
			a := attempt(ctx, t, s, g)
			<-ctx.Done()
			if cancel(); !Overdue(g.Check(&a.Validity, 0)) {
				t.Errorf("with a delay of %v, it passes after its deadline", delay)
			}
		}
	})
}

func TestAGuardThatCannotCallOffRefusesTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newGuard(), new(Sender)
		flood := attempt(t.Context(), t, new(Sender), g)
		for i := range maxCancelled {
			flood.Cancelled = append(flood.Cancelled, Name{ID: uint64(i), Until: time.Hour})
		}
		testkit.Check(t, g.Admit(t.Context(), &flood.Validity))
		attempt(t.Context(), t, s, g).End(errLost)
		if err := g.Admit(t.Context(), &attempt(t.Context(), t, s, g).Validity); !errs.Is(err, errs.Busy) {
			t.Errorf("with no room to remember the first attempt, the second gets %v", err)
		}
		time.Sleep(window)
		testkit.Check(t, g.Admit(t.Context(), &attempt(t.Context(), t, s, g).Validity))
	})
}

// B262.
func TestNoTokensCancellationsKeepOutAnothers(t *testing.T) {
	for _, life := range []time.Duration{time.Hour, 10 * 365 * 24 * time.Hour} {
		g := newGuard()
		bearer := func(name string) context.Context {
			return access.WithCaller(t.Context(), access.Caller{Token: &access.Token{Name: name}})
		}
		var id uint64
		for _, name := range "abcdefghij" {
			for ctx := bearer(string(name)); g.Cancel(ctx, g.bootID, Name{ID: id, Until: life}) == nil; {
				id++
			}
		}
		if id > maxCancelledByAll+10*fewCancelled || life > longLife && id > 10*fewCancelled {
			t.Errorf("the guard holds %d names that last %v", id, life)
		}
		testkit.Check(t, g.Cancel(bearer("quiet"), g.bootID, Name{ID: id, Until: time.Hour}))
	}
}
