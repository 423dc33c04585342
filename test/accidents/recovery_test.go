package accidents

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// storedFiles lists the SSTables and log segments that the stores have.
func storedFiles(c *cluster) (paths []string) {
	for _, suffix := range []string{"*.sorted", "*.log[01]"} {
		found, err := filepath.Glob(filepath.Join(c.root, "store?", "data", suffix))
		c.must("listing files", err)
		paths = append(paths, found...)
	}
	return paths
}

func missing(paths []string) (gone []string) {
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			gone = append(gone, path)
		}
	}
	return gone
}

func mustSay(c *cluster, words string, args ...string) {
	c.t.Helper()
	c.must(fmt.Sprintf("tern %s saying %q", args[0], words), c.within(timeout, func() error {
		out, err := c.run(10*time.Second, nil, args...)
		if said := fmt.Sprint(string(out), err); !strings.Contains(said, words) {
			return errors.New(said)
		}
		return nil
	}))
}

func savedRecordsPath(c *cluster, store string) string {
	return filepath.Join(c.dir(store), "records.json.gz")
}

// blockSavedRecords takes away the stores' copies of the masters' records, so that a recovery has only its
// folder. A directory in each copy's place keeps a store from saving another, until unblock is called.
func blockSavedRecords(c *cluster) (unblock func()) {
	for _, store := range threeStores {
		c.must("blocking the saved records", c.within(timeout, func() error {
			return errors.Join(os.RemoveAll(savedRecordsPath(c, store)), os.Mkdir(savedRecordsPath(c, store), 0o700))
		}))
	}
	return func() {
		for _, store := range threeStores {
			c.must("unblocking the saved records", os.Remove(savedRecordsPath(c, store)))
		}
	}
}

// recoverFromTheFolderAlone accepts a loss while the stores offer no copy, and gives up those that are off. They may save copies again afterwards.
func recoverFromTheFolderAlone(c *cluster, off ...string) {
	c.t.Helper()
	unblock := blockSavedRecords(c)
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.start("master1")
	for _, store := range off {
		mustSay(c, "may have the latest copy", "status", "--timeout", "1s")
		c.must("giving a node up", c.within(timeout, func() error { return c.tern("forget-store", store) }))
	}
	mustSay(c, "no storage node that voted had a later copy", "status")
	unblock()
}

// awaitSavedRecords waits until store1 has saved records that are from after the call.
func awaitSavedRecords(c *cluster) {
	c.t.Helper()
	table := fmt.Sprint("marker", c.serial)
	c.serial++
	c.createTable(table, "f")
	c.must("saving the records", c.within(timeout, func() error {
		zipped, err := os.ReadFile(savedRecordsPath(c, "store1"))
		if err != nil {
			return err
		}
		unzipped, err := gzip.NewReader(bytes.NewReader(zipped))
		if err != nil {
			return err
		}
		var saved struct{ Values map[string]string }
		if err := json.NewDecoder(unzipped).Decode(&saved); err != nil {
			return err
		}
		if !strings.Contains(saved.Values["/tern/tables/"+table], "ready") {
			return errors.New("the copy lacks the latest table")
		}
		return nil
	}))
}

// Two masters of three are destroyed. The third is recovered at a new address, as docs/operating/masters.md says.
func TestRecoveryFromOneMasterOfThree(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, masterFlags: []string{"--collect-every", "1s"}})
	c.fillAcrossRestart()
	c.crash("master1", "master2", "master3")
	c.wipe("master1", "master2")
	c.must("recovering", c.tern("recover-master", c.dir("master3")))

	before := storedFiles(c)
	elsewhere := []string{"--peer-listen", c.addr("master4", "--peer-listen"), "--collect-every", "1s"}
	c.flags["master3"] = append(elsewhere, "--peers", "master3="+c.addr("master4", "--peer-listen"))
	c.members = []string{"master3", "store1", "store2", "store3", "server1"}
	c.mustServe()
	c.must("compacting", c.tern("compact", "t"))
	c.createTable("spare", "f")
	c.must("dropping rows", c.tern("table", "drop-rows", "spare", "--prefix", "a"))
	c.must("dropping a table", c.tern("table", "drop", "spare"))
	mustSay(c, "confirm-recovery", "status")
	c.wait(5 * time.Second)
	if gone := missing(before); len(gone) > 0 {
		t.Fatalf("before anybody has confirmed the recovery, these are gone: %v", gone)
	}

	for _, master := range []string{"master1", "master2"} {
		peers := c.peers(master) + ",master3=" + c.addr("master4", "--peer-listen")
		c.flags[master] = []string{"--join", "--peers", peers, "--collect-every", "1s"}
		c.members = append(c.members, master)
		c.start(master)
		mustSay(c, c.addr(master, "--listen"), "status", "--json")
	}
	c.must("confirming", c.tern("confirm-recovery"))
	c.must("collecting garbage", c.within(timeout, func() error {
		if len(missing(before)) == 0 {
			return errors.New("no file has been deleted")
		}
		return nil
	}))
	c.mustSurvive()
}

