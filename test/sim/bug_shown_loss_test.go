package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// The first disk loses the last write of one log, of which the registry has not heard, and all of another
// server's log, of which it has. So that disk is known to lose what it has synced.
func TestBugADiskThatHasLostOneLogIsBelievedForAnother(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
		st.put("z", "old")
		st.put("a", "old")
		time.Sleep(5 * time.Second) // The registry hears how much has been synced.
		other := "-" + fmt.Sprint(uint64(st.rows(notes)[1].Owner.Incarnation)) + "-"
		before := map[string]int{}
		st.stores[0].Disk().Damage(func(name string, data []byte) []byte { before[name] = len(data); return data })
		hasten := st.always(world.Late, step(st.stores[1].Host, "sync", nil))
		st.put("a", "acknowledged")
		boot := st.stores[2].powerOff(nil)
		restore := st.blackout(nil)
		hasten()
		emptied := 0
		st.stores[0].Disk().Damage(func(name string, data []byte) []byte {
			switch {
			case !strings.HasSuffix(name, ".log0") || len(data) == 0:
				return data
			case strings.Contains(name, other):
				emptied++
				return data[:0]
			}
			return data[:min(before[name], len(data))]
		})
		if emptied == 0 {
			t.Fatal("the other server's log was not found")
		}
		restore()
		logTailRequire(st, boot, "a", "acknowledged")
	})
}
