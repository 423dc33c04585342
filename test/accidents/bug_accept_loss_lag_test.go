package accidents

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/kv/etcd"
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

// acceptLossLagRoot returns store1's copy of the records, and what that says of the catalog's first tablet.
func acceptLossLagRoot(c *cluster) (saved []byte, root string) {
	saved, _ = os.ReadFile(savedRecordsPath(c, "store1"))
	unzipped, err := gzip.NewReader(bytes.NewReader(saved))
	if err != nil {
		return nil, ""
	}
	var records struct{ Values map[string]string }
	_ = json.NewDecoder(unzipped).Decode(&records)
	return saved, records.Values["/tern/catalog/"]
}

// acceptLossLagFill writes to the catalog until its log is trimmed. It returns the files that the log had before.
func acceptLossLagFill(c *cluster) (logs []string) {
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
		c.must("adding to the records", c.within(patience, func() error {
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
	logs := acceptLossLagFill(c)
	for end := time.Now().Add(patience); len(missing(logs)) < len(logs); c.wait(2 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the catalog has not been flushed")
		}
	}
	c.powerCut()
	c.rollBack("master1")
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
}

// The same, but the copy is the last one from before that flush, as it is if no storage node has been able to save another.
func TestBugAcceptLossWithNoCopySinceTheCatalogWasFlushed(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 20) {
		return
	}
	t.Parallel()
	c := newCluster(t, setup{})
	c.snapshot("master1")
	c.must("turning splits off", c.tern("settings", "--automatic=false"))
	c.fill("t")
	awaitSavedRecords(c)
	lagging, root := acceptLossLagRoot(c)
	logs := acceptLossLagFill(c)
	lastCurrent := time.Now()
	for end := time.Now().Add(patience); len(missing(logs)) < len(logs); {
		if time.Now().After(end) {
			t.Skip("the catalog has not been flushed")
		}
		if saved, now := acceptLossLagRoot(c); now == root {
			lagging, lastCurrent = saved, time.Now()
		}
		c.wait(2 * time.Millisecond)
	}
	t.Logf("store1 still had this copy %v before the catalog's log was deleted", time.Since(lastCurrent))
	acceptLossLagRecover(c, lagging)
	c.mustServe()
}
