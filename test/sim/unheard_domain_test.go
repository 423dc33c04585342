package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// The masters restart while one failure domain is off. It may know of later records than theirs.
func TestNothingIsCollectedUntilAnUnheardDomainAgrees(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(10 * time.Second)
		boot := st.stores[2].powerOff(nil)
		st.restartEtcd(nil)
		time.Sleep(10 * time.Second)

		removesFile := func(s world.Step) bool { return s.What == "remove" && strings.HasSuffix(s.On, ".sorted") }
		removal := st.lieInWait(0, removesFile, func(world.Step) (world.Fate, func()) { return world.Proceed, func() {} })
		st.put("a", "later")
		st.must(st.admin.Compact(st.within(serviceLimit), notes))
		time.Sleep(time.Minute)
		if removal.hasSprung() {
			t.Error("a file was deleted before the third domain had seen the masters' records")
		}
		boot()
		time.Sleep(time.Minute)
		if !removal.hasSprung() {
			t.Error("no file has been deleted since all domains agree")
		}
	})
}
