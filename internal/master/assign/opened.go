package assign

import (
	"slices"
	"sync"

	"github.com/terntables/tern/internal/meta/catalog"
)

// opened is the rows that servers have finished opening since a search for orphans began.
// The search may have read them before they were claimed. To deal them out again would
// give no wrong answer, but their new recovery workers would read the whole log before finding out.
// A row that was in fact passed over is found by the next search.
type opened struct {
	mu       sync.Mutex
	versions map[string]uint64 // By catalog key: that of the row as it was dealt.
}

// forget comes before each search.
func (o *opened) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.versions = map[string]uint64{}
}

func (o *opened) add(rows []catalog.Outline) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range rows {
		o.versions[string(rows[i].Key())] = rows[i].Version
	}
}

// without deletes the rows that have been opened, unless they have changed since.
func (o *opened) without(rows []catalog.Outline) []catalog.Outline {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.versions) == 0 {
		return rows
	}
	return slices.DeleteFunc(rows, func(row catalog.Outline) bool { return o.versions[string(row.Key())] == row.Version })
}
