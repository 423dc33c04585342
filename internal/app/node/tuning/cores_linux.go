package tuning

import (
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/workclass"
)

// Cores returns the cores that this process may use, or nil if the system does not say how busy they are.
// It must be called only once.
func Cores() workclass.Machine {
	c := new(cores)
	if !c.last.read() {
		return nil
	}
	c.bells = newBells(workclass.Cores())
	if os.Getenv("GOMAXPROCS") == "" {
		c.processors = fitProcessors(processTime)
	}
	return c
}

type cores struct {
	bells
	last       coreTimes
	processors *processors // Nil if the operator has set their number.
}

func (c *cores) Working(urgent bool) {
	if c.processors != nil {
		c.processors.look(urgent)
	}
}

func (c *cores) SetServers(n int) {
	if c.processors != nil {
		c.processors.setServers(n)
	}
}

// processTime does not tell Go's scheduler of its system call, which would wake the runtime's monitor.
func processTime() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0) // It cannot fail.
	return time.Duration(used.Nano())
}

// Cores follows the process's affinity, and its container's quota.
func (*cores) Cores() float64 { return float64(workclass.Cores()) }

func (c *cores) Idle() float64 {
	before := c.last
	if !c.last.read() {
		return c.Cores()
	}
	elapsed := c.last.at.Sub(before.at).Seconds()
	ofQuota := c.Cores() - (c.last.used-before.used).Seconds()/elapsed
	return max(min((c.last.idle-before.idle).Seconds()/elapsed, ofQuota), 0)
}

func (*cores) Yield() {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}

// coreTimes is a reading of two counters.
type coreTimes struct {
	at   time.Time
	idle time.Duration // Of the cores that the process may run on.
	used time.Duration // By the process.
}

// read changes nothing if it fails. Some sandboxes report no idle time at all.
func (t *coreTimes) read() bool {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return false
	}
	idle := idleTime(string(stat), allowed.IsSet)
	if idle > 0 {
		*t = coreTimes{time.Now(), idle, CPUTime()}
	}
	return idle > 0
}

// idleTime sums the columns idle and iowait of some cores in /proc/stat.
func idleTime(stat string, counts func(core int) bool) (idle time.Duration) {
	const tick = 10 * time.Millisecond
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err == nil && len(fields) > 5 && counts(core) {
			for _, field := range fields[4:6] {
				ticks, _ := strconv.ParseInt(field, 10, 64)
				idle += time.Duration(ticks) * tick
			}
		}
	}
	return idle
}
