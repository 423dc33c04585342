package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/test/sim/world"
)

// B138: storage nodes are added, and tablets are flushed to their volumes. The masters then start from a folder of just before those
// volumes, and no storage node has looked at the records meanwhile. Nobody objected, and the rows named files in volumes that were gone.
func TestBugAnOldFolderLosesNewVolumesAndTheirFiles(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const flushes = 10
		var old *memkv.Store
		var heal func()
		var more []*node
		started, copied := make(chan struct{}), &trap{sprung: make(chan struct{})}
		copyOnce := sync.OnceFunc(func() {
			<-started
			heal = st.sever(hostsOf(slices.Concat(st.stores, more)...), []*world.Host{st.Etcd})
			old = st.CopyEtcd()
			close(copied.sprung)
		})
		stop := st.Intercept(func(s world.Step) world.Fate {
			if s.To == st.Etcd && s.What == "txn" && strings.HasPrefix(s.On, "/tern/volumes/") {
				copyOnce()
			}
			return world.Proceed
		})
		more = st.addNodes("more", 6, st.stores[0].run)
		close(started)
		st.await(copied)
		stop()
		time.Sleep(200 * time.Millisecond)
		for i := range flushes {
			st.put(fmt.Sprint("a", i), "acknowledged")
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		used := map[ids.Volume]registry.Volume{}
		for _, slice := range st.rows(notes)[0].Contents.Slices {
			v, err := st.registry.Volume(st.within(serviceLimit), slice.Section.File.Volume)
			st.must(err)
			used[v.ID] = v
		}
		var boot []func()
		for _, n := range slices.Concat(st.nodes(), more[1:]) {
			boot = append(boot, n.powerOff(nil))
		}
		defer more[0].powerOff(nil)() // Or else the masters may by chance plan the same volumes again.
		heal()
		var served *registry.Registry
		st.RestartEtcd(old, func(records kv.Store) {
			served = registry.New(records)
			st.must(served.Propose(st.ctx, timeline.Restart))
		})
		time.Sleep(30 * time.Second) // The leases in it run out.
		all(boot...)()
		time.Sleep(time.Minute)
		client, err := st.connect(st.within(time.Second))
		if err == nil {
			_, err = client.DescribeTable(st.within(5*time.Second), notes)
		}
		if err != nil { // The masters are refused, and a person can bring back their newest folder.
			return
		}
		for id, was := range used { // A file is found again only if the new volume of that number happens to share a node.
			now, err := served.Volume(st.within(serviceLimit), id)
			if st.must(err); now.Stores != was.Stores {
				st.must(fmt.Errorf("the masters serve, and volume %d, which has files on %v, is now %v", id, was.Stores, now.Stores))
			}
		}
		for i := range flushes {
			if got, err := get(st.within(serviceLimit), client, fmt.Sprint("a", i)); got != "acknowledged" {
				st.must(errors.Join(fmt.Errorf("the masters serve, and note %d is %q", i, got), err))
			}
		}
	})
}
