package grpcconn

import (
	"math/bits"
	"sync"
)

const (
	// A buffer has at least 1<<smallestClass bytes, and one of over 1<<largestClass is too rare to keep.
	smallestClass = 8
	largestClass  = 22
)

// Buffer is memory that is used again, and never cleared.
type Buffer struct{ Bytes []byte }

// buffers[i] has spare ones of 1<<i bytes.
var buffers [largestClass + 1]sync.Pool

// NewBuffer returns an empty one with room for size bytes.
func NewBuffer(size int) *Buffer {
	class := bits.Len(uint(max(size, 1<<smallestClass) - 1))
	if class > largestClass {
		return &Buffer{make([]byte, 0, size)}
	}
	if b, ok := buffers[class].Get().(*Buffer); ok {
		return b
	}
	return &Buffer{make([]byte, 0, 1<<class)}
}

// Free takes back a buffer that is no longer used. It may be nil.
func (b *Buffer) Free() {
	if b == nil {
		return
	}
	if class := bits.TrailingZeros(uint(cap(b.Bytes))); class <= largestClass && cap(b.Bytes) == 1<<class {
		b.Bytes = b.Bytes[:0]
		buffers[class].Put(b)
	}
}

// grown returns b, which may be nil, or a copy in its place, with room for more bytes.
func (b *Buffer) grown(more int) *Buffer {
	if b == nil {
		return NewBuffer(more)
	} else if len(b.Bytes)+more <= cap(b.Bytes) {
		return b
	}
	larger := NewBuffer(len(b.Bytes) + more)
	larger.Bytes = append(larger.Bytes, b.Bytes...)
	b.Free()
	return larger
}
