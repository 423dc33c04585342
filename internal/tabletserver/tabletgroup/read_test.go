package tabletgroup

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

func TestAFewReadsWaitForATabletThatIsBeingRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const table, reads = 5, 100
		var tg Group
		arrange := func(replaying bool) {
			tg.layout.Store(&layout{table: newRouter(tablets{{Tablet: maintenance.Tablet{Replaying: replaying}}})})
			tg.rearranged.Raise()
		}
		for name, end := range map[string]func(){"the tablet serves": func() { arrange(false) }, "their time is up": func() { time.Sleep(maxReadWait) }} {
			arrange(true)
			var ended, served atomic.Int32
			for range reads {
				go func() {
					if tg.AwaitReplay(t.Context(), table, []byte("row"), false) {
						served.Add(1)
					}
					ended.Add(1)
				}()
			}
			if synctest.Wait(); ended.Load() != reads-maxWaitingReads {
				t.Errorf("%d of %d reads did not wait", ended.Load(), reads)
			}
			end()
			if synctest.Wait(); ended.Load() != reads {
				t.Errorf("%d reads still wait when %s", reads-ended.Load(), name)
			}
			if want := map[string]int32{"the tablet serves": maxWaitingReads}[name]; served.Load() != want {
				t.Errorf("%d reads go on when %s, not %d", served.Load(), name, want)
			}
		}
	})
}
