package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/test/sim/world"
)

// failing returns a fault of the requests whose What and On, with a space between them, have some text.
func failing(fault world.BucketFault, texts ...string) func(what, name string) world.BucketFault {
	return func(what, name string) world.BucketFault {
		if slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(what+" "+name, text) }) {
			return world.BucketWorks
		}
		return fault
	}
}

func bucketFault(name string, f world.BucketFault, texts ...string) fault {
	return fault{name, func(tr *trial, _ *rand.Rand) (any, func()) { return "bucket", tr.bucket.Fail(failing(f, texts...)) }}
}

// offsiteFaults leaves out those of the clocks, by which a schedule tells when its points began.
func offsiteFaults() (ofNodes, ofCopy []fault) {
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return strings.Contains(f.name, "clock") }), []fault{
		bucketFault("the bucket hangs", world.BucketHangs),
		bucketFault("the bucket is full", world.BucketRefuses, "bucket.put"),
		bucketFault("the bucket's answers are lost", world.BucketIsMute),
		bucketFault("files are not uploaded", world.BucketHangs, "bucket.put", "/files/"),
		{"ambush in a round", func(tr *trial, r *rand.Rand) (any, func()) {
			what, h, luck := pick(r, []string{"control.ship", "bucket."}), pick(r, []harm{kill, pause, freeze}), fork(r)
			return what, tr.lieInWait(r.IntN(20), func(s world.Step) bool { return strings.HasPrefix(s.What, what) },
				func(s world.Step) (world.Fate, func()) { return world.Proceed, h(tr, luck, tr.nodeOn(s.Host)) }).end
		}},
	}
}

// TestEveryOffsitePointRestores takes and collects points under faults, and destroys the site in the midst of some. Each point is
// restored from the bucket as it was when the point arrived, or as it is at the end. A loss at any step leaves one of those.
func TestEveryOffsitePointRestores(t *testing.T) {
	const trialsPerSchedule = 64
	withSeeds(t, runsOr(budget()/trialsPerSchedule), runOffsiteSchedule)
}

func runOffsiteSchedule(t *testing.T, seed uint64, happened *tally) {
	r := rand.New(rand.NewPCG(seed, 1))
	s := someSetting(r, seed)
	s.tablets.Automatic = false // The check needs each restored tablet to be one of the point's.
	settings := tern.OffsiteSettings{Every: 2 * time.Second, History: between(r, 2*time.Second, 12*time.Second), Daily: r.IntN(2)}
	simulateSites(t, s, settings, func(s *sites) {
		var arrived sync.Map
		s.bucket.AfterWrite(func(name string) {
			if strings.Contains(name, "/points/") {
				arrived.Store(name, s.bucket.Clone())
			}
		})
		a, b := fork(r), fork(r)
		stop := s.inBackground(
			func(ctx context.Context) { s.recorded.keepChanging(ctx, s.trial, a) },
			func(ctx context.Context) { s.keepRearranging(ctx, b, happened) })
		s.strikeAtCopy(r, happened).Wait()
		leave := s.inBackground(s.giveUpDisksOf(unluckyStore(s.trial, nil)))
		s.syncCopy() // Points come again by themselves.
		leave()
		last := s.strikeAtCopy(r, happened)
		s.diary.add("THE SITE IS LOST")
		s.destroy()
		stop()
		last.Wait()
		time.Sleep(2 * world.Lateness)

		check := func(b *world.Bucket, name offsite.PointName) {
			site := s.requirePoint(b, s.url, name)
			if r.IntN(4) == 0 {
				site.awaitFetched()
				s.recorded.require(site, recordedTable, site.offsiteStatus().Restore.Point)
				happened.add("points read again when they had been fetched", 1)
			}
			site.destroy()
		}
		for _, name := range pointsIn(s.bucket, s.url) {
			check(s.bucket, name)
			happened.add("points restored at the end", 1)
		}
		for url, b := range arrived.Range {
			if newest := pointsIn(b.(*world.Bucket), s.url)[0]; s.url+"/"+newest.String() == url {
				check(b.(*world.Bucket), newest)
				happened.add("points restored as they arrived", 1)
			}
		}
	})
}

