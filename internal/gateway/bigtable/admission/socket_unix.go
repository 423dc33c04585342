//go:build unix

package admission

import (
	"net"
	"syscall"
)

// hasBytes reports whether a socket has any to be read. It does not wait, and leaves them there.
func hasBytes(c net.Conn) (found bool) {
	if socket, ok := c.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // It fails only on a socket that is closed.
				n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
				found = n > 0
			})
		}
	}
	return found
}
