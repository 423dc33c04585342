package node

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deathSignal is what this process is sent when its parent dies, as `tern up` arranges. Only the first thread has it, and that runs this.
var deathSignal = func() (signal int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// execAgain returns only if it fails.
func execAgain(program string) error {
	runtime.LockOSThread() // The new program has only what this thread has.
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0)
	return unix.Exec(program, os.Args, os.Environ())
}
