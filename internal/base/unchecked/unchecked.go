// Package unchecked reads and writes memory with no check of bounds and no call, for the few loops that run for every cell of a scan.
// Those would otherwise take twice as long. The caller proves beforehand that there is room, for what spills past an item too.
package unchecked

import (
	"encoding/binary"
	"unsafe"
)

// Pointer is to a byte of a slice. It must never leave that slice's memory.
type Pointer = unsafe.Pointer

// Piece is the most that the compiler copies without a call.
type Piece = [16]byte

// SpillBytes is how far past their ends Copy and Differ may reach.
const SpillBytes = 32

// First points to the start of a slice.
func First(s []byte) Pointer { return Pointer(unsafe.SliceData(s)) }

// Add moves a pointer on.
func Add(p Pointer, bytes int) Pointer { return unsafe.Add(p, bytes) }

// Distance returns how many bytes lie from one pointer to a later one.
func Distance(from, to Pointer) int { return int(uintptr(to) - uintptr(from)) }

// Word reads a little-endian one.
func Word(p Pointer, at int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(p, at))[:])
}

// PutWord writes one.
func PutWord(p Pointer, at int, x uint64) {
	binary.LittleEndian.PutUint64((*[8]byte)(unsafe.Add(p, at))[:], x)
}

// Copy copies at least n bytes, and returns the end of those n in their new place.
func Copy(to, from Pointer, n int) Pointer {
	*(*Piece)(to) = *(*Piece)(from)
	for i := 16; i < n; i += 32 {
		*(*Piece)(unsafe.Add(to, i)) = *(*Piece)(unsafe.Add(from, i))
		*(*Piece)(unsafe.Add(to, i+16)) = *(*Piece)(unsafe.Add(from, i+16))
	}
	return unsafe.Add(to, n)
}

// Differ compares n bytes. It begins at the end, where sorted items differ.
func Differ(a, b Pointer, n int) bool {
	for ; n > 8; n -= 8 {
		if *(*[8]byte)(unsafe.Add(a, n-8)) != *(*[8]byte)(unsafe.Add(b, n-8)) {
			return true
		}
	}
	return (binary.LittleEndian.Uint64((*[8]byte)(a)[:])^binary.LittleEndian.Uint64((*[8]byte)(b)[:]))<<uint(64-8*n) != 0
}
