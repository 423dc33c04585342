package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/test/sim/world"
)

// flushRandomCell makes the table "large", and waits for its one file to be uploaded.
func (s *sites) flushRandomCell(size int) []byte {
	s.must(s.admin.CreateTable(s.within(serviceLimit), tern.Schema{Name: "large", Families: []tern.Family{{Name: "f"}}}))
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	s.must(s.admin.Table("large").Apply(s.within(serviceLimit), []byte("k"), tern.Put("f", nil, 1000, value)))
	s.must(s.admin.Flush(s.within(serviceLimit), "large"))
	time.Sleep(3 * time.Second)
	return value
}

// The earlier syncs use up what a server may read at once, as the first 256 MiB of a large copy do.
func TestBugASyncReadsALargeCopyThrough(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		value := s.flushRandomCell(6 << 20)
		for range 60 {
			s.syncCopy()
		}
		for name, data := range s.bucket.Objects(s.url + "/files/") {
			if len(data) > len(value) {
				data = bytes.Clone(data)
				data[len(value)-100] ^= 1
				s.bucket.Set(name, data)
			}
		}
		site := s.requireNewest(s.syncCopy())
		for row, err := range site.admin.Table("large").Scan(site.within(serviceLimit), tern.All()) {
			if site.must(err); bytes.Equal(row.Cells[0].Value, value) {
				return
			}
		}
		t.Error("the restored table lacks its row")
	})
}

func TestBugTheCopysAgeHidesNoOutageInWhichTheClocksWentBack(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), everyFewSeconds, func(s *sites) {
		s.syncCopy()
		heal, boot := s.bucket.Fail(failing(world.BucketHangs)), s.blackout(nil)
		time.Sleep(time.Hour)
		for _, n := range s.nodes() {
			n.SkewClock(-time.Hour)
		}
		boot()
		for range 2 { // The second leader has seen no outage.
			time.Sleep(30 * time.Second)
			if status := s.offsiteStatus(); *status.AgeS < time.Hour.Seconds() && !status.MayBeOlder {
				t.Errorf("after an hour without a point, the age is %v s", *status.AgeS)
			}
			for _, n := range s.masters {
				n.kill()()
			}
		}
		heal()
		s.syncCopy()
		if s.offsiteStatus().MayBeOlder {
			t.Error("the age of a new point is in doubt")
		}
	})
}

// B445.
func TestBugASyncGoesOnWhileItReadsOneLargeFile(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.flushRandomCell(24 << 20)
		s.syncCopy()
		s.bucket.Fail(failing(world.BucketIsSlow, s.url+"/files/"))
		began := time.Now()
		if _, err := s.admin.SyncOffsite(context.Background()); err != nil || time.Since(began) < time.Minute {
			t.Errorf("after %v, a sync that has over a minute to read says: %v", time.Since(began), err)
		}
	})
}

// B446.
func TestBugACopyStartsOverANarrowLink(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.bucket.Fail(failing(world.BucketIsSlow, "bucket.try"))
		_, err := s.admin.StartOffsite(context.Background(), farURL, onRequest)
		s.must(err)
	})
}

// B447.
func TestBugASyncConfirmsNoUnfetchedFileThatItCannotRead(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		point, fetch := s.syncFiles(), s.holdFetches()
		s.destroy()
		second := s.restore(s.bucket, offsite.Choice{URL: s.url})
		url := second.startCopy(onRequest)
		if _, err := second.admin.SyncOffsite(context.Background()); !strings.Contains(fmt.Sprint(err), "restored table") {
			t.Errorf("while files that the point needs cannot be read, a sync says: %v", err)
		}
		fetch()
		second.syncCopy()
		s.recorded.require(s.restore(s.bucket, offsite.Choice{URL: url}), recordedTable, point)
	})
}
