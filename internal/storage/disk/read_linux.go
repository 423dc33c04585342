package disk

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// ReadAt sees to it that the process still hears the network while this thread waits for the device.
//
// The thread that takes a request from Go's network poller stops polling, and wakes no other
// thread to take over. If it then blocked on the device, all other reads, pings and log appends
// would wait too. Gosched wakes another thread. Bytes in the page cache do not need one, so the
// first attempt takes only those, and starts the device on the rest.
func (f file) ReadAt(p []byte, off int64) (int, error) {
	if f.readCached(p, off) {
		return len(p), nil
	}
	runtime.Gosched()
	return f.File.ReadAt(p, off)
}

// readCached reports whether it filled p without waiting. It leaves every error to an ordinary read.
func (f file) readCached(p []byte, off int64) (filled bool) {
	raw, err := f.SyscallConn()
	if err != nil || off < 0 { // To preadv2, -1 means the file's own position.
		return false
	}
	_ = raw.Control(func(fd uintptr) {
		n, err := unix.Preadv2(int(fd), [][]byte{p}, off, unix.RWF_NOWAIT)
		filled = err == nil && n == len(p)
	})
	return filled
}

// disableReadAhead has the kernel read only what is asked for. Callers that go through a whole
// file ask for large pieces themselves. The kernel would add up to several megabytes, which
// escape the pace of a scrub or a repair, and stand in front of the reads that clients wait for.
func disableReadAhead(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) }
