package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// node is an entry of cluster.json.
type node struct {
	Name, Role, Addr, Bigtable, HTTP, Dir string
	PID                                   int
	Argv                                  []string
}

// cluster is a running `tern up`.
type cluster struct {
	t     *testing.T
	up    *process
	dir   string
	nodes []node
}

func (c *cluster) file() string { return filepath.Join(c.dir, "cluster.json") }

// keepPorts gives a new folder ports that are the test's until it ends. Those that `tern up`
// draws are its own only while it runs, and tests stop it, look at its ports, and start it
// again. So the folder is made to remember a block of ports above those that anyone draws.
func keepPorts(t *testing.T, dir string) {
	const lowest, blocks, size = 61000, 141, 32
	path := filepath.Join(dir, "layout.json")
	if _, err := os.Stat(path); err == nil {
		return
	}
	claim := testkit.Claim(t, func() int { return lowest + size*rand.N(blocks) }) // The first stands for all.
	t.Cleanup(func() { _ = claim.Close() })
	ports, last := map[string]int{}, claim.LocalAddr().(*net.UDPAddr).Port
	for _, role := range []struct {
		name, flags string
		most        int
	}{{"master", "listen http etcd-listen peer-listen", 3}, {"server", "listen http bigtable", 3}, {"store", "listen http", 4}} {
		for i := range role.most {
			for flag := range strings.FieldsSeq(role.flags) {
				last++
				ports[fmt.Sprintf("%s-%d %s", role.name, i+1, flag)] = last
			}
		}
	}
	layout, err := json.Marshal(map[string]any{"Format": 1, "Ports": ports})
	must(t, errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(path, layout, 0o644)))
}

// up starts a cluster on free ports, and waits until it serves.
func up(t *testing.T, dir string, args ...string) *cluster {
	t.Helper()
	return upWith(t, nil, dir, args...)
}

// upWith is up with some variables in the environment.
func upWith(t *testing.T, env []string, dir string, args ...string) *cluster {
	t.Helper()
	c := &cluster{t: t, dir: dir}
	keepPorts(t, dir)
	stale, _ := os.ReadFile(c.file())
	c.up = start(t, t.TempDir(), env, append([]string{binary(t), "up", "--dir", dir, "--port", "0"}, args...)...)
	t.Cleanup(c.finish)
	eventually(t, "cluster.json is written", func() bool {
		if !c.up.Running() {
			t.Fatalf("%v ended:\n%s", c.up, &c.up.Stderr)
		}
		data, err := os.ReadFile(c.file())
		if err == nil && !slices.Equal(data, stale) {
			c.nodes = decode[struct{ Nodes []node }](t, string(data)).Nodes
		}
		return c.nodes != nil
	})
	return c
}

func (c *cluster) finish() {
	_ = c.up.Cmd.Process.Signal(syscall.SIGTERM)
	c.up.exitCode()
	logs, _ := filepath.Glob(filepath.Join(c.dir, "logs", "*"))
	for _, path := range logs {
		log, _ := os.ReadFile(path)
		if testkit.CheckLog(c.t, path, string(log)); c.t.Failed() {
			c.t.Logf("%s ends:\n%s", filepath.Base(path), log[max(0, len(log)-2000):])
		}
	}
}

func (c *cluster) node(name string) node {
	c.t.Helper()
	i := slices.IndexFunc(c.nodes, func(n node) bool { return n.Name == name })
	if i < 0 {
		c.t.Fatalf("cluster.json has no node %q", name)
	}
	return c.nodes[i]
}

// tern starts a client command.
func (c *cluster) tern(args ...string) *process {
	c.t.Helper()
	return tern(c.t, append([]string{"--cluster", c.file()}, args...)...)
}

// run is tern for a command that must succeed, and has no space in an argument.
func (c *cluster) run(format string, args ...any) string {
	c.t.Helper()
	return c.tern(strings.Fields(fmt.Sprintf(format, args...))...).succeeds()
}

func listening(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// kill ends a node that `tern up` started, as kill -9 does.
func (c *cluster) kill(name string) {
	c.t.Helper()
	n := c.node(name)
	must(c.t, syscall.Kill(n.PID, syscall.SIGKILL))
	eventually(c.t, name+" is gone", func() bool { return syscall.Kill(n.PID, 0) != nil })
}

// rerun runs a node's argv again.
func (c *cluster) rerun(name string) *process {
	c.t.Helper()
	return start(c.t, c.t.TempDir(), nil, c.node(name).Argv...)
}

func (c *cluster) restart(name string) *process {
	c.t.Helper()
	return c.rerun(name).becomesHealthy(c.node(name).HTTP)
}

type status struct {
	Leader  string
	Servers []struct{ Name, Addr string }
	Stores  []struct {
		Name, Domain string
		Up           bool
	}
}

func (c *cluster) status() status {
	c.t.Helper()
	return decode[status](c.t, c.run("status --json"))
}

// cells runs get or scan, and returns "key/family:qualifier=value" for each cell.
func (c *cluster) cells(format string, args ...any) string {
	c.t.Helper()
	type row struct {
		Key   string
		Cells []struct{ Family, Qualifier, Value string }
	}
	var cells []string
	for line := range strings.Lines(c.run(format+" --json", args...)) {
		r := decode[row](c.t, line)
		for _, cell := range r.Cells {
			cells = append(cells, fmt.Sprintf("%s/%s:%s=%s", r.Key, cell.Family, cell.Qualifier, cell.Value))
		}
	}
	return strings.Join(cells, " ")
}

// ledger is a table of three tablets, and what it should hold.
type ledger struct{ want []string }

func newLedger(c *cluster) *ledger {
	c.t.Helper()
	c.run("table create ledger f --cut b --cut c")
	l := new(ledger)
	l.extend(c)
	return l
}

// extend writes a row to each tablet, and then checks the whole table.
func (l *ledger) extend(c *cluster) {
	c.t.Helper()
	for _, tablet := range "abc" {
		key := fmt.Sprintf("%c%03d", tablet, len(l.want))
		c.run("put ledger %s f:q=%[1]s", key)
		l.want = append(l.want, key+"/f:q="+key)
	}
	slices.Sort(l.want)
	equal(c.t, "the ledger", c.cells("scan ledger"), strings.Join(l.want, " "))
}
