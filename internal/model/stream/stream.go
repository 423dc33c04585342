// Package stream is the vocabulary of change streams: stamps, generations and partitions, and the pieces in which changes are stored.
// docs/design/streams.md has the design, and docs/formats/piece.md the bytes.
package stream

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
)

// Stamp orders the changes of a row. It is in microseconds, and near the cluster's time, but no promise rests on that.
type Stamp int64

// BatchSpan bounds a batch, which is consecutive streamed records of one log and is named by the first of their stamps:
// all the others are less than this after it.
const BatchSpan = Stamp(time.Second / time.Microsecond)

// Mark places a log record in a stream. The zero Mark is that of a record which is in none.
type Mark struct {
	Stream ids.Stream
	Stamp  Stamp
	Batch  Stamp
	// Version is that of the table's definition under which the record was applied. It never falls within a row. Zero is not known.
	Version uint64
}

// BeginsBatch reports whether a streamed record is the first of its batch.
func (m Mark) BeginsBatch() bool { return m.Stamp == m.Batch }

// Milestone says that all changes of the table's versions before some Version are in batches named up to Through.
type Milestone struct {
	Version uint64
	Through Stamp
}

// MaxPartitions is what the first byte of a Key can tell apart.
const MaxPartitions = 256

// Layout says where the changes of one stream go.
type Layout struct {
	Stream      ids.Stream
	Generations []Generation // In the order of From.
}

// Generation is one hidden table. It has the batches named From or later, up to the next generation's From.
type Generation struct {
	From  Stamp
	Table ids.Table
	Name  string // Of Table.
	// Cuts are the first keys of all partitions but the first, in order. There are fewer than MaxPartitions, and they never change.
	Cuts [][]byte `cbor:",omitempty" json:",omitempty"`
}

// GenerationOf returns the one that has a batch, or nil if the batch is older than all.
func (l *Layout) GenerationOf(batch Stamp) *Generation {
	for i := range slices.Backward(l.Generations) {
		if g := &l.Generations[i]; g.From <= batch {
			return g
		}
	}
	return nil
}

// Partitions returns how many there are.
func (g *Generation) Partitions() int { return len(g.Cuts) + 1 }

// PartitionOf returns the one that has a row of the streamed table.
func (g *Generation) PartitionOf(row []byte) int {
	return sort.Search(len(g.Cuts), func(i int) bool { return bytes.Compare(g.Cuts[i], row) > 0 })
}

// Range returns the rows of the streamed table that a partition has.
func (g *Generation) Range(partition int) (r keys.Range) {
	if partition > 0 {
		r.Start = g.Cuts[partition-1]
	}
	if partition < len(g.Cuts) {
		r.End = g.Cuts[partition]
	}
	return r
}
