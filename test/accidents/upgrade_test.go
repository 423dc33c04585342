package accidents

// These tests stop a cluster of an earlier program, and start this one on its folders. Nobody runs a command to help it.

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// fillRich makes a table with several tablets, versions, a rule of each kind, deletes, an expired cell and a dropped range, partly in
// files and partly in a log. It returns a function that checks that a scan still gives the very same cells.
func fillRich(c *cluster) (mustBeTheSame func()) {
	c.t.Helper()
	c.createTable("rich", "f:versions=2", "aged:age=30d", "brief:age=5s")
	c.must("a write", c.tern("put", "rich", "expired", "brief:q=1"))
	put := func(value string, rows ...string) {
		for _, row := range rows {
			c.must("a write", c.tern("put", "rich", row, "f:q="+value, "aged:q="+value))
		}
	}
	put("first", "a", "deleted", "dropped", "m", "z")
	c.must("flushing", c.tern("flush", "rich"))
	put("second", "a", "m")
	for _, step := range [][]string{{"table", "drop-rows", "rich", "--prefix", "dropped"}, {"split", "rich", "k"}, {"delete", "rich", "deleted"}} {
		c.must(fmt.Sprint(step), c.within(timeout, func() error { return c.tern(step...) }))
	}
	put("third", "a", "n")
	scan := func() string {
		c.t.Helper()
		out, err := c.run(timeout, nil, "scan", "rich", "--json", "--versions", "10")
		c.must("a scan", err)
		return string(out)
	}
	before := scan()
	for ; strings.Contains(before, "expired"); before = scan() {
		c.wait(time.Second)
	}
	if !strings.Contains(before, "third") || strings.Contains(before, "dropped") || strings.Contains(before, "deleted") {
		c.t.Fatalf("the earlier program has\n%s", before)
	}
	return func() {
		c.t.Helper()
		if now := scan(); now != before {
			c.t.Fatalf("the table had\n%s\nand now has\n%s", before, now)
		}
	}
}

// copyOut copies the backup of table "t" to a place. It returns a function that makes a table of that copy.
func copyOut(c *cluster, place string) (copyIn func()) {
	c.t.Helper()
	c.must("copying a backup out", c.tern("backup", "copy-out", "t-backup", place))
	return func() {
		c.t.Helper()
		c.must("verifying the copy", c.tern("backup", "verify", place))
		c.must("copying it in", c.tern("backup", "copy-in", place, "copied"))
		c.acked["copied"] = c.backups["t-backup"]
		c.mustServe()
	}
}

// mustSurviveUpgrade adds data, gives file collection two rounds, and checks old and new data.
func mustSurviveUpgrade(c *cluster) {
	c.t.Helper()
	c.mustServe()
	c.fill("new")
	c.wait(22 * time.Second)
	c.must("tern check", c.within(timeout, c.check))
	c.must("tern status", c.within(timeout, func() error {
		status, err := c.run(commandLimit, nil, "status")
		if err == nil && strings.Contains(string(status), "NEEDS A PERSON") {
			err = errors.New(string(status))
		}
		return err
	}))
	c.mustSurvive()
}

func TestUpgradeAfterACrashOf54a231f(t *testing.T)  { upgradeAfterACrash(t, "54a231f") }
func TestUpgradeAfterACrashOf5206ee07(t *testing.T) { upgradeAfterACrash(t, "5206ee07") }
func TestUpgradeAfterACrashOf043d5399(t *testing.T) { upgradeAfterACrash(t, "043d5399") }
func TestUpgradeAfterACrashOf82e4e8d6(t *testing.T) { upgradeAfterACrash(t, "82e4e8d6") }

// Every node is killed, and so every log is unsealed. Afterwards the earlier program gets neither the folders nor an answer.
func upgradeAfterACrash(t *testing.T, commit string) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		earlier := testkit.EarlierProgram(t, commit)
		c := newCluster(t, setup{masters: len(masters), servers: 2, binary: earlier})
		c.fillAcrossRestart()
		mustBeTheSame, copyIn := fillRich(c), copyOut(c, c.dir("copy"))
		c.write("t", 3)
		c.powerCut()
		c.binary = currentBinary(t)
		c.mustServe()
		mustBeTheSame()
		copyIn()

		c.binary = earlier
		for _, command := range [][]string{{"put", "rich", "old", "f:q=1"}, {"scan", "rich"}, {"table", "drop", "rich"}} {
			if err := c.tern(command...); err == nil || !strings.Contains(err.Error(), "rebuild the program") {
				t.Errorf("the earlier tern %s gave %v", command[0], err)
			}
		}
		c.powerCut()
		for _, node := range []string{"master1", "store1"} {
			before := folderState(c, node)
			c.start(node)
			c.awaitExit(node)
			mustLog(c, node, "the label has format 4")
			mustBeUnchanged(c, node, before)
		}
		c.binary = currentBinary(t)
		mustSurviveUpgrade(c)
		c.must("compacting", c.within(timeout, func() error { return c.tern("compact", "rich") }))
		mustBeTheSame()
	})
}

