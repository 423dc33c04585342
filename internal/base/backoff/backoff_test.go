package backoff

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestDelaysStartShortAndStayBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Backoff
		for i := range 100 {
			began := time.Now()
			if err := b.Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
			if d := time.Since(began); d <= 0 || d > 2*longest || i == 0 && d > 2*first || i == 99 && d < longest/2 {
				t.Fatalf("delay %d was %v", i, d)
			}
		}
	})
}

func TestStepsRepeatOnlyTheOneThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var calls [4]int
		broken := errors.New("broken")
		step := func(i, failures int) func() error {
			return func() error {
				if calls[i]++; calls[i] <= failures {
					return broken
				}
				return nil
			}
		}
		err := Steps(ctx, step(0, 0), step(1, 2), step(2, 1<<30), step(3, 0))
		if !errors.Is(err, broken) || calls[0] != 1 || calls[1] != 3 || calls[3] != 0 {
			t.Errorf("got %v after %v calls", err, calls)
		}
	})
}
