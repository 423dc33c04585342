package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/test/sim/world"
)

// Each site is founded from the copy of the last, and is then lost. Its oldest and its newest point must restore,
// though all earlier sites' folders were deleted as soon as it said that they could be.
func TestThreeSitesInARowNeedNoFolderThatTheyHaveReleased(t *testing.T) {
	withSomeSeeds(t, 192, func(t *testing.T, seed uint64, happened *tally) {
		r, first := rand.New(rand.NewPCG(seed, 1)), calm()
		first.seed, first.Masters, first.Servers, first.BufferBytes = seed, 1, 2, pick(r, []int64{64 << 10, 256 << 10})
		// A short history has points collected all the time. A long one still has the first when a release is due.
		settings := tern.OffsiteSettings{Every: 2 * time.Second, History: pick(r, []time.Duration{between(r, 2*time.Second, 8*time.Second), 30 * time.Second})}
		simulateSites(t, first, settings, func(s *sites) {
			s.recorded.writeAll(s.trial)
			s.must(s.admin.Flush(s.within(serviceLimit), recordedTable))
			site, url, earlier := s.trial, s.url, []string(nil)
			for {
				s.workUntilLost(site, url, earlier, r, happened)
				points := pointsIn(s.bucket, url)
				// In a clone, since its pin would keep the point.
				s.requirePoint(s.bucket.Clone(), url, points[len(points)-1]).destroy()
				newest := s.requirePoint(s.bucket.Clone(), url, points[0])
				s.recorded.goOnFrom(newest)
				newest.destroy()
				if earlier = append(earlier, url); len(earlier) == 3 {
					return
				}
				// The new site's first points name files that it has yet to fetch.
				heal := s.bucket.Fail(failing(world.BucketRefuses, url+"/files/"))
				site = s.restore(s.bucket, offsite.Choice{URL: url})
				url = site.startCopy(settings)
				time.Sleep(between(r, 0, 5*time.Second))
				heal()
			}
		})
	})
}

// requirePoint restores a point in a new site, and checks it.
func (s *sites) requirePoint(b *world.Bucket, url string, name offsite.PointName) *trial {
	s.t.Helper()
	site := s.restore(b, offsite.Choice{URL: url, Before: name.Ended + 1})
	s.recorded.require(site, recordedTable, site.offsiteStatus().Restore.Point)
	return site
}

// goOnFrom takes what a site has restored for the next state. The steps that came after its point are lost.
func (m *recorded) goOnFrom(site *trial) {
	rows, err := site.readRecorded(recordedTable)
	site.must(err)
	definition, err := site.admin.DescribeTable(site.within(serviceLimit), recordedTable)
	site.must(err)
	now := time.Now().UnixMicro()
	m.states = append(m.states, recordedState{rows, definition.Families[2].Rule.MaxVersions, now, now})
}

// workUntilLost asks for a release every second. The site is lost amid faults, or else just after the release.
func (s *sites) workUntilLost(site *trial, url string, earlier []string, r *rand.Rand, happened *tally) {
	released := make(chan struct{})
	var atRelease *world.Bucket
	release := func(ctx context.Context) {
		defer close(released)
		for len(earlier) > 0 && backoff.Sleep(ctx, time.Second) == nil {
			if site.admin.ReleaseOffsite(ctx) != nil {
				continue
			}
			s.diary.add("DELETING %v", earlier)
			for _, folder := range earlier {
				for name := range s.bucket.Objects(folder) {
					s.bucket.Set(name, nil)
				}
			}
			atRelease = s.bucket.Clone()
			return
		}
	}
	a, b := fork(r), fork(r)
	leave := site.inBackground(release, site.giveUpDisksOf(unluckyStore(site, nil)))
	stop := site.inBackground(
		func(ctx context.Context) { s.recorded.keepChanging(ctx, site, a) },
		func(ctx context.Context) { site.keepRearranging(ctx, b, happened) })
	site.eventually(repairLimit, func(context.Context) error {
		if len(pointsIn(s.bucket, url)) == 0 {
			return errors.New("the copy has no point")
		}
		return nil
	})
	faults := site.strikeAtCopy(r, happened)
	if r.IntN(3) > 0 {
		stop() // The wait may be long.
		select {
		case <-released:
		case <-site.within(repairLimit).Done():
			s.must(errors.New("no release is granted"))
		}
	}
	s.diary.add("THE SITE IS LOST")
	site.destroy()
	all(stop, leave)()
	faults.Wait()
	time.Sleep(2 * world.Lateness)
	happened.add("lost sites", 1)
	if atRelease == nil {
		return
	}
	if points := pointsIn(atRelease, url); len(points) > 0 { // It may have been collected since.
		s.requirePoint(atRelease, url, points[len(points)-1]).destroy()
		happened.add("oldest points restored as they were at a release", 1)
	}
}
