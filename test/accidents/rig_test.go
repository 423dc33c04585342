package accidents

// This file has the half of the rig that runs nodes and handles their folders.

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

const (
	timeout       = 60 * time.Second       // The promised time to serve again.
	accidentLimit = 240 * time.Second      // For one whole test.
	restartDelay  = 2 * time.Second        // RestartSec in deploy/tern@.service.
	retryDelay    = 500 * time.Millisecond // Between two attempts of within.
	logTailLines  = 60                     // Of each node's log, shown when a test fails.
)

var (
	threeMasters = []string{"master1", "master2", "master3"}
	threeStores  = []string{"store1", "store2", "store3"}

	// addressFlags lists the addresses on which a node of each role listens.
	addressFlags = map[string][]string{
		"master": {"--listen", "--http", "--etcd-listen", "--peer-listen"},
		"store":  {"--listen", "--http"},
		"server": {"--listen", "--http", "--bigtable"},
	}
)

// setup describes a new cluster. The zero value is one master, three stores and one server.
type setup struct {
	masters, servers        int
	masterFlags, storeFlags []string
	domains                 []string // One for each store. By default, three stores have one each.
	witnesses               bool     // Gives the masters --witnesses.
	binary                  string   // By default, the program under test.
	namePrefix              string   // Goes before each --name, to keep a second cluster's names apart.
	env                     []string // The whole environment of each process.
}

// cluster is one test's nodes and what has been written to them. A node is called by its
// role and a number, such as "store2". It gets addresses and a folder when it is first named.
// Only the test's goroutine may use a cluster, except through run, tern and verifyTable.
type cluster struct {
	t     *testing.T
	ctx   context.Context // Ends at accidentLimit.
	began time.Time
	root  string // Holds the nodes' folders and logs.

	binary     string // Used for every later start and command.
	namePrefix string
	env        []string
	newAddr    func() string
	addrs      map[[2]string]string        // By node and flag.
	processes  map[string]*testkit.Process // The latest of each node, running or not.

	members   []string            // The nodes that have a service unit: serves keeps them running.
	flags     map[string][]string // What each member's unit adds to the usual flags.
	locator   []string            // The flags by which commands find the cluster.
	neighbour *cluster            // Nil, or a second cluster that loses and regains power with this one.

	acked   map[string][]int // By table, the numbers of its acknowledged rows.
	backups map[string][]int // By backup, the numbers of the rows that it must have.
	serial  int              // The last number used for a row or a restored table.

	destroyed []string // The storage nodes that have lost a disk for good.
}

// newRig returns a cluster that has no nodes yet.
func newRig(t *testing.T, binary string) *cluster {
	if testing.Short() {
		t.Skip("an accident takes up to a minute")
	}
	if binary == "" {
		binary = currentBinary(t)
	}
	c := &cluster{
		t: t, binary: binary, began: time.Now(), root: t.TempDir(), newAddr: testkit.Addrs(t),
		addrs: map[[2]string]string{}, processes: map[string]*testkit.Process{}, flags: map[string][]string{},
		acked: map[string][]int{}, backups: map[string][]int{},
	}
	ctx, cancel := context.WithTimeout(t.Context(), accidentLimit)
	c.ctx = ctx
	t.Cleanup(func() {
		cancel()
		c.close()
	})
	return c
}

// newCluster starts a cluster for the first time, and returns when `tern check` passes.
func newCluster(t *testing.T, s setup) *cluster {
	t.Helper()
	c := newRig(t, s.binary)
	c.namePrefix = s.namePrefix
	c.env = s.env
	masters := numbered("master", max(s.masters, 1))
	stores := numbered("store", max(len(s.domains), len(threeStores)))
	c.members = slices.Concat(masters, stores, numbered("server", max(s.servers, 1)))
	c.useMasters(masters...)
	for _, node := range masters {
		c.flags[node] = slices.Clone(s.masterFlags)
		if len(masters) > 1 {
			c.flags[node] = append(c.flags[node], "--peers", c.peers(masters...))
		}
		if s.witnesses {
			c.flags[node] = append(c.flags[node], "--witnesses", c.addrList("--http", threeStores...))
		}
	}
	for _, node := range stores {
		c.flags[node] = s.storeFlags
	}
	for i, domain := range s.domains {
		c.flags[stores[i]] = slices.Concat(s.storeFlags, []string{"--domain", domain})
	}
	c.start(c.members...)
	if c.hasInit() {
		c.must("founding the cluster", c.within(30*time.Second, func() error { return c.tern("init") }))
	}
	c.must("starting the cluster", c.within(timeout, c.check))
	return c
}

func numbered(role string, count int) (nodes []string) {
	for i := range count {
		nodes = append(nodes, fmt.Sprint(role, i+1))
	}
	return nodes
}

func roleOf(node string) string { return strings.TrimRight(node, "0123456789") }

