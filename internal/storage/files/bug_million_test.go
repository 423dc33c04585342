package files_test

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// B108. The replication manager repairs, collects and checks only what it can list.
func TestBugAVolumeOfAMillionFilesCannotBeListed(t *testing.T) {
	testkit.Slow(t)
	const count = 1<<20 + 1
	f := start(t, 3)
	n := f.Nodes[0]
	n.Kill()
	folder := n.Disk.Mount()
	for seq := range uint64(count) {
		_, err := folder.Edit(storefmt.Sorted(ids.File{Volume: 1, Writer: f.writer, Seq: seq + 1}).String())
		testkit.Check(t, err)
	}
	n.Start()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for {
		listed, _, err := f.replicationMgr.List(ctx, replication.Everything())
		if len(listed) == count {
			return
		}
		if err != nil {
			t.Fatalf("%d of %d files are listed: %v", len(listed), count, err)
		}
		time.Sleep(time.Second)
	}
}
