package tables

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/keys"
)

// B1096. An order takes 100 ms, or never ends if it has the stuck range.
func TestBugDropsOfTablesWaitForEachOther(t *testing.T) {
	const tables, orderTakes = 30, 100 * time.Millisecond
	for stuck, limit := range map[byte]time.Duration{tables: 2 * orderTakes, 7: 2*turnTimeout + 2*orderTakes} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var mu sync.Mutex
			var dropped keys.Set
			drop := func(ctx context.Context, rows keys.Set) error {
				if rows.Contains([]byte{stuck}) {
					<-ctx.Done()
				}
				err := backoff.Sleep(ctx, orderTakes)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					dropped = keys.NewSet(append(dropped, rows...)...)
				}
				return err
			}
			q, began := newDropQueue(), time.Now()
			var callers sync.WaitGroup
			for table := range byte(tables) {
				callers.Go(func() {
					err := q.run(ctx, keys.Single([]byte{table}), drop)
					mu.Lock()
					defer mu.Unlock()
					gone, took := dropped.Contains([]byte{table}), time.Since(began)
					if gone != (err == nil) || gone != (table != stuck) || gone && took > limit {
						t.Errorf("table %d: gone %v after %v, with the error %v", table, gone, took, err)
					}
				})
			}
			callers.Wait()
			if len(q.waiting) > 0 {
				t.Errorf("%d still wait", len(q.waiting))
			}
		})
	}
}
