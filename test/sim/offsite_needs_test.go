package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/test/sim/world"
)

// syncFiles returns a point that has all the recorded table's cells in sorted files.
func (s *sites) syncFiles() tern.OffsitePoint {
	s.syncCopy()
	s.recorded.writeAll(s.trial)
	s.must(s.admin.Flush(s.within(serviceLimit), recordedTable))
	time.Sleep(3 * time.Second) // For the files to be uploaded.
	return s.syncCopy()
}

// holdFetches keeps restored tables from fetching the first copy's files.
func (s *sites) holdFetches() (stop func()) {
	return s.bucket.Fail(failing(world.BucketRefuses, s.url+"/files/"))
}

func (s *sites) deleteFolder(url string) {
	for name := range s.bucket.Objects(url) {
		s.bucket.Set(name, nil)
	}
}

func (tr *trial) moveCopy(o tern.OffsiteSettings) (url string) {
	tr.must(tr.admin.StopOffsite(tr.within(serviceLimit)))
	status, err := tr.admin.StartOffsite(tr.within(serviceLimit), farURL+"ther", o)
	tr.must(err)
	return status.URL
}

// restoreUnfetched makes the table "old" of a point, and has it fetch nothing until fetch is called.
func (s *sites) restoreUnfetched() (point tern.OffsitePoint, fetch func()) {
	point, fetch = s.syncFiles(), s.holdFetches()
	_, err := s.admin.RestoreOffsite(s.within(serviceLimit), "old", recordedTable, time.Now().Add(time.Second), tern.RestoreOptions{KeepRules: true})
	s.must(err)
	return point, fetch
}

// unconfirmedPoint is syncCopy for a site that cannot read the files which it has yet to fetch. It takes the point, and the call fails.
func (tr *trial) unconfirmedPoint(url string) tern.OffsitePoint {
	tr.t.Helper()
	began, before := time.Now(), len(pointsIn(tr.bucket, url))
	_, err := tr.admin.SyncOffsite(tr.within(20 * time.Second))
	if taken := len(pointsIn(tr.bucket, url)) - before; err == nil || taken < 2 { // The first may have begun before the call.
		tr.must(fmt.Errorf("%d points were taken, and the sync says: %v", taken, fmt.Sprint(err)))
	}
	return tern.OffsitePoint{Began: began.UnixMicro() + 1, Ended: time.Now().UnixMicro()}
}

// foundUnfetched founds a site whose own copy has a point that names the first copy's files.
func (s *sites) foundUnfetched() (site *trial, url string, point tern.OffsitePoint) {
	point = s.syncFiles()
	defer s.holdFetches()()
	site = s.restore(s.bucket, offsite.Choice{URL: s.url})
	url = site.startCopy(onRequest)
	site.unconfirmedPoint(url)
	return site, url, point
}

var everyFewSeconds = tern.OffsiteSettings{Every: 3 * time.Second, History: 48 * time.Hour}

func TestBugNoPointNeedsAFolderThatWasLeft(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		point, fetch := s.restoreUnfetched()
		url := s.moveCopy(tern.OffsiteSettings{Every: 3 * time.Second, History: 2 * time.Minute})
		if needs := s.offsiteStatus().Needs; !slices.Equal(needs, []string{s.url}) {
			t.Errorf("with files to fetch, the cluster needs %q", needs)
		}
		time.Sleep(20 * time.Second)
		fetch()
		s.awaitFetched()
		s.syncCopy()
		s.eventually(repairLimit, func(context.Context) error {
			if needs := s.offsiteStatus().Needs; len(needs) > 0 {
				return fmt.Errorf("the cluster still needs %q", needs)
			}
			return nil
		})
		s.destroy()
		s.deleteFolder(s.url)
		points := pointsIn(s.bucket, url)
		s.recorded.require(s.restore(s.bucket, offsite.Choice{URL: url, Before: points[len(points)-1].Ended + 1}), "old", point)
	})
}

func TestBugACopyThatWasLeftKeepsItsPins(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), everyFewSeconds, func(s *sites) {
		point, fetch := s.restoreUnfetched()
		time.Sleep(10 * time.Second)
		s.moveCopy(shortHistory)
		fetch()
		s.awaitFetched()
		time.Sleep(30 * time.Second)
		s.destroy()
		if pins := s.bucket.Objects(s.url + "/pins/"); len(pins) != 1 {
			t.Errorf("the copy that was left has %d pins", len(pins))
		}
		// It restores under another URL too, and without the pin, as an earlier version may have left it.
		moved := world.NewBucket()
		for name, data := range s.bucket.Objects(s.url) {
			moved.Set("sim://moved"+strings.TrimPrefix(name, s.url), data)
		}
		s.recorded.require(s.restore(moved, offsite.Choice{URL: "sim://moved"}), "old", point)
		s.deleteFolder(s.url + "/pins/")
		s.recorded.require(s.restore(s.bucket, offsite.Choice{URL: s.url}), "old", point)
	})
}

