package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGatewayHasFewUpdatesOfARowUnderWayAndPassesOverCallersThatAreCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u updates
		var all sync.WaitGroup
		var underWay, served atomic.Int64
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for i := range 2000 {
			c := callerOf(WithCaller(ctx, Caller{Asked: time.Now(), Waits: func(ctx context.Context) error {
				if i%100 != 99 {
					<-ctx.Done()
				}
				return ctx.Err()
			}}))
			all.Go(func() {
				leave, err := u.enter(c, namedRow{"t", "a"})
				if err != nil {
					return
				}
				defer leave()
				if underWay.Add(1) > maxRowUpdates {
					t.Error("too many are under way")
				}
				defer underWay.Add(-1)
				if time.Sleep(10 * time.Millisecond); c.checkBriefly() == nil && i%100 == 99 {
					served.Add(1)
				}
			})
		}
		if all.Wait(); served.Load() != 20 || len(u.rows) > 0 {
			t.Errorf("%d of 20 callers were served in a second, and %d rows are remembered", served.Load(), len(u.rows))
		}
		time.Sleep(answerLife)
	})
}
