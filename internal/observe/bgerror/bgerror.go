// Package bgerror remembers the recent failures of background work, which has no
// caller to return them to, so that they reach the log and the cluster's status.
package bgerror

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
)

// life is how long a failure is shown after it last happened, and the least time
// between two log lines about it.
const life = 15 * time.Second

// Board has the latest failure of each periodic task. The zero value is ready.
type Board struct {
	mu     sync.Mutex
	latest map[string]failure
}

type failure struct {
	err          error
	seen, logged time.Time
}

// Report records how a periodic task went. Tasks are few, and named by constant strings.
func (b *Board) Report(log *slog.Logger, task string, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f, known := b.latest[task]
	if err == nil && !known {
		return
	}
	if f.err, f.seen = err, time.Now(); err != nil && f.seen.Sub(f.logged) > life {
		f.logged = f.seen
		log.Warn("trouble "+task, "error", err)
	}
	if b.latest == nil {
		b.latest = map[string]failure{}
	}
	b.latest[task] = f
}

// Notes describes the periodic tasks that failed when last tried, if that was lately.
func (b *Board) Notes() (notes []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, task := range slices.Sorted(maps.Keys(b.latest)) {
		if f := b.latest[task]; f.err != nil && time.Since(f.seen) < life {
			notes = append(notes, fmt.Sprintf("trouble %s: %v", task, f.err))
		}
	}
	return notes
}
