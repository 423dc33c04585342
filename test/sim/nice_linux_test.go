package sim

import (
	"os"
	"strconv"
	"syscall"
)

// Trials keep every core busy, and their clock does not care when they run. So they
// make way for the tests of other packages, whose leases run by the real one.
func init() {
	const lowest = 19
	threads, _ := os.ReadDir("/proc/self/task") // Later threads inherit from these.
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowest)
		}
	}
}
