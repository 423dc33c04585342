package tuning

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// While Go's collector marks, it takes every idle core of the process, and requests wait for the
// kernel's scheduler. At the default pace, a busy server with a small heap marks a tenth of the
// time, and that sets its slowest hundredth of requests. So such a server lets garbage use part of its slack.
const (
	// wantedGap is the time between two collections that a server aims for.
	wantedGap = 10 * time.Second
	// maxGarbageBytes is the most garbage that it allows for that. Go's default may allow more.
	maxGarbageBytes = serverSlackBytes / 4 * 3

	defaultGCPercent = 100
	maxGCPercent     = 400
	paceEvery        = time.Second
)

// heap is in bytes.
type heap struct {
	live          float64 // At the last collection.
	used          float64 // Now, with the garbage.
	allocatedPerS float64
}

// gcPercent returns the setting that should follow the current one.
func gcPercent(current int, h heap) int {
	garbage := min(h.allocatedPerS*wantedGap.Seconds(), maxGarbageBytes)
	wanted := int(min(max(100*garbage/max(h.live, 1), defaultGCPercent), maxGCPercent))
	if wanted > defaultGCPercent && max(wanted, current)*4 < min(wanted, current)*5 {
		return current // A change stops the world, and is not worth that for less than a quarter.
	}
	if wanted < current && h.used > h.live*(1+float64(wanted)/200) {
		return current // A collection that starts near its goal makes every request help, and wait.
	}
	return wanted
}

// paceCollector applies gcPercent for as long as the process lives.
func paceCollector() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	current := defaultGCPercent
	for range time.Tick(paceEvery) {
		before := samples[1].Value.Uint64()
		metrics.Read(samples)
		wanted := gcPercent(current, heap{
			live:          float64(samples[0].Value.Uint64()),
			used:          float64(samples[2].Value.Uint64()),
			allocatedPerS: float64(samples[1].Value.Uint64()-before) / paceEvery.Seconds(),
		})
		if wanted != current {
			current = wanted
			debug.SetGCPercent(current)
		}
	}
}
