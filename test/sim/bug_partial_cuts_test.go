package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/files"
)

// partialCutRequire requires a note to be read and written within the limit on a recovery.
func partialCutRequire(st *stage, row, want string) {
	st.t.Helper()
	began := time.Now()
	got, err := get(st.within(2*serviceLimit), st.admin, row)
	if took := time.Since(began); err != nil || got != want || took > serviceLimit {
		st.t.Errorf("after %v, row %q is %q: %v", took.Round(time.Second), row, got, err)
	}
}

// The other master reaches everything, and could lead.
func TestBugALeaderThatMissesTheStorageNodesRecoversNobody(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.master), hostsOf(st.stores[:2]...))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The masters reach etcd, all storage nodes and an idle server, which could take the catalog.
func TestBugACatalogThatOnlyTheMastersMissStopsEveryRecovery(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.masters...), hostsOf(st.cataloger))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The other two servers reach every storage node.
func TestBugAServerThatMissesItsFilesKeepsItsTablet(t *testing.T) {
	s := calm()
	s.Stores, s.CacheBytes = 6, 1
	onStage(t, s, func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
		st.put("a", "acknowledged")
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.owner.Name))
		defer st.sever(hostsOf(st.owner), hostsOf(partialCutKeepers(st)...))()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// partialCutKeepers returns the storage nodes of the first file of the notes.
func partialCutKeepers(st *stage) (keepers []*node) {
	ctx, cancel := context.WithCancel(st.ctx)
	defer cancel()
	client, err := files.NewClient(ctx, st.registry, st.pool, st.diary.logger("test", nil))
	st.must(err)
	volume, _ := client.View().Volume(slices.Collect(st.rows(notes)[0].Contents.Files())[0].Volume)
	for _, n := range volume.Nodes {
		keepers = append(keepers, st.named(n.Name))
	}
	return keepers
}

// The client reaches the other two servers, and those reach the owner.
func TestBugAClientThatMissesOneServerNeverReachesItsRows(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.owner), st.clients)()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The server has the catalog too, so the client knows of no other. Later it is the tunnels that it cannot reach.
func TestAClientGoesThroughAMasterAndReturnsToTheDirectWay(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(5 * serviceLimit)
		st.must(st.admin.Move(ctx, notes, []byte("a"), st.cataloger.Name))
		st.must(st.admin.Move(ctx, notes, []byte("z"), st.cataloger.Name))
		client := st.through("new client", func(n rpc.Network) rpc.Network { return n })
		defer client.Close()
		own := st.clients[len(st.clients)-1:]
		write := func(value string, limit time.Duration) {
			began := time.Now()
			st.must(client.Table(notes).Apply(ctx, []byte("a"), note(value)))
			if took := time.Since(began); took > limit {
				t.Errorf("writing %q took %v", value, took)
			}
			st.expect("a", value)
		}
		mend := st.sever(hostsOf(st.cataloger), own)
		write("tunnelled", 20*time.Second)
		for range 70 {
			time.Sleep(time.Second)
			write("still tunnelled", time.Second)
		}
		mend()
		for range 100 {
			time.Sleep(time.Second)
			write("mended", time.Second)
		}
		defer st.sever(hostsOf(st.masters...), own)()
		write("direct", time.Second)
	})
}
