package accidents

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// newBucketCluster returns a cluster that has a table's files in a bucket.
func newBucketCluster(t *testing.T, s setup) (*cluster, *s3test.Server) {
	t.Parallel()
	if testing.Short() {
		t.Skip("an accident takes up to a minute")
	}
	bucket := s3test.Start(t)
	s.masterFlags, s.env = []string{"--bucket", bucket.URL, "--collect-every", "500ms"}, s3test.Env()
	c := newCluster(t, s)
	c.fill("t")
	return c, bucket
}

// makeGarbage returns new files in the bucket, of which one at least is needed no more.
func makeGarbage(c *cluster, bucket *s3test.Server) []string {
	c.t.Helper()
	before := bucket.Files(".sorted")
	table := fmt.Sprint("garbage", c.serial)
	c.must("creating a table", c.within(timeout, func() error { return c.tern("table", "create", table, "f") }))
	c.write(table, 5)
	c.must("flushing", c.tern("flush", table))
	// They are listed first, since the collector may delete them before the drop returns.
	made := slices.DeleteFunc(slices.Collect(maps.Keys(bucket.Files(".sorted"))), func(path string) bool { return before[path] != 0 })
	c.must("dropping", c.tern("table", "drop", table))
	delete(c.acked, table)
	return made
}

// mustCollect waits until the masters have deleted garbage from the bucket, with no word from a person.
func mustCollect(c *cluster, bucket *s3test.Server) {
	c.t.Helper()
	mustCollectAndAllow(c, bucket, "")
}

// mustCollectAndAllow is mustCollect, but the status may have one sentence that names confirm-recovery.
func mustCollectAndAllow(c *cluster, bucket *s3test.Server, sentence string) {
	c.t.Helper()
	c.mustServe()
	marks := func() string {
		for path := range bucket.Files("mark") {
			text, _ := os.ReadFile(path)
			return string(text)
		}
		return ""
	}
	garbage, before := makeGarbage(c, bucket), marks()
	c.must("collecting in the bucket", c.within(timeout, func() error {
		if len(missing(garbage)) == 0 || marks() == before {
			return errors.New("the garbage is still there, or no new mark")
		}
		return nil
	}))
	if status, _ := c.run(commandLimit, nil, "status"); strings.Contains(strings.Replace(string(status), sentence, "", 1), "confirm-recovery") {
		c.t.Errorf("the status asks for a person:\n%s", status)
	}
}

// Power cuts, and a master that gets a new disk, do not make a cluster a copy.
func TestRestartsDoNotStopCollectionInTheBucket(t *testing.T) {
	testkit.Slow(t)
	c, bucket := newBucketCluster(t, setup{masters: 3})
	c.powerCut()
	c.wipe("master1")
	mustCollect(c, bucket)
}

// A cluster is moved by copying its folders, and takes writes. Then the old machines boot once more.
// Neither may delete the other's files, and the one that a person confirms goes on.
func TestAMovedClusterAndItsOriginalBothWaitForAPerson(t *testing.T) {
	testkit.Slow(t)
	c, bucket := newBucketCluster(t, setup{})
	disks := []string{"master1", "store1", "store2", "store3"}
	c.powerCut()
	c.snapshot(disks...)
	c.unmount(disks...)
	c.rollBack(disks...)
	c.start(c.members...)
	confirmCopy(c)
	c.mustServe()
	mustSay(c, "this may be a copy", "status")
	c.fill("u")
	files := slices.Collect(maps.Keys(bucket.Files(".sorted")))
	c.powerCut()

	swap := func() {
		for _, node := range disks {
			testkit.Check(t, os.Rename(c.dir(node), c.dir(node)+".swap"))
			testkit.Check(t, os.Rename(c.unmountedDir(node), c.dir(node)))
			testkit.Check(t, os.Rename(c.dir(node)+".swap", c.unmountedDir(node)))
		}
	}
	swap()
	c.start(c.members...)
	mustSay(c, "a copy of this cluster has been started", "status")
	c.powerCut()
	if gone := missing(files); len(gone) > 0 {
		t.Fatalf("these files have been deleted: %v", gone)
	}

	swap()
	c.mustServe()
	c.must("confirming", c.tern("confirm-recovery", "--claim-bucket"))
	c.powerCut()
	mustCollect(c, bucket)
}

// reboot has the nodes that start from now on see a new boot of their machines.
func reboot(c *cluster) {
	program, dir := c.binary, c.t.TempDir()
	id, wrapper := filepath.Join(dir, "boot_id"), filepath.Join(dir, "tern")
	script := fmt.Sprintf("#!/bin/sh\nexec unshare -rm sh -c 'mount --bind %s /proc/sys/kernel/random/boot_id && exec \"$@\"' sh %s \"$@\"\n", id, program)
	testkit.Check(c.t, os.WriteFile(id, []byte(rand.Text()+"\n"), 0o600))
	c.must("writing the wrapper", exec.Command("sh", "-c", `printf %s "$1" >"$2" && chmod +x "$2"`, "sh", script, wrapper).Run()) // A file that this process has open cannot be run.
	c.binary = wrapper
}

