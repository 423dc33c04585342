package freespace

import (
	"testing"

	"golang.org/x/sys/unix"
)

// B162
func TestFreeBlocksAreNotCountedInTheSizeOfATransfer(t *testing.T) {
	for _, stat := range []unix.Statfs_t{{Bavail: 51_200, Frsize: 4096, Bsize: 1 << 20}, {Bavail: 51_200, Bsize: 4096}} {
		if free := Of(&stat); free != 200<<20 {
			t.Errorf("%+v has %d bytes free", stat, free)
		}
	}
}
