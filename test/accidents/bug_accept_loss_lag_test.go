package accidents

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/testkit"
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
	mastersBugSmallLog(c)
	c.fill("t")
	client := mastersBugClient(c)
	awaitSavedRecords(c)
	lagging, err := os.ReadFile(savedRecordsPath(c, "store1"))
	c.must("reading the saved records", err)
	mastersBugRoll(c, client)
	mastersBugWrite(c, client, "t", 10)
	acceptLossLagRecover(c, lagging)
	c.mustServe()
}

// The catalog has just been flushed, and power is cut as the first file of its old log is deleted. The table "t" and its backup are
// much older, and every file that they need is on the storage nodes. sim.TestSavedRecordsNeverNameADeletedSegment has slow saves too.
func TestBugAcceptLossJustAfterTheCatalogWasFlushed(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.snapshot("master1")
	c.must("turning splits off", c.tern("settings", "--automatic=false"))
	c.fill("t")
	awaitSavedRecords(c)
	logs, err := filepath.Glob(filepath.Join(c.root, "store?", "data", "*.log1"))
	c.must("listing the catalog's log", err)

	client := mastersBugClient(c)
	var cuts [][]byte
	for i := range 400 {
		noise := make([]byte, 4000)
		_, _ = rand.Read(noise)
		cuts = append(cuts, append(fmt.Append(nil, 100+i), noise...))
	}
	go func() { // In a real cluster, the flushes of tablets fill the catalog's log.
		for i := 0; c.ctx.Err() == nil && len(missing(logs)) == 0; i++ {
			_ = client.CreateTable(c.ctx, tern.Schema{Name: fmt.Sprint("filler", i), Families: []tern.Family{{Name: "f"}}}, cuts...)
		}
	}()
	for end := time.Now().Add(patience); len(missing(logs)) == 0; c.wait(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the catalog has not been flushed")
		}
	}
	c.powerCut()
	c.rollBack("master1")
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
}
