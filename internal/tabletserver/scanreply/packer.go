package scanreply

import (
	"bytes"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// A stored block whose other cells are known to be live goes out as it is if one cell in this
	// many is wanted. The caller then decodes cells in vain, but the server neither decodes nor encodes.
	passOneIn = 3
	// A multi-get's rows of under minGetCells are copied at once. To queue them would mostly be to decode their block twice.
	minGetCells = 16
	// maxQueuedBytes bounds the memory of the spans that wait for a block to be judged.
	maxQueuedBytes = 512 << 10
	// maxOpenBlocks is more than the layers of a usual tablet.
	maxOpenBlocks = 64
)

// packer decides which stored blocks go out as they are.
//
// A client must not be sent a dead cell. If a block's spans are private, the only proof that it has none is that all its
// cells are in the answer. Late rows of other layers cut such a block into many spans, so those wait in a queue, with
// all that follows them, until the block's last cell has come or one is found missing.
type packer struct {
	out chunkWriter

	open   []*storedBlock // Those of which more spans may come, the latest used first.
	queue  []queuedSpan
	queued int         // The bytes that the queue holds.
	copies block.Block // The cells of the queued spans that have no stored block.

	filtered block.Block // What the filter has let through.
	spare    []*storedBlock
}

// storedBlock is an encoded block of which the answer has some cells.
type storedBlock struct {
	identity    block.Identity
	encoded     []byte
	cells, size int

	reach    int // The most cells that the scan can yield of it.
	wanted   int // Those that it has.
	from, to int // These hold them all.
	private  bool
	closed   bool // It is not in open.
	refused  bool // Its spans are copied, whatever follows.
	spans    int  // In the queue.

	number  int          // In the answer, once it has been sent.
	decoded *block.Block // Only while queued spans of it are being copied.
	own     []byte       // The memory of encoded, if the cursor's was borrowed.
}

// passesWith reports whether the block can go out as it is if the answer has so many of its cells.
func (b *storedBlock) passesWith(wanted int) bool {
	return !b.refused && (wanted == b.cells || !b.private && wanted*passOneIn >= b.cells)
}

func (b *storedBlock) undecided() bool {
	return !b.closed && !b.passesWith(b.wanted) && b.passesWith(b.reach)
}

// queuedSpan is cells of a stored block or, if that is nil, of packer.copies. From and to are as in a wire.Part.
type queuedSpan struct {
	of       *storedBlock
	from, to int
}

var (
	packers       = sync.Pool{New: func() any { return new(packer) }}
	decodedBlocks = sync.Pool{New: func() any { return new(block.Block) }}
)

func newPacker(request *wire.ReadRequest, scratch []byte, send func(*wire.Chunk) error) *packer {
	p := packers.Get().(*packer)
	p.out.start(request, scratch, send)
	return p
}

func (p *packer) release() {
	if p.out.large || len(p.queue) > 0 {
		return
	}
	p.closeFrom(0)
	p.out.start(nil, nil, nil)
	p.filtered.Reset()
	packers.Put(p)
}

func (p *packer) add(s block.Span) error {
	p.out.large = p.out.large || s.Block.Size() > keptBytes
	b := p.note(s)
	// A large block is charged to the cursor, and so must not outlast its span.
	if s.Block.Size() > chunkBytes {
		if err := p.drain(0); err != nil {
			return err
		}
		return p.write(b, s)
	}
	if len(p.queue) == 0 && (b == nil || !b.undecided() && !p.out.takesBackward()) {
		return p.write(b, s)
	}
	if p.extendLast(b, s) {
		return nil
	}
	if err := p.drain(maxQueuedBytes); err != nil {
		return err
	}
	return p.enqueue(b, s)
}

// note counts a span towards its block. It returns nil if that cannot go out as it is.
func (p *packer) note(s block.Span) *storedBlock {
	if s.Block.Encoded() == nil {
		return nil
	}
	if len(p.out.request.Ranges) > 1 && s.To-s.From < min(minGetCells, s.Block.Len()/passOneIn) && p.out.request.Ranges[0].IsSingle() {
		return nil
	}
	identity := s.Block.Identity()
	if len(p.open) == 0 || p.open[0].identity != identity {
		p.bringToFront(s.Block, identity)
	}
	b := p.open[0]
	b.wanted, b.from, b.to = b.wanted+s.To-s.From, min(b.from, s.From), max(b.to, s.To)
	if b.private = b.private || s.Private; !b.passesWith(max(b.reach, b.wanted)) {
		return nil
	}
	return b
}

func (p *packer) bringToFront(stored *block.Block, identity block.Identity) {
	if i := slices.IndexFunc(p.open, func(b *storedBlock) bool { return b.identity.Block == stored }); i >= 0 {
		b := p.open[i]
		if p.open = slices.Delete(p.open, i, i+1); b.identity == identity {
			p.open = slices.Insert(p.open, 0, b)
			return
		}
		b.closed = true // Its cursor has moved on.
		p.recycle(b)
	}
	p.closeFrom(maxOpenBlocks - 1)
	if len(p.spare) == 0 {
		p.spare = append(p.spare, new(storedBlock))
	}
	b := p.spare[len(p.spare)-1]
	*b = storedBlock{identity: identity, cells: stored.Len(), size: stored.Size(), reach: stored.Needed(), from: stored.Len(), own: b.own}
	p.open, p.spare = slices.Insert(p.open, 0, b), p.spare[:len(p.spare)-1]
}

