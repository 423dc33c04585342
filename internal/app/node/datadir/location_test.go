package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/testkit"
)

// B213.
func TestAFolderIsElsewhereWhileItsDiskIsNotMounted(t *testing.T) {
	mounts := []*procfs.MountInfo{{MountPoint: "/", FSType: "ext4"}, {MountPoint: "/my", FSType: "xfs"}}
	testkit.Equal(t, "without the disk", locate("/my disk/data", mounts), "/my disk/data (ext4 at /)")
	mounts = append(mounts, &procfs.MountInfo{MountPoint: `/my\040disk`, FSType: "ext4"})
	testkit.Equal(t, "with it", locate("/my disk/data", mounts), "/my disk/data (ext4 at /my disk)")
	mounts = append(mounts, &procfs.MountInfo{MountPoint: `/my\040disk`, FSType: "tmpfs"})
	testkit.Equal(t, "with memory over it", locate("/my disk/data", mounts), "/my disk/data (tmpfs at /my disk)")
}

// B394. A container's scratch volume is a folder of its host's disk.
func TestAScratchVolumeIsNotWhereAWholeDiskWas(t *testing.T) {
	at := func(root string) string {
		return locate("/data/store", []*procfs.MountInfo{{MountPoint: "/data", FSType: "ext4", Root: root}})
	}
	if at("/") == at("/pods/a/scratch") {
		t.Errorf("both are %s", at("/"))
	}
	testkit.Equal(t, "the next scratch volume", at("/pods/b/scratch"), at("/pods/a/scratch"))
}

func TestAFileSystemIsNamedByTheLinkToItsDevice(t *testing.T) {
	links := t.TempDir()
	testkit.Check(t, os.Symlink("/dev/zero", filepath.Join(links, "another")))
	testkit.Check(t, os.Symlink(os.DevNull, filepath.Join(links, "wanted")))
	var null unix.Stat_t
	testkit.Check(t, unix.Stat(os.DevNull, &null))
	testkit.Equal(t, "the name", linkTo(links, &unix.Stat_t{Dev: null.Rdev}), "wanted")
	testkit.Equal(t, "that of an unknown one", linkTo(links, new(unix.Stat_t)), "")
}
