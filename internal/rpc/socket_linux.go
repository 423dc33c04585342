//go:build !race

package rpc

import (
	"errors"
	"io"
	"net"
	"sync"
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
	raw    syscall.RawConn
	scrap  [1]byte // For silent.
	hushed bool    // Only the goroutine that reads uses it.
}

func quick(c net.Conn, err error) (net.Conn, error) {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &socket{TCPConn: tcp, raw: raw}, nil
		}
	}
	return c, err
}

// systemCall is the arguments and results of one. They are pooled, since a closure would cost each call several allocations.
type systemCall struct {
	number uintptr
	vector []syscall.Iovec
	waits  bool // For the socket to be ready.

	bytes int
	errno syscall.Errno
	on    func(fd uintptr) bool // Its method run.
}

var systemCalls = sync.Pool{New: func() any {
	c := new(systemCall)
	c.on = c.run
	return c
}}

func (c *systemCall) run(fd uintptr) (done bool) {
	for c.errno = syscall.EINTR; c.errno == syscall.EINTR; {
		var n uintptr
		if n, _, c.errno = syscall.RawSyscall(c.number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.vector))), uintptr(len(c.vector))); c.errno == 0 {
			c.bytes = int(n)
		}
	}
	return !c.waits || c.errno != syscall.EAGAIN
}

// transfer makes a readv or a writev.
func (s *socket) transfer(number uintptr, waits bool, parts ...[]byte) (bytes int, err error) {
	c := systemCalls.Get().(*systemCall)
	c.number, c.waits, c.vector, c.bytes = number, waits, c.vector[:0], 0
	for i, p := range parts {
		c.vector = append(c.vector, syscall.Iovec{Base: unsafe.SliceData(p)})
		c.vector[i].SetLen(len(p))
	}
	if number == syscall.SYS_READV {
		err = s.raw.Read(c.on)
	} else {
		err = s.raw.Write(c.on)
	}
	if bytes = c.bytes; err == nil && c.errno != 0 {
		err = c.errno
	}
	clear(c.vector)
	systemCalls.Put(c)
	return bytes, err
}

// Hush is for a reader that will not read for a while. The kernel otherwise wakes a thread for each packet, which finds nobody
// waiting. It goes on doing so only for hushedBytes, until a Read has to wait.
func (s *socket) Hush() {
	const hushedBytes = 32 << 10
	if !s.hushed {
		s.hushed = true
		s.setLowWater(hushedBytes)
	}
}

func (s *socket) setLowWater(bytes int) {
	_ = s.raw.Control(func(fd uintptr) { // It fails only on a socket that is closed.
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes)
	})
}

func (s *socket) Read(p []byte) (int, error) {
	if s.hushed {
		if n, _ := s.transfer(syscall.SYS_READV, false, p[:min(len(p), briefBytes)]); n > 0 {
			return n, nil
		}
		s.hushed = false
		s.setLowWater(1)
	}
	if len(p) == 0 || len(p) > briefBytes {
		return s.TCPConn.Read(p)
	}
	n, err := s.transfer(syscall.SYS_READV, true, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// silent reports, without waiting, whether the connection is open and has nothing to read. It may take a byte.
func (s *socket) silent() bool {
	_, err := s.transfer(syscall.SYS_READV, false, s.scrap[:])
	return errors.Is(err, syscall.EAGAIN)
}

func (s *socket) Write(p []byte) (sent int, _ error) {
	if len(p) <= briefBytes {
		if sent = s.TryWrite(p); sent == len(p) {
			return sent, nil
		}
	}
	n, err := s.TCPConn.Write(p[sent:])
	return sent + n, err
}

// TryWrite writes what the kernel takes at once, and returns how much that is.
func (s *socket) TryWrite(p []byte) int {
	sent, _ := s.transfer(syscall.SYS_WRITEV, false, p[:min(len(p), briefBytes)]) // The next Write says what is wrong.
	return sent
}

// WriteParts makes one brief attempt, and leaves whatever remains to the usual way.
func (s *socket) WriteParts(parts [][]byte) error {
	const maxParts = 128
	var sent int
	if size := sizeOf(parts); size <= briefBytes && len(parts) <= maxParts {
		if sent, _ = s.transfer(syscall.SYS_WRITEV, false, parts...); sent == size {
			return nil
		}
	}
	rest := net.Buffers(parts)
	for ; len(rest) > 0 && sent >= len(rest[0]); rest = rest[1:] {
		sent -= len(rest[0])
	}
	if len(rest) > 0 {
		rest[0] = rest[0][sent:]
	}
	_, err := rest.WriteTo(s.TCPConn)
	return err
}
