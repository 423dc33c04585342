// Package locations keeps, for a server of the catalog, the locations that it has lately been asked for in bulk.
//
// When a server dies, every client asks for the same pages of the catalog within seconds. Reading and decoding
// their rows for each would take all the cores that the recovery needs.
package locations

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// keptFor outlasts the clients' rush after a recovery.
	keptFor = 10 * time.Second
	// maxBytes bounds a cache. A tablet takes tabletBytes besides its keys.
	maxBytes, tabletBytes = 64 << 20, 224
)

// Cache is safe for concurrent use. The zero value is ready.
//
// Invariant: it shows every change that Changed has been told of.
type Cache struct {
	mu    sync.Mutex
	runs  []*run // In the catalog's order. None overlap.
	bytes int    // Of those.
	// reading has each run that is being read, with the changes since before that began.
	reading    map[*run][]catalog.Edit
	doubtUntil time.Time
	// addrs has the owners that the runs have named since there were none, and owners their indexes.
	addrs  []string
	owners map[string]uint64
}

// run is the rows of some adjacent tablets.
type run struct {
	table     ids.Table
	keys      keys.Range
	heads     []catalog.Head
	summaries []summary // One for each head, once the run is kept.
	arrival   uint64
	bytes     int
}

// after returns the index of the first run that ends after a key.
func (c *Cache) after(table ids.Table, key []byte) int {
	return sort.Search(len(c.runs), func(i int) bool {
		r := c.runs[i]
		return r.table > table || r.table == table && keys.Below(key, r.keys.End)
	})
}

// near returns the run that holds a key, or else the table's next, or nil.
func (c *Cache) near(table ids.Table, key []byte) *run {
	if i := c.after(table, key); i < len(c.runs) && c.runs[i].table == table {
		return c.runs[i]
	}
	return nil
}

func (r *run) index(key []byte) int {
	return sort.Search(len(r.heads), func(i int) bool { return keys.Below(key, r.heads[i].Range.End) })
}

// Read returns the row of the tablet that holds a key, and some that follow. It need not go beyond end, unless that is empty.
type Read func(key, end []byte) ([]catalog.Head, error)

// Append appends the locations of up to n tablets, from the one that holds a key on. It calls read if it does not have the first.
//
// The catalog's tablet for the key must be on this server, and arrival must differ if it has been elsewhere or has lost rows to a drop.
func (c *Cache) Append(to []wire.Location, table ids.Table, key []byte, n int, arrival uint64, read Read) ([]wire.Location, error) {
	c.mu.Lock()
	r := c.near(table, key)
	if r != nil && r.keys.Contains(key) && r.arrival != arrival {
		c.drop(r)
		r = c.near(table, key)
	}
	if r != nil && r.keys.Contains(key) {
		defer c.mu.Unlock()
		return appendLocations(to, r.heads[r.index(key):], n), nil
	}
	var end []byte
	if r != nil {
		end = r.keys.Start
	}
	if c.reading == nil {
		c.reading = map[*run][]catalog.Edit{}
	}
	r = &run{table: table, arrival: arrival}
	c.reading[r] = nil
	began := time.Now()
	c.mu.Unlock()

	heads, err := read(key, end)

	c.mu.Lock()
	defer c.mu.Unlock()
	missed := c.reading[r]
	if delete(c.reading, r); err != nil {
		return nil, err
	}
	r.heads, r.keys = heads, keys.Range{Start: heads[0].Range.Start, End: heads[len(heads)-1].Range.End}
	if began.After(c.doubtUntil) {
		c.keep(r)
		for _, edit := range missed {
			c.apply(edit)
		}
	}
	return appendLocations(to, heads, n), nil
}

func appendLocations(to []wire.Location, heads []catalog.Head, n int) []wire.Location {
	for i := range heads[:min(n, len(heads))] {
		to = append(to, heads[i].Location)
	}
	return to
}

// keep adds a run, unless there is no room or another was quicker.
func (c *Cache) keep(r *run) {
	for i := range r.heads {
		r.bytes += tabletBytes + len(r.heads[i].Range.Start) + len(r.heads[i].Range.End)
	}
	if next := c.near(r.table, r.keys.Start); next != nil && next.keys.Overlaps(r.keys) || c.bytes+r.bytes > maxBytes {
		return
	}
	if len(c.runs) == 0 {
		c.addrs, c.owners = nil, map[string]uint64{}
	}
	r.summaries = make([]summary, len(r.heads))
	for i := range r.heads {
		r.summaries[i] = c.summarize(&r.heads[i].Location)
	}
	c.runs, c.bytes = slices.Insert(c.runs, c.after(r.table, r.keys.Start), r), c.bytes+r.bytes
	time.AfterFunc(keptFor, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drop(r)
	})
}

func (c *Cache) drop(r *run) {
	if i := c.after(r.table, r.keys.Start); i < len(c.runs) && c.runs[i] == r {
		c.runs, c.bytes = slices.Delete(c.runs, i, i+1), c.bytes-r.bytes
	}
}

// Changed is told of edits once reads of the catalog show them, and before they are acknowledged.
func (c *Cache) Changed(edits []catalog.Edit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r, missed := range c.reading {
		c.reading[r] = append(missed, edits...)
	}
	for _, edit := range edits {
		c.apply(edit)
	}
}

// apply puts a row in place of its earlier version. After a split or a merge it drops the run.
func (c *Cache) apply(edit catalog.Edit) {
	table, start := wire.SplitCatalogKey(edit.Key)
	r := c.near(table, start)
	if r == nil || !r.keys.Contains(start) {
		return
	}
	at := r.index(start)
	kept := &r.heads[at]
	if head, err := catalog.Decode[catalog.Head](edit.Stored); edit.Stored == nil || err != nil || !head.Range.Equal(kept.Range) {
		c.drop(r)
	} else if kept.Version < head.Version {
		*kept, r.summaries[at] = head, c.summarize(&head.Location)
	}
}

// Doubt is told that some edits may or may not come to be shown. The cache then stays empty for a while.
func (c *Cache) Doubt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.runs, c.bytes, c.doubtUntil = nil, 0, time.Now().Add(keptFor)
}
