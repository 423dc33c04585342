package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/test/sim/world"
)

// aging is a table with one family, f.
const aging = "aging"

func (v *versions) createAging(rule tern.Rule) *tern.Table {
	v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: aging, Families: []tern.Family{{Name: "f", Rule: rule}}}))
	return v.admin.Table(aging)
}

// requireValues requires that a row has just these, in order.
func (v *versions) requireValues(table *tern.Table, key string, want ...string) {
	v.t.Helper()
	row, err := table.Get(v.within(serviceLimit), []byte(key))
	v.must(err)
	var got []string
	for _, c := range row.Cells {
		got = append(got, string(c.Value))
	}
	if !slices.Equal(got, want) {
		v.must(fmt.Errorf("row %s has %q, and should have %q", key, got, want))
	}
}

// switchOff cuts all power for so long, and waits until writes are taken again.
func (v *versions) switchOff(d time.Duration) {
	restore := v.blackout(nil)
	time.Sleep(d)
	restore()
	v.awaitWrite()
}

func (v *versions) requireLag(want time.Duration) {
	v.t.Helper()
	status, err := v.admin.Status(v.within(serviceLimit))
	v.must(err)
	told := slices.ContainsFunc(status.Notes, hasAll([]string{"late", "tern confirm-time --expire"}))
	if (status.ExpiryLag-want).Abs() > 2*time.Second || told != (want > 0) || len(status.Needs) > 0 {
		v.must(fmt.Errorf("the status has a lag of %v for %v, and says %q", status.ExpiryLag, want, status.Notes))
	}
}

// B38. An outage needs no person. A cell lives on for the rest of its age limit, and one that is written afterwards for no longer than that.
func TestAnOutageDelaysExpiryByItsLength(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, s, func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: time.Minute})
				v.must(table.Put(v.within(serviceLimit), []byte("before"), "f", nil, []byte("v")))
				time.Sleep(20 * time.Second)
				restore := v.blackout(nil)
				time.Sleep(day)
				restore()
				back := time.Now()
				v.awaitWrite()
				served := time.Now()
				v.awaitRepair()
				time.Sleep(time.Until(back.Add(38 * time.Second)))
				v.requireValues(table, "before", "v")
				v.must(table.Put(v.within(serviceLimit), []byte("after"), "f", nil, []byte("v")))
				written := time.Now()
				time.Sleep(time.Until(served.Add(41 * time.Second)))
				v.requireValues(table, "before")
				time.Sleep(time.Until(written.Add(59 * time.Second)))
				v.requireValues(table, "after", "v")
				time.Sleep(2 * time.Second)
				v.requireValues(table, "after")
				v.verify() // The longer limit still has its cells from before the outage.
				v.requireBackup(true)
			})
		})
	}
}

// Each age limit has its own lag: in reads, through a change of rules, and in a backup.
func TestAShortAgeLimitDoesNotWaitForALongOne(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		ctx, table := v.within(10*day), v.createAging(tern.Rule{MaxAge: time.Hour})
		v.must(v.admin.AlterTable(ctx, aging, tern.AddFamily("g", tern.Rule{MaxAge: 5 * time.Second})))
		v.must(table.Put(ctx, []byte("a"), "f", nil, []byte("long")))
		v.switchOff(day)
		time.Sleep(20 * time.Second)
		v.must(table.Put(ctx, []byte("a"), "g", nil, []byte("short")))
		v.must(v.admin.Flush(ctx, aging))
		v.requireValues(table, "a", "long", "short")
		time.Sleep(6 * time.Second)
		v.requireValues(table, "a", "long")

		_, err := v.admin.CreateBackup(ctx, "copy", aging, time.Time{})
		v.must(err)
		v.must(v.admin.RestoreTable(ctx, "restored", "copy", tern.RestoreOptions{}))
		v.requireValues(v.admin.Table("restored"), "a", "long")
		v.must(v.admin.AlterTable(ctx, aging, tern.SetRule("g", tern.Rule{MaxAge: day})))
		v.requireValues(table, "a", "long")
		v.must(v.admin.Compact(ctx, aging))
		v.requireValues(table, "a", "long")
	})
}

func TestAPersonEndsTheLagAfterSeeingWhatThatDeletes(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		v.requireLag(0)
		began := time.Now()
		restore := v.blackout(nil)
		time.Sleep(day)
		restore()
		v.awaitWrite()
		v.requireLag(time.Since(began))
		v.awaitRepair()
		if _, err := v.admin.ExpireOverdue(v.within(serviceLimit), time.Now().Add(-day)); !errors.Is(err, tern.ErrRefused) {
			t.Errorf("the confirmation of a time that no clock has gave %v", err)
		}
		overdue, err := v.admin.Overdue(v.within(serviceLimit), time.Now())
		v.must(err)
		if c := overdue.Cells; len(c) != 1 || c[0].Table != versionsTable || c[0].From.After(began.Add(-time.Minute)) ||
			(time.Since(c[0].Until)-versionsAge).Abs() > 2*time.Second || !slices.Equal(overdue.Backups, []string{"kept"}) {
			t.Errorf("what is overdue is %+v", overdue)
		}
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
		time.Sleep(15 * time.Second)
		v.verify() // Neither has deleted anything.
		v.requireBackup(true)

		v.awaitExpiry(began.Add(time.Hour), true)
		v.requireLag(0)
		v.switchOff(0)
		v.awaitExpiry(began.Add(time.Hour), false)
	})
}

