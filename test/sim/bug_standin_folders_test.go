package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
)

// The storage nodes are restarted with a wrong path for their folders, while the servers run on. No client
// writes meanwhile. Two minutes later they are started on their own disks again, as docs/operating/storage.md says.
func TestBugStandInFoldersSwallowEarlierWrites(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged before the mistake")
		var own []*disk.Memory
		restartOn := func(folder func(i int) *disk.Memory) {
			var restarts []func()
			for i, n := range st.stores {
				restarts = append(restarts, n.kill())
				own = append(own, n.Disk())
				n.SwapDisk(folder(i))
			}
			all(restarts...)()
		}
		restartOn(func(int) *disk.Memory { return disk.NewMemory() })
		time.Sleep(2 * time.Minute)
		restartOn(func(i int) *disk.Memory { return own[i] })
		time.Sleep(30 * time.Second)

		st.blackout(nil)() // The servers' caches hide what is missing.
		got, err := get(st.within(3*serviceLimit), st.admin, "a")
		if err != nil || got != "acknowledged before the mistake" {
			var problems []string
			if report, err := st.admin.Check(st.within(serviceLimit)); err == nil {
				problems = report.Problems[:min(3, len(report.Problems))]
			}
			st.must(fmt.Errorf("every node is on its own disk again, and the row is %q: %w; the check says %q", got, err, problems))
		}
	})
}
