//go:build unix

package rpc

import (
	"net"
	"syscall"
)

// hungUp reports, without waiting, whether the peer of an idle connection has
// closed it. Such a peer has nothing to say, so anything to read is bad news.
func hungUp(c net.Conn) bool {
	if own, ok := socketOf(c).(interface{ silent() bool }); ok {
		return !own.silent()
	}
	socket, ok := socketOf(c).(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	var readErr error
	err = raw.Read(func(fd uintptr) bool {
		var b [1]byte
		_, readErr = syscall.Read(int(fd), b[:])
		return true
	})
	return err != nil || readErr != syscall.EAGAIN
}
