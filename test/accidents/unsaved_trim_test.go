package accidents

import (
	"context"
	"crypto/rand"
	"encoding/json"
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
	"github.com/terntables/tern/internal/meta/registry"
)

// No storage node can save a copy of the records while flushes of a table fill the catalog's log. It must not be trimmed,
// even once it is so long that flushes wait. Then the master is lost.
func TestTheCatalogsLogIsNotTrimmedBeyondTheSavedRecords(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.snapshot("master1")
	c.must("turning splits off", c.tern("settings", "--automatic=false"))
	c.fill("t")
	client := connectClient(c)
	var cuts [][]byte
	for i := range 400 {
		noise := make([]byte, 4000)
		_, _ = rand.Read(noise)
		cuts = append(cuts, append(fmt.Append(nil, 100+i), noise...))
	}
	c.must("making a table with long rows in the catalog", client.CreateTable(c.ctx, tern.Schema{Name: "wide", Families: []tern.Family{{Name: "f"}}}, cuts...))
	awaitSavedRecords(c)
	draft := func(store string) string { return filepath.Join(c.dir(store), ".records.json.gz.draft") }
	for _, store := range threeStores { // A folder that is not empty is in the way of every save.
		c.must("stopping the saves", c.within(timeout, func() error { return os.MkdirAll(filepath.Join(draft(store), "in the way"), 0o700) }))
	}

	first, versions := catalogSegments(c), 0
	for full := false; !full; {
		versions++
		var b tern.Batch
		for _, key := range cuts {
			b.Put(key, "f", nil, tern.Timestamp(versions), nil)
		}
		c.must("writing", client.Table("wide").Write(c.ctx, &b))
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		full = client.Flush(ctx, "wide") != nil
		cancel()
		if now := catalogSegments(c); !slices.Contains(now, first[len(first)-1]) {
			t.Fatalf("after %d flushes the log has %v, and the saved records name %v", versions, now, first)
		}
	}
	t.Logf("flush %d waited", versions)

	c.powerCut()
	c.rollBack("master1")
	for _, store := range threeStores {
		c.must("mending the disk", os.RemoveAll(draft(store)))
	}
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustServe()
	cells := 0
	for row, err := range connectClient(c).Table("wide").Scan(c.ctx, tern.All()) {
		c.must("scanning", err)
		cells += len(row.Cells)
	}
	testkit.Equal(t, "the cells", cells, versions*len(cuts))
}

// catalogSegments returns the keys of the records of the catalog's log.
func catalogSegments(c *cluster) (keys []string) {
	records, err := etcd.Dial([]string{c.addr("master1", "--etcd-listen")}, nil)
	c.must("dialling etcd", err)
	defer records.Close()
	entries, _, err := records.List(c.ctx, "/tern/segments/")
	c.must("listing the segments", err)
	for _, e := range entries {
		var segment registry.Segment
		if json.Unmarshal(e.Value, &segment) == nil && segment.Group == ids.CatalogGroup {
			keys = append(keys, e.Key)
		}
	}
	return keys
}
