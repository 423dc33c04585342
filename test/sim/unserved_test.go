package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc"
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
