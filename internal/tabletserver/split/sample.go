package split

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// samplesPerPeriod is what a sampler aims for. It keeps no more than twice that.
	samplesPerPeriod = 256
	// periodsKept makes two samples of two periods each.
	periodsKept = 4
)

// sampler keeps the keys of a random few of a tablet's recent requests.
type sampler struct {
	countdown atomic.Int64 // The load still to pass before the next sample.

	mu      sync.Mutex
	stride  int64 // The mean load between two samples.
	current [][]byte
	past    [][][]byte // Oldest first.
}

// newSampler returns a sampler for about this much load in each period.
func newSampler(load int64) *sampler { return &sampler{stride: strideFor(load)} }

func strideFor(load int64) int64 { return max(load/samplesPerPeriod, 1) }

// observe counts a request, or a batch of them. It calls key for a random one of
// them, for each sample that it takes.
func (s *sampler) observe(load int64, key func() []byte) {
	if s.countdown.Add(-load) > 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.countdown.Load() <= 0 {
		if len(s.current) == 2*samplesPerPeriod {
			s.countdown.Store(s.stride)
			return
		}
		s.current = append(s.current, slices.Clone(key()))
		s.countdown.Add(1 + rand.Int64N(2*s.stride-1))
	}
}

// endPeriod is told the load of the period. Once enough periods have passed, it
// returns copies of the samples that findCuts needs.
func (s *sampler) endPeriod(load int64) (earlier, later [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.past, s.current, s.stride = append(s.past, s.current), nil, strideFor(load)
	if len(s.past) < periodsKept {
		return nil, nil
	}
	earlier, later = slices.Concat(s.past[:periodsKept/2]...), slices.Concat(s.past[periodsKept/2:]...)
	s.past = slices.Delete(s.past, 0, 1)
	return earlier, later
}
