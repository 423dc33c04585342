package embedded

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/rpc/certs"
)

// keptPair returns the name of a file that has the folder's last good certificate and key, until the result is called. etcd takes only
// a name, and reads it whenever it connects to a peer. The file is in memory, so the key reaches no other disk. Failing that, the name is "".
func keptPair(folder *certs.Folder) (name string, release func()) {
	const renewEvery = time.Second
	pair := folder.Kept()
	file, err := memoryFile(pair)
	if err != nil {
		return "", func() {}
	}
	name = fmt.Sprint("/proc/self/fd/", file.Fd())
	if _, err := os.ReadFile(name); err != nil {
		_ = file.Close()
		return "", func() {}
	}
	released := make(chan struct{})
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-time.After(renewEvery):
			case <-released:
				return
			}
			if latest := folder.Kept(); !bytes.Equal(latest, pair) && replaceFile(file, latest) == nil {
				pair = latest
			}
		}
	})
	return name, sync.OnceFunc(func() {
		close(released)
		renewing.Wait()
		_ = file.Close()
	})
}

func memoryFile(data []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(certs.NodeFile, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), certs.NodeFile)
	if _, err := file.Write(data); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// replaceFile has a descriptor name other data, all at once.
func replaceFile(file *os.File, data []byte) error {
	next, err := memoryFile(data)
	if err != nil {
		return err
	}
	defer func() { _ = next.Close() }()
	return unix.Dup3(int(next.Fd()), int(file.Fd()), unix.O_CLOEXEC)
}
