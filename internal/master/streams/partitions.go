package streams

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/stream"
)

const (
	// usualRate is the bytes a second that a partition is meant for. They all go to the end of one tablet.
	usualRate = 2 << 20
	// maxCutBytes keeps a stream's record within what etcd takes, whatever the table's keys.
	maxCutBytes = 64
	// measureFor is how long rates are measured over, and so how often an overloaded partition can cause a generation.
	measureFor = time.Minute
)

func overloaded(rate float64) bool { return rate >= 2*usualRate }

// appendStart adds the place where a tablet begins to those at which a partition may. They must come in order.
func appendStart(starts [][]byte, start []byte) [][]byte {
	start = start[:min(len(start), maxCutBytes)]
	if len(start) == 0 || len(starts) > 0 && bytes.Equal(starts[len(starts)-1], start) {
		return starts
	}
	return append(starts, bytes.Clone(start))
}

// recut returns the cuts that follow a generation's. It only splits one partition, at some of the starts, or merges whole ones.
// A partition's weight is its rate or its share of the tablets, whichever is more: at 2 it is split, and neighbours that weigh up to 1 together are merged.
func recut(last *stream.Generation, rates []float64, starts [][]byte, usual int) (cuts [][]byte) {
	share := max(float64(len(starts)+1)/float64(usual), 1)
	var merged float64 // The weight of the partition before, with all that it has taken in.
	for p := range last.Partitions() {
		rows := last.Range(p)
		from, found := slices.BinarySearchFunc(starts, rows.Start, bytes.Compare)
		if found {
			from++
		}
		to := len(starts)
		if len(rows.End) > 0 {
			to, _ = slices.BinarySearchFunc(starts, rows.End, bytes.Compare)
		}
		tablets := to - from + 1
		weight := float64(tablets) / share
		if p < len(rates) {
			weight = max(weight, rates[p]/usualRate)
		}
		if p > 0 && merged+weight <= 1 {
			merged += weight
			continue
		}
		if merged = weight; p > 0 {
			cuts = append(cuts, rows.Start)
		}
		room := stream.MaxPartitions - len(cuts) - (last.Partitions() - p - 1)
		parts := min(int(weight+1e-9), tablets, room)
		for i := 1; i < parts; i++ {
			cuts = append(cuts, starts[from+i*tablets/parts-1])
		}
	}
	return cuts
}

// load measures what is published to the partitions of each hidden table. The zero value is ready.
type load struct {
	mu     sync.Mutex
	tables map[ids.Table]*tableLoad
}

type tableLoad struct {
	since time.Time
	bytes []int64
	rates []float64 // Of the measureFor before since.
}

func (l *load) add(published map[ids.Table][]int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for table, partitions := range published {
		if t := l.tables[table]; t != nil {
			for p := range min(len(partitions), len(t.bytes)) {
				t.bytes[p] += partitions[p]
			}
		}
	}
}

// follow has the last generation of each layout measured, and no other.
func (l *load) follow(layouts []stream.Layout) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := map[ids.Table]*tableLoad{}
	for _, layout := range layouts {
		g := layout.Generations[len(layout.Generations)-1]
		if next[g.Table] = l.tables[g.Table]; next[g.Table] == nil {
			next[g.Table] = &tableLoad{since: time.Now(), bytes: make([]int64, g.Partitions())}
		}
	}
	l.tables = next
}

// rates returns the bytes a second of each partition, or nil, and whether it has never returned those before.
func (l *load) rates(table ids.Table) (_ []float64, fresh bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.tables[table]
	if t == nil {
		return nil, false
	}
	elapsed := time.Since(t.since)
	if elapsed < measureFor {
		return t.rates, false
	}
	t.since, t.rates = time.Now(), nil
	for _, n := range t.bytes {
		t.rates = append(t.rates, float64(n)/elapsed.Seconds())
	}
	clear(t.bytes)
	return t.rates, true
}
