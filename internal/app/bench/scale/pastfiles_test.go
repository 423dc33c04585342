package scale

import (
	"io"
	"testing"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

func TestThePastPassesAScrubAndItsCopiesTakeNoRoom(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	stored := disk.NewMemory().Mount()
	f, err := stored.Edit(pastName)
	check(err)
	_, err = f.WriteAt([]byte(`{"Files": 4, "Volumes": [1, 2], "Here": [1]}`), 0)
	check(err)
	folder, err := WithPast(stored)
	check(err)
	if listed, _ := folder.List(); len(listed) != 3 {
		t.Errorf("the folder has %v", listed)
	}
	copied := storefmt.Sorted(folder.(*pastFolder).file(1))
	_, err = folder.Edit(copied.String() + ".partial")
	check(err)
	check(folder.Rename(copied.String()+".partial", copied.String()))
	f, err = folder.Open(copied.String())
	check(err)
	check(storefmt.CopySorted(io.Discard, f, copied.File))
	if listed, _ := stored.List(); len(listed) != 1 {
		t.Errorf("the disk has %v", listed)
	}
}
