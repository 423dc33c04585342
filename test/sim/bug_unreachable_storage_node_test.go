package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// After a power cut one storage node comes up behind a firewall that lets it reach etcd. Had it
// stayed off, every tablet would serve after 27 s. The other two have every write.
func TestBugOneUnreachableStorageNodeStopsRecoveryAfterAPowerCut(t *testing.T) {
	for name, from := range map[string]func(*stage) []*world.Host{
		"no node reaches it":          func(st *stage) []*world.Host { return hostsOf(slices.Concat(st.masters, st.servers, st.stores[1:])...) },
		"the masters miss it":         func(st *stage) []*world.Host { return hostsOf(st.masters...) },
		"other storage nodes miss it": func(st *stage) []*world.Host { return hostsOf(st.stores[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "acknowledged")
				restore := st.blackout(nil)
				defer st.sever(hostsOf(st.stores[0]), from(st))()
				restore()
				began := time.Now()
				got, err := get(st.within(2*serviceLimit), st.admin, "a")
				if took := time.Since(began); err != nil || got != "acknowledged" || took > serviceLimit {
					st.t.Errorf("after %v, row a is %q: %v", took.Round(time.Second), got, err)
				}
			})
		})
	}
}
