package reduce

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
)

// MaxBuckets bounds the buckets of a series that have any cell, and so its memory. A day by the second fits.
const MaxBuckets = 100_000

// Numbers beyond huge are added up apart, times hugeScale, so that no sum overflows.
const (
	huge      = 0x1p950
	hugeScale = 0x1p-70
)

// Bucket sums up the cells of a stretch of time.
type Bucket struct {
	Start      int64 // In microseconds.
	Count      int64 // The cells that hold a number.
	NotNumbers int64 // The others.
	Min, Max   float64
	// MinRest and MaxRest are what Min and Max lack of an integer beyond 2^53.
	MinRest, MaxRest int64

	sum, sumRest, hugeSum float64
}

// add takes a NaN or an infinity for no number.
func (b *Bucket) add(numbers []float64, restAt func(int) int64) {
	// As integers that sort alike they are compared without a branch, which noisy readings would often mispredict.
	sortable := func(bits int64) int64 { return bits ^ bits>>63&math.MaxInt64 }
	least, most, sum := int64(math.MaxInt64), int64(math.MinInt64), 0.0
	for _, x := range numbers {
		key := sortable(int64(math.Float64bits(x)))
		least, most, sum = min(least, key), max(most, key), sum+x
	}
	low, high := math.Float64frombits(uint64(sortable(least))), math.Float64frombits(uint64(sortable(most)))
	if low > -minWide && high < minWide { // Which no NaN is.
		b.Count += int64(len(numbers))
		b.widen(low, 0, high, 0)
		b.addToSum(sum, 0)
		return
	}
	for i, x := range numbers {
		rest := restAt(i)
		switch {
		case !finite(x):
			b.NotNumbers++
			continue
		case math.Abs(x) < huge:
			b.addToSum(x, float64(rest))
		default:
			b.hugeSum += x * hugeScale
		}
		b.Count++
		b.widen(x, rest, x, rest)
	}
}

// Buckets is a set of buckets of one width.
type Buckets struct {
	list []Bucket
	// places finds a bucket by its start. It is nil for as long as they have come in rising order, as one device's do.
	places map[int64]int32
	memory charge.Buffer
}

// NewBuckets returns an empty set, which is charged to the account unless that is nil.
func NewBuckets(account *charge.Account) Buckets {
	return Buckets{memory: charge.Buffer{Account: account}}
}

// A Bucket is encoded as seven fields, and apart from those its three rests, each in order and little-endian. In memory it takes as much.
const bucketBytes, restsBytes = 56, 24

// at returns the bucket with a start, and makes it if need be. The pointer is valid until the next call.
func (s *Buckets) at(start int64) (*Bucket, error) {
	n := len(s.list)
	if n > 0 && s.list[n-1].Start == start {
		return &s.list[n-1], nil
	}
	if s.places == nil && n > 0 && start < s.list[n-1].Start {
		s.places = make(map[int64]int32, n)
		for i := range s.list {
			s.places[s.list[i].Start] = int32(i)
		}
	}
	if i, ok := s.places[start]; ok {
		return &s.list[i], nil
	}
	if s.places != nil {
		s.places[start] = int32(n)
	}
	return s.add(start, max(n, 128))
}

// add appends a bucket. If the list is full, it makes room for so many more.
func (s *Buckets) add(start int64, more int) (*Bucket, error) {
	n := len(s.list)
	if n == MaxBuckets {
		return nil, errs.New(errs.Invalid, "the series has over %d buckets: make them wider, or ask for a shorter time", MaxBuckets)
	}
	if more = min(more, MaxBuckets-n); n == cap(s.list) {
		const copies = 4 // The list, its map, and the answer before and after it is framed.
		if err := s.memory.Fit((n+more)*(bucketBytes+restsBytes), copies); err != nil {
			return nil, err
		}
		s.list = slices.Grow(s.list, more)
	}
	s.list = append(s.list, Bucket{Start: start, Min: math.Inf(1), Max: math.Inf(-1)})
	return &s.list[n], nil
}

// Encode returns the set in the form that Merge takes.
func (s *Buckets) Encode() []byte {
	out := make([]byte, 0, len(s.list)*bucketBytes)
	for i := range s.list {
		b := &s.list[i]
		for _, n := range [...]int64{b.Start, b.Count, b.NotNumbers} {
			out = binary.LittleEndian.AppendUint64(out, uint64(n))
		}
		for _, x := range [...]float64{b.Min, b.Max, b.sum, b.hugeSum} {
			out = binary.LittleEndian.AppendUint64(out, math.Float64bits(x))
		}
	}
	return out
}

// EncodeRests returns nil unless some bucket needs them.
func (s *Buckets) EncodeRests() []byte {
	if !slices.ContainsFunc(s.list, func(b Bucket) bool { return b.needsRests() }) {
		return nil
	}
	out := make([]byte, 0, len(s.list)*restsBytes)
	for i := range s.list {
		b := &s.list[i]
		for _, word := range [...]uint64{uint64(b.MinRest), uint64(b.MaxRest), math.Float64bits(b.sumRest)} {
			out = binary.LittleEndian.AppendUint64(out, word)
		}
	}
	return out
}

// Merge adds an encoded set, with its rests if it has any, to one that only Merge has made, and keeps that in order.
func (s *Buckets) Merge(encoded, rests []byte) error {
	if len(encoded)%bucketBytes != 0 || len(rests) != 0 && len(rests) != len(encoded)/bucketBytes*restsBytes {
		return errs.New(errs.Corrupt, "an answer has %d bytes of buckets and %d of their rests, which take %d and %d each",
			len(encoded), len(rests), bucketBytes, restsBytes)
	}
	known := len(s.list)
	for fields := range slices.Chunk(encoded, bucketBytes) {
		whole := func(i int) int64 { return int64(binary.LittleEndian.Uint64(fields[8*i:])) }
		float := func(i int) float64 { return math.Float64frombits(uint64(whole(i))) }
		i := sort.Search(known, func(i int) bool { return s.list[i].Start >= whole(0) })
		if i == known || s.list[i].Start != whole(0) {
			i = len(s.list)
			if _, err := s.add(whole(0), max(i, len(encoded)/bucketBytes)); err != nil {
				return err
			}
		}
		b := &s.list[i]
		b.Count, b.NotNumbers = b.Count+whole(1), b.NotNumbers+whole(2)
		var own [restsBytes]byte
		rests = rests[copy(own[:], rests):]
		rest := func(i int) uint64 { return binary.LittleEndian.Uint64(own[8*i:]) }
		b.widen(float(3), int64(rest(0)), float(4), int64(rest(1)))
		b.addToSum(float(5), math.Float64frombits(rest(2)))
		b.hugeSum += float(6)
	}
	if len(s.list) > known {
		slices.SortFunc(s.list, func(a, b Bucket) int { return cmp.Compare(a.Start, b.Start) })
	}
	return nil
}

// Finish returns the merged buckets that have a number, oldest first, and how many cells of all
// the buckets held none. The set is of no further use.
func (s *Buckets) Finish() (buckets []Bucket, notNumbers int64) {
	for i := range s.list {
		notNumbers += s.list[i].NotNumbers
	}
	return slices.DeleteFunc(s.list, func(b Bucket) bool { return b.Count == 0 }), notNumbers
}
