package client

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
)

// B143: a server keeps each attempt waiting before it refuses it, so a deadline mostly comes during one.
func TestBugAWriteThatRunsOutDuringAnAttemptHidesItsRefusals(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	w := &write{ctx: ctx, entries: 1}
	w.settle(&part{entries: []entry{{}}, err: errs.New(errs.Busy, "the bucket is failing")})
	w.settle(&part{entries: []entry{{}}, err: errs.New(errs.Unknown, "no answer: %w", context.DeadlineExceeded)})
	err := w.failures[0]
	if !strings.Contains(err.Error(), "the bucket is failing") {
		t.Errorf("the writer is not told why: %v", err)
	}
	if !errs.Is(err, errs.Unknown) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v is no longer an unknown outcome at a deadline", err)
	}
}
