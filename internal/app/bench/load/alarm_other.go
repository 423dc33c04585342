//go:build !linux

package load

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

type timer struct{ ctx context.Context }

func newAlarm(ctx context.Context) (alarm, error) { return timer{ctx}, nil }

func (t timer) sleep(d time.Duration) error { return backoff.Sleep(t.ctx, d) }

func (timer) close() {}
