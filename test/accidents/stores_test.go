package accidents

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// A clone of a store's machine boots twice: beside the original, and while the original is paused.
func TestStoreCloned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.snapshot("store1")
	clone := []string{"--name", "store1", "--domain", "store1", "--dir", c.snapshotDir("store1")}

	c.launch("store4", clone...)
	c.wait(3 * time.Second)
	c.write("t", 10)
	c.crash("store4")

	c.signal(syscall.SIGSTOP, "store1")
	c.launch("store4", clone...)
	c.wait(4 * time.Second)
	c.signal(syscall.SIGCONT, "store1")
	c.fill("u")
	c.wait(10 * time.Second)
	c.write("t", 10)
	c.crash("store4", "store1")
	c.mustSurvive()
}

// A store's folder is deleted under it. After its restart and repair, another store loses its disk.
func TestStoreFolderDeletedWhileRunning(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.wipe("store1")
	c.fill("u")
	c.crash("store1")
	c.start("store1")
	c.must("rebuilding the copies", c.within(timeout, c.check))
	c.crash("store2")
	c.wipe("store2")
	c.mustSurvive()
}

// Each of two stores starts once with the other's folder.
func TestStoreFoldersSwapped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.stop("store1", "store2")
	c.launch("store1", "--dir", c.dir("store2"))
	c.launch("store2", "--dir", c.dir("store1"))
	c.wait(12 * time.Second)
	c.crash("store1", "store2")
	c.mustSurvive()
}

// Two stores and the server start once with the --etcd of another cluster.
func TestStoreJoinsOtherCluster(t *testing.T) {
	t.Parallel()
	other := newCluster(t, setup{namePrefix: "other-"})
	c := newCluster(t, setup{})
	c.neighbour = other
	c.fill("t")
	strays := []string{"store1", "store2", "server1"}
	c.crash(strays...)
	for _, node := range strays {
		c.launch(node, "--etcd", other.addr("master1", "--etcd-listen"))
	}
	c.wait(22 * time.Second)
	c.crash(strays...)
	c.mustSurvive()
}

// After a power cut one store has only an old snapshot of its disk.
func TestStoreOld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.snapshot("store1")
	c.fill("u")
	c.write("t", 10)
	c.powerCut()
	c.rollBack("store1")
	c.mustSurvive()
}

// After a power cut one store has a new disk, and one has missed writes. The only store
// that has everything boots 30 s late.
func TestStoreWipedAndStoreBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.crash("store3")
	c.wait(6 * time.Second)
	c.fill("u")
	c.write("t", 10)
	c.powerCut()
	c.wipe("store1")
	c.supervise(30*time.Second, "master1", "store1", "store3", "server1")
	c.mustNotAnswerWrongly()
	giveUpTheOtherHoldersDisk(c)
	c.mustSurvive()
}

// After a power cut two stores boot once before their disks are mounted.
func TestStoresBootUnmounted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.powerCut()
	c.unmount("store1", "store2")
	c.supervise(16*time.Second, c.members...)
	c.crash("store1", "store2")
	c.remount("store1", "store2")
	c.mustSurvive()
}

// Two servers each get a legal write that is larger than the room left on the stores. The
// writes may fail. Once their table is dropped, the cluster must take writes without a restart.
func TestStoresFilledByLargeWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{servers: 2, storeFlags: []string{"--capacity", "80MiB"}})
	c.fill("t")
	c.createTable("big", "f", "--cut", "row2")
	noise := make([]byte, 70_000_000)
	_, _ = rand.Read(noise) // It never fails.
	value := base64.StdEncoding.EncodeToString(noise)
	for _, move := range [][2]string{{"row1", "server1"}, {"row2", "server2"}} {
		c.must("a move", c.within(20*time.Second, func() error { return c.tern("move", "big", move[0], move[1]) }))
	}

	var imports sync.WaitGroup
	for _, key := range []string{"row1", "row2"} {
		imports.Go(func() {
			csv := io.MultiReader(strings.NewReader("key,f:q\n"+key+","), strings.NewReader(value), strings.NewReader("\n"))
			_, err := c.run(25*time.Second, csv, "import", "big", "-", "--format", "csv")
			t.Logf("the import of %s returned %v", key, err)
		})
	}
	imports.Wait()
	_, err := c.run(timeout, nil, "table", "drop", "big")
	c.must("dropping the table", err)
	c.mustSurvive()
}

// After a power cut two stores boot once from old snapshots. The third has everything.
func TestTwoStoresOld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.snapshot("store1", "store2")
	c.wait(3 * time.Second)
	c.fill("u")
	c.write("t", 10)
	c.wait(3 * time.Second)
	c.powerCut()
	c.unmount("store1", "store2")
	c.rollBack("store1", "store2")
	c.supervise(16*time.Second, c.members...)
	c.mustNotAnswerWrongly()
	c.crash("store1", "store2")
	c.remount("store1", "store2")
	c.supervise(6*time.Second, c.members...)
	// The documents tell an operator to do this if recovery still waits. It may be refused, and must lose nothing.
	err := c.tern("accept-loss", "server1")
	t.Logf("accept-loss returned %v", err)
	c.mustSurvive()
}

// An import of a row that does not fit says why it waits, and why it has given up.
func TestAnImportThatDoesNotFitSaysSo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{storeFlags: []string{"--capacity", "20MiB"}})
	c.createTable("big", "f")
	csv := strings.NewReader("key,f:q\nrow," + strings.Repeat("x", 30<<20) + "\n")
	_, err := c.run(timeout, csv, "import", "big", "-", "--format", "csv", "--timeout", "10s")
	if err == nil {
		t.Fatal("the import succeeded")
	}
	for _, line := range []string{"waiting: .*storage nodes", "not written: .*storage nodes"} {
		if !regexp.MustCompile(line).MatchString(err.Error()) {
			t.Errorf("no line matches %q in: %v", line, err)
		}
	}
}