// closeFrom leaves at most n blocks open.
func (p *packer) closeFrom(n int) {
	for ; len(p.open) > n; p.open = p.open[:len(p.open)-1] {
		b := p.open[len(p.open)-1]
		b.closed = true
		p.recycle(b)
	}
}

// recycle lets go of what a block needs only for its queued spans, if it has none.
func (p *packer) recycle(b *storedBlock) {
	if b.spans > 0 {
		return
	}
	if b.decoded != nil {
		b.decoded.Reset()
		decodedBlocks.Put(b.decoded)
	}
	p.queued -= len(b.encoded)
	b.decoded, b.encoded = nil, nil
	if cap(b.own) > maxQueuedBytes/maxOpenBlocks {
		b.own = nil
	}
	if b.closed && len(p.spare) < maxOpenBlocks {
		p.spare = append(p.spare, b)
	}
}

// write sends a span that has nothing to wait for.
func (p *packer) write(b *storedBlock, s block.Span) error {
	if b == nil || !p.passes(b) {
		return p.out.gather(s)
	}
	return p.out.pass(b, s.Block.Encoded(), s.Block.Borrowed(), s.From, s.To)
}

// passes judges a block for good. None is sent twice, so one that the caller has had to forget is copied from then on.
func (p *packer) passes(b *storedBlock) bool {
	b.refused = !b.passesWith(b.wanted) || b.number != 0 && !p.out.callerHas(b)
	return !b.refused
}

// backward reports whether a span is to be sent as part of a series of rows in descending order.
func (p *packer) backward(s block.Span) bool {
	return p.out.takesBackward() && (s.To-s.From == 1 || bytes.Equal(s.Block.Row(s.From), s.Block.Row(s.To-1)))
}

// extendLast makes the last queued span take in s, if s goes on from it.
func (p *packer) extendLast(b *storedBlock, s block.Span) bool {
	if b == nil || len(p.queue) == 0 || p.queue[len(p.queue)-1].of != b {
		return false
	}
	switch last := &p.queue[len(p.queue)-1]; {
	case last.from < last.to && last.to == s.From:
		last.to = s.To
	case last.from > last.to && last.to == s.To && p.backward(s):
		last.to = s.From
	default:
		return false
	}
	return true
}

func (p *packer) enqueue(b *storedBlock, s block.Span) error {
	q := queuedSpan{b, s.From, s.To}
	if b == nil || b.refused {
		if err := s.Block.Load(); err != nil {
			return err
		}
		q = queuedSpan{nil, p.copies.Len(), p.copies.Len() + s.To - s.From}
		p.copies.AddSpan(s)
	} else {
		if p.backward(s) {
			q.from, q.to = s.To, s.From
		}
		if b.spans++; b.spans == 1 {
			if b.encoded = s.Block.Encoded(); s.Block.Borrowed() {
				b.own = append(b.own[:0], b.encoded...)
				b.encoded = b.own
			}
			p.queued += len(b.encoded)
		}
	}
	p.queue, p.queued = append(p.queue, q), p.queued+partBytes
	return nil
}

// drain sends the spans up to the first whose block is undecided; or all, if the queue holds over so many bytes.
func (p *packer) drain(limit int) error {
	all, sent := p.queued+p.copies.Size() > limit, 0
	for _, q := range p.queue {
		if !all && q.of != nil && q.of.undecided() {
			break
		}
		if err := p.writeQueued(q); err != nil {
			return err
		}
		sent++
	}
	if p.queue, p.queued = slices.Delete(p.queue, 0, sent), p.queued-sent*partBytes; len(p.queue) == 0 {
		p.copies.Reset()
	}
	return nil
}

func (p *packer) writeQueued(q queuedSpan) error {
	b := q.of
	if b == nil {
		return p.out.gather(block.Span{Block: &p.copies, From: q.from, To: q.to})
	}
	b.spans--
	defer p.recycle(b)
	if p.passes(b) {
		return p.out.pass(b, b.encoded, len(b.own) > 0 && &b.own[0] == &b.encoded[0], q.from, q.to)
	}
	if b.decoded == nil { // Its later spans are copied as they come, so these bounds hold all that are queued.
		b.decoded = decodedBlocks.Get().(*block.Block)
		if err := b.decoded.Open(b.encoded); err != nil {
			return err
		}
		b.decoded.Narrow(b.from, b.to)
	}
	if err := b.decoded.Load(); err != nil {
		return err
	}
	for s := range wire.PartSpans(b.decoded, q.from, q.to) {
		if err := p.out.gather(s); err != nil {
			return err
		}
	}
	return nil
}

func (p *packer) finish(rest *keys.Range, stats wire.ReadStats) error {
	if err := p.drain(0); err != nil {
		return err
	}
	return p.out.finish(rest, stats)
}
