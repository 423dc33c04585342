// Package reassigned tells writers where the tablets of dead servers have gone.
//
// A dead server had tablets all over the catalog. To look them up, each of thousands of writers would connect to every server of the
// catalog and read all of it, again and again until the recovery has ended. But the master deals them out in long runs, so a few ranges
// say as much. It keeps those in a Log, and any node that a writer has a connection to passes them on from its Copy.
package reassigned

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// keptFor is for the writers that come back some time after the cluster has.
	keptFor = 10 * time.Minute
	// mostAhead tells a number that a Copy has yet to reach from one of another leader.
	mostAhead = 1 << 32
	// maxBytes bounds a Log, and so a reply. A reassignment counts for entryBytes besides its keys. A cold start of 600 servers makes about 9,000.
	maxBytes, entryBytes = 2 << 20, 96
)

// Log numbers the latest reassignments. The zero value is ready, and safe for concurrent use.
type Log struct {
	mu      sync.Mutex
	entries []entry
	bytes   int
	next    uint64 // It begins at random, so that no log takes another's number for its own.
}

type entry struct {
	wire.Reassignment
	at time.Time
}

func (e *entry) size() int { return entryBytes + len(e.Range.Start) + len(e.Range.End) }

// Add takes reassignments that are no older than the last.
func (l *Log) Add(all ...wire.Reassignment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(all)
}

// follow takes what another log's Since has returned, with its numbers. So a writer can ask any copy for what it has missed.
func (l *Log) follow(all []wire.Reassignment, next uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if first := next - uint64(len(all)); first != l.next {
		l.entries, l.bytes, l.next = nil, 0, first
	}
	l.add(all)
}

func (l *Log) add(all []wire.Reassignment) {
	now := time.Now()
	l.tidy(now)
	for _, r := range all {
		e := entry{r, now.Add(-r.Age)}
		l.entries, l.bytes, l.next = append(l.entries, e), l.bytes+e.size(), l.next+1
	}
	l.tidy(now)
}

func (l *Log) tidy(now time.Time) {
	if l.next == 0 {
		l.next = rand.Uint64()>>1 | 1<<32
	}
	for ; len(l.entries) > 0 && (l.bytes > maxBytes || now.Sub(l.entries[0].at) > keptFor); l.entries = l.entries[1:] {
		l.bytes -= l.entries[0].size()
	}
}

// Since returns a table's reassignments from some number on, as far as they are kept, and the number to ask from next time.
// Table zero stands for all.
func (l *Log) Since(number uint64, table ids.Table) (found []wire.Reassignment, next uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.tidy(now)
	if number > l.next && number-l.next < mostAhead {
		return nil, number
	}
	missed := l.entries
	if number <= l.next && l.next-number < uint64(len(missed)) {
		missed = missed[len(missed)-int(l.next-number):]
	}
	for _, e := range missed {
		if table == 0 || e.Table == table {
			e.Age = now.Sub(e.at)
			found = append(found, e.Reassignment)
		}
	}
	return found, l.next
}
