package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
)

// emptyFoldersRestart restarts every storage node on another disk, and returns the disks that they had.
func emptyFoldersRestart(st *stage, disks ...*disk.Memory) (had []*disk.Memory) {
	var restart []func()
	for i, n := range st.stores {
		restart, had = append(restart, n.kill()), append(had, n.Disk())
		n.SwapDisk(disks[i])
	}
	time.Sleep(time.Second)
	all(restart...)()
	return had
}

// guarantees.md has this among the faults that are survived: any number of storage nodes start on empty folders
// by mistake, and later on their own disks again. Here the masters and the servers keep running meanwhile.
func TestBugStorageNodesOnEmptyFoldersCostWhatWasWrittenBefore(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"no client does anything for 90 s": func(*stage) { time.Sleep(90 * time.Second) },
		"one write is tried within 10 s": func(st *stage) {
			_ = put(st.within(5*time.Second), st.admin, "b", "meanwhile") // It may be refused, or lost.
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("z", "flushed before")
				st.must(st.admin.Flush(st.within(serviceLimit), notes))
				st.put("a", "logged before")
				own := emptyFoldersRestart(st, disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
				meanwhile(st)
				emptyFoldersRestart(st, own...)
				time.Sleep(10 * time.Second)
				st.blackout(nil)()
				st.expect("z", "flushed before")
				st.expect("a", "logged before")
			})
		})
	}
}
