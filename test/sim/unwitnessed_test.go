package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// A log has left one of three nodes out, and no witness answers. One holder undoes its last write, and the other boots on an empty folder.
func TestBugALogOfTwoCopiesLosesAWriteThatNoWitnessNoted(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		boot := st.stores[1].powerOff(nil)
		time.Sleep(15 * time.Second)
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		undo := diskSnapshot(st.stores[0], false)
		mend := st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd || s.What == "store.witness" })
		st.put("a", "acknowledged")
		restore := st.blackout(nil)
		st.stores[2].SwapDisk(disk.NewMemory())
		all(undo, mend, boot, restore)()
		reader, err := st.connect(st.within(serviceLimit))
		st.must(err)
		st.admin = reader // The earlier one might notice the loss.
		if got, err := get(st.within(2*time.Minute), reader, "a"); err == nil && got != "acknowledged" {
			testkit.KnownBug(t, 330)("the row is served as %q", got)
		}
	})
}