func TestUpgradeOfAFleetFrom54a231f(t *testing.T)  { upgradeOfAFleet(t, "54a231f") }
func TestUpgradeOfAFleetFrom5206ee07(t *testing.T) { upgradeOfAFleet(t, "5206ee07") }
func TestUpgradeOfAFleetFrom043d5399(t *testing.T) { upgradeOfAFleet(t, "043d5399") }
func TestUpgradeOfAFleetFrom82e4e8d6(t *testing.T) { upgradeOfAFleet(t, "82e4e8d6") }

// A table has time windows in files, and long logs. The power is cut during another import, so those logs may end in a torn record.
func upgradeOfAFleet(t *testing.T, commit string) {
	t.Parallel()
	const devices, hours = 100, 50 * 24
	c := newCluster(t, setup{servers: 2, binary: testkit.EarlierProgram(t, commit)})
	readings := func(name string, firstDevice, count int) string {
		var csv bytes.Buffer
		csv.WriteString("key,timestamp,r:v\n")
		for i := range count * hours {
			at := c.began.Add(-time.Duration(i%hours) * time.Hour).UTC()
			fmt.Fprintf(&csv, "device%04d#%d,%s,%d\n", firstDevice+i/hours, at.Unix(), at.Format(time.RFC3339), testkit.Dice.Int64())
		}
		path := filepath.Join(c.root, name+".csv")
		testkit.Check(t, os.WriteFile(path, csv.Bytes(), 0o600))
		return path
	}
	c.createTable("fleet", "r:age=60d", "--cut", "device0050", "--cut", "device0150")
	c.createTable("torn", "r", "--cut", "device0100")
	for _, step := range [][]string{{"import", "fleet", readings("old", 0, devices)}, {"compact", "fleet"}, {"import", "fleet", readings("new", devices, devices)}} {
		_, err := c.run(timeout, nil, step...)
		c.must(step[0], err)
	}
	before, err := c.run(timeout, nil, "scan", "fleet", "--json")
	c.must("a scan", err)
	testkit.Equal(t, "the rows", bytes.Count(before, []byte("\n")), 2*devices*hours)
	c.spawn("import", append(c.locator, "import", "torn", readings("torn", 0, 5*devices))...)
	c.must("importing", c.within(timeout, func() error { return c.tern("get", "torn", fmt.Sprint("device0000#", c.began.Unix())) }))
	c.powerCut()

	c.binary = currentBinary(t)
	mustBeTheSame := func() {
		c.start(c.members...)
		var now []byte
		c.must("a scan", c.within(timeout, func() (err error) { now, err = c.run(timeout, nil, "scan", "fleet", "--json"); return err }))
		if !bytes.Equal(now, before) {
			t.Fatalf("the table had %d bytes, and now has %d others", len(before), len(now))
		}
		c.must("a read", c.tern("get", "torn", fmt.Sprint("device0000#", c.began.Unix())))
	}
	mustBeTheSame()
	c.must("compacting", c.within(timeout, func() error { return c.tern("compact", "fleet") }))
	c.powerCut()
	mustBeTheSame()
	c.must("tern check", c.within(timeout, c.check))
}

func TestUpgradeWithABucketFrom54a231f(t *testing.T)  { upgradeWithABucket(t, "54a231f") }
func TestUpgradeWithABucketFrom5206ee07(t *testing.T) { upgradeWithABucket(t, "5206ee07") }
func TestUpgradeWithABucketFrom043d5399(t *testing.T) { upgradeWithABucket(t, "043d5399") }
func TestUpgradeWithABucketFrom82e4e8d6(t *testing.T) { upgradeWithABucket(t, "82e4e8d6") }

