package storerpc

import (
	"math/rand/v2"

	"github.com/terntables/tern/internal/base/ids"
)

// Pages is how many a volume's sorted files are dealt among, by their names. Nodes compare and list a page at a time.
const Pages = 256

// PageOf returns the page that a sorted file is on.
func PageOf(f ids.File) uint8 { return uint8(Hash(f, 0)) }

// AllPages returns the numbers of them all.
func AllPages() []uint8 {
	all := make([]uint8, Pages)
	for i := range all {
		all[i] = uint8(i)
	}
	return all
}

// PageSum sums up a node's copies on one page.
type PageSum struct {
	_       struct{} `cbor:",toarray"`
	Page    uint8
	Files   int
	Digest  uint64 // The sum of each copy's Hash.
	Unsound bool   // Some copy is damaged, or still arriving from its writer.
}

// Hash scatters the name and the length of a sorted file. It is the same on every node.
func Hash(f ids.File, bytes int64) uint64 {
	return mix(mix(mix(mix(uint64(f.Volume))+uint64(f.Writer))+f.Seq) + uint64(bytes))
}

// mix is the step of the generator SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

const (
	filterBytesPerKey = 3
	// A key sets one bit in each word of one block, which is a line of the processor's cache.
	filterBlockBytes = 64
	filterWordBytes  = 8
	maxFilterBytes   = 8 << 20
)

// Filter is a Bloom filter of results of Hash. It has every key that was added, and one in
// 10,000 of the others, which differ from one filter to the next. The zero Filter is empty.
type Filter struct {
	_    struct{} `cbor:",toarray"`
	Salt uint64
	Bits []byte
}

// NewFilter has room for so many keys.
func NewFilter(keys int) *Filter {
	return &Filter{Salt: rand.Uint64(), Bits: make([]byte, min(keys*filterBytesPerKey, maxFilterBytes)+filterBlockBytes)}
}

func (f *Filter) block(key uint64) (block []byte, choices uint64) {
	key = mix(key ^ f.Salt)
	return f.Bits[key%uint64(len(f.Bits)/filterBlockBytes)*filterBlockBytes:][:filterBlockBytes], mix(key)
}

// Add reports whether the filter lacked the key.
func (f *Filter) Add(key uint64) (added bool) {
	for block, choices := f.block(key); len(block) > 0; block, choices = block[filterWordBytes:], choices>>6 {
		at, bit := choices>>3&7, byte(1)<<(choices&7)
		added = added || block[at]&bit == 0
		block[at] |= bit
	}
	return added
}

// Has may be called on nil.
func (f *Filter) Has(key uint64) bool {
	if f == nil || len(f.Bits) < filterBlockBytes {
		return false
	}
	for block, choices := f.block(key); len(block) > 0; block, choices = block[filterWordBytes:], choices>>6 {
		if block[choices>>3&7]&(1<<(choices&7)) == 0 {
			return false
		}
	}
	return true
}
