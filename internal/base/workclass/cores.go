package workclass

import (
	"runtime"
	"sync/atomic"
)

// allCores is zero unless the process has fewer of Go's processors than it may.
var allCores atomic.Int64

// Cores returns how many the process may use. Size things by this and not by runtime.GOMAXPROCS, which UseOneProcessor lowers.
func Cores() int {
	before := allCores.Load()
	return int(max(before, int64(runtime.GOMAXPROCS(0)), allCores.Load()))
}

// UseOneProcessor runs all goroutines on one of Go's processors, or on the default number again. It stops the world, and first waits for the collector.
// Calls must not overlap.
func UseOneProcessor(one bool) {
	if one {
		allCores.Store(int64(Cores()))
		runtime.GOMAXPROCS(1)
	} else {
		runtime.SetDefaultGOMAXPROCS()
		allCores.Store(0)
	}
}
