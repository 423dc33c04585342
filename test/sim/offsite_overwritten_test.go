package sim

import (
	"context"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/test/sim/world"
)

// overwrite gives an object of the copy the bytes of another.
func (s *sites) overwrite(name, with string) {
	s.bucket.Set(s.url+"/"+name, s.bucket.Objects(s.url + "/" + with)[s.url+"/"+with])
}

// twoPoints takes them with a write of every row and the revocation of a token in between.
func (s *sites) twoPoints() (first tern.OffsitePoint, older, newest offsite.PointName) {
	_, err := s.admin.CreateToken(s.within(serviceLimit), "revoked", tern.Grants{Read: []string{recordedTable}})
	s.must(err)
	s.recorded.writeAll(s.trial)
	first = s.syncCopy()
	older = pointsIn(s.bucket, s.url)[0]
	s.recorded.writeAll(s.trial)
	s.must(s.admin.RevokeToken(s.within(serviceLimit), "revoked"))
	s.syncCopy()
	return first, older, pointsIn(s.bucket, s.url)[0]
}

// lastPoint loses the site, which may have taken points that nobody asked for.
func (s *sites) lastPoint() offsite.PointName {
	s.destroy()
	time.Sleep(time.Second) // For an upload that is on its way.
	return pointsIn(s.bucket, s.url)[0]
}

func (s *sites) requireAnothersBytes(what string, err error) {
	s.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "the bytes of another") {
		s.t.Errorf("%s says: %v", what, err)
	}
}

// B589.
func TestBugAPointWithAnOlderOnesBytesIsRestored(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		first, older, newest := s.twoPoints()
		s.overwrite(newest.String(), older.String())
		time.Sleep(time.Second)
		_, err := s.admin.RestoreOffsite(s.within(serviceLimit), "again", recordedTable, time.UnixMicro(newest.Ended+1), tern.RestoreOptions{})
		s.requireAnothersBytes("a table's restore", err)
		s.overwrite(s.lastPoint().String(), older.String())
		_, err = offsite.Choice{URL: s.url}.Read(s3.WithOpener(context.Background(), s.bucket.Open))
		s.requireAnothersBytes("a founding", err)

		site := s.restore(s.bucket, offsite.Choice{URL: s.url, Before: first.Ended + 1})
		s.recorded.require(site, recordedTable, first)
		tokens, err := site.registry.Tokens(site.within(serviceLimit))
		s.must(err)
		testkit.Equal(t, "the tokens", len(tokens), 0)
	})
}

// B589.
func TestBugAPartWithAnOlderOnesBytesIsRestored(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		_, older, _ := s.twoPoints()
		newest, folder := s.lastPoint(), offsite.Folder{Store: s.bucket.Open(s.url)}
		was, err := folder.Point(context.Background(), older.String())
		s.must(err)
		is, err := folder.Point(context.Background(), newest.String())
		s.must(err)
		for _, part := range is.Parts {
			for _, old := range was.Parts {
				if old.Writer == part.Writer {
					s.overwrite(part.String(), old.String())
				}
			}
		}
		s.requireAnothersBytes("the restore", s.found(s.bucket, offsite.Choice{URL: s.url}, 0).awaitRestore())
	})
}

// B589.
func TestBugAPinWithAnOlderPointsBytesIsRestored(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		_, older, _ := s.twoPoints()
		s.destroy()
		heal := s.bucket.Fail(failing(world.BucketRefuses, s.url+"/rows/"))
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		site.eventually(serviceLimit, func(context.Context) error {
			for pin := range s.bucket.Objects(s.url + "/pins/") {
				time.Sleep(time.Second)
				s.overwrite(strings.TrimPrefix(pin, s.url+"/"), older.String())
				return nil
			}
			return errors.New("there is no pin")
		})
		time.Sleep(time.Minute)
		heal()
		s.requireAnothersBytes("the restore", site.awaitRestore())
	})
}

func TestBugAFileWithAnOlderOnesBytesIsRead(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		ctx := s.within(time.Hour)
		s.must(s.admin.CreateTable(ctx, tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}))
		var names []string
		for _, value := range []string{"old", "new"} { // Of one length, so the two files have one layout.
			s.must(put(ctx, s.admin, "a", value))
			s.must(s.admin.Compact(ctx, notes))
			names = append(names, files.OffsiteName((&stage{trial: s.trial}).rows(notes)[0].Contents.Slices[0].Section.File))
			s.eventually(serviceLimit, func(ctx context.Context) error {
				s.syncCopy()
				return offsite.Folder{Store: s.bucket.Open(s.url)}.Require(ctx, names[len(names)-1])
			})
		}
		s.destroy()
		s.overwrite(names[1], names[0])
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		if site.awaitRestore() != nil { // Its only error is that the status calls the copy damaged.
			return
		}
		if got, err := get(site.within(serviceLimit), site.admin, "a"); err == nil {
			t.Errorf("the row has the value %q", got)
		} else if !strings.Contains(err.Error(), "damaged") {
			t.Errorf("the read does not call the file damaged: %v", err)
		}
	})
}

// B720. The old site knows nothing of the pin but its name.
func TestBugACollectorTrustsAPinWithALaterPointsBytes(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), shortHistory, (*sites).overwriteAPin)
}

// B1285. The same, and the name does not say when the point ended.
func TestBugACollectorTrustsAnEarlierPinWithALaterPointsBytes(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), shortHistory, func(s *sites) {
		s.earlierPins = true
		s.overwriteAPin()

		time.Sleep(2 * time.Minute)
		before := s.bucket.Objects(s.url + "/parts/")
		s.churn(1)
		later := s.bucket.Objects(s.url + "/parts/")
		maps.DeleteFunc(later, func(name string, _ []byte) bool { return before[name] != nil })
		s.churn(12)
		for name := range later {
			if len(s.bucket.Objects(name)) == 0 {
				return
			}
		}
		t.Errorf("the collector keeps all %d parts that are later than the pin", len(later))
	})
}

func (s *sites) overwriteAPin() {
	s.churn(6)
	s.syncCopy()
	site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
	fetch := site.withholdFiles()
	site.must(site.awaitRestore())
	s.churn(12)
	pin := s.url + "/" + s.offsiteStatus().Pins[0]
	sound := s.bucket.Objects(pin)[pin]
	for range 12 { // A pin whose own objects have gone would stop the collector.
		s.overwrite(strings.TrimPrefix(pin, s.url+"/"), pointsIn(s.bucket, s.url)[0].String())
		s.churn(1)
	}
	s.bucket.Set(pin, sound)
	fetch()
	s.recorded.require(site, recordedTable, site.offsiteStatus().Restore.Point)
}
