package tabletgroup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/tabletserver/split"
)

func TestReviewsComeAsOftenAsRequestsPayForThem(t *testing.T) {
	for _, c := range []struct {
		tablets, workPerMilli int
		want                  time.Duration
	}{
		{2000, 0, longestQuiet}, {2000, 3, longestQuiet}, {2000, 16, time.Second}, {2000, 500, split.Period},
		{3, 0, shortestQuiet}, {3, 1, split.Period},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s := reviewSchedule{due: notify.NewSignal()}
			go func() {
				for backoff.Sleep(ctx, time.Millisecond) == nil {
					s.worked(c.workPerMilli)
				}
			}()
			for range 3 {
				began := time.Now()
				if err := s.await(ctx, c.tablets); err != nil || (time.Since(began)-c.want).Abs() > 2*time.Millisecond {
					t.Errorf("%+v: a review came after %v, with %v", c, time.Since(began), err)
				}
			}
		})
	}
}
