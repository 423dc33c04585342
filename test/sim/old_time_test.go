package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/test/sim/world"
)

// leaveOldTime replaces the records of the time by those of an earlier version. Version 1 had only the watermark.
func (v *versions) leaveOldTime(watermark time.Time, record []byte) {
	_, err := v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/time", Value: record}, kv.Op{Key: "/tern/horizon", Value: fmt.Append(nil, watermark.UnixMicro())},
		kv.Op{Key: "/tern/horizon/steps"})
	v.must(err)
}

func (v *versions) awaitPut(table *tern.Table, row string) {
	v.t.Helper()
	v.eventually(2*serviceLimit, func(ctx context.Context) error { return table.Put(ctx, []byte(row), "f", nil, []byte("v")) })
}

// requireUpgradeHeld checks that the status says what to do, and that neither a wrong time nor a dry run ends the wait.
func (v *versions) requireUpgradeHeld() {
	v.t.Helper()
	wrongTime := v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(5*time.Hour))
	_, dryRun := v.admin.Overdue(v.within(serviceLimit), time.Now())
	time.Sleep(10 * time.Second)
	_, status := v.admin.Status(v.within(serviceLimit))
	for _, err := range []error{wrongTime, dryRun, status} {
		if err == nil || !strings.Contains(err.Error(), "run tern confirm-time") {
			v.must(fmt.Errorf("the upgrade does not wait for a word on the clocks: %w", err))
		}
	}
}

// The watermark is version 1's, and the first leader does not get most clocks' votes at once.
func TestAnUpgradeSetsBackAWatermarkInTheFutureThoughTheVotesAreLate(t *testing.T) {
	for name, delay := range map[string]func(*versions) (end func()){
		"for NTP": func(v *versions) func() { return delayNTP(v.nodes()...) },
		"unheard": func(v *versions) func() {
			return (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: time.Hour})
				v.awaitPut(table, "before")
				restore := v.blackout(nil)
				v.leaveOldTime(time.Now().Add(100*day), nil)
				time.AfterFunc(25*time.Second, delay(v))
				restore()
				time.Sleep(40 * time.Second)
				v.requireUpgradeHeld()
				v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
				v.awaitPut(table, "after")
				v.requireValues(table, "before", "v")
				v.requireValues(table, "after", "v")
				v.requireBackup(true)
			})
		})
	}
}

// In version 2 a lone machine's outages added up to a lead of its timestamps over its watermark, beyond the longest single move.
func TestTimestampsKeepTheLeadThatTheyHadInVersion2(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		const lead = 200 * day
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		v.awaitPut(table, "before")
		restore := v.blackout(nil)
		v.leaveOldTime(time.Now(), fmt.Appendf(nil, `{"Proven":%d,"At":{"Boot":"earlier","Elapsed":1},"Gap":true,"Lead":%d}`, time.Now().UnixMicro(), lead.Microseconds()))
		skew(lead+day, v.nodes()...)
		restore()
		v.awaitPut(table, "after")
		row, err := table.Get(v.within(serviceLimit), []byte("after"))
		v.must(err)
		if behind := time.Now().Add(lead + day).Sub(row.Cells[0].Timestamp.Time()); behind.Abs() > 2*time.Second {
			t.Errorf("a new row's timestamp is %v behind", behind)
		}
		v.requireValues(table, "before", "v")
	})
}

// The first release of version 2 recorded only its leader's uptime, without the host. That machine stays up through the upgrade.
func TestAnUpgradeFromARecordWithoutWitnessesDelaysNoExpiry(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		var restart []func()
		for _, n := range v.nodes() {
			restart = append(restart, n.kill())
		}
		at := v.masters[0].Uptime()
		v.leaveOldTime(time.Now(), fmt.Appendf(nil, `{"Proven":%d,"At":{"Boot":%q,"Elapsed":%d}}`, time.Now().UnixMicro(), at.Boot, at.Elapsed))
		time.Sleep(5 * time.Minute)
		all(restart...)()
		v.awaitWrite()
		v.awaitRepair()
		v.requireLag(0)
	})
}

// The cluster sees the same as if version 1 had left its watermark in the future, and the operator goes by the same slow clocks.
func TestWritesSurviveSlowClocksAtTheUpgradeFromVersion1(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		v.putAmongLastingCells(table, "a")
		time.Sleep(62 * time.Second)
		v.requireValues(table, "a")
		restore := v.blackout(nil)
		v.leaveOldTime(time.Now(), nil)
		skew(-time.Hour, v.nodes()...)
		restore()
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(-time.Hour)))
		v.awaitPut(table, "b")
		v.requireValues(table, "b", "v")
	})
}

// B169. Row a has expired under version 1, whose rows store no horizon, and the clocks are behind its watermark at the upgrade.
// Once they are not, the upgrade goes on by itself.
func TestNoCellReturnsAtTheUpgradeFromVersion1(t *testing.T) {
	// Each returns the table, and how far the clocks are off before and after the upgrade.
	for name, expire := range map[string]func(*versions) (table *tern.Table, before, after time.Duration){
		"an expired cell under slow clocks": func(v *versions) (*tern.Table, time.Duration, time.Duration) {
			table := v.createAging(tern.Rule{MaxAge: time.Minute})
			v.putAmongLastingCells(table, "a")
			time.Sleep(62 * time.Second)
			return table, 0, -time.Hour
		},
		"an overwritten value under right clocks": func(v *versions) (*tern.Table, time.Duration, time.Duration) {
			return v.overwriteUnderClocksADayFast(), day, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				v := st.newVersions()
				table, before, after := expire(v)
				v.requireValues(table, "a")
				st.forgetHorizon()
				restore := v.blackout(nil)
				v.leaveOldTime(time.Now().Add(before), nil)
				setRight := skew(after, v.nodes()...)
				restore()
				time.Sleep(serviceLimit)
				if row, err := table.Get(v.within(serviceLimit), []byte("a")); err == nil && len(row.Cells) > 0 {
					st.must(fmt.Errorf("a cell has returned: %v", row.Cells))
				}
				v.requireUpgradeHeld()
				setRight()
				skew(before, v.nodes()...)
				v.awaitPut(table, "b")
				v.requireValues(table, "a")
			})
		})
	}
}

