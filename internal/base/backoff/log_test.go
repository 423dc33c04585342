package backoff

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// B542.
func TestBugAFinalErrorIsRetriedInSilence(t *testing.T) {
	for kind, lines := range map[errs.Kind]int{errs.Invalid: 3, errs.Unknown: 3, errs.Busy: 0} {
		synctest.Test(t, func(t *testing.T) {
			var log strings.Builder
			ctx, cancel := context.WithTimeout(WithLog(t.Context(), slog.New(slog.NewTextHandler(&log, nil))), 5*time.Minute)
			defer cancel()
			_ = Steps(ctx, func() error { return errs.New(kind, "the cause") })
			if strings.Count(log.String(), "the cause") != lines {
				t.Errorf("an error of kind %v should be logged %d times in five minutes:\n%s", kind, lines, &log)
			}
		})
	}
}