// close kills every process, and shows the end of each log if the test has failed.
func (c *cluster) close() {
	for _, p := range c.processes {
		p.Kill()
	}
	if !c.t.Failed() {
		return
	}
	for _, node := range slices.Sorted(maps.Keys(c.processes)) {
		lines := strings.Split(c.log(node), "\n")
		c.t.Logf("the log of %s%s ends:\n%s", c.namePrefix, node, strings.Join(lines[max(0, len(lines)-logTailLines):], "\n"))
	}
}

// must ends the test if a step has failed.
func (c *cluster) must(step string, err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("%s failed, %.0f s into the test: %v", step, time.Since(c.began).Seconds(), err)
	}
}

// Time

// wait lets the present state last for a while.
func (c *cluster) wait(d time.Duration) {
	c.t.Helper()
	select {
	case <-time.After(d):
	case <-c.ctx.Done():
		c.t.Fatalf("the test took more than %v", accidentLimit)
	}
}

// within repeats an attempt until it succeeds or the limit has passed, and returns its last result.
func (c *cluster) within(limit time.Duration, attempt func() error) error {
	c.t.Helper()
	for began := time.Now(); ; {
		err := attempt()
		if err == nil {
			testkit.NoteIfClose(c.t, began, limit)
		}
		if err == nil || limit-time.Since(began) < retryDelay {
			return err
		}
		c.wait(retryDelay)
	}
}

// Addresses

// addr returns the value of one of a node's addressFlags. It stays reserved until the test ends.
func (c *cluster) addr(node, flag string) string {
	key := [2]string{node, flag}
	if c.addrs[key] == "" {
		c.addrs[key] = c.newAddr()
	}
	return c.addrs[key]
}

// addrList returns the same address of several nodes, separated by commas.
func (c *cluster) addrList(flag string, nodes ...string) string {
	var list []string
	for _, node := range nodes {
		list = append(list, c.addr(node, flag))
	}
	return strings.Join(list, ",")
}

// peers returns a value for --peers.
func (c *cluster) peers(masters ...string) string {
	var list []string
	for _, node := range masters {
		list = append(list, c.namePrefix+node+"="+c.addr(node, "--peer-listen"))
	}
	return strings.Join(list, ",")
}

// useMasters chooses the masters that later commands ask.
func (c *cluster) useMasters(masters ...string) {
	c.locator = []string{"--masters", c.addrList("--listen", masters...)}
}

// Processes

// usualFlags returns the flags that a node has unless a test gives it others.
func (c *cluster) usualFlags(node string) map[string]string {
	role := roleOf(node)
	flags := map[string]string{"--name": c.namePrefix + node}
	for _, flag := range addressFlags[role] {
		flags[flag] = c.addr(node, flag)
	}
	masters := slices.DeleteFunc(slices.Clone(c.members), func(member string) bool { return roleOf(member) != "master" })
	switch role {
	case "master":
		flags["--dir"] = c.dir(node)
	case "store":
		flags["--dir"] = c.dir(node)
		flags["--domain"] = c.namePrefix + node
		flags["--etcd"] = c.addrList("--etcd-listen", masters...)
	case "server":
		flags["--buffer-bytes"] = "64MiB"
		flags["--cache-bytes"] = "64MiB"
		flags["--etcd"] = c.addrList("--etcd-listen", masters...)
	}
	return flags
}

// launch starts a node by hand: with the given flags, the usual ones that those do not
// replace, and none from its service unit.
func (c *cluster) launch(node string, flags ...string) {
	c.t.Helper()
	args := append([]string{roleOf(node)}, flags...)
	usual := c.usualFlags(node)
	if roleOf(node) == "master" && slices.Contains(flags, "--etcd") { // It embeds no member.
		delete(usual, "--dir")
		delete(usual, "--etcd-listen")
		delete(usual, "--peer-listen")
	}
	for _, flag := range slices.Sorted(maps.Keys(usual)) {
		if !slices.Contains(flags, flag) {
			args = append(args, flag, usual[flag])
		}
	}
	c.spawn(node, args...)
}

// spawn runs the program in the background, and appends its output to the node's log.
func (c *cluster) spawn(node string, args ...string) {
	c.t.Helper()
	if c.running(node) {
		c.t.Fatalf("%s is already running", node)
	}
	log, err := os.OpenFile(c.logPath(node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	testkit.Check(c.t, err)
	defer func() { _ = log.Close() }()
	_, err = fmt.Fprintf(log, "--- started %.0f s into the test\n", time.Since(c.began).Seconds())
	testkit.Check(c.t, err)

	cmd := c.command(context.Background(), args...)
	cmd.Stdout, cmd.Stderr = log, log
	c.processes[node] = testkit.Start(c.t, cmd)
}

// command prepares a run of the program. It gets an empty environment, since $TERN_* would set its flags.
func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	cmd.Dir = c.root
	cmd.Env = append([]string{}, c.env...)
	cmd.SysProcAttr = childAttributes()
	return cmd
}

func (c *cluster) logPath(node string) string { return filepath.Join(c.root, node+".log") }

// log returns the output of all of a node's runs.
func (c *cluster) log(node string) string {
	text, err := os.ReadFile(c.logPath(node))
	testkit.Check(c.t, err)
	return string(text)
}

func (c *cluster) running(node string) bool {
	p := c.processes[node]
	return p != nil && p.Running()
}

// start starts those of the nodes that are not running, as their service units would.
func (c *cluster) start(nodes ...string) {
	c.t.Helper()
	for _, node := range nodes {
		if !c.running(node) {
			c.launch(node, c.flags[node]...)
		}
	}
}

// without takes the nodes' service units away, so that they stay off.
func (c *cluster) without(nodes ...string) {
	c.members = slices.DeleteFunc(slices.Clone(c.members), func(member string) bool { return slices.Contains(nodes, member) })
}

// supervise starts the nodes, and for a while restarts any that exits.
func (c *cluster) supervise(d time.Duration, nodes ...string) {
	c.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); {
		c.start(nodes...)
		c.wait(restartDelay)
	}
}

