package reduce

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/big"
)

// A float64 holds every integer below minWide. From there up to maxWide, which is beyond all
// integers of 64 bits, a number is kept as the nearest float and a rest: what that float lacks.
const minWide, maxWide = 1 << 53, 1e21

func isWide(x float64) bool { return math.Abs(x) >= minWide && math.Abs(x) <= maxWide }

// exact has enough bits for a sum of wide numbers.
func exact(x float64) *big.Float { return new(big.Float).SetPrec(192).SetFloat64(x) }

// restOf overwrites whole.
func restOf(whole *big.Float, nearest float64) int64 {
	rest, _ := whole.Sub(whole, exact(nearest)).Float64()
	return int64(math.Round(rest))
}

// rest returns that of the number in a value, which has been read as x.
func (n *Number) rest(value []byte, x float64) int64 {
	if !isWide(x) || n.kind == floating {
		return 0
	}
	if value = value[n.offset:]; n.kind == decimal {
		whole, ok := exact(0).SetString(string(bytes.Trim(value, whiteSpace)))
		if !ok {
			return 0
		}
		return restOf(whole, x)
	}
	word := binary.LittleEndian.Uint64(value)
	if n.bigEndian {
		word = binary.BigEndian.Uint64(value)
	}
	return int64(word) - 4*int64(x/4) - int64(math.Mod(x, 4)) // Modulo 2^64, which x may be.
}

// addToSum keeps in sumRest what the addition rounds off, by Knuth's two-sum.
func (b *Bucket) addToSum(x, rest float64) {
	sum := b.sum + x
	taken := sum - b.sum
	b.sum, b.sumRest = sum, b.sumRest+rest+((b.sum-(sum-taken))+(x-taken))
}

// widen makes the bucket's extremes take in two others.
func (b *Bucket) widen(low float64, lowRest int64, high float64, highRest int64) {
	if low < b.Min || low == b.Min && lowRest < b.MinRest {
		b.MinRest = lowRest
	}
	if high > b.Max || high == b.Max && highRest > b.MaxRest {
		b.MaxRest = highRest
	}
	b.Min, b.Max = min(b.Min, low), max(b.Max, high)
}

// needsRests reports whether the bucket may have a wide number.
func (b *Bucket) needsRests() bool { return b.Min <= -minWide || b.Max >= minWide }

// Mean is for a bucket whose Count is not zero, as Min and Max are.
func (b *Bucket) Mean() float64 {
	n := float64(b.Count)
	mean := b.sum / n
	if b.needsRests() && finite(b.sum+b.sumRest) {
		mean, _ = b.exactMean().Float64()
	}
	return min(max(mean+b.hugeSum/n/hugeScale, b.Min), b.Max) // Rounding could take it outside.
}

// MeanRest is to Mean as MinRest is to Min, to the nearest integer.
func (b *Bucket) MeanRest() int64 {
	if mean := b.Mean(); isWide(mean) && b.Min >= -maxWide && b.Max <= maxWide && finite(b.sum+b.sumRest) {
		return restOf(b.exactMean(), mean)
	}
	return 0
}

func (b *Bucket) exactMean() *big.Float {
	sum := exact(b.sum)
	return sum.Quo(sum.Add(sum, exact(b.sumRest)), exact(float64(max(b.Count, 1))))
}
