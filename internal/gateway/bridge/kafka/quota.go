package kafka

import (
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// A pause beyond longThrottle shows that a fetch is over a second of the quota of bytes. One for the quota of requests is never longer.
	longThrottle = time.Second
	// leastFetchBytes is no limit on a batch, since a broker always gives the first one whole.
	leastFetchBytes = 32 << 10
	// growAfter is how long fetches must go without a long throttle to be doubled. A quota's window is 11 s by default.
	growAfter = 30 * time.Second
	// partitionBytes is the client's default for each partition of a fetch.
	partitionBytes = 1 << 20
)

// fetchSizer makes fetches small under a tight quota. One that fills the quota's window is followed by two throttles of that length,
// which waste half of the quota and hold the heartbeats too. The batches that it cuts off count as well, and are fetched again.
type fetchSizer struct {
	resize func(bytes int32)

	mu      sync.Mutex
	bytes   int32
	changed time.Time // Or was last throttled for long.
}

// OnNewClient implements [kgo.HookNewClient].
func (f *fetchSizer) OnNewClient(client *kgo.Client) {
	f.bytes, f.resize = fetchBytes, func(bytes int32) { client.UpdateFetchMaxBytes(bytes, min(bytes, partitionBytes)) }
}

// OnBrokerThrottle implements [kgo.HookBrokerThrottle].
func (f *fetchSizer) OnBrokerThrottle(_ kgo.BrokerMetadata, pause time.Duration, _ bool) {
	if pause > longThrottle {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.set(max(f.bytes/4, leastFetchBytes))
	}
}

// OnFetchBatchRead implements [kgo.HookFetchBatchRead].
func (f *fetchSizer) OnFetchBatchRead(kgo.BrokerMetadata, string, int32, kgo.FetchBatchMetrics) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.bytes < fetchBytes && time.Since(f.changed) >= growAfter {
		f.set(min(2*f.bytes, fetchBytes))
	}
}

func (f *fetchSizer) set(bytes int32) {
	f.bytes, f.changed = bytes, time.Now()
	f.resize(bytes)
}
