package sstable

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Together these let about one absent row in 120 through.
const (
	filterBitsPerRow = 10
	filterProbes     = 6
)

// filter is a Bloom filter of the rows of one partition. It is never empty.
type filter []byte

func hashRow(row []byte) uint64 { return xxhash.Sum64(row) }

// buildFilter reuses the memory of f.
func buildFilter(f filter, hashes []uint64) filter {
	f = append(f[:0], make([]byte, len(hashes)*filterBitsPerRow/8+1)...)
	for _, hash := range hashes {
		for range filterProbes {
			var bit uint64
			bit, hash = f.probe(hash)
			f[bit/8] |= 1 << (bit % 8)
		}
	}
	return f
}

func (f filter) mayContain(hash uint64) bool {
	for range filterProbes {
		var bit uint64
		if bit, hash = f.probe(hash); f[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// probe returns the bit that hash selects, and the hash for the next probe.
func (f filter) probe(hash uint64) (bit, next uint64) {
	bit, _ = bits.Mul64(hash, uint64(len(f))*8)
	return bit, hash * 0x9e3779b97f4a7c15
}
