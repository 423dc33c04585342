package datadir

import (
	"testing"

	"github.com/prometheus/procfs"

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
