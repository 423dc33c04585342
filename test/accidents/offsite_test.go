package accidents

import (
	"maps"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// withOffsiteCopy returns a cluster that has the table t, and a point.
func withOffsiteCopy(t *testing.T) (_ *cluster, bucket *s3test.Server) {
	t.Parallel()
	if testing.Short() {
		t.Skip("an accident takes up to a minute")
	}
	bucket = s3test.Start(t)
	c := newCluster(t, setup{env: s3test.Env()})
	c.fill("t")
	c.must("starting the copy", c.tern("offsite", "start", bucket.URL, "--every", "1h"))
	mustSay(c, "has every write", "offsite", "sync")
	return c, bucket
}

// The copy has a table that the masters have lost. No new point may hide it until a person says so, and it can be restored afterwards.
func TestMastersThatLoseRecordsLeaveTheOffsiteCopyAlone(t *testing.T) {
	c, bucket := withOffsiteCopy(t)
	c.snapshot("master1")
	c.fill("u")
	mustSay(c, "has every write", "offsite", "sync")
	c.crash("master1")
	lost := time.Now().UTC().Format(time.RFC3339Nano)
	c.rollBack("master1")
	recoverFromTheFolderAlone(c)
	c.must("confirming", c.within(timeout, func() error { return c.tern("confirm-recovery") }))
	c.must("claiming", c.tern("confirm-recovery", "--claim-bucket")) // The folder was put back as files, as a clone's is.

	mustSay(c, "the masters' records have gone back", "offsite", "status")
	mustSay(c, "Copying to", "offsite", "start", bucket.URL)
	mustSay(c, "has every write", "offsite", "sync")
	c.must("restoring the lost table", c.tern("offsite", "restore", "u", "found", "--before", lost))
	c.must("reading it", c.verifyTable("found", c.acked["u"]))
}

func TestACopyOfAClusterAddsNoPointToItsOffsiteCopy(t *testing.T) {
	c, bucket := withOffsiteCopy(t)
	copied := copyCluster(c)
	c.powerCut()
	copied.addrs, copied.flags["master1"] = maps.Clone(c.addrs), nil
	copied.useMasters("master1")
	copied.start(copied.members...)
	confirmCopy(copied)
	mustSay(copied, "this may be a copy of a cluster", "offsite", "sync")
	mustSay(copied, "this may be a copy of a cluster", "offsite", "start", bucket.URL)
}