// signal sends a signal to those of the nodes that are running.
func (c *cluster) signal(signal syscall.Signal, nodes ...string) {
	for _, node := range nodes {
		if c.running(node) {
			_ = c.processes[node].Cmd.Process.Signal(signal) // It may just have exited.
		}
	}
}

func (c *cluster) awaitExit(nodes ...string) {
	c.t.Helper()
	for _, node := range nodes {
		if !c.running(node) {
			continue
		}
		select {
		case <-c.processes[node].Done:
		case <-c.ctx.Done():
			c.t.Fatalf("%s had not exited %v into the test", node, accidentLimit)
		}
	}
}

// stop asks nodes to exit, and waits until they have.
func (c *cluster) stop(nodes ...string) {
	c.t.Helper()
	c.signal(syscall.SIGTERM, nodes...)
	c.awaitExit(nodes...)
}

// crash kills nodes, and waits until they are gone.
func (c *cluster) crash(nodes ...string) {
	c.t.Helper()
	c.signal(syscall.SIGKILL, nodes...)
	c.awaitExit(nodes...)
}

func (c *cluster) restart(nodes ...string) {
	c.t.Helper()
	c.stop(nodes...)
	c.start(nodes...)
}

// powerCut kills every process. Unlike a real power cut, it keeps unsynced writes; the simulation drops those.
func (c *cluster) powerCut() {
	c.t.Helper()
	c.crash(slices.Collect(maps.Keys(c.processes))...)
	if c.neighbour != nil {
		c.neighbour.powerCut()
	}
}

// Folders

func (c *cluster) dir(node string) string          { return filepath.Join(c.root, node) }
func (c *cluster) snapshotDir(node string) string  { return c.dir(node) + ".snapshot" }
func (c *cluster) unmountedDir(node string) string { return c.dir(node) + ".unmounted" }

// wipe deletes the nodes' folders for good.
func (c *cluster) wipe(nodes ...string) {
	c.t.Helper()
	for _, node := range nodes {
		if _, err := os.Stat(c.unmountedDir(node)); err != nil && strings.HasPrefix(node, "store") && !slices.Contains(c.destroyed, node) {
			c.destroyed = append(c.destroyed, node)
		}
		// A running node can create a file while its folder is being deleted.
		c.must("deleting a folder", c.within(timeout, func() error { return os.RemoveAll(c.dir(node)) }))
	}
}

// unmount moves the nodes' folders out of their reach.
func (c *cluster) unmount(nodes ...string) {
	c.t.Helper()
	for _, node := range nodes {
		testkit.Check(c.t, os.Rename(c.dir(node), c.unmountedDir(node)))
	}
}

// remount undoes unmount, and discards what the nodes have written since.
func (c *cluster) remount(nodes ...string) {
	c.t.Helper()
	c.wipe(nodes...)
	for _, node := range nodes {
		testkit.Check(c.t, os.Rename(c.unmountedDir(node), c.dir(node)))
	}
}

// snapshot copies the nodes' folders as of one moment. The nodes are paused meanwhile.
func (c *cluster) snapshot(nodes ...string) {
	c.t.Helper()
	c.signal(syscall.SIGSTOP, nodes...)
	for _, node := range nodes {
		c.copyDir(c.dir(node), c.snapshotDir(node))
	}
	c.signal(syscall.SIGCONT, nodes...)
}

// rollBack replaces the nodes' folders with copies of their snapshots.
func (c *cluster) rollBack(nodes ...string) {
	c.t.Helper()
	c.wipe(nodes...)
	for _, node := range nodes {
		c.copyDir(c.snapshotDir(node), c.dir(node))
	}
}

// copyDir uses cp, which keeps times, modes and holes as a disk's snapshot does.
func (c *cluster) copyDir(from, to string) {
	c.t.Helper()
	out, err := exec.Command("cp", "-a", from, to).CombinedOutput()
	if err != nil {
		c.t.Fatalf("copying %s: %v: %s", from, err, out)
	}
}