// An earlier version made a backup under fast clocks, and set its expiry once they were right. They leap again at the upgrade, or after it.
func TestAnOldBackupThatWasMadeUnderFastClocksLivesUntilItsExpiry(t *testing.T) {
	for name, c := range map[string]oldBackup{
		"version 1":                 {fast: day, leapAfter: time.Minute},
		"version 2":                 {fast: 9 * time.Minute, leapAfter: time.Minute, version2: true},
		"version 1, at the upgrade": {fast: day},
		"version 2, at the upgrade": {fast: day, version2: true},
	} {
		t.Run(name, c.livesUntilItsExpiry)
	}
}

// B388.
func TestBugAnOldBackupExpiresEarlyIfTheRecordsAreFull(t *testing.T) {
	oldBackup{fast: day, crowded: true}.livesUntilItsExpiry(t)
}

type oldBackup struct {
	fast, leapAfter   time.Duration
	version2, crowded bool
}

func (c oldBackup) livesUntilItsExpiry(t *testing.T) {
	const life = 10 * time.Minute
	onStage(t, calm(), func(st *stage) {
		v, expires := st.newVersions(), time.Now().Add(life)
		_, err := v.admin.CreateBackup(v.within(serviceLimit), "old", versionsTable, expires)
		v.must(err)
		backup, err := st.registry.Table(v.within(serviceLimit), schema.BackupTable("old"))
		v.must(err)
		backup.Backup.Started += c.fast.Microseconds()
		stored, err := json.Marshal(backup)
		v.must(err)

		restore := v.blackout(nil)
		_, err = v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/tables/" + backup.Name, Value: stored})
		v.must(err)
		if c.crowded { // Those versions had no limit.
			for i := range 34 {
				other := backup
				other.Name, other.Backup = schema.BackupTable(fmt.Sprint("b", i)), &schema.Backup{Name: fmt.Sprint("b", i)}
				stored, err := json.Marshal(other)
				v.must(err)
				_, err = v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/tables/" + other.Name, Value: append(stored, strings.Repeat(" ", 1<<20)...)})
				v.must(err)
			}
		}
		var record []byte
		if c.version2 {
			record = fmt.Appendf(nil, `{"Proven":%d,"At":{"Boot":"earlier","Elapsed":1}}`, time.Now().UnixMicro())
		}
		v.leaveOldTime(time.Now(), record)
		if c.leapAfter == 0 {
			skew(2*day, v.nodes()...)
		} else {
			time.AfterFunc(c.leapAfter, func() { skew(2*day, v.nodes()...) })
		}
		restore()
		if c.crowded { // They are slow to read, so they go once the upgrade is over.
			v.awaitWrite()
			_, err = v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/tables/" + schema.BackupTable("b"), Prefix: true})
			v.must(err)
		}
		time.Sleep(time.Until(expires) - 5*time.Second)
		v.requireBackup(true)
		time.Sleep(2 * time.Minute)
		v.requireBackup(false)
	})
}

// putAmongLastingCells leaves a cell in a file that needs no compaction when it expires, so the tablet's row stores no later horizon.
func (v *versions) putAmongLastingCells(table *tern.Table, row string) {
	v.awaitPut(table, row)
	for i := range 50 {
		v.must(table.Apply(v.within(serviceLimit), fmt.Append(nil, "k", i), tern.Put("f", nil, tern.At(time.Now().Add(day)), nil)))
	}
	v.must(v.admin.Flush(v.within(serviceLimit), aging))
}

// forgetHorizon leaves the row of the aging table as cluster version 1 did.
func (st *stage) forgetHorizon() {
	client, err := catalog.NewClient(st.within(serviceLimit), st.registry, st.pool)
	st.must(err)
	rows := st.rows(aging)
	old := rows[0]
	old.Contents.Reached, old.Contents.Steps, old.Contents.Ahead = clock.Horizon{}, 0, false
	outcomes, err := client.Commit(st.within(serviceLimit), []catalog.Change{catalog.Replace(rows, []*catalog.Row{&old})})
	if st.must(err); outcomes[0] != catalog.Applied {
		st.must(fmt.Errorf("the tablet's row was not rewritten: %v", outcomes))
	}
}

// Version 1 has deleted a value under fast clocks, and kept the one that it had replaced. Its files are those of a
// cluster in which the value was never replaced, so a person who confirms the time gets that history.
func TestAConfirmedUpgradeFromVersion1GivesTheValueThatItsFilesHave(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v := st.newVersions()
		table := v.overwriteUnderClocksADayFast()
		st.forgetHorizon()
		restore := v.blackout(nil)
		v.leaveOldTime(time.Now().Add(day), nil)
		restore()
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
		v.requireValues(table, "a", "old")
	})
}

func (v *versions) overwriteUnderClocksADayFast() *tern.Table {
	return v.overwriteAndOutlive(time.Hour, func() {
		defer skew(day, v.nodes()...)()
		_, err := v.admin.ExpireOverdue(v.within(serviceLimit), time.Now().Add(day))
		v.must(err)
		time.Sleep(time.Minute)
	})
}
