package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/test/sim/world"
)

// The logs that a stream holds have filled the disks, and only writes to its hidden table can release them.
func TestAStreamCatchesUpOnFullDisks(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		st.must(st.admin.EnableStream(st.within(serviceLimit), bulk, 0))
		resume := st.always(world.Lose, step(nil, string(control.Publish), st.owner.Host))
		acknowledged := 0
		for st.putBulk(st.within(10*time.Second), st.owner, acknowledged, 64<<10) == nil {
			acknowledged++
		}
		st.trial.awaitNeed("the cluster is full")
		st.must(st.admin.DropRows(st.within(serviceLimit), bulk, tern.All()))
		resume()

		puts := 0
		for page, err := range st.admin.Table(bulk).Changes(st.within(serviceLimit), tern.Bookmark{}, tern.UntilNow()) {
			st.must(err)
			for change := range page.All() {
				if change.Edits[0].Kind == tern.EditPut {
					puts += len(change.Edits)
				}
			}
		}
		if puts != acknowledged {
			t.Errorf("the stream has %d puts of %d", puts, acknowledged)
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", noise(1<<20)) })
	})
}
