//go:build !race

package rpc

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// briefBytes is the most that a system call copies behind the scheduler's back.
const briefBytes = 128 << 10

// socket makes short reads and writes without telling Go's scheduler.
//
// They never block, but the scheduler cannot know that. So each would wake its
// monitor thread, which then polls every 20 µs to see whether the call is stuck, and
// at times gives the caller's turn to a thread that has to be woken too. Long ones go
// the usual way: they come with long work, which the monitor should be watching.
//
// The race detector learns from the usual calls what happened before what, so its
// builds do without this.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
}

func quick(c net.Conn, err error) (net.Conn, error) {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &socket{tcp, raw}, nil
		}
	}
	return c, err
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) == 0 || len(p) > briefBytes {
		return s.TCPConn.Read(p)
	}
	n, errno := 0, syscall.EINTR
	err := s.raw.Read(func(fd uintptr) bool {
		n, errno = call(syscall.SYS_READ, fd, unsafe.Pointer(&p[0]), len(p))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	if err := s.WriteParts([][]byte{p}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// TryWrite writes what the kernel takes at once, and returns how much that is.
func (s *socket) TryWrite(p []byte) (sent int) {
	_ = s.raw.Write(func(fd uintptr) bool { // The next Write says what is wrong.
		sent, _ = call(syscall.SYS_WRITE, fd, unsafe.Pointer(unsafe.SliceData(p)), min(len(p), briefBytes))
		return true
	})
	return sent
}

// WriteParts makes one brief attempt, and leaves whatever remains to the usual way.
func (s *socket) WriteParts(parts [][]byte) error {
	const maxParts = 128
	var sent int
	if size := sizeOf(parts); size <= briefBytes && len(parts) <= maxParts {
		vector := make([]syscall.Iovec, len(parts))
		for i, p := range parts {
			vector[i].Base = unsafe.SliceData(p)
			vector[i].SetLen(len(p))
		}
		_ = s.raw.Write(func(fd uintptr) bool {
			sent, _ = call(syscall.SYS_WRITEV, fd, unsafe.Pointer(unsafe.SliceData(vector)), len(vector))
			return true
		})
		if sent == size {
			return nil
		}
	}
	for ; len(parts) > 0 && sent >= len(parts[0]); parts = parts[1:] {
		sent -= len(parts[0])
	}
	if len(parts) > 0 {
		parts[0] = parts[0][sent:]
	}
	_, err := (*net.Buffers)(&parts).WriteTo(s.TCPConn)
	return err
}

func call(number, fd uintptr, p unsafe.Pointer, length int) (int, syscall.Errno) {
	for {
		switch n, _, errno := syscall.RawSyscall(number, fd, uintptr(p), uintptr(length)); errno {
		case 0:
			return int(n), 0
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
