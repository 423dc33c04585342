package store

import (
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
)

// B213. A cluster may be upgraded by replacing its machines, which have recorded no location.
func TestANewFolderReplacesOneThatIsNotKnownToHaveBeenElsewhere(t *testing.T) {
	s := &store{Config: Config{Location: "/here"}}
	for was, want := range map[string]bool{"/here": true, "": true, "/there": false} {
		if err := s.checkReplaces(registry.Store{Disk: "old", Location: was}); (err == nil) != want {
			t.Errorf("after a folder in %q: %v", was, err)
		}
	}
}

// B394. Two disks have changed their names at a boot.
func TestBugAWrongDiskReplacesOneThatIsStillAttached(t *testing.T) {
	s := &store{Config: Config{FileSystem: "this", Attached: func(fileSystem string) bool { return fileSystem != "gone" }}}
	for was, want := range map[string]bool{"gone": true, "this": true, "": true, "beside it": false} {
		for _, before := range []registry.Store{{Disk: "old", FileSystem: was}, {Disk: "new", FileSystem: "this", Left: "old", LeftFileSystem: was}} {
			if err := s.checkReplaces(before); (err == nil) != want {
				t.Errorf("after %+v: %v", before, err)
			}
		}
	}
}