// startExactClone stops a cluster, and starts a clone that then needs none of the files that it returns. A clone of whole
// machines has the original's IDs, paths and inodes. Here the same folders stand in for it, and their snapshots for the original.
func startExactClone(c *cluster, bucket *s3test.Server) (needed []string) {
	c.powerCut()
	c.snapshot("master1", "store1", "store2", "store3")
	needed = slices.Collect(maps.Keys(bucket.Files(".sorted")))
	c.start(c.members...)
	c.must("reading", c.within(timeout, c.verifyTables))
	for backup := range c.backups {
		c.must("deleting a backup", c.tern("backup", "delete", backup))
		delete(c.backups, backup)
	}
	c.must("compacting", c.tern("compact", "t"))
	return needed
}

func awaitDeletion(c *cluster, files []string) {
	c.must("collecting the older files", c.within(timeout, func() error {
		if len(missing(files)) == 0 {
			return errors.New("all are still there")
		}
		return nil
	}))
}

// B11. What the clone writes itself is collected as ever, and a person can end the wait.
func TestACloneThatBootsKeepsTheOriginalsFiles(t *testing.T) {
	testkit.Slow(t)
	c, bucket := newBucketCluster(t, setup{})
	reboot(c)
	needed := startExactClone(c, bucket)
	mustSay(c, "of garbage stays in the bucket", "status")
	c.powerCut() // A restart is no way round it.
	c.mustServe()
	awaitDeletion(c, makeGarbage(c, bucket))
	c.wait(5 * time.Second)
	if gone := missing(needed); len(gone) > 0 {
		t.Fatalf("the original's files have been deleted: %v", gone)
	}
	mustSay(c, "Nothing needs a person", "status")
	c.must("claiming", c.tern("confirm-recovery", "--claim-bucket"))
	awaitDeletion(c, needed)
}

// An upgrade is often tried on a clone, and the earlier program has left no boots to tell by.
func TestACloneThatIsUpgradedKeepsTheOriginalsFiles(t *testing.T) {
	testkit.Slow(t)
	c, bucket := newBucketCluster(t, setup{binary: testkit.EarlierProgram(t, "82e4e8d6")})
	c.powerCut()
	c.binary = currentBinary(t)
	needed := startExactClone(c, bucket)
	mustSay(c, "of garbage stays in the bucket", "status")
	awaitDeletion(c, makeGarbage(c, bucket))
	if gone := missing(needed); len(gone) > 0 {
		t.Fatalf("the original's files have been deleted: %v", gone)
	}
}

// This is the documented limit. Such a clone is in every way a cluster that has only been restarted, which must collect.
func TestAnExactCloneThatNeedsNoBootDeletesTheFilesOfASilentOriginal(t *testing.T) {
	testkit.Slow(t)
	c, bucket := newBucketCluster(t, setup{})
	awaitDeletion(c, startExactClone(c, bucket))
	c.must("reading", c.within(timeout, c.verifyTables))
}

// A copy is started with recover-master, as one that has only one master's folder must be. Its status asks for
// confirm-recovery for that reason. To do so is not yet a person's word that no other cluster needs the bucket.
func TestBugConfirmingARecoveredCopyDeletesTheOriginalsFiles(t *testing.T) {
	testkit.Slow(t)
	c, bucket := newBucketCluster(t, setup{})
	disks := []string{"master1", "store1", "store2", "store3"}
	c.powerCut()
	needed := slices.Collect(maps.Keys(bucket.Files(".sorted")))
	c.snapshot(disks...)
	c.unmount(disks...)
	c.rollBack(disks...)
	c.must("recovering", c.tern("recover-master", c.dir("master1")))
	c.start(c.members...)
	c.must("reading", c.within(timeout, c.verifyTables))
	mustSay(c, "until you have checked the tables", "status")
	c.must("confirming", c.tern("confirm-recovery"))
	c.must("confirming again, as a script that retries does", c.tern("confirm-recovery"))
	for backup := range c.backups {
		c.must("deleting a backup", c.tern("backup", "delete", backup))
		delete(c.backups, backup)
	}
	c.must("compacting", c.tern("compact", "t"))
	c.wait(3 * time.Second) // Several rounds of collection.
	if gone := missing(needed); len(gone) > 0 {
		t.Fatalf("the original's files have been deleted: %v", gone)
	}
	mustSay(c, "this may be a copy", "status")
	c.must("claiming the bucket", c.tern("confirm-recovery", "--claim-bucket"))
	mustCollect(c, bucket)
}
