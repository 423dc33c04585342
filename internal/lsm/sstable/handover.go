package sstable

import (
	"bytes"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// maxHandedBlocks is more than the layers of a usual tablet.
const maxHandedBlocks = 32

// Handover passes decoded blocks from the scans of one range to those of the next, as among the keys of a multi-get.
type Handover struct {
	// Left has the ranges that are yet to be scanned: from its start or, if Reverse, from its end. It may change only while no cursor is open.
	Left    keys.Set
	Reverse bool

	mu     sync.Mutex // The cursors of one merge may run side by side.
	blocks []handedBlock
}

type handedBlock struct {
	resident *Resident
	key      pieceKey
	block    *block.Block
	whole    bool // As in a cursor.
}

func (h *Handover) wants(e *entry) bool { return h.reaches(e, 0) }

// reaches reports whether a block may have rows of the range that comes after n others of those that are left.
func (h *Handover) reaches(e *entry, n int) bool {
	if h == nil || n >= len(h.Left) {
		return false
	} else if h.Reverse {
		n = len(h.Left) - 1 - n
	}
	return bytes.Compare(e.last, h.Left[n].Start) >= 0 && keys.Below(e.first, h.Left[n].End)
}

func (h *Handover) leave(b handedBlock) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.blocks) == maxHandedBlocks { // A Bloom filter can make a scan pass over the block that was left for it.
		h.blocks = slices.Delete(h.blocks, 0, 1)
	}
	h.blocks = append(h.blocks, b)
}

func (h *Handover) take(resident *Resident, key pieceKey) handedBlock {
	if h == nil {
		return handedBlock{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, b := range h.blocks {
		if b.resident == resident && b.key == key {
			h.blocks = slices.Delete(h.blocks, i, i+1)
			return b
		}
	}
	return handedBlock{}
}
