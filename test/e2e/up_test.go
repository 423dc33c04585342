package e2e

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// takenAddr returns an address that is in use, and its port.
func takenAddr(t *testing.T) (addr, port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ = strings.Cut(listener.Addr().String(), ":")
	return listener.Addr().String(), port
}

func TestUpDescribesItsNodesAndStopsThem(t *testing.T) {
	t.Parallel()
	_, port := takenAddr(t)
	tern(t, "up", "--port", port).fails(port, "in use", "--port")

	c := up(t, t.TempDir(), "--servers", "2", "--stores", "4")
	var names []string
	for _, n := range c.nodes {
		names = append(names, n.Name)
		equal(t, n.Name+"'s role", n.Role, strings.Split(n.Name, "-")[0])
		equal(t, n.Name+"'s argv", n.Argv[1], n.Role)
		equal(t, n.Name+" runs", syscall.Kill(n.PID, 0), nil)
		equal(t, n.Name+" listens", listening(n.Addr), true)
		equal(t, n.Name+" has a gateway", n.Bigtable != "" && listening(n.Bigtable), n.Role == "server")
		equal(t, n.Name+" has a folder", filepath.IsAbs(n.Dir), n.Role != "server")
		for path, want := range map[string]bool{"/healthz": true, "/metrics": true, "/": n.Role == "master", "/debug/pprof/": false} {
			status, _ := httpGet(n.HTTP, path)
			equal(t, n.Name+" serves "+path, status == http.StatusOK, want)
		}
		_, metrics := httpGet(n.HTTP, "/metrics")
		contains(t, n.Name+"'s metrics", metrics, "tern_healthy 1", "go_goroutines")
	}
	equal(t, "the nodes", strings.Join(names, " "), "master-1 server-1 server-2 store-1 store-2 store-3 store-4")
	_, page := httpGet(c.node("master-1").HTTP, "/api/overview")
	contains(t, "the console", page, `"leader":"master-1"`)
	for _, s := range c.status().Stores {
		equal(t, "the domain of "+s.Name, s.Domain, s.Name)
	}

	must(t, syscall.Kill(c.node("store-4").PID, syscall.SIGSTOP))
	c.up.stops(os.Interrupt)
	contains(t, "tern up", c.up.Stdout.String(), "TERN_CLUSTER="+c.file(), "BIGTABLE_EMULATOR_HOST="+c.node("server-1").Bigtable)
	for _, n := range c.nodes {
		equal(t, n.Name+" after Ctrl-C", syscall.Kill(n.PID, 0), error(syscall.ESRCH))
	}
	_, err := os.Stat(c.file())
	equal(t, "cluster.json is gone", os.IsNotExist(err), true)
}

func TestUpComesBackWithItsData(t *testing.T) {
	t.Parallel()
	for _, masters := range []string{"1", "3"} {
		t.Run(masters+" masters", func(t *testing.T) {
			t.Parallel()
			c := up(t, t.TempDir(), "--masters", masters)
			l, size := newLedger(c), len(c.nodes)
			c.up.stops(syscall.SIGTERM)

			c = up(t, c.dir)
			equal(t, "the number of nodes", len(c.nodes), size)
			l.extend(c)
			for _, n := range c.nodes {
				must(t, syscall.Kill(n.PID, syscall.SIGKILL))
			}
			c.up.Kill()

			c = up(t, c.dir, "--masters", masters)
			l.extend(c)
			c.run("check --wait 100s")
		})
	}
}

func TestUpSaysWhatItsStartWaitsFor(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.up.stops(syscall.SIGTERM)
	lost := []string{"store-1", "store-2"}
	for _, name := range lost {
		must(t, os.RemoveAll(c.node(name).Dir))
	}
	again := tern(t, "up", "--dir", c.dir, "--port", "0")
	eventually(t, "tern up names the masters, and the nodes that they wait for", func() bool {
		said := again.Stderr.String()
		return strings.Contains(said, "--masters "+c.node("master-1").Addr) && strings.Contains(said, strings.Join(lost, ", "))
	})
	again.stops(syscall.SIGTERM)
}

func TestNodesDoNotOutliveUp(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	if runtime.GOOS == "linux" { // Elsewhere a child cannot ask to die with its parent.
		c.up.Kill()
	} else {
		c.up.stops(syscall.SIGTERM)
	}
	for _, n := range c.nodes {
		eventually(t, n.Name+" has let go of its port", func() bool { return !listening(n.Addr) })
	}
}

func TestUpRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	tern(t, "up", "--masters", "2").fails("odd number")
	tern(t, "up", "--stores", "2").fails("at least 3")
	tern(t, "up", "--servers", "0").fails("servers")
	tern(t, "up", "--port", "70000").fails("no port 70000")
	tern(t, "up", "--dir", binary(t)).fails("--dir")

	a, b := up(t, t.TempDir(), "--stores", "4"), up(t, t.TempDir())
	again := func(dir string, args ...string) *process {
		return tern(t, append([]string{"up", "--port", "0", "--dir", dir}, args...)...)
	}
	again(a.dir).fails("in use")
	a.run("status") // The refusal has left cluster.json alone.
	a.up.stops(syscall.SIGTERM)
	b.up.stops(syscall.SIGTERM)
	again(a.dir, "--masters", "3").fails("--masters 1")
	again(a.dir, "--stores", "3").fails("4 stores")
	again(a.node("store-1").Dir).fails("belongs to store store-1")

	replace := func(dir, with string) {
		must(t, os.RemoveAll(dir))
		must(t, os.CopyFS(dir, os.DirFS(with)))
	}
	stranger := a.node("store-2").Dir
	replace(stranger, b.node("store-2").Dir)
	again(a.dir).fails("store-2", "another cluster")
	replace(stranger, a.node("store-3").Dir)
	again(a.dir).fails("belongs to store store-3")
	replace(stranger, a.node("master-1").Dir)
	again(a.dir).fails("belongs to master master-1")
	for _, n := range a.nodes {
		equal(t, n.Name+" is left running", listening(n.Addr), false)
	}
}

func TestUpTakesTheGivenPort(t *testing.T) {
	t.Parallel()
	first := up(t, t.TempDir())
	addr := first.node("server-2").Bigtable
	first.up.stops(syscall.SIGTERM)
	second := up(t, first.dir, "--port", strings.Split(addr, ":")[1])
	equal(t, "the first server's Bigtable address", second.node("server-1").Bigtable, addr)
}

func TestUpRunsTheDemoAndStays(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	script := `exec "$0" up --demo --port 0 --dir . >output`
	c := &cluster{t: t, dir: dir, up: start(t, dir, nil, "/bin/sh", "-c", script, binary(t))}
	t.Cleanup(c.finish)
	eventually(t, "the demo is over", func() bool {
		output, _ := os.ReadFile(filepath.Join(dir, "output"))
		return strings.Contains(string(output), "Ctrl-C") || !c.up.Running()
	})
	if !c.up.Running() {
		t.Fatalf("it ended:\n%s", &c.up.Stderr)
	}
	tables := decode[[]struct{ Name string }](t, c.run("table list --json"))
	if len(tables) != 1 || c.cells("scan %s --limit 1", tables[0].Name) == "" {
		t.Errorf("the demo left no rows in %v", tables)
	}
	// Elsewhere keepPorts has chosen the ports. These were drawn, and masters must find each other again.
	layout, err := os.ReadFile(filepath.Join(dir, "layout.json"))
	must(t, err)
	contains(t, "what the folder remembers", string(layout), "master-1 peer-listen")
}
