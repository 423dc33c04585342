package admission

import (
	"math/bits"
	"sync"
)

const (
	// A buffer has at least 1<<smallestClass bytes, and one of over 1<<largestClass is
	// too rare to keep.
	smallestClass = 8
	largestClass  = 22
)

// bufferPool is a mem.BufferPool with a size for each power of two. gRPC's own has none
// between 32 KiB and 1 MiB, and clears all of a buffer each time. This one clears nothing.
type bufferPool [largestClass + 1]sync.Pool

// Get implements mem.BufferPool.
func (p *bufferPool) Get(size int) *[]byte {
	class := bits.Len(uint(max(size, 1<<smallestClass) - 1))
	if class > largestClass {
		return new(make([]byte, size))
	}
	buffer, ok := p[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, 1<<class))
	}
	*buffer = (*buffer)[:size]
	return buffer
}

// Put implements mem.BufferPool.
func (p *bufferPool) Put(buffer *[]byte) {
	if class := bits.TrailingZeros(uint(cap(*buffer))); class <= largestClass && cap(*buffer) == 1<<class {
		p[class].Put(buffer)
	}
}
