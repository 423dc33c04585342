package scanreply

import (
	"bytes"
	"slices"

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
	// laterChunkBytes takes its place once the caller has something to work on, if the blocks are compressed to under ScratchBytes.
	laterChunkBytes = 4 * chunkBytes
	// partBytes is about what a part takes in memory, without its block.
	partBytes = 40
	// gatherBytes is the size of the blocks made here, before compression.
	gatherBytes = 128 << 10
	// rawBytes is the size under which compressing saves less than it costs.
	rawBytes = 4 << 10
	// An answer's gathered cells are hardly compressed until they have taken lightBytes so. That would take longer than sending them does.
	lightBytes = 96 << 10
	// keptBytes is the size over which buffers are not worth pooling.
	keptBytes = 4 << 20
)

// chunkWriter makes parts of stored blocks and of gathered cells, and sends them in chunks.
type chunkWriter struct {
	request *wire.ReadRequest
	send    func(*wire.Chunk) error
	scratch []byte // Holds copies of blocks for the chunk that is being made.
	bytes   int    // Of all the parts so far.
	sealed  int    // Of the gathered cells so far, encoded.
	unsent  int    // Of those in parts, decoded or encoded, whichever is more.
	sent    int    // Those of bytes that are in earlier chunks.

	passed int            // How many stored blocks have been sent.
	kept   wire.Kept[int] // The numbers of those that the caller has.

	gathered block.Block // Cells that follow all those in parts.
	encoded  []byte      // Scratch for encoding those.
	parts    []wire.Part
	large    bool
}

// start keeps only the memory of the last answer.
func (w *chunkWriter) start(request *wire.ReadRequest, scratch []byte, send func(*wire.Chunk) error) {
	w.request, w.scratch, w.send = request, scratch[:0], send
	clear(w.parts)
	w.bytes, w.sealed, w.unsent, w.passed, w.kept, w.parts = 0, 0, 0, 0, w.kept[:0], w.parts[:0]
	w.sent = 0
	w.gathered.Reset()
}

func (w *chunkWriter) takesBackward() bool { return w.request.Reverse && w.request.Keeps > 0 }

func (w *chunkWriter) callerHas(b *storedBlock) bool { return slices.Contains(w.kept, b.number) }

// gather adds copies of some cells.
func (w *chunkWriter) gather(s block.Span) error {
	if err := s.Block.Load(); err != nil {
		return err
	}
	if s.Block.Size() <= chunkBytes {
		w.gathered.AddSpan(s)
		return w.sealIfFull()
	}
	var c cell.Cell
	for i := s.From; i < s.To; i++ {
		s.Block.Cell(i, &c)
		w.gathered.Add(&c)
		if err := w.sealIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// pass adds a part of a stored block, which the caller either has or has never been sent.
func (w *chunkWriter) pass(b *storedBlock, encoded []byte, borrowed bool, from, to int) error {
	if err := w.seal(); err != nil {
		return err
	}
	size := 0
	if i := slices.Index(w.kept, b.number); i >= 0 {
		encoded = wire.KeptName(i)
		w.kept.Take(encoded)
	} else {
		w.passed++
		if b.number, size = w.passed, b.size; borrowed {
			encoded = w.copyOf(encoded)
		}
	}
	w.kept.Keep(b.number, to, b.cells, w.request.Keeps)
	return w.addPart(wire.Part{Block: encoded, From: from, To: to}, size)
}

// copyOf returns a copy that lasts until the chunk has been sent.
func (w *chunkWriter) copyOf(encoded []byte) []byte {
	start := len(w.scratch)
	if start+len(encoded) > cap(w.scratch) {
		return bytes.Clone(encoded)
	}
	w.scratch = append(w.scratch, encoded...)
	return w.scratch[start:]
}

func (w *chunkWriter) sealIfFull() error {
	if w.gathered.Size() < gatherBytes {
		return nil
	}
	return w.seal()
}

// seal makes a part of the gathered cells.
func (w *chunkWriter) seal() error {
	if w.gathered.Len() == 0 {
		return nil
	}
	defer w.gathered.Reset()
	effort := block.Fast
	if w.gathered.Size() < rawBytes {
		effort = block.Raw
	} else if w.sealed < lightBytes {
		effort = block.Light
	}
	w.encoded = w.gathered.EncodeUpTo(w.encoded[:0], effort, block.Newest)
	w.sealed += len(w.encoded)
	return w.addPart(wire.Part{Block: w.copyOf(w.encoded), To: w.gathered.Len()}, w.gathered.Size())
}

// addPart is told how many bytes the caller will decode for the part.
func (w *chunkWriter) addPart(part wire.Part, size int) error {
	w.parts = append(w.parts, part)
	w.bytes += len(part.Block) + partBytes
	if w.unsent += max(size, len(part.Block)) + partBytes; w.unsent < chunkBytes ||
		w.sent > 0 && w.unsent < laterChunkBytes && w.bytes-w.sent < ScratchBytes {
		return nil
	}
	err := w.send(&wire.Chunk{Parts: w.parts})
	clear(w.parts)
	w.parts, w.scratch, w.unsent, w.sent = w.parts[:0], w.scratch[:0], 0, w.bytes
	return err
}

func (w *chunkWriter) finish(rest *keys.Range, stats wire.ReadStats) error {
	if err := w.seal(); err != nil {
		return err
	}
	return w.send(&wire.Chunk{Parts: w.parts, Last: true, Rest: rest, Stats: stats})
}
