// This file keeps a table server's live heap below the limit of Go's collector.
//
// At that limit the collector runs without a pause, and the server does little else. The
// budgets of the cache and the memtables normally leave room. But they may have been set too
// high for the machine, and requests, recoveries and catalog rows take memory that neither counts.
// The cache is then shrunk first, since it can be read again. After that the memtables get
// less, so they are flushed sooner and writers may have to wait.

package tabletserver

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// liveShare is the most of the limit that the live heap should take. The rest is for garbage.
	liveShare = 0.8
	// However short memory is, the cache and the memtables keep these parts of their
	// budgets, or keptBytes if that is less. With nothing, a server could not catch up.
	keptShare = 4
	keptBytes = 32 << 20

	// The heap is looked at more often once it takes more than calmShare of the limit, or grows by a tenth of that in a second.
	calmShare        = 0.5
	memoryCheckEvery = 100 * time.Millisecond
	calmCheckEvery   = time.Second
)

// memorySizes is some bytes for each of the two users of memory that can give it back.
type memorySizes struct{ Memtables, Cache int64 }

func (s memorySizes) total() int64 { return s.Memtables + s.Cache }

// allowMemory returns how much of their budgets the memtables and the cache may use, given
// the collector's limit and how much of the live heap is in neither.
func allowMemory(budgets memorySizes, limit, uncounted int64) memorySizes {
	room := int64(liveShare*float64(limit)) - uncounted
	within := func(bytes, budget int64) int64 { return min(max(bytes, min(budget/keptShare, keptBytes)), budget) }
	cache := within(room-budgets.Memtables, budgets.Cache)
	return memorySizes{Memtables: within(room-cache, budgets.Memtables), Cache: cache}
}

// memoryGovernor applies Allow to this process.
type memoryGovernor struct {
	Budgets memorySizes
	Limit   int64
	Used    func() memorySizes
	Apply   func(allowed memorySizes) // Called at least once a second.
}

// Run decides again after every garbage collection, until ctx ends.
func (g memoryGovernor) Run(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	allowed := allowMemory(g.Budgets, g.Limit, 0)
	var cycles uint64
	var usedBefore int64
	var heapBefore float64
	for pause := memoryCheckEvery; ; {
		g.Apply(allowed)
		if backoff.Sleep(ctx, pause) != nil {
			return
		}
		metrics.Read(samples)
		used := g.Used().total()
		if samples[0].Value.Uint64() != cycles {
			cycles = samples[0].Value.Uint64()
			live := int64(samples[1].Value.Uint64() + samples[2].Value.Uint64())
			// What has been freed since the collection began was live then, and was counted.
			allowed = allowMemory(g.Budgets, g.Limit, max(live-max(used, usedBefore), 0))
		}
		heap, calm := float64(samples[3].Value.Uint64()), calmShare*float64(g.Limit)
		growth := (heap - heapBefore) / pause.Seconds()
		usedBefore, heapBefore, pause = used, heap, memoryCheckEvery
		if heap < calm && growth < calm/10 {
			pause = calmCheckEvery
		}
	}
}
