package answer

import (
	"sync"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/cell"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/wire"
)

const (
	// chunkBytes is when a chunk is sent, counting its blocks before compression. So
	// the caller decodes one while we make the next, and a chunk stays within the
	// receive buffer that a connection reuses.
	chunkBytes = 512 << 10
	// gatherBytes is the size of the blocks made here, before compression.
	gatherBytes = 128 << 10
	// A stored block goes out as it is if one cell in this many is wanted. The
	// caller then decodes cells in vain, but the server neither decodes nor encodes.
	passOneIn = 3
	// rawBytes is the size under which compressing saves less than it costs.
	rawBytes = 1 << 10
	// keptBytes is the size over which buffers are not worth pooling.
	keptBytes = 4 << 20
)

// buffers is the memory that one answer leaves to the next.
type buffers struct {
	filtered block.Block // What the filter has let through.
	gathered block.Block // Cells that follow all those in parts.
	encoded  []byte      // The blocks of parts.
	parts    []wire.Part
	large    bool
}

var pool = sync.Pool{New: func() any { return new(buffers) }}

func (b *buffers) release() {
	if !b.large {
		b.filtered.Reset()
		b.gathered.Reset()
		b.encoded, b.parts = b.encoded[:0], b.parts[:0]
		pool.Put(b)
	}
}

// packer packs spans into chunks.
type packer struct {
	*buffers
	send   func(*wire.Chunk) error
	bytes  int // Of all the parts so far.
	unsent int // Of those in parts, decoded or encoded, whichever is more.
}

func (p *packer) add(s block.Span) error {
	p.large = p.large || s.Block.Size() > keptBytes
	if stored := s.Block.Encoded(); stored != nil && (s.To-s.From)*passOneIn >= s.Block.Len() {
		if err := p.seal(); err != nil {
			return err
		}
		// Copied, since a span is valid only until the cursor moves.
		return p.addPart(append(p.encoded, stored...), s)
	}
	if err := s.Block.Load(); err != nil {
		return err
	}
	if s.Block.Size() <= chunkBytes {
		p.gathered.AddSpan(s)
		return p.sealIfFull()
	}
	var c cell.Cell
	for i := s.From; i < s.To; i++ {
		s.Block.Cell(i, &c)
		p.gathered.Add(&c)
		if err := p.sealIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (p *packer) sealIfFull() error {
	if p.gathered.Size() < gatherBytes {
		return nil
	}
	return p.seal()
}

// seal makes a part of the gathered cells.
func (p *packer) seal() error {
	if p.gathered.Len() == 0 {
		return nil
	}
	defer p.gathered.Reset()
	effort := block.Fast
	if p.gathered.Size() < rawBytes {
		effort = block.Raw
	}
	return p.addPart(p.gathered.Encode(p.encoded, effort), block.Span{Block: &p.gathered, To: p.gathered.Len()})
}

// addPart is given p.encoded with the block of s appended.
func (p *packer) addPart(encoded []byte, s block.Span) error {
	part := wire.Part{Block: encoded[len(p.encoded):], From: s.From, To: s.To}
	p.encoded, p.parts, p.bytes = encoded, append(p.parts, part), p.bytes+len(part.Block)
	if p.unsent += max(s.Block.Size(), len(part.Block)); p.unsent < chunkBytes {
		return nil
	}
	err := p.send(&wire.Chunk{Parts: p.parts})
	p.encoded, p.parts, p.unsent = p.encoded[:0], p.parts[:0], 0
	return err
}

func (p *packer) finish(rest *keys.Range, stats wire.ReadStats) error {
	if err := p.seal(); err != nil {
		return err
	}
	return p.send(&wire.Chunk{Parts: p.parts, Last: true, Rest: rest, Stats: stats})
}
