package accidents

// These tests upgrade from each state in which a cluster of version 3 or later can have been left.

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// earlierState is how an earlier cluster was left.
type earlierState struct {
	version int
	rolled  []string // The nodes that had got the program of version 6, one at a time.
	killed  bool     // Its logs are unsealed. Otherwise it was stopped in good order.
}

func TestUpgradeAfterACrashOfVersion3(t *testing.T) {
	upgradeFrom(t, earlierState{version: 3, killed: true})
}
func TestUpgradeAfterACrashOfVersion4(t *testing.T) {
	upgradeFrom(t, earlierState{version: 4, killed: true})
}
func TestUpgradeAfterACrashOfVersion5(t *testing.T) {
	upgradeFrom(t, earlierState{version: 5, killed: true})
}
func TestUpgradeAfterACrashOfVersion6(t *testing.T) {
	upgradeFrom(t, earlierState{version: 6, killed: true})
}
func TestUpgradeAfterAStopOfVersion6(t *testing.T) { upgradeFrom(t, earlierState{version: 6}) }
func TestUpgradeAfterACrashOfVersion7(t *testing.T) {
	upgradeFrom(t, earlierState{version: 7, killed: true})
}
func TestUpgradeAfterAStopOfVersion7(t *testing.T) { upgradeFrom(t, earlierState{version: 7}) }

func TestUpgradeInTheMiddleOfARollFromVersion3(t *testing.T) {
	upgradeFrom(t, earlierState{version: 3, rolled: []string{"master1", "store1", "server1"}})
}

func TestUpgradeInTheMiddleOfARollFromVersion4(t *testing.T) {
	upgradeFrom(t, earlierState{version: 4, rolled: []string{"store1", "store2", "server2"}})
}

func TestUpgradeInTheMiddleOfARollFromVersion5(t *testing.T) {
	upgradeFrom(t, earlierState{version: 5, rolled: []string{"master1", "store3", "server1"}, killed: true})
}

func programOfVersion(t *testing.T, version int) string {
	return testkit.EarlierProgram(t, testkit.EarlierCommits[version-1])
}

// upgradeFrom checks the tables, a backup, its copy, the off-site copy and expiry.
func upgradeFrom(t *testing.T, s earlierState) {
	t.Parallel()
	if testing.Short() {
		t.Skip("an accident takes up to a minute")
	}
	earlier, bucket := programOfVersion(t, s.version), s3test.Start(t)
	c := newCluster(t, setup{servers: 2, binary: earlier, env: s3test.Env()})
	c.fill("t")
	mustBeTheSame, copyIn := fillRich(c), copyOut(c, c.dir("copy"))
	hasOffsite := s.version >= 4
	if hasOffsite {
		c.must("starting the copy", c.within(timeout, func() error { return c.tern("offsite", "start", bucket.URL, "--every", "1h") }))
		mustSay(c, "has every write", "offsite", "sync")
	}
	shipped, shippedBy := slices.Clone(c.acked["t"]), time.Now().UTC().Format(time.RFC3339Nano)
	for _, node := range s.rolled {
		c.binary = programOfVersion(t, 6)
		c.restart(node)
		c.binary = earlier
		c.mustServe()
	}
	c.write("t", 3)
	mustExpireInTime := putBriefCell(c)
	if s.killed {
		c.powerCut()
	} else {
		c.stop("server1", "server2")
		c.stop(c.members...)
	}

	c.binary = currentBinary(t)
	c.mustServe()
	mustBeTheSame()
	mustExpireInTime()
	copyIn()
	load, expiry := c.startLoad("busy"), c.watchExpiry()
	if hasOffsite {
		c.must("restoring a point of the earlier program", c.tern("offsite", "restore", "t", "shipped", "--before", shippedBy))
		c.acked["shipped"] = shipped
		mustSay(c, "has every write", "offsite", "sync")
		mustRefuseLaterCopies(c, earlier, bucket)
	}
	expiry.stop()
	load.stop()
	c.mustSurvive()
}

// putBriefCell writes a cell that is still alive when the cluster stops. It returns a function that waits for it to go, and no sooner than its age limit.
func putBriefCell(c *cluster) (mustExpireInTime func()) {
	c.t.Helper()
	const age = 10 * time.Second
	c.createTable("brief", "f:age="+age.String())
	written := time.Now().Truncate(time.Second)
	c.must("a write", c.tern("put", "brief", "straddling", "f:q=1", "--timestamp", written.Format(time.RFC3339)))
	return func() {
		c.t.Helper()
		c.must("expiring the earlier program's cell", c.within(timeout, func() error {
			out, err := c.run(commandLimit, nil, "scan", "brief")
			if err == nil && strings.Contains(string(out), "straddling") {
				err = errors.New("it is still there")
			}
			return err
		}))
		if lived := time.Since(written); lived < age {
			c.t.Errorf("the earlier program's cell has gone at an age of %v", lived)
		}
	}
}

// mustRefuseLaterCopies gives an earlier program a copy of a backup, and an off-site copy, that this one has written.
func mustRefuseLaterCopies(c *cluster, earlier string, bucket *s3test.Server) {
	c.t.Helper()
	c.must("copying a backup out", c.tern("backup", "copy-out", "t-backup", c.dir("later-copy")))
	var status struct{ URL string }
	c.do(&status, "offsite", "status")
	if !strings.HasPrefix(status.URL, bucket.URL) {
		c.t.Fatalf("the off-site copy is at %q", status.URL)
	}
	current := c.binary
	c.binary = earlier
	for _, command := range [][]string{{"backup", "verify", c.dir("later-copy")}, {"init", "--from", status.URL}} {
		if err := c.tern(command...); err == nil || !strings.Contains(err.Error(), "run the version that") {
			c.t.Errorf("the earlier tern %s gave %v", command[0], err)
		}
	}
	c.binary = current
}

// Sorted files, backups and unsealed logs. The masters' records come from the copies that version 5 saved.
func TestDataThatACrashOfVersion5LeftOpens(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{binary: programOfVersion(t, 5)})
	c.snapshot("master1")
	c.fillAcrossRestart()
	c.powerCut()
	c.rollBack("master1")
	c.binary = currentBinary(t)
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustSurvive()
}
