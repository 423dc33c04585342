package scanreply

import (
	"bytes"
	"sync"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// chunkBytes is when a chunk is sent, counting its blocks before compression. So
	// the caller decodes one while we make the next, and a chunk stays within the
	// receive buffer that a connection reuses.
	chunkBytes = 512 << 10
	// partBytes is about what a part takes in memory, without its block.
	partBytes = 40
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
	filtered  block.Block // What the filter has let through.
	gathered  block.Block // Cells that follow all those in parts.
	encoded   []byte      // Scratch for encoding those.
	parts     []wire.Part
	short     []byte // The block that an empty one stands for: see wire.Part.
	shortCopy []byte // Holds short once its chunk has been sent, if that was in scratch.
	large     bool
}

var pool = sync.Pool{New: func() any { return new(buffers) }}

func (b *buffers) release() {
	if !b.large {
		b.filtered.Reset()
		b.gathered.Reset()
		clear(b.parts)
		b.parts, b.short = b.parts[:0], nil
		pool.Put(b)
	}
}

// packer packs spans into chunks.
type packer struct {
	*buffers
	send           func(*wire.Chunk) error
	scratch        []byte // Holds copies of blocks for the chunk that is being made.
	shortInScratch bool   // short may be one of them.
	bytes          int    // Of all the parts so far.
	unsent         int    // Of those in parts, decoded or encoded, whichever is more.

	unbroken bool // The answer is all the cells of one range, in rising order.
	passing  bool // A stored block has gone out as it is.
}

func (p *packer) add(s block.Span) error {
	p.large = p.large || s.Block.Size() > keptBytes
	if stored := s.Block.Encoded(); stored != nil && !s.Private {
		if again := bytes.Equal(stored, p.short); again || p.worthPassing(s) {
			return p.pass(s, again)
		}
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

// worthPassing reports whether enough of a stored block is wanted. In a long scan a span
// that starts with its block is mostly cut short by a row of another layer, and goes on after it.
func (p *packer) worthPassing(s block.Span) bool {
	return (s.To-s.From)*passOneIn >= s.Block.Len() || p.unbroken && p.passing && s.From == 0
}

// pass adds a span of a stored block, which the caller may have already.
func (p *packer) pass(s block.Span, again bool) error {
	if err := p.seal(); err != nil {
		return err
	}
	if again {
		return p.addPart(nil, s)
	}
	p.passing = true
	encoded := s.Block.Encoded()
	if s.Block.Borrowed() {
		encoded = p.keep(encoded)
	}
	if s.To < s.Block.Len() {
		p.short, p.shortInScratch = encoded, s.Block.Borrowed()
	}
	return p.addPart(encoded, s)
}

// keep returns a copy that lasts until the chunk has been sent.
func (p *packer) keep(encoded []byte) []byte {
	start := len(p.scratch)
	if start+len(encoded) > cap(p.scratch) {
		return bytes.Clone(encoded)
	}
	p.scratch = append(p.scratch, encoded...)
	return p.scratch[start:]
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
	p.encoded = p.gathered.Encode(p.encoded[:0], effort)
	return p.addPart(p.keep(p.encoded), block.Span{Block: &p.gathered, To: p.gathered.Len()})
}

// addPart is given the block of s, unless the caller has that.
func (p *packer) addPart(encoded []byte, s block.Span) error {
	p.parts = append(p.parts, wire.Part{Block: encoded, From: s.From, To: s.To})
	if p.bytes += len(encoded) + partBytes; len(encoded) > 0 {
		p.unsent += max(s.Block.Size(), len(encoded))
	}
	if p.unsent += partBytes; p.unsent < chunkBytes {
		return nil
	}
	err := p.send(&wire.Chunk{Parts: p.parts})
	clear(p.parts)
	if p.shortInScratch {
		p.shortCopy = append(p.shortCopy[:0], p.short...)
		p.short, p.shortInScratch = p.shortCopy, false
	}
	p.parts, p.scratch, p.unsent = p.parts[:0], p.scratch[:0], 0
	return err
}

func (p *packer) finish(rest *keys.Range, stats wire.ReadStats) error {
	if err := p.seal(); err != nil {
		return err
	}
	return p.send(&wire.Chunk{Parts: p.parts, Last: true, Rest: rest, Stats: stats})
}
