package backoff

import (
	"sync/atomic"
	"time"
)

const (
	// A read is sent again once it has taken hedgeFactor times as long as is usual, and
	// hedgePerMiB on top. A store that slows down as a whole thus gets no extra load.
	hedgeFactor = 3
	hedgePerMiB = 30 * time.Millisecond
	// leastHedge is more than a seek or a busy scheduler costs.
	leastHedge = 15 * time.Millisecond
	// hedgeMemory is about how many reads make up what is usual.
	hedgeMemory = 16
)

// Hedge knows when a read is late enough to be sent again. The zero value is ready, and
// it is safe for concurrent use.
type Hedge struct{ usual atomic.Int64 }

// Note takes in how long a read took. It may lose that to another caller, which does no harm.
func (h *Hedge) Note(took time.Duration) {
	usual := h.usual.Load()
	h.usual.Store(usual + (int64(took)-usual)/hedgeMemory)
}

// After returns how long to wait for a read of so many bytes.
func (h *Hedge) After(bytes int) time.Duration {
	return max(leastHedge, hedgeFactor*time.Duration(h.usual.Load())) + hedgePerMiB*time.Duration(bytes)>>20
}
