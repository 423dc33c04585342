package node

import (
	"os"
	"runtime/debug"
)

const (
	// A storage node's heap is small, so collecting it seldom costs little memory.
	storeGCPercent = 400

	// serverSlackBytes is for what no budget counts: requests in flight,
	// compactions, stacks, and garbage.
	serverSlackBytes = 1 << 30
)

// ServerMemoryLimit leaves half as much again as the budgets, plus the slack. A
// server's heap is mostly its buffer and its cache. They hold few pointers, so a
// collection is cheap however full they are, and the heap need not double first.
func ServerMemoryLimit(bufferBytes, cacheBytes int64) int64 {
	return (bufferBytes+cacheBytes)/2*3 + serverSlackBytes
}

func setGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

func setMemoryLimit(bytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(bytes)
	}
}