// B387. The settings are those of a cluster that trusted NTP under 0.1.0. After a short power cut, NTP sets every clock a day ahead.
func TestBugAWrongSourceOfTimeDeletesLiveCells(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		v.awaitPut(table, "a")
		time.Sleep(5 * time.Second)
		restore := v.blackout(nil)
		_, err := v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/settings", Value: []byte(`{"tablet_bytes":1073741824,"merge_after_ns":300000000000,"trust_ntp":true}`)})
		v.must(err)
		skew(day, v.nodes()...)
		restore()
		v.awaitWrite()
		time.Sleep(time.Minute)
		v.requireValues(table, "a", "v")
	})
}

// However many outages there have been, another brings no cell back, and a limit that is set later reaches back over all of them.
func TestManyOutagesReviveAndLoseNothing(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{})
		v.createFleeting()
		v.must(table.Put(v.within(serviceLimit), []byte("first"), "f", nil, []byte("v")))
		for i := range 35 {
			v.switchOff(time.Duration(1+i%16) * time.Hour)
			time.Sleep(3 * time.Second)
			v.requireFleeting(0, "after an outage")
			v.putFleeting()
			v.eventually(serviceLimit, func(ctx context.Context) error {
				row, err := v.admin.Table(fleeting).Get(ctx, []byte("a"))
				return cmp.Or(err, map[bool]error{true: errors.New("the cell has not expired")}[len(row.Cells) > 0])
			})
		}
		v.must(v.admin.AlterTable(v.within(serviceLimit), aging, tern.SetRule("f", tern.Rule{MaxAge: time.Hour})))
		v.requireValues(table, "first", "v")
	})
}

// Cluster version 2 held the watermark back for cells whose timestamps had ignored a leap. The upgrade keeps those, and revives no other.
func TestTheLeapsOfVersion2KeepTheirCells(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table, now := v.createAging(tern.Rule{}), time.Now()
		from := now.Add(-day)
		for row, at := range map[string]time.Time{"expired": from.Add(-2 * time.Hour), "in the leap": from.Add(time.Second), "live": now} {
			v.must(table.Apply(v.within(serviceLimit), []byte(row), tern.Put("f", nil, tern.At(at), []byte("v"))))
		}
		restore := v.blackout(nil)
		horizon := fmt.Appendf(nil, `{"Micros":%d,"Leaps":[{"From":%d,"To":%d,"By":%d}]}`,
			time.Now().UnixMicro(), from.UnixMicro(), from.Add(time.Minute).UnixMicro(), (day - 10*time.Minute).Microseconds())
		record := fmt.Appendf(nil, `{"Proven":%d,"At":{"Boot":"earlier","Elapsed":1},"Agreed":true,"Course":7}`, time.Now().UnixMicro())
		_, err := v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/time", Value: record}, kv.Op{Key: "/tern/horizon", Value: horizon})
		v.must(err)
		time.Sleep(day)
		restore()
		v.awaitWrite()
		v.must(v.admin.AlterTable(v.within(serviceLimit), aging, tern.SetRule("f", tern.Rule{MaxAge: time.Hour})))
		for range 2 {
			v.requireValues(table, "expired")
			v.requireValues(table, "in the leap", "v")
			v.requireValues(table, "live", "v")
			v.switchOff(time.Hour)
		}
		v.verify()
	})
}

// B1097. The clocks and NTP are right, and no leader tells the servers of the outage. If the leader ended the wait
// while the clocks still had the time before the outage, the servers stamp a cell by that. If it has not ended it, they stamp none.
func TestAnOutageExpiresNoCellThatWasStampedAfterIt(t *testing.T) {
	for name, untold := range map[string]func(*stage) (end func()){
		"no master leads": (*stage).killMasters,
		"the news is lost": func(st *stage) func() {
			polls := st.always(world.Lose, step(nil, "control.poll", nil))
			publications := st.always(world.Lose, func(s world.Step) bool { return s.What == "txn" && strings.Contains(s.On, "horizon") })
			return func() { publications(); time.Sleep(10 * time.Second); polls() }
		},
	} {
		for when, ended := range map[string]bool{"during the wait": false, "after the wait": true} {
			t.Run(name+" "+when, func(t *testing.T) {
				onClocks(t, calm(), func(v *versions) { stampUntoldOfAnOutage(v, untold, ended) })
			})
		}
	}
}

