package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// A volume leaves a node, whose disk fails to delete one of the spare copies. Later the volume comes back to it.
func TestBugFailedDeleteMakesARepairEndless(t *testing.T) {
	s := calm()
	s.Stores = 4
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.awaitRepair()
		file := storefmt.Sorted(st.rows(notes)[0].Contents.Slices[0].Section.File).String()
		has := func(n *node) bool { return slices.Contains(namesOn(n), file) }
		home := st.stores[slices.IndexFunc(st.stores, has)]
		away := st.stores[slices.IndexFunc(st.stores, func(n *node) bool { return !has(n) })]

		failing := st.once(world.Lose, func(s world.Step) bool { return s.Host == home.Host && s.What == "remove" && s.On == file })
		st.shift([]*node{home}, nil, func(left *wire.Drainage) bool { return left.Volumes == 0 })
		st.await(failing)
		time.Sleep(time.Second)
		st.must(st.admin.CancelDrain(st.within(serviceLimit), home.Name))

		st.eventually(repairLimit, func(ctx context.Context) error {
			time.Sleep(time.Second)
			left, err := st.admin.Drain(ctx, away.Name)
			if err == nil && !left.Empty {
				err = fmt.Errorf("the drain of %v does not end (%+v), and %d repairs have been called a success", away, *left, st.diary.count("rebuilt copies"))
			}
			return err
		})
		st.awaitRepair()
	})
}
