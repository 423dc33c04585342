package embedded

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/terntables/tern/internal/meta/etcd/offline"
)

// A name survives a power cut only if its folder was synced while it had that name. etcd sees only to those of its log.
func TestBugTheNamesOfAMembersDataAreNotSynced(t *testing.T) {
	var durable sync.Map
	was := offline.SyncPath
	t.Cleanup(func() { offline.SyncPath = was })
	offline.SyncPath = func(path string) error {
		entries, _ := os.ReadDir(path) // A file has none.
		for _, e := range entries {
			durable.Store(filepath.Join(path, e.Name()), true)
		}
		return was(path)
	}
	for _, c := range newTrio(t).configs {
		for _, path := range []string{c.Dir, c.dataDir(), filepath.Join(c.dataDir(), "snap", "db")} {
			if _, found := durable.Load(path); !found {
				t.Errorf("a power cut could lose the name %s", path)
			}
		}
	}
}
