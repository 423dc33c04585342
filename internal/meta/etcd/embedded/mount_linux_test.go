package embedded

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/meta/etcd/offline"
)

func TestBugDataIsPutAsideFromAFolderThatCannotMove(t *testing.T) {
	for name, attach := range map[string]func(t *testing.T, disk, dir string){
		"link": func(t *testing.T, disk, dir string) { must(t, os.Symlink(disk, dir)) },
		"mount point": func(t *testing.T, disk, dir string) {
			runtime.LockOSThread() // The thread ends with the test, and its mounts with it.
			if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
				t.Skip("needs root: ", err)
			}
			must(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
			must(t, os.Mkdir(dir, 0o700))
			must(t, unix.Mount(disk, dir, "", unix.MS_BIND, ""))
			t.Cleanup(func() { must(t, unix.Unmount(dir, 0)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := loneConfig(t)
			m, err := StartMember(t.Context(), config)
			must(t, err)
			m.Close()
			disk := config.Dir
			config.Dir = t.TempDir() + "/etcd"
			attach(t, disk, config.Dir)
			for range 2 { // The second is a rejoin that begins again.
				must(t, config.putAside())
				must(t, offline.Inspect(config.asideDir()))
				if left, err := os.ReadDir(config.Dir); len(left) > 0 || err != nil {
					t.Fatalf("the folder has %v: %v", left, err)
				}
			}
		})
	}
}
