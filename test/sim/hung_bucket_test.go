package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// Neither merges nor the collector wait for the off-site copy.
func TestATableStaysSmallWhileTheOffsiteBucketHangs(t *testing.T) {
	t.Parallel()
	const flushes, valueBytes = 80, 20 << 10
	o := calm()
	o.LogBytes = 256 << 10
	simulateSites(t, o, tern.OffsiteSettings{Every: 5 * time.Second, History: time.Hour}, func(s *sites) {
		const name = "overwritten"
		s.must(s.admin.CreateTable(s.within(serviceLimit), tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
		s.syncCopy()
		defer s.bucket.Fail(failing(world.BucketHangs))()
		values := []byte(noise(flushes * valueBytes))
		for i := range flushes {
			s.must(s.admin.Table(name).Apply(s.within(serviceLimit), []byte("row"), tern.Put("f", nil, 1000, values[i*valueBytes:][:valueBytes])))
			s.must(s.admin.Flush(s.within(serviceLimit), name))
			time.Sleep(time.Second)
			tablets, err := s.admin.Tablets(s.within(serviceLimit), name)
			if s.must(err); tablets[0].Bytes > 12*valueBytes {
				s.must(fmt.Errorf("after %d flushes, the row is in %d files", i+1, tablets[0].Bytes/valueBytes))
			}
		}
		time.Sleep(time.Minute)
		for i := range flushes / 2 {
			if file := s.fileWith(values[i*valueBytes+100:][:32]); file != "" {
				s.must(fmt.Errorf("value %d of %d is still in %s", i, flushes, file))
			}
		}
	})
}