// strikeAtCopy begins some faults, and returns before the last have ended.
func (tr *trial) strikeAtCopy(r *rand.Rand, happened *tally) *sync.WaitGroup {
	running := new(sync.WaitGroup)
	ofNodes, ofCopy := offsiteFaults()
	for range 2 + r.IntN(3) {
		time.Sleep(between(r, 0, 4*time.Second))
		f, lasts := pick(r, pick(r, [][]fault{ofNodes[:commonFaults], ofNodes, ofCopy})), between(r, time.Millisecond, pick(r, []time.Duration{3 * time.Second, longestFault}))
		whom, end := f.begin(tr, fork(r))
		tr.diary.add("FAULT: %s: %v, for %v", f.name, whom, lasts.Round(time.Millisecond))
		happened.add("fault: "+f.name, 1)
		running.Go(func() {
			if time.Sleep(lasts); tr.ctx.Err() == nil || whom == "bucket" {
				end()
			}
		})
	}
	time.Sleep(between(r, 0, 3*time.Second))
	return running
}

func TestARestoredClusterHasAllThatTheOldOneHad(t *testing.T) {
	t.Parallel()
	o := calm()
	o.tablets.MergeAfter = 77 * time.Minute
	simulateSites(t, o, onRequest, func(s *sites) {
		ctx := s.within(time.Hour)
		for _, name := range []string{"kept", "revoked"} {
			_, err := s.admin.CreateToken(ctx, name, tern.Grants{Read: []string{recordedTable}})
			s.must(err)
		}
		s.recorded.writeAll(s.trial)
		for range 5000 { // So that the drop's ticket is above any of the new cluster's.
			_, _ = s.registry.NewTicket(ctx)
		}
		s.recorded.drop(s.trial, 2, 5)
		s.recorded.writeAll(s.trial)
		point := s.syncCopy()
		s.must(s.admin.RevokeToken(ctx, "revoked"))
		s.syncCopy()
		tokens, err := s.registry.Tokens(ctx)
		s.must(err)
		s.destroy()

		site := s.restore(s.bucket, offsite.Choice{URL: s.url, Before: point.Ended + 1})
		s.recorded.require(site, recordedTable, point)
		ctx = site.within(time.Hour)
		if found, err := site.registry.Tokens(ctx); err != nil || len(found) != 1 || fmt.Sprint(found) != fmt.Sprint(tokens) {
			t.Errorf("the tokens are %v, and not %v: %v", found, tokens, err)
		}
		if found, err := site.admin.Settings(ctx); err != nil || *found != o.tablets {
			t.Errorf("the settings are %v: %v", found, err)
		}
		began := time.Now()
		if s.recorded.drop(site, 0, 4); time.Since(began) > 10*time.Second {
			t.Errorf("a drop took %v", time.Since(began))
		}
		s.recorded.writeAll(site)
		site.awaitRepair()
		site.awaitFetched()
		site.must(site.admin.ReleaseOffsite(ctx))
		if pins := s.bucket.Objects(s.url + "/pins/"); len(pins) > 0 {
			t.Errorf("%d pins are left", len(pins))
		}
		for name := range s.bucket.Objects("") {
			s.bucket.Set(name, nil)
		}
		site.blackout(nil)()
		s.recorded.require(site, recordedTable, asOfNow())
	})
}

func asOfNow() tern.OffsitePoint {
	return tern.OffsitePoint{Began: time.Now().UnixMicro() + 1, Ended: time.Now().UnixMicro()}
}

