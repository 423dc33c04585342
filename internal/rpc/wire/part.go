package wire

import (
	"iter"
	"slices"

	"github.com/terntables/tern/internal/model/block"
)

// Part is the cells [From, To) of an encoded block, often a block just as it is
// stored in a sorted file. The other cells in it mean nothing.
//
// A Block of under two bytes names one that came earlier: see Kept. So a block that other layers' rows cut into is sent once.
//
// If the request has Keeps, From may be greater than To. The part is then the rows of the cells [To, From), from the last to the first.
type Part struct {
	_        struct{} `cbor:",toarray"`
	Block    []byte
	From, To int
}

// PartSpans yields the cells of a part, in order. The block needs LoadRows.
func PartSpans(b *block.Block, from, to int) iter.Seq[block.Span] {
	return func(yield func(block.Span) bool) {
		if from < to {
			yield(block.Span{Block: b, From: from, To: to})
		}
		for end := from; end > to; {
			start := block.Span{Block: b, From: to, To: end}.RowStart(end - 1)
			if !yield(block.Span{Block: b, From: start, To: end}) {
				return
			}
			end = start
		}
	}
}

// MaxKeeps is the most that ReadRequest.Keeps counts for.
const MaxKeeps = 16

// Kept lists the blocks of an answer that a later part may name, the latest used first. Both ends
// keep such a list. The name of the first is empty, and that of any other is one byte: its index.
type Kept[Block any] []Block

var keptNames = [MaxKeeps]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// KeptName returns the name of the block at an index. It is read-only.
func KeptName(index int) []byte { return keptNames[index : index+min(index, 1)] }

// IsKeptName reports whether the Block of a part is a name.
func IsKeptName(name []byte) bool { return len(name) < 2 }

// Take removes and returns the block that has a name, if there is one.
func (k *Kept[Block]) Take(name []byte) (b Block, found bool) {
	i := 0
	if len(name) > 0 {
		i = int(name[0])
	}
	if i >= len(*k) {
		return b, false
	}
	b = (*k)[i]
	*k = slices.Delete(*k, i, i+1)
	return b, true
}

// Keep follows each part, and is told its To, the number of cells in its block, and the request's Keeps. It puts the block
// first, unless the part has reached an end of it. It returns that block, or else any that the list has no more room for.
func (k *Kept[Block]) Keep(b Block, to, cells, keeps int) (dropped Block, found bool) {
	if to == 0 || to == cells {
		return b, true
	}
	if last := len(*k) - 1; last+1 == min(max(keeps, 1), MaxKeeps) {
		dropped, found, *k = (*k)[last], true, (*k)[:last]
	}
	*k = slices.Insert(*k, 0, b)
	return dropped, found
}
