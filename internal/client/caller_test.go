package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

func TestASharedCallHasAGatewaysWritesInTheOrderInWhichTheyCame(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		var running sync.WaitGroup
		write := func(ctx context.Context, row, value string) {
			running.Go(func() {
				if failures := table.Write(ctx, puts(row, value), nil); failures != nil {
					t.Error(failures)
				}
			})
			synctest.Wait()
		}
		write(t.Context(), "a", "v")
		running.Wait()
		c.Applied = func(string) error { time.Sleep(time.Second); return nil }
		for i := range 4 { // So that the next wait for each other.
			write(t.Context(), fmt.Sprint("a", i), "v")
		}
		waits := func(context.Context) error { return nil }
		earlier := client.WithCaller(t.Context(), client.Caller{Asked: time.Now(), Waits: waits})
		time.Sleep(time.Millisecond)
		write(client.WithCaller(t.Context(), client.Caller{Asked: time.Now(), Waits: waits}), "b", "later")
		write(earlier, "b", "earlier")
		running.Wait()
		wantValues(t, c, "b", "earlier", "later")
	})
}

// All the callers must answer again, since the client has yet to read the server's clock.
func TestCallersThatAreSlowOrCutOffDoNotHoldUpThoseWhoShareTheirCall(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		var running sync.WaitGroup
		for i := range 300 {
			running.Go(func() {
				row, began := fmt.Sprint("a", i), time.Now()
				answer := []time.Duration{time.Millisecond, 2 * time.Second, time.Hour}[i%3]
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				failures := table.Write(client.WithCaller(ctx, client.Caller{Asked: began.Add(-time.Millisecond), Waits: func(ctx context.Context) error {
					select {
					case <-time.After(answer):
						return nil
					case <-ctx.Done():
						return errs.New(errs.Unreachable, "no answer")
					}
				}}), puts(row, "v"), nil)
				switch took := time.Since(began); {
				case answer == time.Hour:
					if wantValues(t, c, row); failures == nil || !errs.KindOf(failures[0]).Refused() {
						t.Errorf("%s, whose caller was cut off, got %v", row, failures)
					}
				case failures != nil || took > time.Second+2*answer:
					t.Errorf("%s got %v after %v", row, failures, took)
				default:
					wantValues(t, c, row, "v")
				}
			})
		}
		running.Wait()
	})
}
