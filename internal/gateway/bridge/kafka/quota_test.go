package kafka

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/base/testkit"
)

// B1201. The broker is a model of Kafka's quota: it sends nothing that would pass its window's worth, and pauses in proportion to the excess.
func TestBugUnderAQuotaNoPauseAfterTheFirstEndsTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quota, window = 200_000, 10 * time.Second
		const perWindow = quota * int32(window/time.Second)
		size, sent := int32(fetchBytes), map[time.Time]int32{}
		sizer := &fetchSizer{bytes: size, resize: func(bytes int32) { size = bytes }}
		fetch := func(isLimited bool) (pause time.Duration) {
			time.Sleep(10 * time.Millisecond)
			recent := min(size, perWindow)
			for at, bytes := range sent {
				if time.Since(at) >= window {
					delete(sent, at)
				} else {
					recent += bytes
				}
			}
			if !isLimited || recent <= perWindow {
				if isLimited {
					sent[time.Now()] = min(size, perWindow)
				}
				sizer.OnFetchBatchRead(kgo.BrokerMetadata{}, "", 0, kgo.FetchBatchMetrics{})
				return 0
			}
			pause = time.Duration(recent-perWindow) * time.Second / quota
			sizer.OnBrokerThrottle(kgo.BrokerMetadata{}, pause, true)
			time.Sleep(pause)
			return pause
		}
		for fetch(true) == 0 {
			continue
		}
		for began := time.Now(); time.Since(began) < 10*time.Minute; {
			if pause := fetch(true); pause > sessionTimeout-2*heartbeatEvery {
				t.Fatalf("a fetch of %d bytes holds the heartbeats for %v", size, pause)
			}
		}
		for began := time.Now(); time.Since(began) < 4*time.Minute; {
			fetch(false)
		}
		testkit.Equal(t, "a fetch once the quota is lifted", size, fetchBytes)
	})
}
