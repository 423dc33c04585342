package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages asks the kernel to back the next so many bytes of heap with huge
// pages, which many systems give only on request. Cells are read from all over
// the buffers and the cache, and with small pages most of those reads miss the TLB too.
//
// Go has no setting for it. But the advice belongs to the addresses, and the heap uses
// its lowest free ones first. The slices are never touched, so they take no memory.
// They are many, because Go clears the whole of one that begins on a page that has been used.
func preferHugePages(bytes int64) {
	const pieceBytes = 64 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}

// setTimeSlice asks the kernel to give each thread of this process a core for so long at a time.
// Threads that start later inherit that. Linux before 6.12 ignores it.
//
// The threads get no more of the cores for it. But one that wakes may take a core from one with a longer
// slice, and otherwise waits for less. The default is about 3 ms, and a cold scan wakes six threads in turn.
func setTimeSlice(slice time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task") // Without it, the process is only slower.
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		if err != nil {
			continue
		}
		attr, err := unix.SchedGetAttr(id, 0)
		if err != nil || attr.Policy != unix.SCHED_NORMAL {
			continue
		}
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(id, attr, 0)
	}
}

// lullMonitor keeps one of Go's processors looking busy, for as long as the process lives.
//
// When all are idle the runtime's monitor thread goes to sleep. The next system call
// wakes it, and it then polls every 20 µs until they are idle again. A storage node does
// little but sync and go idle, and spent a sixth of its time on that. A monitor that never
// sleeps slows down to a look every 10 ms.
//
// It is then slow to take a processor from a thread that waits for the disk. So there
// must be more processors than such threads, however few the cores.
func lullMonitor() {
	const leastProcessors = 16
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)+1, leastProcessors))
	go func() {
		for {
			nap()
		}
	}()
}

// nap sleeps without telling the scheduler, whose signals cut it short. It must
// stay a function, since its entry is where the goroutine yields.
//
//go:noinline
func nap() {
	length := unix.NsecToTimespec(int64(50 * time.Millisecond))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
}
