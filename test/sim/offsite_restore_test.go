package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/test/sim/world"
)

func replaysACopy(step world.Step) bool {
	return step.What == "bucket.get" && strings.Contains(step.On, "/logs/") && strings.HasPrefix(step.Host.Name, "server")
}

func TestATableThatIsDroppedDuringAFoundingStaysDropped(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.writeAging(time.Hour)
		s.recorded.writeAll(s.trial)
		point := s.syncCopy()
		s.destroy()
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		replay := site.Intercept(func(step world.Step) world.Fate {
			if replaysACopy(step) {
				return world.Lose
			}
			return world.Proceed
		})
		site.eventually(serviceLimit, func(ctx context.Context) error { return site.admin.DropTable(ctx, "aging") })
		site.masters[0].kill()()
		replay()
		site.must(site.awaitRestore())
		if _, err := site.admin.DescribeTable(site.within(serviceLimit), "aging"); !errors.Is(err, tern.ErrNotFound) {
			t.Errorf("describing the dropped table says: %v", err)
		}
		s.recorded.require(site, recordedTable, point)
	})
}

func TestAFoundedClustersFirstPointWaitsForItsTables(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.recorded.writeAll(s.trial)
		point := s.syncCopy()
		s.destroy()
		time.AfterFunc(20*time.Second, s.bucket.Fail(failing(world.BucketHangs, s.url+"/rows/")))
		second := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		url := second.startCopy(onRequest)
		second.syncCopy()
		second.destroy()
		s.recorded.require(s.restore(s.bucket.Clone(), offsite.Choice{URL: url}), recordedTable, point)
	})
}

// One server ships the table early in a slow round. Its age limit is then lifted, in time for both rows.
func TestAnAgeLimitThatIsLiftedDuringARoundExpiresNothing(t *testing.T) {
	t.Parallel()
	for _, flushed := range []bool{false, true} {
		inParallel(t, fmt.Sprint("flushed=", flushed), func(t *testing.T) {
			simulateSites(t, calm(), onRequest, func(s *sites) {
				ctx := s.within(time.Hour)
				s.syncCopy()
				s.writeAging(30 * time.Second)
				if flushed {
					s.must(s.admin.Flush(ctx, "aging"))
				}
				tablets, err := s.admin.Tablets(ctx, "aging")
				s.must(err)
				slow := s.servers[0]
				if slow.Name == tablets[0].Server {
					slow = s.servers[1]
				}
				s.must(s.admin.Move(ctx, recordedTable, recordedKey(0), slow.Name))
				time.AfterFunc(50*time.Second, s.Intercept(func(step world.Step) world.Fate {
					if step.Host == slow.Host && step.What == "bucket.put" {
						return world.Lose
					}
					return world.Proceed
				}))
				lifted := make(chan error, 1)
				time.AfterFunc(5*time.Second, func() { lifted <- s.admin.AlterTable(ctx, "aging", tern.SetRule("f", tern.Rule{})) })
				s.syncCopy()
				s.must(<-lifted)
				s.requireKeys("aging", "file, log")
				s.restore(s.bucket, offsite.Choice{URL: s.url}).requireKeys("aging", "file, log")
				_, err = s.admin.RestoreOffsite(ctx, "again", "aging", time.Now(), tern.RestoreOptions{KeepRules: true})
				s.must(err)
				s.requireKeys("again", "file, log")
			})
		})
	}
}

