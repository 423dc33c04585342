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
