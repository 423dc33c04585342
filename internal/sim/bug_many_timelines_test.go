package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

// A lone master restarts 260 times, as it does in nine minutes if it fails just after each start. A client is idle meanwhile.
func TestBugIdleClientIsShutOutAfterManyRestarts(t *testing.T) {
	if testkit.KnownBug(t, 75) {
		return
	}
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		for range 260 {
			st.restartEtcd(nil)
			time.Sleep(2 * time.Second)
		}
		fresh, err := st.connect(st.within(serviceLimit))
		st.must(err)
		_, err = get(st.within(serviceLimit), fresh, "a")
		st.must(err)
		st.expect("a", "acknowledged")
	})
}
