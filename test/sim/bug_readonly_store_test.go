package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/test/sim/world"
)

// One node's file system turns read-only, as ext4 does after an error, while flushes and compactions go on.
// The log of a server that dies after that must still be deleted from the other nodes.
func TestBugReadOnlyStoreStopsTheCollector(t *testing.T) {
	s := calm()
	s.CollectEvery = 10 * time.Second // The default.
	onStage(t, s, func(st *stage) {
		st.put("a", "1")
		bad := st.stores[0]
		defer st.always(world.Lose, func(s world.Step) bool {
			return s.Host == bad.Host && s.To == nil && slices.Contains([]string{"edit", "pwrite", "rename", "remove"}, s.What)
		})()
		defer st.inBackground(func(ctx context.Context) {
			for backoff.Sleep(ctx, 3*time.Second) == nil {
				_ = put(ctx, st.admin, "z", "garbage soon")
				_ = st.admin.Compact(ctx, notes)
			}
		})()
		time.Sleep(15 * time.Second)

		dead := st.rows(notes)[0].Owner.Incarnation
		st.owner.kill()()
		st.expect("a", "1")
		st.eventually(3*time.Minute, func(context.Context) error {
			time.Sleep(5 * time.Second)
			for _, n := range st.stores[1:] {
				entries, err := n.Disk().Mount().List()
				st.must(err)
				for _, e := range entries {
					if strings.Contains(e.Name, fmt.Sprintf("-%d-", dead)) && strings.Contains(e.Name, ".log") {
						return fmt.Errorf("%v, which is sound, still has %s of a server that was recovered long ago", n, e.Name)
					}
				}
			}
			return nil
		})
	})
}
