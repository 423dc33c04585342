package accidents

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

// acceptLossLagRecover destroys the only master's disk in a power cut, and recovers from its snapshot. The storage nodes get back
// a copy of the records that they had a moment before: each rests for a quarter of a second between two saves.
func acceptLossLagRecover(c *cluster, lagging []byte) {
	c.powerCut()
	c.rollBack("master1")
	for _, store := range threeStores {
		c.must("putting the copy back", os.WriteFile(savedRecordsPath(c, store), lagging, 0o600))
	}
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
}

// The log has just gone on in a new segment. Every acknowledged write is still on the storage nodes.
func TestBugAcceptLossDropsTheLastSegment(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.snapshot("master1")
	smallLog(c)
	c.fill("t")
	client := connectClient(c)
	awaitSavedRecords(c)
	lagging, err := os.ReadFile(savedRecordsPath(c, "store1"))
	c.must("reading the saved records", err)
	rollTheLog(c, client)
	writeByClient(c, client, "t", 10)
	acceptLossLagRecover(c, lagging)
	c.mustServe()
}

// acceptLossLagFill writes to the catalog until its log is deleted or ctx ends. It returns the files that the log had before.
func acceptLossLagFill(ctx context.Context, c *cluster) (logs []string) {
	logs, err := filepath.Glob(filepath.Join(c.root, "store?", "data", "*.log1"))
	c.must("listing the catalog's log", err)

	client := connectClient(c)
	var cuts [][]byte
	for i := range 400 {
		noise := make([]byte, 4000)
		_, _ = rand.Read(noise)
		cuts = append(cuts, append(fmt.Append(nil, 100+i), noise...))
	}
	go func() { // In a real cluster, the flushes of tablets fill the catalog's log.
		for i := 0; ctx.Err() == nil && len(missing(logs)) == 0; i++ {
			_ = client.CreateTable(ctx, tern.Schema{Name: fmt.Sprint("filler", i), Families: []tern.Family{{Name: "f"}}}, cuts...)
		}
	}()
	return logs
}

// acceptLossLagPad makes the records about as large as those of 600 nodes. A storage node then rests for seconds between two saves.
func acceptLossLagPad(c *cluster) {
	records, err := etcd.Dial([]string{c.addr("master1", "--etcd-listen")}, nil)
	c.must("dialling etcd", err)
	defer records.Close()
	for i := range 24 {
		noise := make([]byte, 512<<10)
		_, _ = rand.Read(noise)
		c.must("adding to the records", c.within(timeout, func() error {
			_, err := records.Txn(c.ctx, nil, kv.Op{Key: fmt.Sprint("/tern/padding/", i), Value: base64.StdEncoding.AppendEncode(nil, noise)})
			return err
		}))
	}
}

// The catalog has just been flushed, and its log trimmed, when power is cut. The storage nodes have whatever copy they had saved by then.
// The table "t" and its backup are much older, and every file that they need is on the storage nodes.
func TestBugAcceptLossJustAfterTheCatalogWasFlushed(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.snapshot("master1")
	c.must("turning splits off", c.tern("settings", "--automatic=false"))
	c.fill("t")
	acceptLossLagPad(c)
	awaitSavedRecords(c)
	logs := acceptLossLagFill(c.ctx, c)
	for end := time.Now().Add(timeout); len(missing(logs)) < len(logs); c.wait(2 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the catalog has not been flushed")
		}
	}
	c.powerCut()
	c.rollBack("master1")
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
}

// The same, but no storage node can save a copy. No change is then acknowledged, and the catalog's log stays.
func TestBugAcceptLossWithNoCopySinceTheCatalogWasFlushed(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	acceptLossWithNoCopy(newCluster(t, setup{}))
}