// The nodes are stopped in good order. The files, and a copy of a backup, are in a bucket.
func upgradeWithABucket(t *testing.T, commit string) {
	c, bucket := newBucketCluster(t, setup{binary: testkit.EarlierProgram(t, commit)})
	mustBeTheSame, copyIn := fillRich(c), copyOut(c, bucket.URL+"/copy")
	mustCollect(c, bucket)
	c.stop("server1")
	c.stop(c.members...)
	c.binary = currentBinary(t)
	c.mustServe()
	mustBeTheSame()
	copyIn()
	if commit == "54a231f" { // It noted no places, so these folders could as well be a copy on which the upgrade is tried out.
		garbage := makeGarbage(c, bucket)
		mustSay(c, "confirm-recovery --claim-bucket", "status")
		c.wait(3 * time.Second)
		if gone := missing(garbage); len(gone) > 0 {
			t.Errorf("a cluster that may be a copy has deleted %q", gone)
		}
		c.must("claiming the bucket", c.tern("confirm-recovery", "--claim-bucket"))
	}
	offer := ""
	if commit == "82e4e8d6" { // Its upgrade counts as a reboot of all masters, so its files are held once a compaction has replaced them.
		offer = "If no clone of these machines will ever need it, tern confirm-recovery --claim-bucket deletes it now."
	}
	mustCollectAndAllow(c, bucket, offer)
	c.mustSurvive()
	mustBeTheSame()
}

// B1287. The two files have no salt, and one layout.
func TestBugAnEarlierVersionsFileWithAnothersBytesIsRead(t *testing.T) {
	c, bucket := newBucketCluster(t, setup{binary: testkit.EarlierProgram(t, "5206ee07")})
	c.must("flushing", c.tern("compact", "t"))
	var paths []string
	for _, table := range []string{"one", "two"} {
		before := bucket.Files(".sorted")
		c.must("creating a table", c.tern("table", "create", table, "f"))
		c.must("writing", c.tern("put", table, "row", "f:q=in-"+table, "--timestamp", "2026-01-01T00:00:00Z"))
		c.must("flushing", c.tern("flush", table))
		for path := range bucket.Files(".sorted") {
			if data, _ := os.ReadFile(path); before[path] == 0 && bytes.Contains(data, []byte("in-"+table)) {
				paths = append(paths, path)
			}
		}
	}
	if len(paths) != 2 {
		t.Fatalf("the two rows are in the files %q", paths)
	}
	c.stop("server1")
	c.stop(c.members...)
	other, err := os.ReadFile(paths[0])
	testkit.Check(t, errors.Join(err, os.WriteFile(paths[1], other, 0o600)))
	c.binary = currentBinary(t)
	c.start(c.members...)
	c.must("reading the sound table", c.within(timeout, func() error { return c.tern("get", "one", "row") }))
	c.must("reading the other", c.within(timeout, func() error {
		out, err := c.run(timeout, nil, "get", "two", "row", "--timeout", "3s")
		if err == nil {
			t.Fatalf("the row is %s", out)
		} else if !strings.Contains(err.Error(), "damaged") {
			return err
		}
		return nil
	}))
}

func TestUpgradeKilledAtEveryStepFrom54a231f(t *testing.T)  { upgradeKilledAtEveryStep(t, "54a231f") }
func TestUpgradeKilledAtEveryStepFrom5206ee07(t *testing.T) { upgradeKilledAtEveryStep(t, "5206ee07") }
func TestUpgradeKilledAtEveryStepFrom043d5399(t *testing.T) { upgradeKilledAtEveryStep(t, "043d5399") }
func TestUpgradeKilledAtEveryStepFrom82e4e8d6(t *testing.T) { upgradeKilledAtEveryStep(t, "82e4e8d6") }

// The new program is killed again and again, each time a little later, until it has had time to recover every tablet.
// Most rounds spare some nodes, so that the others meet them at another step.
func upgradeKilledAtEveryStep(t *testing.T, commit string) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		random := rand.New(rand.NewPCG(testkit.Seed(t), 0))
		c := newCluster(t, setup{masters: len(masters), servers: 2, binary: testkit.EarlierProgram(t, commit)})
		c.fillAcrossRestart()
		mustBeTheSame := fillRich(c)
		c.powerCut()
		c.binary = currentBinary(t)
		for life := 10 * time.Millisecond; life < 8*time.Second; life += life / 5 {
			c.start(c.members...)
			c.wait(life + time.Duration(random.Int64N(int64(life/5))))
			all := random.IntN(3) == 0
			for _, node := range c.members {
				if all || random.IntN(3) > 0 {
					c.crash(node)
				}
			}
		}
		c.mustServe()
		mustBeTheSame()
		mustSurviveUpgrade(c)
	})
}