// TestStoreWipedAndStoreBehind, with an old copy written over the folder, as tar or rsync would do it.
// The files that the copy lacks stay, and the log segments become shorter.
func TestOldCopyWrittenOverAStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.crash("store3")
	c.wait(7 * time.Second)
	c.write("t", 5)
	c.wait(2 * time.Second)
	c.snapshot("store1")
	c.wait(3 * time.Second)
	c.write("t", 10)
	c.wait(3 * time.Second)
	c.powerCut()
	c.copyDir(c.snapshotDir("store1")+"/.", c.dir("store1"))
	c.supervise(36*time.Second, "master1", "store1", "store3", "server1")
	c.mustNotAnswerWrongly()
	giveUpTheOtherHoldersDisk(c)
	c.mustSurvive()
}

var secondLostMemberSingleCopy = regexp.MustCompile(`the copy of \S+\.sorted .*; 1 of 3 copies look sound`)

// There are three racks of two stores. Rack a burns. Then store3, of rack b, dies, and store4 beside it has room
// for all that it held. Long after --lost-after, no file may be left with its only copy in rack c.
func TestBugSecondLostMemberLeavesOneCopy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{domains: []string{"a", "a", "b", "b", "c", "c"}, masterFlags: []string{"--lost-after", "5s"}})
	for i := range 12 {
		table := fmt.Sprint("t", i)
		c.createTable(table, "f")
		c.write(table, 2)
		c.must("a flush", c.tern("flush", table))
	}
	c.must("three copies of everything", c.within(timeout, c.check))
	for _, lost := range [][]string{{"store1", "store2"}, {"store3"}} {
		c.crash(lost...)
		c.without(lost...)
		c.wait(20 * time.Second)
	}
	c.must("every file has two copies again", c.within(20*time.Second, func() error {
		out, _ := c.run(probeLimit, nil, "check")
		if single := secondLostMemberSingleCopy.Find(out); single != nil {
			return fmt.Errorf("tern check says: %s", single)
		}
		return nil
	}))
}

// The machine with the only master and store1 hangs, and the master is replaced by a copy of its disk. The machine wakes for a
// while, and its store1 is later started with the new master's address. That master's next restart must not stop the cluster.
func TestBugStrayStoreBlocksTheNextRestart(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := strayStore(t)
	c.members = append(c.members, "store1")
	c.mustServe() // store1 stays out, and the others serve.
	c.fill("u")

	c.restart("master2")
	mustCreateATable(c)
}

// The same, but store1 first reaches the new master as that restarts.
func TestBugStrayStoreThatComesWithTheRestartBlocksIt(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := strayStore(t)
	c.fill("u")
	c.powerCut()
	c.members = append(c.members, "store1")
	c.start("master2", "store1")
	c.wait(5 * time.Second)
	mustCreateATable(c)
}

// The same, but the master that had been replaced has written a stamp, as it does when a server that hung with it rolls its log.
func TestBugStrayStoreWithALostStampBlocksTheRestart(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := strayStore(t)
	seen, err := filepath.Glob(filepath.Join(c.dir("store1"), "data", "seen.*"))
	testkit.Check(t, err)
	fields := strings.Split(filepath.Base(seen[0]), ".")
	fields[5] = fields[3] // The stamp is the last revision that it has seen.
	testkit.Check(t, os.Rename(seen[0], filepath.Join(filepath.Dir(seen[0]), strings.Join(fields, "."))))
	c.powerCut()
	c.members = append(c.members, "store1")
	c.start("master2", "store1")
	c.wait(5 * time.Second)
	if err = createATable(c); err != nil && strings.Contains(c.log("master2"), "store1 at "+c.addr("store1", "--listen")) {
		testkit.KnownBug(t, 69)("no table can be made after the master's restart: %v", err)
		return
	}
	c.must("creating a table", err)
	c.mustServe()
}

// strayStore returns a cluster whose store1 is off, and has followed a master that had been replaced.
func strayStore(t *testing.T) *cluster {
	c := newCluster(t, setup{})
	c.fill("t")
	c.signal(syscall.SIGSTOP, "master1", "store1")
	c.copyDir(c.dir("master1"), c.dir("master2"))
	c.without("master1", "store1")
	c.members = append(c.members, "master2")
	c.flags["master2"] = []string{"--name", "master1"}
	c.useMasters("master2")
	c.crash("store2", "store3", "server1")
	c.mustServe()
	c.signal(syscall.SIGCONT, "master1", "store1")
	c.wait(5 * time.Second)
	c.crash("master1", "store1")
	return c
}

func mustCreateATable(c *cluster) {
	c.must("creating a table after the master's restart", createATable(c))
	c.mustServe()
}

func createATable(c *cluster) error {
	attempts := 0 // One that times out may still make its table, so each has another name.
	return c.within(timeout, func() error {
		c.start(c.members...)
		attempts++
		_, err := c.run(probeLimit, nil, "table", "create", fmt.Sprint("v", attempts), "f", "--timeout", "3s")
		return err
	})
}

// giveUpTheOtherHoldersDisk starts store2. Its disk may have undone a write that only store1's old one has, so the status must ask for a person (B330).
func giveUpTheOtherHoldersDisk(c *cluster) {
	c.t.Helper()
	c.start("store2")
	mustSay(c, "forget-disk store1", "status")
	c.mustNotAnswerWrongly()
	c.must("giving up the disk", c.within(timeout, func() error { return c.tern("forget-disk", "store1") }))
}
