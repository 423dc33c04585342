package store

import (
	"testing"

	"github.com/terntables/tern/internal/disk"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/testkit"
)

func TestFolderHasOneOwner(t *testing.T) {
	const node = "rack.1/a"
	memory := disk.NewMemory()
	id, err := claimFolder(memory.Mount(), "cluster", node)
	if err != nil {
		t.Fatal(err)
	}
	memory.Crash(nil)
	if again, err := claimFolder(memory.Mount(), "cluster", node); again != id {
		t.Fatalf("disk %q came back as %q: %v", id, again, err)
	}
	if wiped, _ := claimFolder(disk.NewMemory().Mount(), "cluster", node); wiped == id {
		t.Fatal("an empty folder passed for the old one")
	}
	for _, owner := range [][2]string{{"other", node}, {"cluster", "other"}} {
		if _, err := claimFolder(memory.Mount(), owner[0], owner[1]); !errs.Is(err, errs.Precondition) {
			t.Errorf("claimed by %v: %v", owner, err)
		}
	}
}

func TestUnmarkedDataIsRefused(t *testing.T) {
	folder := disk.NewMemory().Mount()
	if err := touch(folder, "1-2-3.sorted", nil); err != nil {
		t.Fatal(err)
	}
	if _, err := claimFolder(folder, "cluster", "node"); !errs.Is(err, errs.Precondition) {
		t.Fatalf("got %v", err)
	}
}

// B21: an earlier version pinned no page for the stamp that it wrote.
func TestFolderSaysWhetherItsStampWasPinned(t *testing.T) {
	folder := disk.NewMemory().Mount()
	_, err := claimFolder(folder, "cluster", "node")
	testkit.Check(t, err)
	testkit.Check(t, touch(folder, "seen.1.a.9.7.8.65537", nil))
	old, err := FollowerConfig(folder)
	if testkit.Check(t, err); !old.Unpinned || old.Seen.Mark != 65537 {
		t.Fatalf("an earlier version's folder has %+v", old)
	}
	testkit.Check(t, old.Remember("cluster", old.Seen))
	now, err := FollowerConfig(folder)
	if testkit.Check(t, err); now.Unpinned || now.Seen != old.Seen {
		t.Fatalf("this version's folder has %+v", now)
	}
}
