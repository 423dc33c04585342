package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/notify"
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
	var heap addresses
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE)
		if from := uintptr(unsafe.Pointer(unsafe.SliceData(pieces[i]))); i == 0 {
			heap = addresses{from, from + pieceBytes}
		} else if from-heap.to < pieceBytes { // It follows the last, but for some small objects.
			heap.to = from + pieceBytes
		}
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	go prefault(heap, heapBytes())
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

// lullMonitor returns what a storage node calls for each message. While those are frequent, it keeps one of Go's processors looking busy.
//
// When all are idle the runtime's monitor thread goes to sleep. The next system call
// wakes it, and it then polls every 20 µs until they are idle again. A storage node does
// little but sync and go idle, and spent a sixth of its time on that. A monitor that never
// sleeps slows down to a look every 10 ms. Those looks would be most of what an idle node costs.
//
// It is then slow to take a processor from a thread that waits for the disk. So there
// must be more processors than such threads, however few the cores.
func lullMonitor() (working func()) {
	const leastProcessors = 16
	// So many messages in a window wake the monitor for about as long as its looks take.
	const busyMessages, window = 32, time.Second
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)+1, leastProcessors))
	var messages atomic.Uint64
	more := notify.NewSignal()
	go func() {
		for last := (time.Time{}); ; last = time.Now() {
			for <-more; time.Since(last) < window; nap() {
				select {
				case <-more:
					last = time.Now()
				default:
				}
			}
		}
	}()
	return func() {
		if messages.Add(1)%busyMessages == 0 {
			more.Raise()
		}
	}
}

// nap sleeps without telling the scheduler, whose signals cut it short. It must
// stay a function, since its entry is where the goroutine yields.
//
//go:noinline
func nap() {
	length := unix.NsecToTimespec(int64(50 * time.Millisecond))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
}
