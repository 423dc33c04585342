package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// slowUploads delays those of one kind of object.
func (s *sites) slowUploads(folder string, by time.Duration) (stop func()) {
	return s.Intercept(func(step world.Step) world.Fate {
		if step.What == "bucket.put" && strings.Contains(step.On, folder) {
			time.Sleep(by)
		}
		return world.Proceed
	})
}

// B513.
func TestBugTablesThatKeepBeingMadePutOffNoPoint(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncCopy()
		s.recorded.writeAll(s.trial)
		stop := s.inBackground(func(ctx context.Context) {
			for i := 0; ctx.Err() == nil; i++ {
				_ = s.admin.CreateTable(ctx, tern.Schema{Name: fmt.Sprint("made-", i), Families: []tern.Family{{Name: "f"}}})
				time.Sleep(time.Second)
			}
		})
		hurry := s.slowUploads("/parts/", 3*time.Second)
		point := s.syncCopy()
		stop()
		hurry()
		s.requireNewest(point)
	})
}

// B513.
func TestBugOneTabletThatCannotBeShippedStopsAllPoints(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncCopy()
		mend := s.bucket.Fail(failing(world.BucketHangs, "bucket.put", "/files/"))
		s.flushRandomCell(1)
		if _, err := s.admin.SyncOffsite(s.within(serviceLimit)); err != nil {
			testkit.KnownBug(t, 513)("the other tables get no point: %v", err)
		}
		mend()
		s.syncCopy()
	})
}

// B514. The files could keep up.
func TestBugALogThatOutrunsItsUploadsStopsAllPoints(t *testing.T) {
	t.Parallel()
	small := calm()
	small.LogBytes = 1 << 20
	simulateSites(t, small, onRequest, func(s *sites) {
		value := s.flushRandomCell(128 << 10)
		s.syncCopy()
		hurry := s.slowUploads("/logs/", 15*time.Second)
		stop := s.inBackground(func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(time.Second / 2) {
				_ = s.admin.Table("large").Apply(ctx, fmt.Append(nil, rand.IntN(2)), tern.Put("f", nil, 1000, value))
			}
		})
		time.Sleep(20 * time.Second)
		if _, err := s.admin.SyncOffsite(s.within(serviceLimit)); err != nil {
			testkit.KnownBug(t, 514)("there is no point: %v", err)
		}
		stop()
		hurry()
		s.syncCopy()
	})
}
