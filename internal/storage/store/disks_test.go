package store

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
)

// B213, B461. Cluster version 5 recorded no location, and the rollout that upgrades it may have a wrong --dir.
func TestBugAnyFolderReplacesOneWhosePlaceIsUnknown(t *testing.T) {
	s := &store{Config: Config{Location: "/here"}}
	for was, want := range map[string]bool{"/here": true, "": false, "/there": false} {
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

// B466. The right disk is whole, but detached or out of a container's sight, and an empty one is mounted in its place.
func TestBugAWrongDiskReplacesOneThatIsOutOfSight(t *testing.T) {
	s := &store{Config: Config{Location: "/here", FileSystem: "wrong", Attached: func(fileSystem string) bool { return fileSystem == "wrong" }}}
	if s.checkReplaces(registry.Store{Disk: "old", Location: "/here", FileSystem: "right"}) == nil {
		testkit.KnownBug(t, 466)("the wrong disk is taken for a replacement")
	}
}
