package tabletserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// storesAsked is how many storage nodes' clocks a server reads in place of its own.
	storesAsked = 5
	// storesTimeStale is how long their answers count. It outlasts the next round, even if that waits for a node.
	storesTimeStale = 2 * (recordEvery + witnessTimeout)
)

// storesTime is a time that most of the storage nodes which answered had reached by some moment.
type storesTime struct {
	micros int64
	at     time.Time
}

// ceiling is the time beyond which this server takes nothing to have expired, since the clocks may have been set back.
// It proves no time, and only holds back what elapsed time has proved.
func (s *server) ceiling() int64 {
	wall := s.Clock.Wall()
	if stores := s.watermark.stores.Load(); stores != nil && time.Since(stores.at) < storesTimeStale {
		return max(wall, stores.micros+time.Since(stores.at).Microseconds())
	}
	return wall
}

// checkSlowClock reads some storage nodes' clocks while no leader polls. They tell whether this server's is slow,
// and would hide that the watermark is late, or that a leader may have moved it forward.
func (s *server) checkSlowClock(ctx context.Context) {
	for ctx.Err() == nil {
		poll, ago := s.amendedPoll()
		if ago >= pollsStopped && poll.Course != 0 {
			s.watermark.stores.Store(s.readStoresTime(ctx))
		}
		_ = backoff.Sleep(ctx, max(pollsStopped-ago, recordEvery))
	}
}

// readStoresTime returns nil if no node answers.
func (s *server) readStoresTime(ctx context.Context) *storesTime {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	addrs, began := s.runningStores(), time.Now()
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	micros, ok := lowerMedian(parallel.Map(storesAsked, addrs[:min(len(addrs), storesAsked)], func(addr string) int64 {
		reply, err := wire.ReadClock.Call(ctx, s.Pool, addr, &wire.ReadClockRequest{})
		if err != nil {
			return 0
		}
		return reply.Wall - time.Since(began).Microseconds()
	}))
	if !ok {
		return nil
	}
	return &storesTime{micros, began}
}

func (s *server) runningStores() (addrs []string) {
	for _, store := range s.files.View().Nodes {
		if store.Running() {
			addrs = append(addrs, store.Addr)
		}
	}
	return addrs
}

// lowerMedian returns the latest time that most of the answers have reached. Zero stands for no answer.
func lowerMedian(times []int64) (micros int64, ok bool) {
	times = slices.DeleteFunc(times, func(t int64) bool { return t == 0 })
	if len(times) == 0 {
		return 0, false
	}
	slices.Sort(times)
	return times[(len(times)-1)/2], true
}
