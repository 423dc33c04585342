package e2e

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	public "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// Raising an age limit rewrites nothing (docs/design/compaction.md), and no request waits for over a second
// (docs/design/guarantees.md). Here a table holds a day of readings, and its limit goes from one day to 318.
// Each tablet gets at most 50 small rows a second. All settings are the defaults.
func TestBugRaisedAgeStopsWrites(t *testing.T) {
	testkit.Slow(t)
	const (
		tablets, devices, readings = 16, 3200, 2000
		day                        = 24 * time.Hour
	)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cluster, err := local.Start(ctx, local.Options{Binary: binary(t), Dir: t.TempDir(), Servers: 1})
	must(t, err)
	t.Cleanup(cluster.Stop)
	client, err := public.Connect(ctx, cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	key := func(device int, at time.Time) []byte {
		return fmt.Appendf(nil, "truck-%04d#%d", device, at.UnixMicro())
	}
	var cuts [][]byte
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, fmt.Appendf(nil, "truck-%04d", i*devices/tablets))
	}
	families := []public.Family{{Name: "r", Rule: public.Rule{MaxAge: day}}}
	must(t, client.CreateTable(ctx, public.Schema{Name: "t", Families: families}, cuts...))
	table := client.Table("t")

	bulk, value, random := table.NewBulkWriter(ctx, public.BulkOptions{}), make([]byte, 48), rand.NewChaCha8([32]byte{})
	first := time.Now().Add(-day + time.Hour)
	for n := range readings {
		at := first.Add(time.Duration(n) * (day - time.Hour) / readings)
		for device := range devices {
			_, _ = random.Read(value)
			must(t, bulk.Add(key(device, at), public.Put("r", nil, public.At(at), value)))
		}
	}
	must(t, bulk.Close())
	must(t, client.Compact(ctx, "t")) // It cuts the import into windows, as a day of writing would have.
	merged := func() (bytes int64) {
		time.Sleep(3 * time.Second) // The master's figures are that old at most.
		status, err := client.Status(ctx)
		must(t, err)
		for _, s := range status.Servers {
			bytes += s.MergedBytes
		}
		return bytes
	}

	// longestWait writes to every tablet, and tries again as soon as it is refused.
	longestWait := func(span time.Duration) (longest time.Duration, refusal error) {
		var mu sync.Mutex
		var writers sync.WaitGroup
		end := time.Now().Add(span)
		for i := range tablets {
			writers.Go(func() {
				for began := time.Now(); began.Before(end) && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					now := time.Now()
					err := table.Apply(ctx, key(i*devices/tablets, now), public.Put("r", nil, public.At(now), nil))
					mu.Lock()
					longest, refusal = max(longest, time.Since(began)), cmp.Or(err, refusal)
					mu.Unlock()
					if err == nil {
						began = time.Now()
					}
				}
			})
		}
		writers.Wait()
		must(t, ctx.Err())
		return longest, refusal
	}
	calm, _ := longestWait(2 * time.Second)
	before := merged()
	altered := make(chan error, 1)
	time.AfterFunc(time.Second, func() { altered <- client.AlterTable(ctx, "t", public.SetRule("r", public.Rule{MaxAge: 318 * day})) })
	longest, refusal := longestWait(10 * time.Second)
	must(t, <-altered)
	rewritten, stored := merged()-before, int64(devices*readings*len(value))
	t.Logf("the longest wait was %v before the change, and %v after it", calm, longest)
	if refusal != nil {
		t.Errorf("writes were refused, and one took %v to get through: %v", longest, refusal)
	}
	if rewritten > stored/10 {
		t.Errorf("%d MB were rewritten, and the table has %d MB", rewritten/1e6, stored/1e6)
	}
}