func TestNothingWaitsForABucketThatHangs(t *testing.T) {
	t.Parallel()
	o := calm()
	o.LogBytes = 32 << 10
	simulateSites(t, o, tern.OffsiteSettings{Every: 5 * time.Second, History: time.Hour}, func(s *sites) {
		s.recorded.writeAll(s.trial)
		last := s.syncCopy()
		heal := s.bucket.Fail(failing(world.BucketHangs))
		for range 40 { // That is four times what each log may hold.
			began := time.Now()
			if s.recorded.writeAll(s.trial); time.Since(began) > 4*time.Second {
				t.Errorf("%d writes took %v", recordedKeys, time.Since(began))
			}
		}
		s.servers[0].kill()()
		s.recorded.writeAll(s.trial)
		s.must(s.admin.Compact(s.within(serviceLimit), recordedTable))
		s.eventually(repairLimit, func(ctx context.Context) error {
			segments, err := s.registry.AllSegments(ctx)
			var total int64
			for _, seg := range segments {
				if seg.Group == ids.DataGroup {
					total += seg.Bytes
				}
			}
			if total > o.LogBytes {
				return fmt.Errorf("the logs still have %d bytes", total)
			}
			return err
		})
		least := time.Since(time.UnixMicro(last.Ended))
		if status := s.offsiteStatus(); *status.AgeS < least.Seconds() || status.Problem == "" {
			t.Errorf("after %v, the status is %+v, with an age of %v s", least, *status, *status.AgeS)
		}

		s.recorded.writeAll(s.trial)
		heal()
		s.requireNewest(s.syncCopy())
	})
}

func TestAPointDoesNotWaitForCompactionsAndMissesNoDrop(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*sites){
		"drop": func(s *sites) { s.recorded.drop(s.trial, 2, 5) },
		"rule": func(s *sites) { s.recorded.limitVersions(s.trial, 1); s.recorded.limitVersions(s.trial, 3) },
	} {
		inParallel(t, name, func(t *testing.T) {
			simulateSites(t, calm(), onRequest, func(s *sites) {
				s.recorded.writeAll(s.trial)
				s.syncCopy()
				heal := s.bucket.Fail(failing(world.BucketRefuses, "bucket.put", "/files/"))
				s.recorded.writeAll(s.trial)
				s.must(s.admin.Flush(s.within(serviceLimit), recordedTable))
				s.recorded.writeAll(s.trial)
				s.requireNewest(s.syncCopy()).destroy()

				change(s)
				time.AfterFunc(30*time.Second, heal)
				time.AfterFunc(20*time.Second, func() {
					if status, err := s.admin.OffsiteStatus(s.ctx); err == nil && (len(status.Late) == 0 || !strings.Contains(status.Problem, "sorted file")) {
						t.Errorf("the status does not say what is late: %+v", *status)
					}
				})
				s.requireNewest(s.syncCopy())
			})
		})
	}
}

func TestATabletThatIsOnOfferIsShippedByItsReceiver(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		ctx := s.within(time.Hour)
		s.syncCopy()
		roots, err := s.registry.Roots(ctx)
		s.must(err)
		others := slices.DeleteFunc(slices.Clone(s.servers), func(n *node) bool { return n.Name == roots[0].Location.Owner.Name })
		giver, receiver := others[0], others[1]
		for _, table := range []string{recordedTable, s.traffic.Contested, s.traffic.Ledger} {
			tablets, err := s.admin.Tablets(ctx, table)
			s.must(err)
			for _, tablet := range tablets {
				s.must(s.admin.Move(ctx, table, append(tablet.Start, 0), giver.Name))
			}
		}
		time.Sleep(10 * time.Second)
		// The giver does not learn that the receiver has claimed the tablet, and the receiver is slow to ship it.
		time.AfterFunc(4*time.Second, s.Intercept(func(step world.Step) world.Fate {
			if step.Host == giver.Host && step.What == "catalog.swap" || step.Host == receiver.Host && step.What == "bucket.put" {
				return world.Lose
			}
			return world.Proceed
		}))
		go func() { _ = s.admin.Move(ctx, recordedTable, recordedKey(0), receiver.Name) }()
		time.Sleep(time.Second)
		s.recorded.write(s.trial, 0)
		s.requireNewest(s.syncCopy())
	})
}

