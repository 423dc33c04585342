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

func TestBugMergesThatWaitForAHungCopyTakeAllWorkers(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		ctx, rows := s.within(3*serviceLimit), []byte("abcdefghij")
		flush := func(table string, rows []byte) {
			for _, row := range rows {
				s.must(s.admin.Table(table).Put(s.within(4*time.Second), []byte{row}, "f", nil, nil))
			}
			s.must(s.admin.Flush(s.within(4*time.Second), table))
		}
		for _, name := range []string{"copied", "other"} {
			s.must(s.admin.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
		}
		for _, row := range rows[1:] {
			s.must(s.admin.Split(ctx, "copied", []byte{row}))
		}
		flush("copied", rows)
		s.syncFiles()
		defer s.holdFetches()()
		_, err := s.admin.RestoreOffsite(ctx, "restored", "copied", time.Now().Add(time.Second), tern.RestoreOptions{})
		s.must(err)
		s.must(s.admin.Move(ctx, "other", []byte("a"), s.servers[0].Name))
		for _, row := range rows {
			s.must(s.admin.Move(ctx, "restored", []byte{row}, s.servers[0].Name))
		}
		defer s.bucket.Fail(failing(world.BucketHangs))()
		for range 14 {
			flush("restored", rows)
		}
		for range 30 {
			flush("other", rows[:1])
		}
	})
}
