package tuning

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A master's heap is large only while it deals out a million tablets. By default it would then take twice what it holds.
const (
	largeMasterHeapBytes = 256 << 20
	largeMasterGCPercent = 30
)

// CPUTime returns what this process has used.
func CPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It cannot fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ForMaster sets the runtime up for a master.
var ForMaster = sync.OnceFunc(func() {
	if os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		live, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, defaultGCPercent
		for range time.Tick(paceEvery) {
			wanted := defaultGCPercent
			if metrics.Read(live); live[0].Value.Uint64() > largeMasterHeapBytes {
				wanted = largeMasterGCPercent
			}
			if wanted != current {
				current = wanted
				debug.SetGCPercent(current)
			}
		}
	}()
})
