package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/test/sim/world"
)

// leaveOldTime replaces the records of the time by those of an earlier version. Version 1 had only the watermark.
func (v *versions) leaveOldTime(watermark time.Time, record []byte) {
	_, err := v.Store().Txn(v.ctx, nil, kv.Op{Key: "/tern/time", Value: record}, kv.Op{Key: "/tern/horizon", Value: fmt.Append(nil, watermark.UnixMicro())})
	v.must(err)
}

func (v *versions) awaitPut(table *tern.Table, row string) {
	v.t.Helper()
	v.eventually(2*serviceLimit, func(ctx context.Context) error { return table.Put(ctx, []byte(row), "f", nil, []byte("v")) })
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

// The limit that goes with setting a watermark back: the cluster sees the same if version 1 was right, and the clocks are slow.
func TestSlowClocksAtTheUpgradeFromVersion1KeepWhatItHadHidden(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		v.putAmongLastingCells(table, "a")
		time.Sleep(62 * time.Second)
		v.requireValues(table, "a")
		restore := v.blackout(nil)
		v.leaveOldTime(time.Now(), nil)
		skew(-time.Hour, v.nodes()...)
		restore()
		v.awaitPut(table, "b")
		v.requireValues(table, "a", "v")
		v.requireValues(table, "b", "v")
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
