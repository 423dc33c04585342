package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// B902. A program that sends again what has a RetryAfter would take these for failures.
func TestBugAPacedWriteThatRunsOutOfTimeHasNoRetryAfter(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		c.Refuse = func(string, []byte) error {
			time.Sleep(time.Millisecond)
			return &errs.Error{Kind: errs.Busy, Message: "slow down", Scope: errs.OfTablet, RetryAfter: 40 * time.Millisecond}
		}
		var writing sync.WaitGroup
		for i := range 200 {
			writing.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second+time.Duration(i)*300*time.Microsecond)
				defer cancel()
				if i == 0 {
					ctx = t.Context()
				}
				if e := errs.From(table.Write(ctx, puts(fmt.Sprint("a", i), "v"), nil)[0]); e.Kind.Refused() != (e.RetryAfter > 0) {
					t.Errorf("write %d is to be sent again after %v: %v", i, e.RetryAfter, e)
				}
			})
		}
		writing.Wait()
	})
}
