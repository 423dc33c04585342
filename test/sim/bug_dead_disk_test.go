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

// Every call to one node's disk fails with EIO, as after a file system has shut down. Clients only read.
func TestBugDeadDiskIsNotFoundWithoutWrites(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 30*time.Second
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(3 * time.Minute) // Until the last flushes and deletions are over.
		st.awaitRepair()
		file := storefmt.Sorted(st.rows(notes)[0].Contents.Slices[0].Section.File).String()
		has := func(n *node) bool { return slices.Contains(namesOn(n), file) }
		bad := st.stores[slices.IndexFunc(st.stores, has)]
		defer st.always(world.Lose, func(s world.Step) bool { return s.Host == bad.Host && s.To == nil })()

		st.eventually(10*s.LostAfter, func(context.Context) error {
			time.Sleep(5 * time.Second)
			st.expect("a", "acknowledged")
			if !slices.ContainsFunc(st.stores, func(n *node) bool { return n != bad && !has(n) }) {
				return nil
			}
			status, err := st.admin.Status(st.within(serviceLimit))
			st.must(err)
			var states []string
			for _, store := range status.Stores {
				states = append(states, store.Name+" "+store.State)
			}
			return fmt.Errorf("the copy of %s on the dead disk of %v has not been rebuilt, and the status is %q %q", file, bad, states, status.Notes)
		})
	})
}