// The wrong folder is recovered, and its loss accepted. The right one is found before anybody confirms.
func TestRecoveryFromAnOldFolderCanBeUndone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masterFlags: []string{"--collect-every", "1s"}})
	c.fill("t")
	c.snapshot("master1")
	c.fill("u")
	c.crash("master1")
	c.unmount("master1")
	c.rollBack("master1")

	c.must("recovering", c.tern("recover-master", c.dir("master1")))
	c.start("master1")
	c.awaitExit("master1")
	if log := c.log("master1"); !strings.Contains(log, "old copy") {
		t.Fatal("the master does not say that its folder is old")
	}
	recoverFromTheFolderAlone(c)
	mustSay(c, "no table", "scan", "u")
	mustSay(c, rowValue(1), "scan", "t")
	awaitSavedRecords(c) // The right folder must prevail over this copy.
	c.wait(5 * time.Second)

	c.crash("master1")
	c.remount("master1")
	c.must("recovering the right folder", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustSurvive()
}

// The folder is so old that it has never heard of the server that has most tablets. They must be
// served again after the loss is accepted. Then the right folder is found, and nothing is lost.
func TestAcceptedLossOfAServersRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masterFlags: []string{"--collect-every", "1s"}})
	c.fill("t") // So the catalog is on server1, and its log goes on.
	c.snapshot("master1")
	c.members = append(c.members, "server2")
	c.start("server2")
	c.must("a move", c.within(timeout, func() error { return c.tern("move", "t", rowKey(1), "server2") }))
	c.write("t", 10)
	c.crash("master1")
	c.unmount("master1")
	c.rollBack("master1")

	recoverFromTheFolderAlone(c)
	mustSay(c, "confirm-recovery", "status")
	c.must("tern check", c.within(timeout, c.check))
	c.must("reading the rows that are in SSTables", c.verifyTable("t", c.backups["t-backup"]))

	c.crash("master1")
	c.remount("master1")
	c.must("recovering the right folder", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustSurvive()
}

// A master boots alone from an old snapshot, and makes a checkpoint of it. The operator then replaces
// etcd's folder with the only copy of the right one, and recovers from that.
func TestRecoveryAfterAStartFromAnOldFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.snapshot("master1")
	c.fill("u")
	c.powerCut()
	c.wipe("master2", "master3")
	c.without("master2", "master3")
	c.unmount("master1")
	c.rollBack("master1")
	c.start("master1")
	mustSay(c, "no quorum", "status", "--timeout", "2s")
	c.crash("master1")

	etcd := filepath.Join(c.dir("master1"), "etcd")
	c.must("removing the old records", os.RemoveAll(etcd))
	c.must("putting the right ones in", os.Rename(filepath.Join(c.unmountedDir("master1"), "etcd"), etcd))
	c.must("recovering", c.tern("recover-master", c.dir("master1")))
	c.mustSurvive()
}

// The only master is destroyed, and all that is left is last night's copy of its folder. The catalog's
// server has restarted since, and the log that the folder names has been deleted.
func TestRecoveryFromLastNightsFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masterFlags: []string{"--collect-every", "1s"}})
	c.fill("t")
	c.createTable("dropped", "f")
	c.snapshot("master1")
	logs, err := filepath.Glob(filepath.Join(c.root, "store?", "data", "*.log[01]"))
	c.must("listing the logs", err)
	c.restart("server1")
	c.mustServe()
	c.fill("u")
	c.must("dropping a table", c.tern("table", "drop", "dropped"))
	c.must("compacting", c.tern("compact", "t"))
	c.must("collecting the old logs", c.within(timeout, func() error {
		if gone := missing(logs); len(gone) < len(logs) {
			return fmt.Errorf("%d of %d are gone", len(gone), len(logs))
		}
		return nil
	}))
	awaitSavedRecords(c)
	c.write("u", 10)
	c.crash("master1")
	c.rollBack("master1")

	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
	mustSay(c, "from the copy of their records that store", "status")
	mustSay(c, "no table", "scan", "dropped")
	c.must("confirming", c.tern("confirm-recovery"))
	c.wait(3 * time.Second)
	c.mustSurvive()
}

// store3 is off while the wrong folder is recovered, and is the first to run when the right one is.
func TestAStoreMissesARecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.snapshot("master1")
	c.fill("u")
	c.crash("master1", "store3")
	c.unmount("master1")
	c.rollBack("master1")
	recoverFromTheFolderAlone(c, "store3")
	mustSay(c, rowValue(1), "scan", "t") // So both stores have joined the new generation.

	c.powerCut()
	c.remount("master1")
	c.must("recovering the right folder", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.start("master1", "store3")
	mustSay(c, "store1", "status", "--timeout", "1s") // The vote has begun.
	c.wait(6 * time.Second)
	c.mustSurvive()
}

