package memtable

import (
	"sync/atomic"
)

// Size measures memtables in two ways.
type Size struct {
	// Memory is the bytes of heap that they hold. Packing lowers it.
	Memory int64
	// Written is the bytes of all the cells that were appended, before compression, with
	// CellOverheadBytes for each. It is the measure of what a flush or a recovery will cost.
	Written int64
}

// CellOverheadBytes stands for the work that a cell takes, however small it is.
const CellOverheadBytes = 32

// Plus returns the sum of two sizes.
func (s Size) Plus(o Size) Size { return Size{s.Memory + o.Memory, s.Written + o.Written} }

// Minus returns their difference.
func (s Size) Minus(o Size) Size { return Size{s.Memory - o.Memory, s.Written - o.Written} }

// Budget adds up the sizes of the memtables that share some memory, and tells them
// when to pack. It enforces nothing: its owner flushes, and makes writers wait.
// The zero value is ready, and never asks a memtable to pack for its size.
type Budget struct {
	// Limit is the memory that the memtables share. It is set before the first is made.
	Limit int64
	// PackBytes, unless it is zero, makes a memtable pack whenever its unpacked cells take
	// that much, whether or not it pays. Fault tests write too little to reach the usual size.
	PackBytes int64
	// GiveWay, unless it is nil, is called now and then while a memtable packs, with no mutex held. It lets more urgent work go first.
	GiveWay func()

	memory, written atomic.Int64
	freed           atomic.Int64 // The sum of all that memory has fallen by.
	memtables       atomic.Int64 // Those not yet released.
}

const (
	// unpackedShare is the part of the limit that unpacked cells would take if every
	// memtable were about to pack. On average they take half of that.
	unpackedShare = 4
	// Under minPackBytes, a run's index and filter would outweigh its cells. Over
	// maxPackBytes, packing would leave the newest cells unsorted for too long.
	minPackBytes = 8 << 10
	maxPackBytes = 24 << 20
)

// Size returns the sum over the memtables that have not been released.
func (b *Budget) Size() Size { return Size{b.memory.Load(), b.written.Load()} }

func (b *Budget) add(s Size) {
	if s.Memory != 0 {
		b.memory.Add(s.Memory)
	}
	if s.Memory < 0 {
		b.freed.Add(-s.Memory)
	}
	b.written.Add(s.Written)
}

// Freed returns how much memory has ever left the budget. Snapshots may still hold some.
func (b *Budget) Freed() int64 { return b.freed.Load() }

// hasRoomFor reports whether so much more memory would leave the memtables far from a flush.
func (b *Budget) hasRoomFor(bytes int64) bool { return b.memory.Load()+bytes <= b.Limit/2 }

// packAbove returns how much memory the unpacked cells of a memtable may take. One
// that has packed much may take more, so that a busy tablet among thousands of quiet
// ones does not make tiny runs.
func (b *Budget) packAbove(packedBytes int64) int64 {
	fairShare := b.Limit / unpackedShare / max(b.memtables.Load(), 1)
	return min(max(fairShare, packedBytes/2, minPackBytes), maxPackBytes)
}
