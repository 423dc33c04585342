package world

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
)

// seedNextBubble is nil on the stock runtime. The overlay of test/sim/overlay adds a file that sets it.
var seedNextBubble func(seed uint64)

// Seeded reports whether this program was built on the seeded runtime.
func Seeded() bool { return seedNextBubble != nil }

var (
	oneBubble      sync.Mutex
	seedCryptoRand = sync.OnceFunc(func() { cryptorand.Reader = dice{} })
)

// Bubble is synctest.Test. On the seeded runtime, the seed fixes the order of goroutines, timers and maps in it, and every random number.
func Bubble(t *testing.T, seed uint64, test func(*testing.T)) {
	if Seeded() {
		seedCryptoRand()
		oneBubble.Lock()
		defer oneBubble.Unlock()
		seedNextBubble(seed)
	}
	synctest.Test(t, test)
}

// dice reads from math/rand, which the seeded runtime seeds.
type dice struct{}

func (dice) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = byte(rand.Uint32())
	}
	return len(p), nil
}
