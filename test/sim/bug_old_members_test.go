package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// B138: a change of a volume's members has no stamp. Here the records lose three such changes to every volume, and nothing else,
// so that nobody objects. The replication manager must find the files on the nodes that no record names.
func TestFilesAreFoundWhenTheRecordsLoseEveryChangeOfMembers(t *testing.T) {
	testkit.Slow(t)
	const emptied = "all are gone, and one is started on an empty folder"
	for name, gone := range map[string]int{"the old members run": 0, "two of them are gone": 2, "all are gone, and come back": 3, emptied: 3} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores, s.LostAfter, s.rate = 6, 20*time.Second, 1
			onStage(t, s, func(st *stage) {
				home, away := st.stores[:3], st.stores[3:]
				empty := func(left *wire.Drainage) bool { return left.Empty }
				st.shift(away, home, empty)
				old, _, err := st.CopyEtcd().List(st.ctx, "/tern/volumes/")
				if st.must(err); len(old) == 0 {
					st.must(errors.New("there is no volume"))
				}
				st.shift(home, away, empty)
				for inOld := false; !inOld; { // The volumes that were added meanwhile keep their records.
					st.put("a", "acknowledged")
					st.must(st.admin.Flush(st.within(serviceLimit), notes))
					for _, slice := range st.rows(notes)[0].Contents.Slices {
						inOld = inOld || int(slice.Section.File.Volume) <= len(old)
					}
				}
				for _, n := range home {
					st.must(st.admin.CancelDrain(st.within(serviceLimit), n.Name))
				}
				var back []func()
				for _, n := range home[:gone] {
					back = append(back, sync.OnceFunc(n.powerOff(nil)))
				}
				defer all(back...)()
				var boot []func()
				for _, n := range slices.Concat(st.masters, st.servers, st.stores[gone:]) {
					boot = append(boot, n.powerOff(nil))
				}
				records := st.CopyEtcd()
				for _, e := range old {
					_, err := records.Txn(st.ctx, nil, kv.Op{Key: e.Key, Value: e.Value})
					st.must(err)
				}
				st.RestartEtcd(records, func(kv.Store) {})
				all(boot...)()
				if gone == len(home) { // The replication manager leaves such a volume as it is. Reads may wait, and nothing must be deleted.
					time.Sleep(time.Minute)
					if got, err := get(st.within(10*time.Second), st.admin, "a"); err == nil && got != "acknowledged" {
						st.t.Errorf("the row is %q", got)
					}
					st.awaitNeed(home[0].Name+" is lost", true)
					if name == emptied {
						home[0].SwapDisk(disk.NewMemory())
						back[0]()
					} else {
						all(back...)()
					}
				}
				st.expect("a", "acknowledged")
				st.put("b", "later")
				time.Sleep(30 * time.Second) // For repairs and deletions.
				restartServers(st)
				st.expect("a", "acknowledged")
				st.expect("b", "later")
			})
		})
	}
}

// B138: the next leader opens the volumes that a dead one has left unstamped.
func TestNewVolumesOpenAfterTheirMasterHasDied(t *testing.T) {
	for name, fate := range map[string]world.Step{"at the stamp": {What: "store.remember"}, "after the stamp": {What: "txn", On: "/tern/volumes/"}} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var added atomic.Bool
				held := &trap{sprung: make(chan struct{})}
				var sprung atomic.Bool
				stop := st.Intercept(func(s world.Step) world.Fate {
					switch {
					case s.Host != st.master.Host:
					case added.Load() && s.What == fate.What && strings.HasPrefix(s.On, fate.On):
						if !sprung.Swap(true) {
							close(held.sprung)
						}
						return world.Lose
					case s.What == "txn" && strings.HasPrefix(s.On, "/tern/volumes/"):
						added.Store(true)
					}
					return world.Proceed
				})
				st.addNodes("more", 1, st.stores[0].run)
				st.await(held)
				restart := st.master.kill()
				stop()
				unstamped := func(ctx context.Context) error {
					volumes, err := st.registry.Volumes(ctx)
					if i := slices.IndexFunc(volumes, func(v registry.Volume) bool { return v.Unstamped }); i >= 0 {
						return fmt.Errorf("volume %d is unstamped", volumes[i].ID)
					}
					return err
				}
				if unstamped(st.within(serviceLimit)) == nil {
					st.must(errors.New("the master left no volume unstamped"))
				}
				restart()
				st.eventually(serviceLimit, unstamped)
				st.put("a", "acknowledged")
			})
		})
	}
}