func acceptLossWithNoCopy(c *cluster) {
	c.snapshot("master1")
	c.must("turning splits off", c.tern("settings", "--automatic=false"))
	c.fill("t")
	awaitSavedRecords(c)
	draft := func(store string) string { return filepath.Join(c.dir(store), ".records.json.gz.draft") }
	for _, store := range threeStores { // A folder that is not empty is in the way of every save.
		c.must("stopping the saves", c.within(timeout, func() error { return os.MkdirAll(filepath.Join(draft(store), "in the way"), 0o700) }))
	}

	filling, stop := context.WithCancel(c.ctx)
	defer stop()
	logs := acceptLossLagFill(filling, c)
	c.wait(10 * time.Second)
	if c.tern("table", "create", "unsaved", "f", "--timeout", "5s") == nil {
		c.t.Error("a table that no copy has was acknowledged")
	}
	if stop(); len(missing(logs)) > 0 {
		c.t.Errorf("the copies still name %v", missing(logs))
	}

	c.powerCut()
	c.rollBack("master1")
	for _, store := range threeStores {
		c.must("mending the disk", os.RemoveAll(draft(store)))
	}
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
}

// The cluster has grown since the master's folder was copied, and its first three storage nodes have been emptied and put to use again.
// The master is destroyed. All storage nodes run throughout, as docs/operating/masters.md asks, and three of them have a copy of the latest records.
func TestBugAcceptLossDoesNotWaitForNewerStores(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masterFlags: []string{"--collect-every", "1s"}})
	c.fill("t")
	c.snapshot("master1")
	later := []string{"store4", "store5", "store6"}
	c.members = append(c.members, later...)
	c.start(later...)
	for _, store := range threeStores {
		mustSay(c, "is empty", "drain", store)
	}
	for _, store := range threeStores {
		c.must("ending a drain", c.tern("drain", store, "--cancel"))
	}
	c.fill("u")
	c.wait(2 * time.Second)
	c.crash("master1")
	c.rollBack("master1")
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.wait(5 * time.Second)

	// Nodes find a master that has started in any order, within two seconds. Here the newer ones are the last.
	c.signal(syscall.SIGSTOP, later...)
	c.start("master1")
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end) && checkHealth(c, "master1") != nil; {
		time.Sleep(10 * time.Millisecond)
	}
	c.signal(syscall.SIGCONT, later...)
	mustSay(c, "confirm-recovery", "status")
	status, _ := c.run(probeLimit, nil, "status")
	for line := range strings.Lines(string(status)) {
		if strings.Contains(line, "were recovered") {
			t.Log(line)
		}
	}
	c.mustNotAnswerWrongly()
	c.mustSurvive()
}

// The only master's disk is destroyed, and nobody has a copy. The storage nodes have every file, and a copy of all its records.
// If the fix has another command than this one, change that line.
func TestBugNoRecoveryWithoutAnyMasterFolder(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	awaitSavedRecords(c)
	c.crash("master1")
	c.must("destroying etcd's folder", os.RemoveAll(c.dir("master1")+"/etcd"))
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustSurvive()
}

// The master's disk is replaced, so even its label is gone. The operator first mistypes the cluster's ID.
func TestBugNoRecoveryOnANewDisk(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	awaitSavedRecords(c)
	c.powerCut()
	c.wipe("master1")
	c.start(c.members...)
	mustSay(c, "is empty", "status", "--timeout", "1s")
	c.wait(6 * time.Second) // Longer than any vote.
	mustSay(c, "is empty", "status", "--timeout", "1s")
	c.crash("master1")
	c.wipe("master1")

	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", "--name", "master1", "--cluster-id", "MISTYPED", c.dir("master1")))
	c.start("master1")
	mustSay(c, "no records of its own", "status", "--timeout", "1s")
	c.crash("master1")
	id := regexp.MustCompile(`cluster-id\W+(\w+)`).FindStringSubmatch(c.log("store1"))
	if id == nil {
		t.Fatal("store1 has not logged the cluster's ID")
	}
	c.must("correcting the ID", c.tern("recover-master", "--accept-loss", "--cluster-id", id[1], c.dir("master1")))
	c.mustServe()
	c.fill("u")
	c.must("confirming", c.tern("confirm-recovery"))
	c.mustSurvive()
}

