package tabletserver

import (
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/discovery"
)

// hiddenIn returns a quick test of whether a table holds a change stream. It may miss a table that is new, or has just been dropped.
func hiddenIn(tables *discovery.Tables) func(ids.Table) bool {
	var mu sync.Mutex
	var hidden map[ids.Table]bool
	var stale <-chan struct{}
	return func(id ids.Table) bool {
		mu.Lock()
		defer mu.Unlock()
		select {
		case <-stale:
			hidden = nil
		default:
		}
		if hidden == nil {
			all, changed := tables.Get()
			hidden, stale = map[ids.Table]bool{}, changed
			for i := range all {
				if all[i].IsHidden() {
					hidden[all[i].ID] = true
				}
			}
		}
		return hidden[id]
	}
}
