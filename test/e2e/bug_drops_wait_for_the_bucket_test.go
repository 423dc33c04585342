package e2e

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// docs/operating/tiering.md, "While the bucket is down": drops of ranges go on.
func TestBugDropsWaitForTheBucket(t *testing.T) {
	testkit.Slow(t)
	for name, fault := range map[string]s3test.Fault{"the bucket is up": nil, "the bucket is down": s3test.Drop} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, local.Options{Servers: 1}, " --tier-after 1d")
			h.fill(3)
			h.awaitTiered(3)
			h.store.Set(fault)

			// Each range holds one old row. Its bounds are long only so that the test is short:
			// what counts is their bytes, and keys of 20 bytes stop after about 600 drops.
			old := slices.DeleteFunc(slices.Sorted(maps.Keys(h.want)), func(key string) bool { return time.Since(h.want[key]) < 2*oneDay })
			for i := range 100 {
				key := old[i*len(old)/100]
				ctx, cancel := context.WithTimeout(h.ctx, 20*time.Second)
				err := h.client.DropRows(ctx, h.name, api.Range([]byte(key), fmt.Appendf(nil, "%s%0500d", key, 0)))
				if cancel(); err != nil {
					t.Fatalf("drop %d was not done in 20 s: %v", i+1, err)
				}
				delete(h.want, key)
			}
			h.store.Set(nil)
			h.verifyTable(h.name)
		})
	}
}
