package store

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/storage/disk"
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
	old, err := FollowerConfig(folder, noBirth)
	if testkit.Check(t, err); !old.Unpinned || old.Seen.Mark != 65537 {
		t.Fatalf("an earlier version's folder has %+v", old)
	}
	testkit.Check(t, old.Remember("cluster", old.Seen))
	now, err := FollowerConfig(folder, noBirth)
	if testkit.Check(t, err); now.Unpinned || now.Seen != old.Seen {
		t.Fatalf("this version's folder has %+v", now)
	}
}

func noBirth(string) string { return "" }

func TestAFolderIsACopyUntilItsNodeHasFollowedTheMasters(t *testing.T) {
	folder, err := disk.Open(t.TempDir())
	testkit.Check(t, err)
	defer func() { _ = folder.Close() }()
	testkit.Check(t, touch(folder, identityPrefix+folderFormat+".CLUSTER.store", nil))
	testkit.Check(t, touch(folder, "seen.1.a.9.7.8.65537.pinned", nil))
	seen := timeline.Position{Generation: 1, Timeline: 10, Revision: 9, Tick: 7, Stamp: 8, Mark: 65537}
	for i, start := range []struct {
		born                       string
		copied, follows, catchesUp bool
	}{
		{"1-1", false, true, false}, // An earlier version wrote the name.
		{"1-1", false, true, true},
		{"1-1", false, true, false},
		{"", false, false, false},
		{"2-2", true, false, false},
		{"2-2", true, true, false},
		{"2-2", true, true, true},
		{"2-2", false, false, false},
		{"2-2+volume1", false, true, false}, // The device has begun to tell its serial number.
		{"2-2", false, false, false},
		{"2-2+volume2", true, false, false},
	} {
		c, err := FollowerConfig(folder, func(string) string { return start.born })
		if testkit.Check(t, err); c.Copied != start.copied || c.Unmarked != (i < 2) || c.Seen != seen || c.Unpinned {
			t.Errorf("start %d: copied is %t, unpinned is %t, and it has seen %v", i, c.Copied, c.Unpinned, c.Seen)
		}
		if start.catchesUp {
			c.CaughtUp()
		}
		if start.follows {
			seen.Revision++
			testkit.Check(t, c.Remember("", seen))
		}
	}
}

// B159. Only the file that both copies have shows which was written last.
func TestOfTwoCountsTheHigherHoldsOnlyIfItsCopyCameLast(t *testing.T) {
	for last, remaining := range map[count]int{0: 2, 7: 2, 12: 1} {
		s := &store{Config: Config{FS: disk.NewMemory().Mount()}}
		for _, c := range []count{7, 12} {
			testkit.Check(t, touch(s.FS, c.name(), nil))
		}
		if last != 0 { // Earlier versions wrote none.
			last.writeLast(s.FS)
		}
		settled := s.settleCounts([]count{7, 12})
		entries, err := s.FS.List()
		if testkit.Check(t, err); len(settled) != remaining || settled[remaining-1] != 12 || !slices.Equal(readCounts(entries), settled) {
			t.Errorf("with %d written last, the counts are %v, and on the disk %v", last, settled, readCounts(entries))
		}
	}
}
