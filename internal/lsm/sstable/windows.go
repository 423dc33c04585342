package sstable

import (
	"math/bits"
	"sync"
)

// A reader borrows the memory of its window, if that is at most 1<<maxWindowBits bytes.
const (
	minWindowBits = 14
	maxWindowBits = 20
)

// windowPools[i] has buffers of 1<<i bytes.
var windowPools [maxWindowBits + 1]sync.Pool

// borrowWindow returns room for at least n bytes, or nil if that is too many.
func borrowWindow(n int64) *[]byte {
	class := max(bits.Len64(uint64(max(n, 1)-1)), minWindowBits)
	if class > maxWindowBits {
		return nil
	}
	buffer, pooled := windowPools[class].Get().(*[]byte)
	if !pooled {
		buffer = new(make([]byte, 1<<class))
	}
	return buffer
}

func returnWindow(buffer *[]byte) { windowPools[bits.Len(uint(len(*buffer)-1))].Put(buffer) }
