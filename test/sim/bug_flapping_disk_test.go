package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// One node's disk can overwrite the one byte of its probe, and can store nothing new, as under a quota or on a thin
// volume whose pool is used up. A fourth node is there, so every file must come to have three copies.
func TestBugDiskThatPassesItsProbeIsNeverReplaced(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 30*time.Second
	onStage(t, s, func(st *stage) {
		bad := st.stores[0]
		defer st.always(world.Lose, func(s world.Step) bool { return s.Host == bad.Host && s.What == "pwrite" && s.On != "probe" })()
		for i := range 10 { // Each makes a file, and none is merged.
			st.put(fmt.Sprint("a", i), "acknowledged")
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
			time.Sleep(11500 * time.Millisecond)
		}
		st.eventually(10*s.LostAfter, func(context.Context) error {
			time.Sleep(5 * time.Second)
			for file := range st.rows(notes)[0].Contents.Files() {
				for _, n := range st.stores[1:] {
					if !slices.Contains(namesOn(n), storefmt.Sorted(file).String()) {
						return fmt.Errorf("file %v still has two copies, and %v has been called failing %d times", file, bad, st.diary.count("the disk is failing"))
					}
				}
			}
			return nil
		})
	})
}
