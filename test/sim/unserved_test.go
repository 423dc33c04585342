package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/master/monitor"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

func (st *stage) wantUnserved(when string, unserved, tablets int) {
	status, err := st.admin.Status(st.within(serviceLimit))
	st.must(err)
	testkit.Equal(st.t, "unserved and all tablets "+when, [2]int{status.Unserved, status.Tablets}, [2]int{unserved, tablets})
}

// ownersTablets waits for the master to have counted them.
func (st *stage) ownersTablets() int {
	st.put("a", "value")
	time.Sleep(2 * time.Second)
	status, err := st.admin.Status(st.within(serviceLimit))
	if st.must(err); status.Tablets == 0 {
		st.t.Fatal("there are no tablets")
	}
	return status.Tablets
}

// B237.
func TestTabletsWhoseLogCannotBeSealedCountAsUnserved(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		tablets := st.ownersTablets()
		resume := all(st.stores[0].Pause(), st.stores[1].Pause(), st.owner.Pause())
		time.Sleep(2 * time.Second)
		for range 20 {
			st.wantUnserved("while their server is silent, and then dead", tablets, tablets)
			time.Sleep(time.Second)
		}
		resume()
		st.expect("a", "value")
		time.Sleep(20 * time.Second)
		st.wantUnserved("after the recovery", 0, tablets)
	})
}

// B256.
func TestATabletThatIsBeingHandedOverCountsAsServed(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		tablets := st.ownersTablets()
		for _, store := range st.stores {
			time.AfterFunc(time.Second, store.SlowDisk(300*time.Millisecond))
		}
		moved := make(chan struct{})
		go func() { defer close(moved); st.insist(stoppers["move"]) }()
		time.Sleep(150 * time.Millisecond)
		st.wantUnserved("while one is flushed for a move", 0, tablets)
		<-moved
	})
}

// B253.
func TestSizesCountTheRowsOfAServerThatIsSlowOrDies(t *testing.T) {
	for name, strike := range map[string]func(*node){
		"slow": func(n *node) { time.AfterFunc(3*time.Second, n.Pause()) },
		"dead": func(n *node) { n.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "value")
				pool := rpc.NewPool(st.NewHost("sampler").Start())
				defer pool.Close()
				table := client.New(pool, []string{st.master.Name}).Table(notes)
				strike(st.owner)
				tablets, err := table.Sizes(st.within(serviceLimit))
				if st.must(err); tablets[0].Bytes == 0 {
					st.t.Error("the tablet with the row has no bytes")
				}
			})
		})
	}
}

// B1117. The new leader has yet to read the catalog, or to hear from the server that has the tablets.
func TestBugANewLeaderCallsTabletsServedThatItHasNotCounted(t *testing.T) {
	for name, strike := range map[string]func(*stage) (end func()){
		"the catalog is not read": func(st *stage) func() {
			return all(st.owner.kill(), st.always(world.Lose, step(nil, string(catalog.List), nil)))
		},
		"a server has not reported": func(st *stage) func() { return st.owner.freeze() },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				tablets := st.ownersTablets()
				restart := st.killMasters()
				end := strike(st)
				restart()
				for range 200 {
					status, err := st.admin.Status(st.within(serviceLimit))
					if st.must(err); status.Unserved == 0 && status.Tablets < tablets {
						t.Fatalf("the status says that all of %d tablets are served, and there are %d", status.Tablets, tablets)
					}
					time.Sleep(100 * time.Millisecond)
				}
				end()
				st.expect("a", "value")
				time.Sleep(20 * time.Second)
				st.wantUnserved("afterwards", 0, tablets)
			})
		})
	}
}

func TestANewLeaderOfASoundClusterCallsNoTabletUnserved(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		tablets := st.ownersTablets()
		st.killMasters()()
		st.wantUnserved("in its first status", 0, tablets)
	})
}

// B1116.
func TestBugALeaderWithoutAQuorumShowsItsLastView(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		tablets := st.ownersTablets()
		pool := rpc.NewPool(st.NewHost("console").Start())
		defer pool.Close()
		regain := st.LoseQuorum()
		time.Sleep(10 * time.Second)
		_, status := wire.GetStatus.Call(st.within(time.Second), pool, st.master.Name, &rpc.None{})
		_, overview := monitor.GetOverview.Call(st.within(time.Second), pool, st.master.Name, &monitor.Query{})
		for _, err := range []error{status, overview} {
			if err == nil || !strings.Contains(err.Error(), "cannot reach a quorum") {
				t.Errorf("without a quorum the leader answers %v", err)
			}
		}
		regain()
		time.Sleep(30 * time.Second)
		st.wantUnserved("with the quorum back", 0, tablets)
	})
}
