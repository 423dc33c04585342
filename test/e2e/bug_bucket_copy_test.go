package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// A cluster is stopped, and its folder is copied to try something out. The copy is only compacted.
// It may refuse to start, or refuse the compaction. But the original must keep every row.
func TestBugACopyOfAClusterDeletesTheOriginalsFilesFromTheBucket(t *testing.T) {
	testkit.Slow(t)
	store := s3test.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
	defer cancel()
	up := func(dir string) (*rig, error) {
		cluster, err := local.Start(ctx, local.Options{
			Binary: binary(t), Dir: dir, Servers: 1, Bucket: store.URL + "/a/prefix", MasterArgs: []string{"--collect-every=500ms"},
		})
		if err != nil {
			return nil, err
		}
		t.Cleanup(cluster.Stop)
		r := &rig{TB: t, ctx: ctx, Cluster: cluster}
		r.client, err = r.Connect(ctx)
		must(t, err)
		t.Cleanup(r.client.Close)
		return r, nil
	}
	original, trial := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "trial")
	first, err := up(original)
	must(t, err)
	first.createTable()
	first.store(2)
	first.Stop()
	needed := store.Files(".sorted")
	must(t, os.CopyFS(trial, os.DirFS(original)))

	if copied, err := up(trial); err != nil {
		t.Log("the copy does not start:", err)
	} else {
		t.Log("compacting the copy:", copied.client.Compact(ctx, rigTable))
		time.Sleep(5 * time.Second) // Several rounds of collection.
		copied.Stop()
	}
	for path := range needed {
		if _, err := os.Stat(path); err != nil {
			t.Errorf("the original's only copy of %s has been deleted", filepath.Base(path))
		}
	}

	again, err := up(original)
	if err != nil {
		t.Errorf("the original does not start: %.400v", err)
		for mark := range store.Files("mark") { // As that message says.
			must(t, os.Remove(mark))
		}
		again, err = up(original)
		must(t, err)
	}
	again.rows = first.rows
	reading, stop := context.WithTimeout(ctx, 10*time.Second)
	defer stop()
	if err := again.readAll(reading); err != nil {
		t.Errorf("the original cannot read its %d acknowledged rows: %.400v", first.rows, err)
	}
}
