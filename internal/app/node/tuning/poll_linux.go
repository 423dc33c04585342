package tuning

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go looks for messages that have come only when a processor has nothing to run, or else every 10 ms. So on busy cores each
// message waits for that long. A goroutine that waits for a message of its own makes it look at once.

// bells has event descriptors that nobody is waiting for.
type bells chan syscall.RawConn

func newBells(n int) bells {
	b := make(bells, n)
	for range n {
		if fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err == nil {
			raw, _ := os.NewFile(uintptr(fd), "bell").SyscallConn() // It fails only for a nil file.
			b <- raw
		}
	}
	return b
}

// Poll implements workclass.Machine.
func (b bells) Poll() {
	select {
	case bell := <-b:
		rung, one := false, uint64(1)
		// Each write is an event, and the count would take millennia to overflow. So nothing is read.
		_ = bell.Read(func(fd uintptr) (done bool) {
			if rung {
				return true
			}
			rung = true
			_, _, failure := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
			return failure != 0
		})
		b <- bell
	default:
		runtime.Gosched()
	}
}
