package fleet

import (
	"math"
	"math/big"
	"math/rand/v2"
)

const zipfExponent = 0.99

// Zipf picks the ordinary devices that dashboards look at. It keeps no table, so
// it is as small for 40 million devices as for ten. It is for one goroutine.
type Zipf struct {
	fleet Fleet
	rand  *rand.Rand
	ranks uint64
	top   uint64 // How many of them Next draws from.
	// Rank r belongs to ordinary device (r*stride + shift) % ranks.
	stride, shift uint64
	// The ends of the area under the curve that draws are taken from.
	low, high float64
}

// NewZipf returns a picker whose ranks and draws follow from the fleet's seed.
func NewZipf(f Fleet) *Zipf {
	_, chatty := f.chatty()
	z := &Zipf{fleet: f, rand: rand.New(rand.NewPCG(f.Seed, mix(f.Seed))), ranks: uint64(f.Devices - chatty)}
	// Steps of the golden ratio keep the top ranks far apart, and a step with no
	// factor in common with the count reaches every device.
	z.stride, z.shift = uint64(float64(z.ranks)/math.Phi), z.rand.Uint64N(z.ranks)
	for new(big.Int).GCD(nil, nil, big.NewInt(int64(z.stride)), big.NewInt(int64(z.ranks))).Int64() != 1 {
		z.stride++
	}
	return z.Top(int(z.ranks))
}

// Top confines Next to the devices of the n highest ranks, and returns z.
func (z *Zipf) Top(n int) *Zipf {
	z.top, z.low, z.high = uint64(n), area(1.5)-1, area(float64(n)+0.5)
	return z
}

// DrawingFrom gives z other draws, with the same ranks, and returns it.
func (z *Zipf) DrawingFrom(random *rand.Rand) *Zipf {
	z.rand = random
	return z
}

// Ranked returns the device that has i others above it.
func (z *Zipf) Ranked(i int) Device { return z.ranked(uint64(i) + 1) }

// Next returns the device for the next scan.
func (z *Zipf) Next() Device { return z.ranked(z.rank()) }

// Any returns an ordinary device, with no regard to rank.
func (z *Zipf) Any() Device { return z.ranked(z.rand.Uint64N(z.ranks)) }

func (z *Zipf) ranked(rank uint64) Device {
	id := int((rank*z.stride + z.shift) % z.ranks)
	if first, chatty := z.fleet.chatty(); id >= first {
		id += chatty
	}
	return z.fleet.Device(id)
}

// rank draws from 1 to top by rejection-inversion (Hörmann and Derflinger, 1996).
// The standard library's Zipf needs an exponent above 1.
func (z *Zipf) rank() uint64 {
	for {
		u := z.low + z.rand.Float64()*(z.high-z.low)
		k := math.Round(math.Pow(u*(1-zipfExponent), 1/(1-zipfExponent)))
		k = min(max(k, 1), float64(z.top))
		if u >= area(k+0.5)-math.Pow(k, -zipfExponent) {
			return uint64(k)
		}
	}
}

// area is the integral of x to the power of -zipfExponent.
func area(x float64) float64 { return math.Pow(x, 1-zipfExponent) / (1 - zipfExponent) }
