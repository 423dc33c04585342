package registry

import (
	"testing"

	"github.com/terntables/tern/internal/meta/kv/memkv"
)

// B3: the nodes were killed, and another has already left a disk that worked.
func TestOnlyANewFolderElsewhereWaitsAfterAKill(t *testing.T) {
	for name, c := range map[string]struct {
		last         Store
		isNew, waits bool
	}{
		"a new folder elsewhere":         {Store{Place: "there"}, true, true},
		"a new folder in the same place": {Store{Place: "here"}, true, false},
		"its own folder has moved":       {Store{Place: "there"}, false, false},
		"its disk was failing":           {Store{Place: "there", Condition: Condition{Failure: "EIO"}}, true, false},
		"it was of an earlier version":   {Store{}, true, false},
	} {
		r, self := New(memkv.New()), Store{Disk: "new", Place: "here"}
		if other, err := r.AdmitDisk(t.Context(), Store{Name: "first", Run: 1, Disk: "old", Place: "there"}, self, true); other != "" || err != nil {
			t.Fatalf("the first node waits for %q: %v", other, err)
		}
		c.last.Name, c.last.Run = "second", 2
		if other, err := r.AdmitDisk(t.Context(), c.last, self, c.isNew); (other != "") != c.waits || err != nil {
			t.Errorf("%s: the node waits for %q: %v", name, other, err)
		}
	}
}
