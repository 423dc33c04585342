package tern

import (
	"slices"

	"github.com/terntables/tern/internal/model/block"
)

// buffer is a batch whose memory is used again.
type buffer struct {
	Batch
	largest int  // The greatest Size that it had in an earlier use, for which it has memory.
	trimmed bool // It has just the memory that it needs, and is not used again.
}

// bufferPool keeps a bulk writer's idle buffers. Unlike a sync.Pool it keeps them through
// garbage collections, which are frequent in a program that does little but write.
type bufferPool struct {
	idle []*buffer
	room int // How many more bytes may be idle.
}

func (p *bufferPool) get() *buffer {
	if len(p.idle) == 0 {
		return new(buffer)
	}
	b := p.idle[len(p.idle)-1]
	p.idle = slices.Delete(p.idle, len(p.idle)-1, len(p.idle))
	p.room += b.largest + batchOverheadBytes
	return b
}

func (p *bufferPool) put(b *buffer) {
	b.largest = max(b.largest, b.Size())
	if size := b.largest + batchOverheadBytes; size <= p.room && !b.trimmed {
		b.Reset()
		p.idle = append(p.idle, b)
		p.room -= size
	}
}

// trim returns the buffer, or a copy in its place if most of its memory is unused. A server
// that stands still collects many small batches, and only their size counts toward MaxBytes.
func (p *bufferPool) trim(b *buffer) *buffer {
	if b.largest <= 4*b.Size()+batchOverheadBytes {
		return b
	}
	small := &buffer{Batch: Batch{entries: slices.Clone(b.entries), made: slices.Clone(b.made)}, trimmed: true}
	small.cells.AddSpan(block.Span{Block: &b.cells, To: b.cells.Len()})
	p.put(b)
	return small
}