// No storage node offers a copy at first. To serve from empty records would deny every table.
func TestAMasterWithoutRecordsWaitsForACopy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	awaitSavedRecords(c)
	saved, err := os.ReadFile(savedRecordsPath(c, "store1"))
	c.must("reading the saved records", err)
	c.crash("master1")
	unblock := blockSavedRecords(c)
	c.must("destroying etcd's folder", os.RemoveAll(c.dir("master1")+"/etcd"))
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.start("master1")
	mustSay(c, "no records of its own", "status", "--timeout", "1s")
	c.mustNotAnswerWrongly()

	c.crash("store1")
	unblock()
	c.must("putting a copy back", os.WriteFile(savedRecordsPath(c, "store1"), saved, 0o600))
	c.mustSurvive()
}

// All three masters lose their data. One is recovered, and the others join it.
func TestThreeMastersComeBackFromTheSavedRecords(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	awaitSavedRecords(c)
	c.crash("master1", "master2", "master3")
	c.wipe("master2", "master3")
	c.must("destroying etcd's folder", os.RemoveAll(c.dir("master1")+"/etcd"))
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	for _, master := range []string{"master2", "master3"} {
		c.flags[master] = append(c.flags[master], "--join")
	}
	c.mustServe()
	c.fill("u")
	c.must("confirming", c.tern("confirm-recovery"))
	c.powerCut()
	c.mustSurvive()
}

// The only master's disk is destroyed in a power cut. The three storage nodes that have the copy of its records boot a few seconds
// after the other three, and miss the vote. tern status says so, and the operator does what docs/operating/masters.md says for that case:
// stop the master, and begin again from the same old records with all nodes running.
func TestBugLateStoresOverwriteTheOnlyCopyOfTheRecords(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, holders := recoverWithoutTheHolders(t)
	c.wait(8 * time.Second)
	c.start(holders...)
	mustSay(c, "confirm-recovery", "status")
	c.wait(3 * time.Second)

	c.stop("master1")
	c.rollBack("master1")
	c.must("beginning again", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.start("master1")
	mustSay(c, "confirm-recovery", "status")
	c.mustNotAnswerWrongly()
	c.mustServe()
}

// The same, but the operator takes the three for lost, so that the master serves from its folder alone. Then they boot after all.
func TestBugForgottenStoresOverwriteTheOnlyCopyOfTheRecords(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, holders := recoverWithoutTheHolders(t)
	mustSay(c, "may have the latest copy", "status", "--timeout", "1s")
	c.wait(5 * time.Second) // Until then the master takes no order to forget a node.
	for _, store := range holders {
		c.must("giving a node up", c.tern("forget-store", store))
	}
	mustSay(c, "no storage node that voted had a later copy", "status", "--timeout", "1s")
	c.start(holders...)
	kept := func() []string {
		paths, err := filepath.Glob(savedRecordsPath(c, "store?") + ".generation-*")
		c.must("listing the copies", err)
		return paths
	}
	c.must("saving the recovered records", c.within(timeout, func() error {
		if len(kept()) == 0 {
			return errors.New("no store has kept its earlier copy")
		}
		return nil
	}))

	for range 2 { // The second attempt must not spoil a third.
		c.stop("master1")
		c.rollBack("master1")
		c.must("beginning again", c.tern("recover-master", "--accept-loss", c.dir("master1")))
		c.start("master1")
		mustSay(c, "from the copy of their records", "status", "--timeout", "1s")
		c.mustNotAnswerWrongly()
		c.mustServe()
		c.wait(time.Second)
	}
}

// recoverWithoutTheHolders recovers the only master from an old folder, while the three storage nodes with the copy of its records are off.
func recoverWithoutTheHolders(t *testing.T) (*cluster, []string) {
	c := newCluster(t, setup{domains: []string{"a", "b", "c", "a", "b", "c"}})
	c.fill("t")
	c.wait(5 * time.Second) // Every store gets volumes.
	c.snapshot("master1")
	c.fill("u")
	c.wait(time.Second)
	holders := slices.DeleteFunc(numbered("store", 6), func(store string) bool {
		_, err := os.Stat(savedRecordsPath(c, store))
		return err != nil
	})
	c.crash(holders...)
	c.wait(1500 * time.Millisecond)
	c.powerCut()

	c.rollBack("master1")
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.start(slices.DeleteFunc(slices.Clone(c.members), func(node string) bool { return slices.Contains(holders, node) })...)
	return c, holders
}