func TestAMissingOrDamagedObjectIsAnErrorAndNeverAbsentRows(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncCopy()
		s.recorded.writeAll(s.trial)
		s.must(s.admin.Flush(s.within(serviceLimit), recordedTable))
		s.recorded.writeAll(s.trial)
		time.Sleep(3 * time.Second) // For the files to be uploaded.
		s.syncCopy()
		s.destroy()
		for _, folder := range []string{"files", "logs", "rows", "parts"} {
			for _, missing := range []bool{true, false} {
				b := s.bucket.Clone()
				for name, data := range b.Objects(s.url + "/" + folder) {
					if data = bytes.Clone(data); missing {
						data = nil
					}
					for i := 0; i < len(data); i += 16 {
						data[i] ^= 1
					}
					b.Set(name, data)
				}
				site := s.found(b, offsite.Choice{URL: s.url}, 0)
				site.eventually(serviceLimit, func(ctx context.Context) error {
					told := site.offsiteStatus().Restore.Problem
					if report, err := site.admin.Check(ctx); err == nil {
						told += strings.Join(report.Problems, "\n")
					} else {
						return err
					}
					if !strings.Contains(told, folder+"/") || !strings.Contains(told, "the keys [") {
						return fmt.Errorf("with its %s harmed (missing: %t), the restore says only %q", folder, missing, told)
					}
					return nil
				})
				if _, err := site.admin.Table(recordedTable).Get(site.within(5*time.Second), recordedKey(0)); err == nil {
					t.Errorf("with its %s harmed (missing: %t), a row was read", folder, missing)
				}
				site.destroy()
			}
		}
	})
}

func TestARestoreOutlivesACrashAtAnyStep(t *testing.T) {
	t.Parallel()
	o := calm()
	o.BufferBytes = 16 << 10 // A replay then takes several commits.
	simulateSites(t, o, onRequest, func(s *sites) {
		s.recorded.writeAll(s.trial)
		s.must(s.admin.Flush(s.within(serviceLimit), recordedTable))
		for range 3 {
			s.recorded.writeAll(s.trial)
			s.syncCopy()
		}
		point := s.syncCopy()
		s.destroy()
		ofRestore := func(step world.Step) bool {
			return strings.HasPrefix(step.What, "bucket.") || step.What == "catalog.swap" ||
				step.What == "txn" && step.Host.Name != "etcd" && (strings.Contains(step.On, "/sources/") || strings.Contains(step.On, "/tables/"))
		}
		stride := 1
		if hurried() {
			stride = slowdown
		}
		for skip, struck := int(s.seed)%stride, true; struck; skip += stride {
			site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
			trap := site.lieInWait(skip, ofRestore, func(step world.Step) (world.Fate, func()) {
				time.AfterFunc(time.Second, site.nodeOn(step.Host).kill())
				return world.Proceed, func() {}
			})
			site.must(site.awaitRestore())
			trap.end()
			s.recorded.require(site, recordedTable, point)
			site.destroy()
			if struck = trap.hasSprung(); !struck && skip < 20 {
				t.Errorf("a restore had only %d steps", skip)
			}
		}
	})
}

