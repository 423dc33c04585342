package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
)

func TestEachNodeRestartsByItsArgv(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	l := newLedger(c)
	for _, name := range []string{"server-1", "store-1", "master-1"} {
		c.kill(name)
		if name != "master-1" {
			l.extend(c)
		}
		equal(t, "tern up restarted "+name, listening(c.node(name).Addr), false)
		c.restart(name)
		c.run("check --wait 100s")
		l.extend(c)
	}
	c.rerun("server-2").fails("already in use", "--listen")
	equal(t, "tern up is running", c.up.Running(), true)
	eventually(t, "all three servers are listed", func() bool { return len(c.status().Servers) == 3 })
}

func TestAStoreDoesNotTakeTheNameOfOneThatRuns(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	first := c.node("store-1")
	namesake := slices.Concat(first.Argv[1:], []string{"--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"})
	tern(t, namesake...).fails(first.Addr, "--name")
	contains(t, "status", c.run("status --all"), first.Addr)

	c.kill("store-1")
	tern(t, namesake...)
	eventually(t, "it takes the place of one that is gone", func() bool { return !strings.Contains(c.run("status --all"), first.Addr) })
}

func TestCheckFailsWhileAStoreIsDown(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	newLedger(c)
	c.run("flush ledger")
	c.kill("store-2")
	c.tern("check").fails("problem")
	c.tern("check", "--wait", "1s").fails("problem")
	must(t, os.RemoveAll(c.node("store-2").Dir))
	waiting := c.tern("check", "--wait", "100s")
	c.restart("store-2")
	waiting.succeeds()
}

// copyOf returns a copy of a running node's folder.
func (c *cluster) copyOf(name string) string {
	c.t.Helper()
	n, backup := c.node(name), filepath.Join(c.t.TempDir(), "copy")
	must(c.t, syscall.Kill(n.PID, syscall.SIGSTOP))
	must(c.t, os.CopyFS(backup, os.DirFS(n.Dir)))
	must(c.t, syscall.Kill(n.PID, syscall.SIGCONT))
	return backup
}

func TestThreeMastersOutliveEachLeader(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--masters", "3")
	l := newLedger(c)
	restarted := map[string]*process{}
	for _, table := range []string{"t1", "t2", "t3"} {
		leader := c.status().Leader
		if p := restarted[leader]; p != nil {
			p.Kill()
		} else {
			c.kill(leader)
		}
		l.extend(c)
		if next := c.status().Leader; next == leader {
			t.Fatalf("%s still leads", leader)
		}
		c.run("table create %s f", table)
		restarted[leader] = c.restart(leader)
	}
	c.run("check --wait 100s")
}

func TestMasterOfThreeReturnsWithAnEmptyOrOldFolder(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--masters", "3")
	old := c.copyOf("master-2")
	l := newLedger(c)

	c.kill("master-1")
	must(t, os.RemoveAll(c.node("master-1").Dir))
	c.restart("master-1")

	c.kill("master-2")
	must(t, os.RemoveAll(c.node("master-2").Dir))
	must(t, os.Rename(old, c.node("master-2").Dir))
	c.restart("master-2")

	c.kill("master-3") // The other two must now both vote, and know everything.
	l.extend(c)
	c.run("check --wait 100s")
}

func TestLoneMasterRefusesAnEmptyOrOldFolder(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	old, dir := c.copyOf("master-1"), c.node("master-1").Dir
	l := newLedger(c)
	c.kill("master-1")
	must(t, os.Rename(dir, dir+".newest"))
	empty := c.rerun("master-1")
	ask := func(command string) *process { return tern(t, command, "--masters", c.node("master-1").Addr) }
	eventually(t, "the master says why it does not serve", func() bool {
		status := ask("status")
		return status.exitCode() == 1 && strings.Contains(status.Stderr.String(), "is empty")
	})
	ask("init").fails("already belongs")
	ask("status").fails("does not serve")
	health, _ := httpGet(c.node("master-1").HTTP, "/healthz")
	equal(t, "its health", health, http.StatusServiceUnavailable)
	empty.stops(syscall.SIGTERM)

	must(t, os.RemoveAll(dir))
	must(t, os.Rename(old, dir))
	c.rerun("master-1").fails("old copy", "refuses")
	c.up.stops(syscall.SIGTERM)
	tern(t, "up", "--dir", c.dir, "--port", "0").fails("master-1", "old copy")

	must(t, os.RemoveAll(dir))
	must(t, os.Rename(dir+".newest", dir))
	l.extend(up(t, c.dir))
}

