//go:build !linux

package load

import (
	"context"
	"time"
)

// alarm wakes one goroutine on time.
type alarm struct{ ctx context.Context }

// newAlarm returns an alarm whose sleeps fail once ctx has ended.
func newAlarm(ctx context.Context) (*alarm, error) { return &alarm{ctx}, nil }

// sleep returns after d, which is positive.
func (a *alarm) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-a.ctx.Done():
		return a.ctx.Err()
	}
}

func (a *alarm) close() {}
