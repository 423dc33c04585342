package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// B750. The increments come at their own pace, whatever the answers. Those that wait for places must not keep the places' owners out.
func TestAHotRowComesBackAfterABurst(t *testing.T) {
	const pause, burst, settling, measured = 2 * time.Millisecond, 1000, 1500, 200
	onStage(t, calm(), func(st *stage) {
		var tables []*tern.Table
		for i := range 8 {
			c := st.distantClient(fmt.Sprint("client ", i), time.Millisecond)
			defer c.Close()
			tables = append(tables, c.Table(notes))
		}
		var running sync.WaitGroup
		var acknowledged, unknown, lately atomic.Int64
		for i := range burst + settling + measured {
			if i >= burst {
				time.Sleep(pause)
			}
			running.Go(func() {
				ctx, cancel := context.WithTimeout(st.within(serviceLimit), 2*time.Second)
				defer cancel()
				if _, err := tables[i%len(tables)].Increment(ctx, []byte("hot"), "f", nil, 1); err == nil {
					if acknowledged.Add(1); i >= burst+settling {
						lately.Add(1)
					}
				} else if !errors.Is(err, tern.ErrRefused) {
					unknown.Add(1)
				}
			})
		}
		running.Wait()
		if lately.Load() != measured || acknowledged.Load() < settling+measured {
			t.Errorf("%d increments were acknowledged, and %d of the last %d", acknowledged.Load(), lately.Load(), measured)
		}
		sum, err := tables[0].Increment(st.within(serviceLimit), []byte("hot"), "f", nil, 0)
		if st.must(err); sum < acknowledged.Load() || sum > acknowledged.Load()+unknown.Load() {
			t.Errorf("the sum is %d, of %d acknowledged increments and %d without an outcome", sum, acknowledged.Load(), unknown.Load())
		}
	})
}
