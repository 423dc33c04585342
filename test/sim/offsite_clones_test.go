package sim

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/test/sim/world"
)

// nextOfAClone returns the point that a clone of the cluster's machines would take next, and a function that writes it.
func (s *sites) nextOfAClone() (_ offsite.PointName, write func()) {
	name := pointsIn(s.bucket, s.url)[0]
	object := s.bucket.Objects(s.url + "/" + name.String())[s.url+"/"+name.String()]
	name.Number, name.Token, name.Ended = name.Number+1, name.Token+1, name.Ended+time.Minute.Microseconds()
	return name, sync.OnceFunc(func() { s.bucket.Set(s.url+"/"+name.String(), object) })
}

func (s *sites) requireYieldsTo(clones offsite.PointName) {
	s.t.Helper()
	if _, err := s.admin.SyncOffsite(s.within(serviceLimit)); err == nil || !strings.Contains(err.Error(), "clone") {
		s.t.Errorf("a sync says: %v", err)
	}
	if points := pointsIn(s.bucket, s.url); slices.Index(points, clones) != 0 {
		s.t.Errorf("a restore would not find the clone's %v among %v", clones, points)
	}
}

func TestBugNoPointHidesOneThatACloneHasJustConfirmed(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncFiles()
		clones, write := s.nextOfAClone()
		s.bucket.AfterWrite(func(name string) {
			if strings.Contains(name, "/parts/") {
				write()
			}
		})
		s.requireYieldsTo(clones)
	})
}

func TestBugAClonesPointIsNoticedAfterWritesThatFailed(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncFiles()
		clones, write := s.nextOfAClone()
		s.failPoints(world.BucketRefuses, write)
		s.requireYieldsTo(clones)
	})
}

func TestAPointWhoseAnswerWasLostIsNotTakenForAClones(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncFiles()
		s.failPoints(world.BucketIsMute, func() {})
		s.requireNewest(s.syncCopy())
	})
}

// failPoints has the writes of some points fail, and calls meanwhile before any succeeds.
func (s *sites) failPoints(fault world.BucketFault, meanwhile func()) {
	defer s.bucket.Fail(func(what, name string) world.BucketFault {
		if what == "bucket.put" && strings.Contains(name, "/points/") {
			return fault
		}
		return world.BucketWorks
	})()
	if _, err := s.admin.SyncOffsite(s.within(10 * time.Second)); err == nil {
		s.t.Fatal("a point was confirmed")
	}
	meanwhile()
}