// To machines that wake from a pause with their uptimes, that pause is a step of their clocks. The cluster time follows only later.
func TestTheCopysAgeIncludesAPauseOfAllMachinesAtOnce(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncCopy()
		heal := s.bucket.Fail(failing(world.BucketHangs))
		time.Sleep(time.Second) // A round may have been under way.
		for _, n := range s.nodes() {
			n.SkewClock(time.Hour)
		}
		for _, leader := range []string{"the same", "a new"} {
			if age := *s.offsiteStatus().AgeS; age < time.Hour.Seconds() {
				t.Errorf("under %s leader, the age is %v s", leader, age)
			}
			for _, n := range s.masters {
				n.kill()()
			}
		}
		for _, n := range s.masters { // A clock that stays ahead raises no alert.
			n.SkewClock(time.Hour)
		}
		heal()
		time.Sleep(time.Minute)
		s.syncCopy()
		if age := *s.offsiteStatus().AgeS; age > time.Minute.Seconds() {
			t.Errorf("after a new point, the age is %v s", age)
		}
	})
}

func TestARecoveryDoesNotWaitBehindARestoreWhoseBucketHangs(t *testing.T) {
	t.Parallel()
	o := calm()
	o.BufferBytes = 1 << 20 // A server then reads two segments at once, whatever the cores.
	simulateSites(t, o, onRequest, func(s *sites) {
		ctx := s.within(time.Hour)
		for range 12 {
			s.recorded.writeAll(s.trial)
			s.syncCopy()
		}
		hanging, healed := make(chan struct{}), s.within(2*serviceLimit)
		hang := sync.OnceFunc(func() { close(hanging) })
		s.Intercept(func(step world.Step) world.Fate {
			if replaysACopy(step) {
				hang()
				<-healed.Done()
			}
			return world.Proceed
		})
		go func() {
			_, _ = s.admin.RestoreOffsite(ctx, "old", recordedTable, time.Now().Add(time.Second), tern.RestoreOptions{})
		}()
		<-hanging
		time.Sleep(10 * time.Second)
		tablets, err := s.admin.Tablets(ctx, recordedTable)
		s.must(err)
		s.recorded.writeAll(s.trial)
		s.named(tablets[0].Server).kill()
		if s.recorded.writeAll(s.trial); healed.Err() != nil {
			t.Error("the dead server's tablets were served only when the bucket answered")
		}
	})
}

func TestAMistypedURLDoesNotEndACopyAndNoCopyIsBegunInsideAnother(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncCopy()
		for site, url := range map[*trial]string{s.trial: farURL + "r", s.restore(s.bucket, offsite.Choice{URL: s.url}): s.url} {
			if _, err := site.admin.StartOffsite(site.within(serviceLimit), url, onRequest); !errors.Is(err, tern.ErrRefused) {
				t.Errorf("beginning a copy in %s says: %v", url, err)
			}
		}
		if status := s.offsiteStatus(); status.URL != s.url || status.AgeS == nil {
			t.Errorf("the copy has become %+v", *status)
		}
		s.must(s.admin.StopOffsite(s.within(serviceLimit)))
		moved, err := s.admin.StartOffsite(s.within(serviceLimit), farURL+"ther", onRequest)
		if s.must(err); !strings.HasPrefix(moved.URL, farURL+"ther/") {
			t.Errorf("after a stop, the copy has moved to %s", moved.URL)
		}
	})
}

// A master notes its place in a new timeline once a second, so each of these restarts ends at another moment of that second.
func TestMastersThatHaveRestartedAreNotTakenForAClone(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		for range 5 {
			time.Sleep(2200 * time.Millisecond)
			s.restartEtcd(nil)
			s.eventually(serviceLimit, func(ctx context.Context) error { _, err := s.admin.OffsiteStatus(ctx); return err })
			s.syncCopy()
		}
	})
}

// foundWithoutLogs loses the site, and founds another from a copy that has lost its log. It returns once the restore has said so.
func (s *sites) foundWithoutLogs() (site *trial, point tern.OffsitePoint, lost map[string][]byte) {
	s.recorded.writeAll(s.trial)
	s.must(s.admin.Flush(s.within(serviceLimit), recordedTable))
	s.syncCopy()
	s.recorded.writeAll(s.trial)
	point = s.syncCopy()
	s.destroy()
	lost = s.bucket.Objects(s.url + "/logs")
	for name := range lost {
		s.bucket.Set(name, nil)
	}
	site = s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
	if damage := site.awaitRestore(); damage == nil {
		s.t.Fatal("the tables were served without their log")
	}
	return site, point, lost
}

