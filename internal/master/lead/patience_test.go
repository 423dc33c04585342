package lead

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/errs"
)

func TestACallEndsOnlyAfterAMinuteWithoutProgressOrAtItsDeadline(t *testing.T) {
	for name, c := range map[string]struct {
		deadline time.Duration
		work     func(context.Context)
		want     time.Duration
	}{
		"nothing happens": {work: func(context.Context) {}, want: Patience},
		"a deadline":      {deadline: time.Hour, work: func(context.Context) {}, want: time.Hour},
		"slow progress": {want: 6 * Patience, work: func(ctx context.Context) {
			for range 10 {
				_ = backoff.Sleep(ctx, Patience/2)
				Progress(ctx)
			}
		}},
		"a long compaction": {want: time.Hour + Patience, work: func(ctx context.Context) {
			defer Busy(ctx)()
			_ = backoff.Sleep(ctx, time.Hour+time.Second)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, began := t.Context(), time.Now()
			if c.deadline > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, c.deadline)
				defer cancel()
			}
			_, err := Patiently(ctx, false, func(ctx context.Context) (*struct{}, error) {
				c.work(ctx)
				<-ctx.Done()
				return nil, Halfway(ctx.Err())
			})
			if took := time.Since(began); took != c.want || !errs.Is(err, errs.Unknown) {
				t.Errorf("%s: it ended after %v with %v", name, took, err)
			}
		})
	}
}
