package atomicfile

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// A name survives a power cut only if its folder was synced while it had that name.
func TestBugAWrittenFileCanGoBackAfterAPowerCut(t *testing.T) {
	durable := map[string]bool{}
	defer func(was func(*os.File) error) { sync = was }(sync)
	sync = func(f *os.File) error {
		entries, _ := os.ReadDir(f.Name()) // A file has none.
		for _, e := range entries {
			durable[filepath.Join(f.Name(), e.Name())] = true
		}
		return f.Sync()
	}
	root := t.TempDir()
	folder := filepath.Join(root, "a", "b")
	testkit.Check(t, MkdirAll(folder, 0o700))
	testkit.Check(t, Write(filepath.Join(folder, "LABEL"), []byte("new"), 0o600))
	if want := map[string]bool{filepath.Dir(folder): true, folder: true, filepath.Join(folder, "LABEL"): true}; !maps.Equal(durable, want) {
		t.Errorf("a power cut would leave %v, and should leave %v", durable, want)
	}
}
