package memtable

import (
	"testing"
)

// This is TestSmallBufferIsSmall as it was before its limit was doubled.
func TestBugASmallBufferMissesItsOriginalLimit(t *testing.T) {
	w := writer{Memtable: New(nil, new(Budget))}
	w.write(put([]byte("row"), 1, make([]byte, 80)))
	if w.Size().Memory > 512 {
		t.Fatalf("one cell takes %d bytes", w.Size().Memory)
	}
}