// The bucket has marks that the old folder has never heard of.
func TestRecoveryFromAnOldFolderWithABucket(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("an accident takes up to a minute")
	}
	bucket := s3test.Start(t)
	c := newCluster(t, setup{masterFlags: []string{"--bucket", bucket.URL, "--collect-every", "1h"}, env: s3test.Env()})
	c.fill("t")
	c.snapshot("master1")
	c.restart("master1") // Each start leaves a mark.
	c.mustServe()
	c.fill("u")
	awaitSavedRecords(c)
	c.crash("master1")
	c.rollBack("master1")

	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustSurvive()
}

// A drain of a store cannot end while deletes are held, and must say so.
func TestDrainBeforeARecoveryIsConfirmed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{domains: []string{"a", "b", "c", "d"}, masterFlags: []string{"--collect-every", "1s"}})
	c.fill("t")
	c.crash("master1")
	c.must("recovering", c.tern("recover-master", c.dir("master1")))
	c.mustServe()
	mustSay(c, "confirm-recovery", "drain", "store1", "--timeout", "2s")
	c.must("confirming", c.tern("confirm-recovery"))
	mustSay(c, "is empty", "drain", "store1")
}

// Power is cut before the stores have saved the latest records. Their copy lists log segments that have been trimmed.
func TestRecoveryFromACopyThatLags(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masterFlags: []string{"--collect-every", "1s"}})
	c.snapshot("master1")
	c.flags["server1"] = []string{"--log-bytes", "8MiB"}
	c.restart("server1")
	c.mustServe()
	c.fill("t")
	c.createTable("bulk", "f")
	awaitSavedRecords(c)
	lagging, err := os.ReadFile(savedRecordsPath(c, "store1"))
	c.must("reading the saved records", err)
	client, err := tern.Connect(c.ctx, c.addr("master1", "--listen"))
	c.must("connecting", err)
	defer client.Close()
	value := make([]byte, 256<<10)
	logs, err := filepath.Glob(filepath.Join(c.root, "store?", "data", "*.log0"))
	c.must("listing the logs", err)
	c.must("trimming the log", c.within(timeout, func() error {
		for i := range 20 {
			_, _ = rand.Read(value)
			c.must("a write", client.Table("bulk").Put(c.ctx, []byte(rowKey(i)), "f", nil, value))
		}
		if gone := missing(logs); len(gone) < len(logs) {
			return fmt.Errorf("%d of %d segments are gone", len(gone), len(logs))
		}
		return nil
	}))
	c.powerCut()
	c.rollBack("master1")
	for _, store := range threeStores {
		c.must("putting the copy back", os.WriteFile(savedRecordsPath(c, store), lagging, 0o600))
	}

	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
	c.must("tern check", c.within(timeout, c.check))
	if !strings.Contains(c.log("master1"), "segments that have been deleted") {
		t.Error("the master does not say that it has passed over log segments")
	}
}

// A master hangs together with store1, and is replaced. Both wake, and store1 goes on saving the old master's records.
// A later recovery of the replacement's folder must not take those.
func TestRecoveryPassesOverTheCopyOfAReplacedMaster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.signal(syscall.SIGSTOP, "master1", "store1")
	c.copyDir(c.dir("master1"), c.dir("master2"))
	c.without("master1", "store1")
	c.members = append(c.members, "master2")
	c.flags["master2"] = []string{"--name", "master1"}
	c.useMasters("master2")
	c.must("recovering the copy", c.tern("recover-master", "--accept-loss", c.dir("master2")))
	c.crash("store2", "store3", "server1")
	c.mustServe()
	c.fill("u")
	c.signal(syscall.SIGCONT, "master1", "store1")
	c.wait(12 * time.Second) // A store saves at least every ten seconds.

	c.powerCut()
	c.members = append(c.members, "store1")
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master2")))
	c.mustServe()
}

// Raft commits with two masters of three, so the third's folder may be behind although its master ran to the end.
// It is refused, and that attempt does not spoil the recovery from another folder.
func TestRecoveryFromAnotherFolderAfterARefusal(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.signal(syscall.SIGSTOP, "master3")
	c.fill("u")
	c.crash("master1", "master2", "master3")

	serves := func(master string) bool {
		c.must("recovering", c.tern("recover-master", c.dir(master)))
		c.flags[master] = []string{"--peers", c.peers(master)}
		c.start(master)
		c.must("waiting for the vote", c.within(timeout, func() error {
			if !c.running(master) {
				return nil
			}
			_, err := c.run(time.Second, nil, "scan", "t")
			return err
		}))
		if !c.running(master) && !strings.Contains(c.log(master), "old copy") {
			t.Fatalf("%s has ended, and does not say that its folder is old", master)
		}
		return c.running(master)
	}
	if serves("master3") {
		t.Fatal("a folder that lacks a table passed for the newest")
	}
	for _, master := range []string{"master1", "master2"} {
		if serves(master) {
			c.members = []string{master, "store1", "store2", "store3", "server1"}
			c.mustSurvive()
			return
		}
	}
	t.Fatal("all three folders were refused")
}
