package cli

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/testkit"
)

// B153. No event tells of a sync, but nothing else opens a folder here. The tests of atomicfile check the syncs themselves.
func TestACopyOpensTheFolderThatHoldsItsNewName(t *testing.T) {
	parent := t.TempDir()
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	testkit.Check(t, err)
	defer func() { _ = unix.Close(events) }()
	_, err = unix.InotifyAddWatch(events, parent, unix.IN_OPEN)
	testkit.Check(t, err)
	testkit.Check(t, folderPlace(filepath.Join(parent, "copy")).Put(t.Context(), "pieces/first", []byte("a piece")))

	read := make([]byte, 4096)
	n, err := unix.Read(events, read)
	testkit.Check(t, err)
	for rest := read[:n]; len(rest) > 0; {
		nameBytes := binary.NativeEndian.Uint32(rest[unix.SizeofInotifyEvent-4:])
		if nameBytes == 0 { // It is of the folder itself.
			return
		}
		rest = rest[unix.SizeofInotifyEvent+nameBytes:]
	}
	t.Error("the folder above the copy was never opened, and so not synced")
}
