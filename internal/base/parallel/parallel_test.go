package parallel

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsOverlapUpToTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		got := Map(2, []int{1, 2, 3, 4, 5}, func(n int) int { time.Sleep(time.Second); return n * n })
		if took := time.Since(began); !slices.Equal(got, []int{1, 4, 9, 16, 25}) || took != 3*time.Second {
			t.Errorf("got %v after %v", got, took)
		}
	})
}

func TestAFailureEndsTheContextButLeavesOutNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure := errors.New("failure")
		var calls atomic.Int32
		err := Try(t.Context(), 2, []error{nil, failure, nil, nil}, func(ctx context.Context, err error) error {
			if calls.Add(1); err != nil {
				return err
			}
			<-ctx.Done()
			return ctx.Err()
		})
		if !errors.Is(err, failure) || calls.Load() != 4 {
			t.Errorf("got %v after %d calls", err, calls.Load())
		}
	})
}
