package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/test/sim/world"
)

// B38. An outside etcd is restored with a higher revision while no master leads, and the storage nodes cannot reach it.
// The revision of the watermark is to show them that the records have gone back, so no server may write it there.
func TestBugNoServerAdvancesAWatermarkThatHasGoneBack(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		t.Run(map[bool]string{false: "the servers run", true: "the servers restart"}[restarted], func(t *testing.T) {
			onStage(t, oldRecordsSetting(), func(st *stage) {
				st.killMasters()
				time.Sleep(10 * time.Second)
				old := st.CopyEtcd()
				time.Sleep(30 * time.Second)
				heal := st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})
				tick := func() kv.Revision {
					e, err := old.Get(st.ctx, "/tern/horizon")
					st.must(err)
					return e.Revision
				}
				before := tick()
				oldRecordsBump(st, old)()
				st.RestartEtcd(old, func(restored kv.Store) { old = restored.(*memkv.Store) })
				for _, n := range st.servers {
					if restarted {
						n.kill()()
					}
				}
				time.Sleep(30 * time.Second)
				if now := tick(); now != before || before == 0 {
					t.Errorf("the watermark of the restored records had revision %d, and now has %d", before, now)
				}
				heal()
			})
		})
	}
}
