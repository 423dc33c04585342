package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/wire/wiretest"
)

func TestSmallWritesShareCallsButNotOutcomes(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		const callers = 300
		var calls atomic.Int64
		c.Applied = func(string) error { calls.Add(1); time.Sleep(time.Second); return nil }
		c.Refuse = func(_ string, row []byte) error {
			if strings.HasSuffix(string(row), "7") {
				return errs.New(errs.Invalid, "not %s", row)
			}
			return nil
		}
		var running sync.WaitGroup
		for i := range callers {
			running.Go(func() {
				row, patience := fmt.Sprintf("a%03d", i), time.Hour
				if i%10 == 3 {
					patience = time.Second / 2
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				switch failures := table.Write(ctx, puts(row, "v"), nil); i % 10 {
				case 3:
					if failures == nil || errs.KindOf(failures[0]).Refused() {
						t.Errorf("%s was sent and not waited for, and got %v", row, failures)
					}
				case 7:
					if failures == nil || failures[0].Error() != "not "+row {
						t.Errorf("%s got %v, and not its own refusal", row, failures)
					}
					wantValues(t, c, row)
				default:
					if failures != nil {
						t.Errorf("%s got %v", row, failures)
					}
					wantValues(t, c, row, "v")
				}
			})
		}
		if running.Wait(); calls.Load() > callers/10 {
			t.Errorf("%d callers made %d calls", callers, calls.Load())
		}
	})
}
