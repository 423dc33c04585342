// Package workclass sorts a node's work into classes, and gives bulk work the cores that the others leave idle.
//
// Go's scheduler has no priorities, and a thread with a low priority in the kernel would hold up every goroutine
// that waits for its processor, its locks or the garbage collector. So bulk work holds itself back: it runs in short
// stints, and between two it waits for its turn. The turns come at a rate that keeps a part of the cores idle,
// so that a request which arrives finds one. No task holds anything that another waits for.
package workclass

import "time"

// Class says who waits for some work.
type Class uint8

// The classes, most urgent first.
const (
	Log         Class = iota // Every write and every read's fence check waits for it: a storage node's work.
	Interactive              // A caller waits for it: writes, short reads, and the flushes and compactions that writers need.
	Bulk                     // It is long, and only its throughput matters: long scans, other compactions, replays, a flood of writes.
)

// Stint returns how long work of the class keeps a core that others want.
func (c Class) Stint() time.Duration {
	return [...]time.Duration{Log: 100 * time.Microsecond, Interactive: 300 * time.Microsecond, Bulk: 500 * time.Microsecond}[c]
}