func stampUntoldOfAnOutage(v *versions, untold func(*stage) (end func()), waitEnded bool) {
	table := v.createAging(tern.Rule{MaxAge: time.Hour})
	time.Sleep(3 * time.Second)
	restore, showNTP := v.blackout(nil), delayNTP(v.nodes()...)
	setClocks := sync.OnceFunc(func() { skew(day, v.nodes()...) })
	if !waitEnded {
		setClocks()
	}
	restore()
	v.eventually(serviceLimit, func(ctx context.Context) error { return table.Delete(ctx, []byte("a")) })
	record, err := v.registry.Watermark(v.within(serviceLimit))
	v.must(err)
	time.Sleep(time.Duration(record.WaitUntil-record.Run)*time.Microsecond - 4*time.Second)
	if waitEnded {
		v.awaitPut(table, "b")
	}
	end := untold(&stage{trial: v.trial})
	setClocks()
	showNTP()
	if waitEnded {
		v.awaitPut(table, "a")
		end()
	} else {
		err := table.Put(v.within(20*time.Second), []byte("early"), "f", nil, []byte("v"))
		if !strings.Contains(fmt.Sprint(err), "the clocks have not been read") {
			v.t.Errorf("a put that had to wait for the clocks gave %v", err)
		}
		end()
		v.awaitPut(table, "a")
	}
	time.Sleep(time.Minute) // The time has moved by then.
	v.requireValues(table, "a", "v")
	v.requireValues(table, "early")

	now, err := v.admin.Time(v.within(serviceLimit))
	v.must(err)
	for c, err := range table.ScanCells(v.within(serviceLimit), tern.Prefix([]byte("a"))) {
		v.must(err)
		testkit.Equal(v.t, "the cell is stamped by the time before the outage", now.Time().Sub(c.Timestamp.Time()) > day/2, waitEnded)
	}
}

// B170. The storage nodes' copy of the time is 8 s old. The simulation restores no copy, so the test puts that key back itself.
func TestNoCellReturnsAfterAnAcceptedLossWithARecentCopy(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		v.putAmongLastingCells(table, "a")
		time.Sleep(54 * time.Second)
		copied, err := v.Store().Get(v.ctx, "/tern/horizon")
		v.must(err)
		time.Sleep(8 * time.Second)
		v.requireValues(table, "a")
		var restore []func()
		for _, n := range v.nodes() {
			restore = append(restore, n.powerOff(nil))
		}
		_, err = v.Store().Txn(v.ctx, nil, kv.Op{Key: copied.Key, Value: copied.Value})
		v.must(err)
		v.RestartEtcd(nil, func(records kv.Store) { v.must(registry.New(records).Propose(v.ctx, timeline.AcceptedLoss)) })
		all(restore...)()
		v.requireValues(table, "a")
	})
}

// B171. The clocks are right, the servers and storage nodes stay up, and the masters are off for far less than clock.MaxSilence.
func TestCellsExpireOnTimeAfterTheMastersAreRecovered(t *testing.T) {
	expireAfterARecovery(t, t.Errorf, calm(), (*versions).ExpireLeases)
}

// B171. The records still have the old servers' leases, and every node is starting again when the leader first reads the clocks.
func TestCellsExpireOnTimeThoughOldLeasesOutlastARecovery(t *testing.T) {
	expireAfterARecovery(t, t.Errorf, calm(), func(v *versions) {
		var first atomic.Pointer[time.Time]
		(&stage{trial: v.trial}).always(world.Lose, func(s world.Step) bool {
			if s.What != "clock.read" || !slices.Contains(hostsOf(v.masters...), s.Host) {
				return false
			}
			first.CompareAndSwap(nil, new(time.Now()))
			return time.Since(*first.Load()) < 400*time.Millisecond
		})
	})
}

// B176. Only 16 machines are witnesses.
func TestBugCellsExpireLateAfterTheMastersOfALargeClusterAreRecovered(t *testing.T) {
	s := calm()
	s.Servers = 17
	expireAfterARecovery(t, t.Errorf, s, (*versions).ExpireLeases)
}

// B176. A master leads only some seconds after the power is back.
func TestBugTheLastCellsBeforeAPowerCutAreLaterThanItsLength(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		const outage = 8 * time.Second
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		v.awaitPut(table, "a")
		written := time.Now()
		restore := v.blackout(nil)
		time.Sleep(outage)
		restore()
		defer v.stores[0].powerOff(nil)()
		time.Sleep(time.Until(written.Add(time.Minute + outage + 3*time.Second)))
		v.requireExpired(table, "a", t.Errorf)
	})
}