func TestARestoredClusterIsRestoredBeforeItHasFetchedItsFiles(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.recorded.writeAll(s.trial)
		s.must(s.admin.Flush(s.within(serviceLimit), recordedTable))
		time.Sleep(3 * time.Second)
		s.syncCopy()
		s.destroy()

		heal := s.bucket.Fail(failing(world.BucketRefuses, s.url+"/files/"))
		second := s.restore(s.bucket, offsite.Choice{URL: s.url})
		url := second.startCopy(tern.OffsiteSettings{Every: 2 * time.Second, History: 30 * time.Second})
		s.recorded.drop(second, 3, 4) // A write that reads no file.
		point := second.unconfirmedPoint(url)
		if err := second.admin.ReleaseOffsite(second.within(serviceLimit)); !errors.Is(err, tern.ErrRefused) {
			t.Errorf("with files to fetch, a release says: %v", err)
		}
		third := s.restore(s.bucket, offsite.Choice{URL: url})
		heal()
		s.recorded.require(third, recordedTable, point)

		second.awaitFetched()
		time.Sleep(90 * time.Second)
		if err := second.admin.ReleaseOffsite(second.within(serviceLimit)); !errors.Is(err, tern.ErrRefused) || !strings.Contains(err.Error(), "pins/SITE3") {
			t.Errorf("while a pinned point names the files, a release says: %v", err)
		}
		third.must(third.admin.ReleaseOffsite(third.within(serviceLimit)))
		second.must(second.admin.ReleaseOffsite(second.within(serviceLimit)))
		for name := range s.bucket.Objects(s.url) {
			if s.bucket.Set(name, nil); strings.Contains(name, "/pins/") {
				t.Errorf("%s is left", name)
			}
		}
		oldest := slices.MinFunc(pointsIn(s.bucket, url), func(a, b offsite.PointName) int { return int(a.Ended - b.Ended) })
		second.destroy()
		s.recorded.require(s.restore(s.bucket, offsite.Choice{URL: url, Before: oldest.Ended + 1}), recordedTable, point)
	})
}

// writeAging makes a table with an age limit, with one row in a file and one in the log.
func (tr *trial) writeAging(age time.Duration) {
	ctx := tr.within(serviceLimit)
	tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: "aging", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: age}}}}))
	for _, where := range []string{"file", "log"} {
		tr.must(tr.admin.Flush(ctx, "aging"))
		tr.must(tr.admin.Table("aging").Apply(ctx, []byte(where), tern.Put("f", nil, tern.At(time.Now()), nil)))
		tr.must(tr.admin.Table("aging").Apply(ctx, []byte("expired in "+where), tern.Put("f", nil, tern.At(time.Now().Add(time.Second-age)), nil)))
	}
	time.Sleep(5 * time.Second)
}

func (tr *trial) requireKeys(table, want string) {
	tr.t.Helper()
	var found []string
	for row, err := range tr.admin.Table(table).Scan(tr.within(serviceLimit), tern.All()) {
		tr.must(err)
		found = append(found, string(row.Key))
	}
	if got := strings.Join(found, ", "); got != want {
		tr.t.Errorf("%s has the rows %q, and not %q", table, got, want)
	}
}

func TestTheTimeSinceAPointCountsAsAnOutage(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.writeAging(2 * time.Minute)
		s.requireKeys("aging", "file, log")
		s.syncCopy()
		s.destroy()
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 30*day)
		site.must(site.awaitRestore())
		time.Sleep(time.Minute)
		site.requireKeys("aging", "file, log")
		time.Sleep(3 * time.Minute)
		site.requireKeys("aging", "")
	})
}

func TestATableIsRestoredAsItWasBeforeAMistake(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), tern.OffsiteSettings{Every: 10 * time.Second, History: 2 * time.Minute}, func(s *sites) {
		ctx := s.within(time.Hour)
		s.recorded.writeAll(s.trial)
		s.must(s.admin.Flush(ctx, recordedTable))
		s.recorded.writeAll(s.trial)
		s.recorded.writeAll(s.trial)
		s.writeAging(time.Minute)
		point := s.syncCopy()
		mistake := time.Now().Add(time.Microsecond)
		s.must(s.admin.DropTable(ctx, recordedTable))
		time.Sleep(100 * time.Second)
		s.requireKeys("aging", "")

		restore := func(table, source string, before time.Time, keepRules bool) error {
			_, err := s.admin.RestoreOffsite(ctx, table, source, before, tern.RestoreOptions{KeepRules: keepRules})
			return err
		}
		s.must(restore("undone", recordedTable, mistake, false))
		s.recorded.require(s.trial, "undone", point)
		s.must(restore("without-rules", "aging", mistake, false))
		s.requireKeys("without-rules", "file, log")
		s.must(restore("with-rules", "aging", mistake, true))
		s.requireKeys("with-rules", "")
		for _, before := range []time.Time{time.Now(), mistake.Add(-time.Hour)} {
			if err := restore("never", recordedTable, before, false); !errors.Is(err, tern.ErrNotFound) {
				t.Errorf("a restore from before %v says: %v", before, err)
			}
		}

		s.eventually(10*time.Minute, func(context.Context) error {
			if pins := s.bucket.Objects(s.url + "/pins/"); len(pins) > 0 {
				return fmt.Errorf("the restores have left %v", slices.Collect(maps.Keys(pins)))
			}
			return nil
		})
		site := s.restore(s.bucket, offsite.Choice{URL: s.url})
		s.recorded.require(site, "undone", point)
		site.requireKeys("without-rules", "file, log")
	})
}

