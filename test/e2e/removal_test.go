package e2e

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

func (r *rig) tern(command string) *process {
	return tern(r.TB.(*testing.T), append(strings.Fields(command), "--cluster", r.ManifestPath())...)
}

func (r *rig) tabletsOf(server string) int {
	servers := r.status().Servers
	if i := slices.IndexFunc(servers, func(s api.ServerStatus) bool { return s.Name == server }); i >= 0 {
		return servers[i].Tablets
	}
	return -1
}

func TestDrainingServers(t *testing.T) {
	r := newRig(t, local.Options{})
	r.unnoticed(func() {
		contains(t, "drain", r.tern("drain server-1").succeeds(), "to go", "server-1 is empty")
		r.tern("drain server-2").succeeds()
		r.tern("drain server-3").fails("no other server")
		r.tern("drain server-4").fails("no server or storage node")
		equal(t, "the tablets of the drained", r.tabletsOf("server-1")+r.tabletsOf("server-2"), 0)
	})
	r.kill("master-1", "server-1")
	r.restart("master-1", "server-1")
	r.tern("move rows 5 server-1").fails("is taking tablets")

	r.kill("server-3") // The drained are better than none.
	r.verify()
	r.tern("drain server-1 --cancel").succeeds()
	r.tern("drain server-2").succeeds()
	r.kill("server-2")
	r.must(r.readAll(r.ctx))
}

func TestDrainingAStorageNode(t *testing.T) {
	r := newRig(t, local.Options{Stores: 4})
	r.store(10)
	r.unnoticed(func() {
		contains(t, "drain", r.tern("drain store-1").succeeds(), "to go", "store-1 is empty")
		r.tern("drain store-2").fails("2 failure domains")
	})
	r.kill("store-1")
	r.must(os.RemoveAll(r.node("store-1").Dir))
	r.kill("store-2", "server-1", "server-2") // With no time for a repair.
	r.verify()
	r.restart("store-2", "server-1", "server-2")
	r.awaitSound()
	r.verify()
	r.await("it is not missed", func() error {
		if s := r.status(); len(s.Stores) != 3 || len(s.Notes) > 0 {
			return fmt.Errorf("%+v", s)
		}
		return nil
	})
}

func TestGivingUpALogThatIsInDoubt(t *testing.T) {
	r := newRig(t, local.Options{Stores: 3, Servers: 1})
	r.store(1)
	r.write(500)
	r.tern("accept-loss server-1").fails("no log", "in doubt")
	r.awaitSound()
	r.kill("store-2") // So store-1 must have the whole log.
	r.write(1)
	r.kill("master-1", "store-1", "store-3", "server-1")
	r.relaunch("master-1", "store-1")
	for _, name := range []string{"new-1", "new-2"} {
		tern(t, "store", "--name", name, "--domain", name, "--listen=127.0.0.1:0", "--http=127.0.0.1:0", "--etcd", flagOf(r.node("store-1"), "--etcd"))
	}
	r.await("store-2 is forgotten", func() error { return r.client.ForgetStore(r.ctx, "store-2") })
	r.awaitProblem("server-1 died", "in doubt")
	r.tern("accept-loss server-1").fails("running or forgotten", "store-3")

	r.await("store-3 is forgotten", func() error { return r.client.ForgetStore(r.ctx, "store-3") })
	r.restart("server-1")
	r.awaitProblem("server-1 died", "in doubt")
	r.tern("accept-loss server-1").succeeds()
	r.verify()
	r.awaitSound()
}

func TestGivingUpRowsWhoseFileIsGone(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	r.store(1)
	r.awaitSound()
	r.kill("server-1")
	for _, name := range r.names(local.Store) {
		r.harm(name, ".sorted", func(data []byte) []byte {
			if len(data) > 100_000 { // Which spares the catalog's.
				return flipBits(data)
			}
			return data
		})
	}
	r.restart("server-1")
	r.awaitProblem("table rows: reads of the keys", "no sound copy")
	r.tern("table drop-rows rows --start 0 --end a").succeeds()
	r.rows = 0
	r.write(100)
	r.verify()
	r.awaitSound()
}

// newcomers are masters that the cluster did not begin with.
type newcomers struct {
	*rig
	t     *testing.T
	peers map[string]string
}

// add names only one of the masters to the newcomer.
func (n *newcomers) add(name, through string) (p *process, argv []string) {
	n.peers[name] = testkit.Addr(n.t)
	http := testkit.Addr(n.t)
	argv = []string{
		"master", "--name", name, "--dir", n.t.TempDir(), "--listen", testkit.Addr(n.t), "--http", http, "--etcd-listen", testkit.Addr(n.t),
		"--join", "--peers", fmt.Sprintf("%s=%s,%s=%s", name, n.peers[name], through, n.peers[through]),
	}
	return tern(n.t, argv...).becomesHealthy(http), argv
}

func (r *rig) awaitMasters(want string) {
	r.await("the masters are "+want, func() error {
		up := map[string]bool{}
		for _, m := range r.status().Masters {
			up[m.Name] = m.Up
		}
		var got []string
		for _, name := range slices.Sorted(maps.Keys(up)) {
			got = append(got, name+map[bool]string{false: "(down)"}[up[name]])
		}
		if strings.Join(got, " ") != want {
			return fmt.Errorf("they are %v", got)
		}
		return nil
	})
}

// The servers and storage nodes were told of one master, and outlive it.
func TestMastersAreAddedReplacedAndRemoved(t *testing.T) {
	r := newRig(t, local.Options{})
	n := &newcomers{r, t, map[string]string{"master-1": testkit.Addr(t)}}
	r.tern("remove-master master-1").fails("no majority")
	r.kill("master-1")
	first := r.node("master-1")
	argv := append(slices.Clone(first.Argv), "--peer-listen", n.peers["master-1"]) // As when it began on loopback.
	original := start(t, t.TempDir(), nil, argv...).becomesHealthy(first.HTTP)

	r.unnoticed(func() {
		n.add("b", "master-1")
		c, cArgv := n.add("c", "b")
		r.awaitMasters("b c master-1")

		c.Kill()
		r.awaitNote("the master c is down")
		r.tern("remove-master b").fails("no majority")
		r.tern("remove-master e").fails("no master is named")
		r.tern("remove-master c").succeeds()
		tern(t, cArgv...).fails("has been removed")
		n.add("d", "b")
		r.awaitMasters("b d master-1")

		equal(t, "the leader", r.status().Leader, "master-1")
		r.tern("remove-master master-1").succeeds()
		original.fails("removed")
		n.add("e", "d")
		r.awaitMasters("b d e")
	})
	r.kill("server-1")
	r.verify()
	r.awaitSound()
}
