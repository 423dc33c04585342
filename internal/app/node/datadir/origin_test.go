package datadir

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/timeline"
)

// B33, B44.
func TestAFolderIsItsOwnersOwnUntilItIsCopiedOrOnAnotherDevice(t *testing.T) {
	path := filepath.Join(t.TempDir(), "first")
	f := claim(t, path, "master a")
	if birth(path) == "" {
		t.Skip("this file system keeps no times of birth")
	}
	if f.serial = "volume-1"; f.IsOwn() {
		t.Error("a folder of no cluster is its owner's own")
	}
	testkit.Check(t, f.Remember("cluster", timeline.Position{Timeline: 1, Revision: 1}))
	f.Release()
	own := func(path, serial string) bool {
		f := claim(t, path, "master a")
		defer f.Release()
		f.serial = serial
		return f.IsOwn()
	}
	moved, copied := path+".moved", path+".copied"
	testkit.Check(t, os.Rename(path, moved))
	time.Sleep(20 * time.Millisecond) // Files have a coarse clock.
	testkit.Check(t, os.CopyFS(copied, os.DirFS(moved)))
	if !own(moved, "volume-1") || !own(moved, "") {
		t.Error("the folder is a copy after a rename, or when its device tells no serial number")
	}
	if own(moved, "volume-2") || own(copied, "volume-1") {
		t.Error("a snapshot on another volume, or a copy of the files, passes for the folder")
	}
}

// B1133.
func TestBugAnUpgradeChangesNeitherAnOwnFolderNorACopy(t *testing.T) {
	for _, own := range []bool{true, false} {
		f := claim(t, t.TempDir(), "master a")
		if birth(f.Path) == "" {
			t.Skip("this file system keeps no times of birth")
		}
		f.serial = "volume-1"
		testkit.Check(t, f.Remember("cluster", timeline.Position{Timeline: 1, Revision: 1}))
		if f.label.Earlier = true; !own {
			f.serial = "volume-2"
		}
		testkit.Check(t, f.Upgrade())
		f.Release()
		again := claim(t, f.Path, "master a")
		again.serial = f.serial
		testkit.Equal(t, "whether the folder is its owner's own", again.IsOwn(), own)
		again.Release()
	}
}

func TestTheSerialsOfADeviceAreThoseOfItsDisks(t *testing.T) {
	sys := t.TempDir()
	for name, text := range map[string]string{
		"nvme0n1/wwid": "eui.1\n", "nvme0n1/device/serial": "controller\n", "nvme0n1/nvme0n1p2/partition": "2\n",
		"sda/device/wwid": "naa.2\n", "vda/serial": "virtio-3", "vdb/serial": "", "dm-0/dm/uuid": "LVM-4\n", "dm-0/slaves/.keep": "",
	} {
		testkit.Check(t, os.MkdirAll(filepath.Dir(filepath.Join(sys, name)), 0o755))
		testkit.Check(t, os.WriteFile(filepath.Join(sys, name), []byte(text), 0o644))
	}
	testkit.Check(t, os.Symlink("../../nvme0n1/nvme0n1p2", filepath.Join(sys, "dm-0/slaves/nvme0n1p2")))
	testkit.Check(t, os.Symlink("../../sda", filepath.Join(sys, "dm-0/slaves/sda")))
	for device, want := range map[string][]string{
		"nvme0n1/nvme0n1p2": {"eui.1"}, "vda": {"virtio-3"}, "vdb": nil, "none": nil, "dm-0": {"eui.1", "naa.2"},
	} {
		if got := serials(filepath.Join(sys, device)); !slices.Equal(got, want) {
			t.Errorf("%s has %q, not %q", device, got, want)
		}
	}
}