// shortHistory has the copy collected every two seconds.
var shortHistory = tern.OffsiteSettings{Every: time.Second, History: 4 * time.Second}

// churn replaces all the recorded table's files so many times, a second apart.
func (s *sites) churn(times int) {
	for range times {
		s.recorded.drop(s.trial, 0, recordedKeys)
		s.recorded.writeAll(s.trial)
		s.eventually(repairLimit, func(ctx context.Context) error { return s.admin.Flush(ctx, recordedTable) })
		time.Sleep(time.Second)
	}
}

func TestTheCopyKeepsItsHistoryAndItsDailyPointAndNoMore(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.churn(1)
		time.Sleep(3 * time.Second) // For the files to be uploaded.
		daily := s.syncCopy()
		for _, name := range pointsIn(s.bucket, s.url)[1:] { // So that the day's first point has files.
			s.bucket.Set(s.url+"/"+name.String(), nil)
		}
		settings := shortHistory
		settings.Daily = 1
		s.startCopy(settings)
		s.churn(10)
		before := s.bucket.Objects(s.url)
		s.churn(15)
		left := s.bucket.Objects(s.url)
		maps.DeleteFunc(left, func(name string, _ []byte) bool { return before[name] == nil })
		if len(left) > 30 || len(before) < 60 { // A point has a part, a chunk and a few files and packs for each server.
			t.Errorf("of %d objects, these are left: %q", len(before), slices.Sorted(maps.Keys(left)))
		}

		for _, before := range []int64{daily.Ended + 1, time.Now().Add(-settings.History).UnixMicro()} {
			site := s.found(s.bucket.Clone(), offsite.Choice{URL: s.url, Before: before}, 0)
			defer func() {
				site.must(site.awaitRestore())
				point := site.offsiteStatus().Restore.Point
				if s.recorded.require(site, recordedTable, point); before-point.Ended > 3*settings.Every.Microseconds() {
					t.Errorf("the last point before %d is %+v", before, point)
				}
			}()
		}
	})
}

func TestFilesThatOnlyABackupNamesStayInTheCopy(t *testing.T) {
	t.Parallel()
	o := calm()
	o.Servers = 1 // It will remember that it has uploaded them.
	simulateSites(t, o, shortHistory, func(s *sites) {
		ctx := s.within(time.Hour)
		s.churn(1)
		_, err := s.admin.CreateBackup(ctx, "early", recordedTable, time.Time{})
		s.must(err)
		time.Sleep(3 * time.Second)
		early := s.syncCopy()
		files := s.bucket.Objects(s.url + "/files/")
		s.churn(8)
		for name := range files { // The restore below may not need them, if its table is compacted at once.
			if s.bucket.Objects(name)[name] == nil {
				t.Errorf("%s has been collected", name)
			}
		}
		s.churn(7)
		s.must(s.admin.RestoreTable(ctx, "again", "early", tern.RestoreOptions{}))
		s.syncCopy()
		s.recorded.require(s.restore(s.bucket.Clone(), offsite.Choice{URL: s.url}), "again", early)
	})
}

