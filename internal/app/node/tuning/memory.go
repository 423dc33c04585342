// Package tuning fits a process to its machine: how much memory it takes, and how Go's runtime is set for its role.
package tuning

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/tabletserver"
)

const (
	// A storage node's heap is small, so collecting it seldom costs little memory.
	storeGCPercent = 400

	// serverSlackBytes is for what no budget counts: requests in flight,
	// compactions, stacks, and garbage.
	serverSlackBytes = 1 << 30
	// leastBytes is the smallest buffer, and cache, that is of any use.
	leastBytes = 32 << 20
	// assumedBytes is the memory of a system that does not say.
	assumedBytes = 8 << 30
)

// Memory returns the machine's, or the limit of this process's container if that is less.
func Memory() int64 {
	bytes, err := memlimit.FromSystem()
	if err != nil {
		bytes = assumedBytes
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		bytes = min(bytes, limit)
	}
	return int64(bytes)
}

// ServerSizes gives a server's buffer and cache a third of some memory. By
// ServerMemoryLimit it then takes about half, and leaves the rest to the storage node
// and the master that may share its machine. The buffer stops growing where the limit
// on the log would keep it from filling.
func ServerSizes(memory int64) (bufferBytes, cacheBytes int64) {
	mib := memory / 3 >> 20
	bufferBytes = min(mib/3<<20, tabletserver.DefaultBufferBytes)
	return max(bufferBytes, leastBytes), max(mib<<20-bufferBytes, leastBytes)
}

// ServerMemoryLimit leaves half as much again as the budgets, plus the slack. A
// server's heap is mostly its buffer and its cache. They hold few pointers, so a
// collection is cheap however full they are, and the heap need not double first.
func ServerMemoryLimit(bufferBytes, cacheBytes int64) int64 {
	return (bufferBytes+cacheBytes)/2*3 + serverSlackBytes
}

// ForServer sets the runtime up for a table server with these budgets, and returns
// the memory that it should stay under.
func ForServer(bufferBytes, cacheBytes int64) (limit int64) {
	setTimeSlice(workclass.Interactive.Stint())
	limit = min(ServerMemoryLimit(bufferBytes, cacheBytes), Memory()/8*7)
	// Not for the slack, which comes and goes: the kernel may make a huge page whole
	// again when Go has given part of it back, and Go does not count that part.
	preferHugePages(max(min(limit-serverSlackBytes, Memory()/2), 0))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
	if os.Getenv("GOGC") == "" {
		go paceCollector()
	}
	limit = min(debug.SetMemoryLimit(-1), Memory()) // A negative limit changes nothing.
	budget.ProcessHeap.SetLimit(limit)
	return limit
}

// ForStore sets the runtime up for a storage node. It returns store.Config.Working.
func ForStore() (working func()) {
	setTimeSlice(workclass.Log.Stint()) // Where they share a machine, the shorter slice lets it go before a server.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(storeGCPercent)
	}
	return lullMonitor()
}