// The masters' disks are not mounted at the new version's first start, and an operator runs
// `tern init`. The stores' folders are still as the old version left them.
func TestUpgradeWithEmptyMasters(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters), binary: testkit.EarlierProgram(t, "54a231f")})
		c.fillAcrossRestart()
		c.powerCut()
		c.binary = currentBinary(t)
		c.unmount(masters...)
		c.supervise(10*time.Second, c.members...)
		mustRefuseInit(c)
		c.supervise(26*time.Second, c.members...)
		c.crash(masters...)
		c.remount(masters...)
		c.mustSurvive()
	})
}

// The master's folder is lost at the upgrade. The records come from the copies that the earlier storage nodes saved.
func TestUpgradeWithoutTheMastersFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{binary: testkit.EarlierProgram(t, "82e4e8d6")})
	c.snapshot("master1")
	c.fill("t")
	awaitSavedRecords(c)
	c.powerCut()
	c.rollBack("master1")
	c.binary = currentBinary(t)
	out, err := c.command(c.ctx, "recover-master", c.dir("master1"), "--accept-loss").CombinedOutput()
	c.must("recovering: "+string(out), err)
	c.mustSurvive()
}

// B202. The recovery raises the folder's version, which must not pass for a change that the copies lack.
func TestBugARecoveryFromAFolderOfBeforeTheUpgradeIgnoresTheCopies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{binary: testkit.EarlierProgram(t, "82e4e8d6")})
	c.fill("t")
	c.stop("server1")
	c.stop(threeStores...)
	c.stop("master1")
	c.snapshot("master1")
	c.binary = currentBinary(t)
	c.mustServe()
	c.fill("u")
	c.crash("master1")
	c.rollBack("master1")
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
}

func TestUpgradeOfTernUpFrom54a231f(t *testing.T)  { upgradeOfTernUp(t, "54a231f") }
func TestUpgradeOfTernUpFrom5206ee07(t *testing.T) { upgradeOfTernUp(t, "5206ee07") }
func TestUpgradeOfTernUpFrom043d5399(t *testing.T) { upgradeOfTernUp(t, "043d5399") }
func TestUpgradeOfTernUpFrom82e4e8d6(t *testing.T) { upgradeOfTernUp(t, "82e4e8d6") }

// The new version's `tern up` runs on a folder that the old version's made.
func upgradeOfTernUp(t *testing.T, commit string) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newRig(t, testkit.EarlierProgram(t, commit))
		up(c, "--masters", fmt.Sprint(len(masters)))
		c.fill("t")
		c.fill("u")
		c.stop("up")

		c.binary = currentBinary(t)
		up(c)
		c.mustServe()
		c.fill("new")
		c.wait(22 * time.Second)
		c.must("tern check", c.within(timeout, c.check))
		c.powerCut() // On Linux the nodes die with `tern up`.
		up(c)
		c.mustServe()

		c.stop("up")
		c.binary = testkit.EarlierProgram(t, commit)
		before := folderState(c, "up")
		c.spawn("up", "up", "--dir", c.dir("up"), "--port", "0")
		c.awaitExit("up")
		mustLog(c, "up", "the label has format 4")
		mustBeUnchanged(c, "up", before)
	})
}

// up runs `tern up` as the node "up", and waits until it has written its cluster.json.
func up(c *cluster, flags ...string) {
	c.t.Helper()
	manifest := filepath.Join(c.dir("up"), "cluster.json")
	c.locator = []string{"--cluster", manifest}
	testkit.Check(c.t, os.RemoveAll(manifest)) // A `tern up` that was killed leaves it behind.
	c.spawn("up", append([]string{"up", "--dir", c.dir("up"), "--port", "0"}, flags...)...)
	c.t.Cleanup(func() { // Unlike a kill, this waits for the nodes that it has started.
		c.signal(syscall.SIGTERM, "up")
		<-c.processes["up"].Done
	})
	c.must("tern up", c.within(timeout, func() error {
		_, err := os.Stat(manifest)
		return err
	}))
}
