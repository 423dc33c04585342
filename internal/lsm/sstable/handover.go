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
	// Next is the range after that which is being scanned, or nil. It may change only while no cursor is open.
	Next *keys.Range

	mu     sync.Mutex // The cursors of one merge may run side by side.
	blocks []handedBlock
}

type handedBlock struct {
	resident *Resident
	key      pieceKey
	block    *block.Block
}

func (h *Handover) wants(e *entry) bool {
	return h != nil && h.Next != nil && bytes.Compare(e.last, h.Next.Start) >= 0 && keys.Below(e.first, h.Next.End)
}

func (h *Handover) leave(b handedBlock) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.blocks) == maxHandedBlocks { // A Bloom filter can make a scan pass over the block that was left for it.
		h.blocks = slices.Delete(h.blocks, 0, 1)
	}
	h.blocks = append(h.blocks, b)
}

func (h *Handover) take(resident *Resident, key pieceKey) *block.Block {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, b := range h.blocks {
		if b.resident == resident && b.key == key {
			h.blocks = slices.Delete(h.blocks, i, i+1)
			return b.block
		}
	}
	return nil
}
