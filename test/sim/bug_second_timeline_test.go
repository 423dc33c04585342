package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// A late master proposes a timeline while the cluster serves, and one server misses etcd for 2 s just then.
// A client that has moved to the new timeline must not wait for that server.
func TestBugALateMastersTimelineStallsAServingCluster(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "value")
		for _, proposes := range []bool{false, true} {
			time.AfterFunc(2*time.Second, st.sever(hostsOf(st.owner), []*world.Host{st.Etcd}))
			if proposes {
				st.must(registry.New(st.Store()).Propose(st.ctx, timeline.Restart))
			}
			time.Sleep(300 * time.Millisecond)
			reader, err := st.connect(st.within(serviceLimit))
			st.must(err)
			began := time.Now()
			_, err = get(st.within(serviceLimit), reader, "a")
			st.must(err)
			if took := time.Since(began); took > time.Second {
				st.t.Errorf("with a proposal: %v; a read waited %v", proposes, took)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

// The same for a client that was running. Whichever server is late, it neither holds the client in the old timeline nor refuses it in the new.
func TestBugALateServerHoldsARunningClientInTheOldTimeline(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "value")
		for _, late := range st.servers {
			client, err := st.connect(st.within(serviceLimit))
			st.must(err)
			_, err = get(st.within(serviceLimit), client, "a")
			st.must(err)
			time.AfterFunc(2*time.Second, st.sever(hostsOf(late), []*world.Host{st.Etcd}))
			st.must(registry.New(st.Store()).Propose(st.ctx, timeline.Restart))
			for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				began := time.Now()
				st.must(put(st.within(serviceLimit), client, "a", began.String()))
				got, err := get(st.within(serviceLimit), client, "a")
				if st.must(err); got != began.String() || time.Since(began) > time.Second {
					st.t.Errorf("with %s late, a write and a read took %v, and gave %q", late.Name, time.Since(began), got)
				}
			}
			time.Sleep(10 * time.Second)
		}
	})
}

// A copy of the cluster has a timeline that follows the original's too, but the original's storage nodes have never heard of it.
func TestAServerThatMissesEtcdAdmitsNoTimelineThatItsStorageNodesLack(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "value")
		directory, err := wire.GetDirectory.Call(st.ctx, st.pool, st.owner.Name, &rpc.None{})
		st.must(err)
		const ofACopy = 12345
		defer st.sever(hostsOf(st.owner), []*world.Host{st.Etcd})()
		offer := &wire.HistoryRequest{Seen: wire.Seen{Cluster: directory.Cluster, Timeline: directory.Timeline}, Offered: ofACopy}
		reply, err := wire.CheckHistory.Call(st.ctx, st.pool, st.owner.Name, offer)
		if st.must(err); reply.Overtaken {
			st.t.Error("the server sends its clients to the copy")
		}
		for _, id := range []uint64{ofACopy, directory.Timeline} {
			st.pool.SetTimeline(id)
			_, err = wire.Describe.Call(st.ctx, st.pool, st.owner.Name, &wire.TableName{Name: notes, Lately: true})
			if errs.Is(err, errs.NotServing) != (id == ofACopy) {
				st.t.Errorf("a caller in timeline %x is told: %v", id, err)
			}
		}
		st.pool.SetTimeline(0)
	})
}