func TestARestoreGoesOnOnceItsLostLogIsPutBack(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		site, point, lost := s.foundWithoutLogs()
		for name, data := range lost {
			s.bucket.Set(name, data)
		}
		site.eventually(repairLimit, func(context.Context) error { return site.awaitRestore() })
		s.recorded.require(site, recordedTable, point)
	})
}

func TestBugALostOffsiteLogCannotBeGivenUp(t *testing.T) {
	simulateSites(t, calm(), onRequest, func(s *sites) {
		site, _, _ := s.foundWithoutLogs()
		site.must(site.admin.AcceptLoss(site.within(serviceLimit), s.url))
		site.eventually(repairLimit, func(context.Context) error { return site.awaitRestore() })
		rows, err := site.readRecorded(recordedTable)
		site.must(err)
		for key, row := range rows {
			if row.count != 1 || len(row.receipts) != 1 {
				t.Errorf("row %d should have just the write that was flushed, and is %v", key, row)
			}
		}
	})
}

func TestBugAFoundingDeniesNoTableAndUndoesNoSetting(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.syncCopy()
		s.destroy()
		time.AfterFunc(15*time.Second, s.bucket.Fail(failing(world.BucketHangs)))
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		ctx, settings := site.within(repairLimit), calm().tablets
		var early sync.WaitGroup
		early.Go(func() {
			if tables, err := site.admin.ListTables(ctx); len(tables) == 0 {
				t.Errorf("there are no tables: %v", err)
			}
		})
		early.Go(func() {
			if _, err := site.admin.DescribeTable(ctx, recordedTable); err != nil {
				t.Error(err)
			}
		})
		settings.MergeAfter = 77 * time.Minute
		err := site.admin.SetSettings(ctx, &settings)
		early.Wait()
		site.must(errors.Join(err, site.awaitRestore()))
		if found, err := site.admin.Settings(ctx); err != nil || found.MergeAfter != settings.MergeAfter {
			t.Errorf("the settings are %v: %v", found, err)
		}
	})
}

func TestBugNoNewTokenTakesTheNameOfOneThatAFoundingRestores(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		grants := tern.Grants{Read: []string{recordedTable}}
		_, err := s.admin.CreateToken(s.within(serviceLimit), "app", grants)
		s.must(err)
		s.syncCopy()
		s.destroy()
		time.AfterFunc(15*time.Second, s.bucket.Fail(failing(world.BucketHangs)))
		site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
		if _, err := site.admin.CreateToken(site.within(repairLimit), "app", grants); !errors.Is(err, tern.ErrExists) {
			t.Errorf("making a token of the same name gives %v", err)
		}
		site.must(site.awaitRestore())
	})
}

// B450.
func TestBugATableIsRestoredWithoutALogThatWasGivenUp(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		flushed := s.syncFiles()
		s.recorded.writeAll(s.trial)
		whole := s.syncCopy()
		restore := func(name string) error {
			_, err := s.admin.RestoreOffsite(s.within(serviceLimit), name, recordedTable, time.UnixMicro(whole.Ended).Add(time.Second), tern.RestoreOptions{KeepRules: true})
			return err
		}
		time.Sleep(2 * time.Second)
		lost := s.bucket.Objects(s.url + "/logs/")
		s.deleteFolder(s.url + "/logs/")
		if restore("old") == nil {
			t.Fatal("the table was restored without its log")
		}
		s.must(s.admin.AcceptLoss(s.within(serviceLimit), s.url))
		s.must(restore("old"))
		s.recorded.require(s.trial, "old", flushed)
		for name, data := range lost {
			s.bucket.Set(name, data)
		}
		s.must(restore("whole"))
		s.recorded.require(s.trial, "whole", whole)
	})
}
