package e2e

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// killSlowly kills a process, which keeps its files for a while, like one that waits for its disk. A tracer holds it at its exit.
func killSlowly(t *testing.T, pid int, lingers time.Duration) {
	traced := make(chan syscall.Errno)
	go func() {
		runtime.LockOSThread() // The tracer is this thread.
		_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(pid), 0, unix.PTRACE_O_TRACEEXIT, 0, 0)
		traced <- errno
		time.Sleep(lingers)
		_ = unix.PtraceDetach(pid) // Failing that, the end of the thread lets go.
	}()
	if errno := <-traced; errno != 0 {
		t.Skipf("this machine lets no process be traced: %v", errno)
	}
	must(t, syscall.Kill(pid, syscall.SIGKILL))
}

// B549. tern up needs the master's port, and the new storage node needs the old one's folder.
func TestBugARestartGivesUpOnAKilledNodeThatIsSlowToEnd(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"master-1", "store-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, t.TempDir(), "--masters", "3", "--servers", "1")
			l := newLedger(c)
			killSlowly(t, c.node(name).PID, 8*time.Second)
			c.up.Kill()
			l.extend(up(t, c.dir))
		})
	}
}