func TestBugNoPinIsDeletedWhileAnotherCopyNeedsIt(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(s *sites, second *trial) error{
		"release": func(_ *sites, second *trial) error { return second.admin.ReleaseOffsite(second.within(serviceLimit)) },
		"unpin": func(s *sites, second *trial) error {
			second.destroy()
			s.syncCopy()
			return s.admin.UnpinOffsite(s.within(serviceLimit), s.offsiteStatus().Pins[0])
		},
	} {
		inParallel(t, name, func(t *testing.T) {
			simulateSites(t, calm(), onRequest, func(s *sites) {
				second, left, point := s.foundUnfetched()
				second.awaitFetched()
				second.moveCopy(onRequest)
				if err := giveUp(s, second); !errors.Is(err, tern.ErrRefused) || !strings.Contains(err.Error(), left) {
					t.Errorf("while the copy that was left needs the pin, it says: %v", err)
				}
				s.recorded.require(s.restore(s.bucket.Clone(), offsite.Choice{URL: left}), recordedTable, point)
				s.deleteFolder(left)
				s.must(giveUp(s, second))
				if pins := s.bucket.Objects(s.url + "/pins/"); len(pins) > 0 {
					t.Errorf("%d pins are left", len(pins))
				}
			})
		})
	}
}

func TestBugAPinFromBeforeClaimsIsNotTakenForUnneeded(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.earlierPins = true
		second, left, point := s.foundUnfetched()
		second.awaitFetched()
		second.moveCopy(onRequest)
		s.syncCopy()
		pin := s.offsiteStatus().Pins[0]
		s.deleteFolder(s.url + "/" + pin + ".for-") // 0.1.0 wrote no claim.
		for _, err := range []error{second.admin.ReleaseOffsite(second.within(serviceLimit)), s.admin.UnpinOffsite(s.within(serviceLimit), pin)} {
			if !errors.Is(err, tern.ErrRefused) || !strings.Contains(err.Error(), "--force") {
				t.Fatalf("while the copy that was left needs the pin, it says: %v", err)
			}
		}
		s.recorded.require(s.restore(s.bucket.Clone(), offsite.Choice{URL: left}), recordedTable, point)
		s.must(second.admin.ForceReleaseOffsite(second.within(serviceLimit)))
		if pins := s.bucket.Objects(s.url + "/pins/"); len(pins) > 0 {
			t.Errorf("%d pins are left", len(pins))
		}
	})
}

func TestBugNoPointRestsOnAPinThatHasGone(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		point, fetch := s.syncFiles(), s.holdFetches()
		s.destroy()
		second := s.restore(s.bucket, offsite.Choice{URL: s.url})
		url := second.startCopy(onRequest)
		second.unconfirmedPoint(url)
		s.deleteFolder(s.url + "/pins/")
		time.AfterFunc(20*time.Second, fetch)
		second.syncCopy()
		s.deleteFolder(s.url)
		s.recorded.require(s.restore(s.bucket, offsite.Choice{URL: url}), recordedTable, point)
	})
}

func TestBugASyncConfirmsNoPointWithALostOrDamagedObject(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func([]byte) []byte{
		"lost":    func([]byte) []byte { return nil },
		"cut":     func(data []byte) []byte { return data[:len(data)/2] },
		"flipped": func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	} {
		inParallel(t, name, func(t *testing.T) {
			simulateSites(t, calm(), onRequest, func(s *sites) {
				s.syncFiles()
				s.recorded.writeAll(s.trial)
				s.syncCopy()
				for _, folder := range []string{"/files/", "/logs/", "/rows/"} {
					for name, data := range s.bucket.Objects(s.url + folder) {
						s.bucket.Set(name, harm(bytes.Clone(data)))
					}
					s.requireNewest(s.syncCopy()).destroy()
				}
			})
		})
	}
}

func TestBugRoutinePointsSendLostFilesAgain(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), everyFewSeconds, func(s *sites) {
		point := s.syncFiles()
		s.deleteFolder(s.url + "/files/")
		time.Sleep(2 * everyFewSeconds.Every)
		s.requireNewest(point)
	})
}