func TestALeapOfTheClocksCollectsNoPointAndHidesNoAge(t *testing.T) {
	t.Parallel()
	for _, leap := range []time.Duration{30 * day, -30 * day} {
		inParallel(t, fmt.Sprint(leap), func(t *testing.T) {
			simulateSites(t, calm(), tern.OffsiteSettings{Every: 20 * time.Second, History: 5 * time.Minute}, func(s *sites) {
				s.syncCopy()
				time.Sleep(30 * time.Second)
				first := pointsIn(s.bucket, s.url)
				for _, n := range s.nodes() {
					n.SkewClock(leap)
				}
				heal, hung := s.bucket.Fail(failing(world.BucketHangs)), time.Now()
				time.Sleep(time.Minute)
				for _, n := range s.masters {
					n.kill()()
				}
				time.Sleep(time.Minute)
				if least, age := time.Since(hung), *s.offsiteStatus().AgeS; age < least.Seconds() {
					t.Errorf("after %v without a point, the age is %v s", least, age)
				}
				heal()
				time.Sleep(time.Minute) // The second collection is due.
				if oldest := first[len(first)-1]; !slices.Contains(pointsIn(s.bucket, s.url), oldest) {
					t.Errorf("%v has been collected", oldest)
				}
			})
		})
	}
}

// The old site's collector is paused at each of its steps in turn. Meanwhile a new site pins the oldest point. Then the old
// site goes on past its history. The new one fetches nothing until the end, so it needs all of that point.
func TestAnOldSiteThatWakesKeepsWhatANewOneHasPinned(t *testing.T) {
	t.Parallel()
	const stepsOfASweep = 8
	for skip := range stepsOfASweep {
		if hurried() && skip%3 != 0 {
			continue
		}
		inParallel(t, fmt.Sprint(skip), func(t *testing.T) {
			o := calm()
			o.Masters = 1 + skip%2 // With two, another collects while the first is paused.
			simulateSites(t, o, shortHistory, func(s *sites) {
				s.churn(6)
				var sweeping atomic.Bool
				trap := s.lieInWait(skip, func(step world.Step) bool {
					if step.What == "bucket.get" && strings.Contains(step.On, "/garbage/") {
						sweeping.Store(true)
					}
					return sweeping.Load() && strings.HasPrefix(step.What, "bucket.") && strings.HasPrefix(step.Host.Name, "master")
				}, func(step world.Step) (world.Fate, func()) { return world.Proceed, s.nodeOn(step.Host).freeze() })
				<-trap.sprung
				time.Sleep(100 * time.Millisecond)
				points := pointsIn(s.bucket, s.url)
				site := s.found(s.bucket, offsite.Choice{URL: s.url, Before: points[len(points)-1].Ended + 1}, 0)
				fetch := site.withholdFiles()
				site.must(site.awaitRestore())
				time.Sleep(10 * time.Second)
				trap.end()
				s.churn(12)
				if pins := s.offsiteStatus().Pins; len(pins) != 1 {
					t.Fatalf("the old site reports the pins %q", pins)
				}
				fetch()
				s.recorded.require(site, recordedTable, site.offsiteStatus().Restore.Point)
			})
		})
	}
}

// withholdFiles keeps a site from reading sorted files in the bucket, until stop is called.
func (tr *trial) withholdFiles() (stop func()) {
	return tr.Intercept(func(step world.Step) world.Fate {
		if step.What == "bucket.get" && strings.Contains(step.On, "/files/") {
			return world.Lose
		}
		return world.Proceed
	})
}

func TestARestoreThatPinsTooLateFails(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), shortHistory, func(s *sites) {
		s.churn(2)
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		collected := make(chan struct{})
		site.Intercept(func(step world.Step) world.Fate {
			if step.What == "bucket.put" {
				<-collected
			}
			return world.Proceed
		})
		s.churn(12)
		close(collected)
		if err := site.awaitRestore(); err == nil || !strings.Contains(err.Error(), "pinning") {
			t.Errorf("the restore of a point that has been collected says: %v", err)
		}
	})
}

