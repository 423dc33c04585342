package accidents

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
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

// acceptLossLagFill writes to the catalog until its log is deleted or ctx ends. It returns the files that the log had before.
func acceptLossLagFill(ctx context.Context, c *cluster) (logs []string) {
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

// The same, but no storage node has been able to save a copy since before that flush.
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

	records, err := etcd.Dial([]string{c.addr("master1", "--etcd-listen")}, nil)
	c.must("dialling etcd", err)
	defer records.Close()
	var first []string // The keys of the catalog's segments.
	c.must("listing the segments", c.within(timeout, func() error {
		entries, _, err := records.List(c.ctx, "/tern/segments/")
		for _, e := range entries {
			var segment registry.Segment
			if json.Unmarshal(e.Value, &segment) == nil && segment.Group == ids.CatalogGroup {
				first = append(first, e.Key)
			}
		}
		return err
	}))
	filling, stop := context.WithCancel(c.ctx)
	defer stop()
	logs := acceptLossLagFill(filling, c)
	c.must("flushing the catalog", c.within(timeout, func() error {
		entries, _, err := records.List(c.ctx, "/tern/segments/")
		if err == nil && slices.ContainsFunc(entries, func(e kv.Entry) bool { return slices.Contains(first, e.Key) }) {
			err = errors.New("its log has not been trimmed")
		}
		return err
	}))
	stop()
	for end := time.Now().Add(5 * time.Second); len(missing(logs)) < len(logs) && time.Now().Before(end); {
		c.wait(10 * time.Millisecond)
	}

	c.powerCut()
	c.rollBack("master1")
	for _, store := range threeStores {
		c.must("mending the disk", os.RemoveAll(draft(store)))
	}
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
}
