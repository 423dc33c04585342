package rowcodec

import (
	"sync"

	"github.com/terntables/tern/internal/base/charge"
)

// maxPooledBytes keeps the memory of a rare large call out of a Pool.
const maxPooledBytes = 4 << 20

// Pool lets the memory of one call serve the next. The zero value is ready.
type Pool struct{ batches, writers sync.Pool }

// Batch returns an empty one.
func (p *Pool) Batch() *Batch {
	if b, ok := p.batches.Get().(*Batch); ok {
		return b
	}
	return new(Batch)
}

// PutBatch takes back one that is no longer used.
func (p *Pool) PutBatch(b *Batch) {
	if b.cells.Size() <= maxPooledBytes {
		b.reset()
		p.batches.Put(b)
	}
}

// Writer returns one for a new scan, which cuts only the rows of over maxRowBytes. It gives
// send a proto.Message or an encoded one, and send must be done with that when it returns.
func (p *Pool) Writer(send func(any) error, maxRowBytes int) *Writer {
	w, ok := p.writers.Get().(*Writer)
	if !ok {
		w = new(Writer)
	}
	w.start(send, maxRowBytes)
	return w
}

// PutWriter takes back one that is no longer used.
func (p *Pool) PutWriter(w *Writer) {
	if cap(w.unsent) <= maxPooledBytes {
		w.send, w.charged = nil, charge.Buffer{}
		w.plain.Forget()
		p.writers.Put(w)
	}
}