func TestObjectsThatTheBucketHasLostAreSentAgain(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"", "files", "logs", "rows"} {
		inParallel(t, "all "+folder, func(t *testing.T) {
			simulateSites(t, calm(), shortHistory, func(s *sites) {
				s.churn(2)
				s.recorded.writeAll(s.trial)
				s.syncCopy()
				for name := range s.bucket.Objects(s.url + "/" + folder) {
					s.bucket.Set(name, nil)
				}
				time.Sleep(10 * time.Second)
				s.requireNewest(s.syncCopy())
			})
		})
	}
}

func TestAClusterThatFindsAnothersPointNeitherShipsNorCollects(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), shortHistory, func(s *sites) {
		s.churn(2)
		newest := pointsIn(s.bucket, s.url)[0]
		object := s.bucket.Objects(s.url + "/" + newest.String())[s.url+"/"+newest.String()]
		newest.Number += 5
		s.bucket.Set(s.url+"/"+newest.String(), object) // As a clone of the machines would.
		time.Sleep(3 * time.Second)
		points, objects := pointsIn(s.bucket, s.url), s.bucket.Objects(s.url)
		s.churn(12)
		now := s.bucket.Objects(s.url)
		maps.DeleteFunc(objects, func(name string, _ []byte) bool { return now[name] != nil })
		if len(objects) > 0 || !slices.Equal(points, pointsIn(s.bucket, s.url)) {
			t.Errorf("%d objects were deleted, and the points went from %v to %v", len(objects), points, pointsIn(s.bucket, s.url))
		}
		if _, err := s.admin.SyncOffsite(s.within(serviceLimit)); err == nil || !strings.Contains(err.Error(), "clone") {
			t.Errorf("a sync says: %v", err)
		}
		if url := s.startCopy(shortHistory); url != s.url {
			t.Errorf("the copy has moved to %s", url)
		}
		s.requireNewest(s.syncCopy())
	})
}

func TestNoProgramTakesTheNameOfATableThatIsBeingRestored(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.recorded.writeAll(s.trial)
		point := s.syncCopy()
		s.destroy()
		time.AfterFunc(10*time.Second, s.bucket.Fail(failing(world.BucketHangs)))
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		err := site.admin.CreateTable(site.within(serviceLimit), tern.Schema{Name: recordedTable, Families: []tern.Family{{Name: "f"}}})
		if !errors.Is(err, tern.ErrExists) {
			t.Fatalf("making the table says: %v", err)
		}
		s.recorded.require(site, recordedTable, point)
	})
}

func TestPointsGoOnAfterAnAcceptedLossOfTheCatalogsLog(t *testing.T) {
	o := calm()
	o.bucket = world.NewBucket()
	var url string
	onLostCommitsIn(t, o, func(st *stage) { url = st.startCopy(shortHistory) }, moveNotes, func(st *stage, accept func()) {
		s := &sites{trial: st.trial, url: url}
		defer s.destroyAll()
		accept()
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a2", "after") })
		time.Sleep(10 * time.Second) // For the collector.
		s.syncCopy()
		s.restore(o.bucket, offsite.Choice{URL: url}).requireKeys(notes, "a, a2, c")
	})
}

// The first answers of the round come after it has stopped waiting for them, as they do after a power cut.
func TestARoundWithOneSlowAnswerEndsThoughTablesKeepBeingMade(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncCopy()
		s.recorded.writeAll(s.trial)
		stop := s.inBackground(func(ctx context.Context) {
			for i := 0; ctx.Err() == nil; i++ {
				_ = s.admin.CreateTable(ctx, tern.Schema{Name: fmt.Sprint("made-", i), Families: []tern.Family{{Name: "f"}}})
				time.Sleep(500 * time.Millisecond)
			}
		})
		slow := s.within(12 * time.Second)
		s.Intercept(func(step world.Step) world.Fate {
			if step.What == "bucket.put" && strings.Contains(step.On, "/parts/") {
				<-slow.Done()
			}
			return world.Proceed
		})
		began := time.Now()
		point := s.syncCopy()
		if took := time.Since(began); took > 40*time.Second {
			t.Errorf("the point took %v", took)
		}
		stop()
		s.requireNewest(point)
	})
}