func expireAfterARecovery(t *testing.T, late testkit.Errorf, s setting, before func(*versions)) {
	onClocks(t, s, func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		v.putAmongLastingCells(table, "a")
		v.must(table.Put(v.within(serviceLimit), []byte("b"), "f", nil, []byte("v")))
		written := time.Now()
		v.must(table.Apply(v.within(serviceLimit), []byte("c"), tern.Put("f", nil, tern.At(written.Add(5*time.Second)), []byte("v"))))
		var restore []func()
		for _, n := range v.masters {
			restore = append(restore, n.powerOff(nil))
		}
		copied, err := v.Store().Get(v.ctx, "/tern/horizon")
		v.must(err)
		time.Sleep(11 * time.Second)
		before(v)
		v.RestartEtcd(nil, func(records kv.Store) { // The simulated etcd outlives the masters, and the servers have advanced its record.
			_, err := records.Txn(v.ctx, nil, kv.Op{Key: copied.Key, Value: copied.Value})
			v.must(cmp.Or(err, registry.New(records).Propose(v.ctx, timeline.Recovery)))
		})
		all(restore...)()
		v.awaitWrite()
		time.Sleep(time.Until(written.Add(64 * time.Second)))
		v.requireExpired(table, "b", late)
		v.requireValues(table, "c", "v")
		time.Sleep(4 * time.Second)
		v.requireExpired(table, "c", late)
	})
}

// putBackTheTime lets a cell expire, and then starts all machines with an earlier record of the time. It calls whileOff before that.
func (v *versions) putBackTheTime(whileOff func()) *tern.Table {
	table := v.createAging(tern.Rule{MaxAge: time.Minute})
	v.putAmongLastingCells(table, "a")
	time.Sleep(20 * time.Second)
	copied, err := v.Store().Get(v.ctx, "/tern/horizon")
	v.must(err)
	time.Sleep(42 * time.Second)
	v.requireValues(table, "a")
	restore := v.blackout(nil)
	_, err = v.Store().Txn(v.ctx, nil, kv.Op{Key: copied.Key, Value: copied.Value})
	v.must(err)
	whileOff()
	restore()
	v.awaitWrite()
	return table
}

func TestTheStorageNodesBringBackATimeThatWasPutBack(t *testing.T) {
	onClocks(t, calm(), func(v *versions) { v.requireValues(v.putBackTheTime(func() {}), "a") })
}

// The limit for records that are put back with no later copy. What is left of the cluster is the same as if the power had been cut when they were copied.
func TestCellsThatExpiredSinceTheRecordsWereCopiedReturnUntilTheLagIsEnded(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.putBackTheTime(func() {
			for _, n := range v.stores {
				folder := n.Disk().Mount()
				v.must(errors.Join(folder.Remove("time.0"), folder.Remove("time.1"), folder.SyncNames(), folder.Close()))
			}
		})
		v.requireValues(table, "a", "v")
		_, err := v.admin.ExpireOverdue(v.within(serviceLimit), time.Now())
		v.must(err)
		time.Sleep(time.Second)
		v.requireValues(table, "a")
	})
}

func (v *versions) requireExpired(table *tern.Table, key string, late testkit.Errorf) {
	row, err := table.Get(v.within(serviceLimit), []byte(key))
	if v.must(err); len(row.Cells) > 0 {
		late("row %s has %d cells that are overdue", key, len(row.Cells))
	}
}

// B437. No server has vouched for the timestamp to a leader.
func TestBugACellFromJustBeforeAFailoverWaitsForALeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: 2 * time.Second})
		v.awaitPut(table, "before")
		v.must(table.Apply(v.within(serviceLimit), []byte("a"), tern.Put("f", nil, tern.At(time.Now()), []byte("v"))))
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(6 * time.Second)
		v.requireExpired(table, "a", t.Errorf)
	})
}

// B520. The leader after a power cut moves the time, and dies before it has settled the silence of the dead servers.
func TestBugAFailoverJustAfterAPowerCutDelaysItsLastCells(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		const outage = 20 * time.Second
		st, table := &stage{trial: v.trial}, v.createAging(tern.Rule{MaxAge: time.Minute})
		v.awaitPut(table, "a")
		written := time.Now()
		restore := v.blackout(nil)
		time.Sleep(outage)
		restore()
		for now := (registry.Watermark{}); now.Offset() == 0 && time.Since(written) < time.Minute; time.Sleep(5 * time.Millisecond) {
			now, _ = registry.New(v.Store()).Watermark(v.ctx)
		}
		restart := st.killMasters()
		time.Sleep(15 * time.Second)
		restart()
		time.Sleep(time.Until(written.Add(time.Minute + outage - time.Second)))
		v.requireValues(table, "a", "v")
		time.Sleep(4 * time.Second)
		v.requireValues(table, "a")
	})
}
