package lead

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
)

// attempts makes one attempt for each outcome, of which x is a failure.
func attempts(each time.Duration, outcomes string) func(context.Context) {
	return func(ctx context.Context) {
		var series Attempts
		for _, outcome := range outcomes {
			began, done := time.Now(), Busy(ctx)
			_ = backoff.Sleep(ctx, each)
			done()
			if outcome != 'x' {
				Progress(ctx)
			}
			series.Ended(ctx, began, outcome == 'x')
		}
	}
}

func TestACallEndsOnlyAfterAMinuteWithoutProgressOrAtItsDeadline(t *testing.T) {
	for name, c := range map[string]struct {
		deadline time.Duration
		work     func(context.Context)
		want     time.Duration
	}{
		"nothing happens": {work: func(context.Context) {}, want: ProgressTimeout},
		"a deadline":      {deadline: time.Hour, work: func(context.Context) {}, want: time.Hour},
		"slow progress": {want: 6 * ProgressTimeout, work: func(ctx context.Context) {
			for range 10 {
				_ = backoff.Sleep(ctx, ProgressTimeout/2)
				Progress(ctx)
			}
		}},
		"a long compaction": {want: time.Hour + ProgressTimeout, work: func(ctx context.Context) {
			defer Busy(ctx)()
			_ = backoff.Sleep(ctx, time.Hour+time.Second)
		}},
		"attempts that hang and fail":      {want: 15*time.Second + ProgressTimeout, work: attempts(15*time.Second, "xxxxx")},
		"two sound attempts that are lost": {want: 3*time.Hour + ProgressTimeout, work: attempts(time.Hour, "xx.")},
		"failures between successes":       {want: 6*time.Hour + ProgressTimeout, work: attempts(time.Hour, "xx.xx.")},
		"failures within a deadline":       {deadline: time.Hour, want: time.Hour, work: attempts(time.Minute, "xxxxx")},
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