// This cluster is started by hand, as one on several machines is.
func TestNodesWithAnOutsideEtcd(t *testing.T) {
	t.Parallel()
	clients, peer := testkit.Addr(t), testkit.Addr(t)
	member, err := embedded.StartMember(t.Context(), embedded.MemberConfig{
		Name: "outside", Dir: filepath.Join(t.TempDir(), "etcd"), ListenClient: clients, AdvertiseClient: clients,
		ListenPeer: peer, Peers: map[string]string{"outside": peer}, Founding: func() string { return "outside" },
	})
	must(t, err)
	t.Cleanup(member.Close)

	var nodes []*process
	run := func(role, name string, args ...string) (addr, httpAddr string) {
		addr, httpAddr = testkit.Addr(t), testkit.Addr(t)
		args = append([]string{role, "--name", name, "--etcd", clients, "--listen", addr, "--http", httpAddr}, args...)
		node := tern(t, args...)
		if role == "master" {
			tern(t, "init", "--without-stores", "--masters", addr).succeeds()
		}
		nodes = append(nodes, node.becomesHealthy(httpAddr))
		return addr, httpAddr
	}
	master, masterHTTP := run("master", "m", "--pprof")
	run("store", "a")
	run("store", "b", "--advertise", "localhost")
	run("store", "c", "--domain", "rack-3")
	run("server", "s", "--bigtable", testkit.Addr(t), "--advertise", "localhost", "--buffer-bytes", "64MiB")

	client := func(command string) string {
		return tern(t, append(strings.Fields(command), "--masters", master)...).succeeds()
	}
	client("table create t f")
	client("put t k f:q=written")
	contains(t, "get", client("get t k"), "written")
	s := decode[status](t, client("status --json"))
	equal(t, "the domains", s.Stores[0].Domain+" "+s.Stores[1].Domain+" "+s.Stores[2].Domain, "127.0.0.1 localhost rack-3")
	contains(t, "the server's address", s.Servers[0].Addr, "localhost:")
	code, _ := httpGet(masterHTTP, "/debug/pprof/heap")
	equal(t, "pprof", code, http.StatusOK)
	for i := range nodes {
		nodes[len(nodes)-1-i].stops(syscall.SIGTERM)
	}
}

func TestNodesExplainBadFlags(t *testing.T) {
	t.Parallel()
	taken, _ := takenAddr(t)
	cases := map[string]string{
		"store --listen " + taken:                   "another with --listen",
		"store --http " + taken:                     "another with --http",
		"server --bigtable " + taken:                "another with --bigtable",
		"master --etcd-listen " + taken:             "another with --etcd-listen",
		"store --insecure --listen 0.0.0.0:0":       "--advertise",
		"store --listen nowhere":                    "host:port",
		"store --etcd nowhere":                      "host:port",
		"store --name a/b":                          "bad --name",
		"store --masters 127.0.0.1:1":               "--etcd",
		"server --cache-bytes lots":                 "512MiB",
		"server --lease 1ms":                        "too short",
		"master --name a --peers a=h:1,b=h:2":       "odd number",
		"master --name z --peers a=h:1,b=h:2,c=h:3": "does not list z",
		"master --etcd h:1 --dir d":                 "etcd",
	}
	started := map[*process]string{}
	for command, phrase := range cases {
		role, flags, _ := strings.Cut(command, " ")
		started[tern(t, strings.Fields(role+" --listen 127.0.0.1:0 --http 127.0.0.1:0 "+flags)...)] = phrase
	}
	for p, phrase := range started {
		p.fails(phrase)
	}
}
