package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
)

// enlist makes the cluster look large, with storage nodes that are in no volume. Logs pace their calls to etcd by that.
func (st *stage) enlist(stores int) {
	ctx := st.within(serviceLimit)
	lease, err := st.registry.NewLease(ctx, time.Minute)
	st.must(err)
	for i := len(st.stores); i < stores; i++ {
		st.must(st.registry.PutStore(ctx, lease, registry.Store{Name: fmt.Sprint("far", i), Lost: true, Pins: true}))
	}
	lease.Release()
	time.Sleep(time.Second)
}

// With a node paused, each write waits for its log's next call to etcd. That took 600 ms here, and 1.5 s beside 1,000 nodes.
func TestAPausedNodeStallsNoWriteInALargeCluster(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.enlist(400)
		longest := st.longestWaits(func() {
			defer st.stores[st.seed%3].Pause()()
			time.Sleep(time.Second)
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("a-")))
			time.Sleep(2 * time.Second)
		})
		if max(longest.write, longest.read) > stallLimit {
			st.t.Errorf("a write waited %v, and a read %v", longest.write, longest.read)
		}
	})
}
