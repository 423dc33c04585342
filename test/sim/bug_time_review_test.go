package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B26. The machines were frozen for a day, and one clock is set. A short outage comes before the others are.
func TestBugASmallerLeapEndsTheSuspicionOfALargerOne(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		first := v.ownerOf("a")
		skew(day, first)
		time.Sleep(5 * time.Second)
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		restore := v.blackout(nil)
		time.Sleep(4 * time.Minute)
		restore()
		time.Sleep(45 * time.Second)
		v.requireVersions()
		skew(day, slices.DeleteFunc(v.nodes(), func(n *node) bool { return n == first })...)
		time.Sleep(time.Minute)
		v.requireBackup(false) // So the watermark has followed.
		v.requireVersions()
	})
}

// B38. Each publication of the watermark reaches the servers, but seconds late.
func TestBugAWatermarkThatComesLateReturnsExpiredCells(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		for _, n := range v.servers {
			defer n.LagWatches(4 * time.Second)()
		}
		time.Sleep(10 * time.Second)
		v.putFleeting()
		time.Sleep(1900 * time.Millisecond)
		v.requireFleeting(1, "just within its age limit")
		time.Sleep(1700 * time.Millisecond)
		v.requireFleeting(0, "well after it has expired")
	})
}

// B38. The rule keeps a column's newest version for ever, and the others for two seconds.
func TestBugOldVersionsOutliveTheirAgeWhileEtcdHasNoQuorum(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		rule := tern.Rule{Intersection: []tern.Rule{{MaxAge: 2 * time.Second}, {MaxVersions: 1}}}
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: rule}}}))
		table := v.admin.Table(fleeting)
		for _, column := range []string{"", "other"} {
			v.must(table.Put(v.within(serviceLimit), []byte("b"), "f", []byte(column), nil))
		}
		for range 2 {
			v.putFleeting()
			time.Sleep(2 * time.Millisecond)
		}
		regain := v.LoseQuorum()
		time.Sleep(3500 * time.Millisecond)
		if row, err := table.Get(v.within(100*time.Millisecond), []byte("b")); err != nil || len(row.Cells) != 2 {
			t.Errorf("a read of live cells gave %v, %v", row.Cells, err)
		}
		if _, err := table.Get(v.within(100*time.Millisecond), []byte("a"), tern.Where(tern.Between(tern.At(time.Now()), tern.At(time.Now().Add(day))))); err != nil {
			t.Errorf("a read of later times gave %v", err)
		}
		time.AfterFunc(2*time.Second, regain)
		v.requireFleeting(1, "well after the older version has expired")
	})
}

// B38. A read waits for an overdue watermark. In an ordinary failover that must be no stall.
func TestAFailoverStallsNoReadOfExpiringCells(t *testing.T) {
	for name, fail := range map[string]func(*node) func(){
		"killed":    (*node).kill,
		"power cut": func(n *node) func() { return n.powerOff(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				table := v.admin.Table(fleeting)
				var cells tern.Batch
				for i := range 300 {
					cells.Put([]byte("a"), "f", nil, tern.At(time.Now().Add(time.Duration(i)*100*time.Millisecond)), nil)
				}
				v.must(table.Write(v.within(serviceLimit), &cells))
				time.Sleep(3 * time.Second)
				status, err := v.admin.Status(v.within(serviceLimit))
				v.must(err)
				defer fail(v.named(status.Leader))()
				for range 200 {
					began := time.Now()
					row, err := table.Get(v.within(time.Second), []byte("a"))
					v.must(err)
					if age := began.Sub(row.Cells[len(row.Cells)-1].Timestamp.Time()); age > 3100*time.Millisecond {
						v.must(fmt.Errorf("a cell was returned at an age of %v", age))
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}

// What is left of B25. The kernel says that the slow clock has a source. The same would be seen
// after a quick reboot and then a day's outage, by which those cells have expired.
func TestBugARebootThatSetsASlowClockLosesWrites(t *testing.T) {
	if testkit.KnownBug(t, 25) {
		return
	}
	onClocks(t, onOneMachine(), func(v *versions) {
		v.blackout(nil)() // It has been off for a day, and boots with the time of its shutdown.
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.awaitWrite()
		v.writeFor(5 * time.Second)
		restore := v.blackout(nil)
		skew(day, v.nodes()...)
		restore()
		v.awaitWrite()
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
		time.Sleep(5 * time.Second)
		v.requireVersions()
	})
}

// B92. The row is the last of its slice, so the catalog has had its key.
func TestBugADeletedRowsKeyStaysInTheCatalog(t *testing.T) {
	requireDeletedKeyToGo(t, func(v *versions, _ []byte) error { return v.admin.Flush(v.within(serviceLimit), versionsTable) })
}

// What is left of B92. A tablet begins at the row.
func TestBugADeletedRowsKeyStaysAsATabletsStart(t *testing.T) {
	if testkit.KnownBug(t, 92) {
		return
	}
	requireDeletedKeyToGo(t, func(v *versions, key []byte) error { return v.admin.Split(v.within(serviceLimit), versionsTable, key) })
}

func requireDeletedKeyToGo(t *testing.T, beforeDelete func(v *versions, key []byte) error) {
	onClocks(t, calm(), func(v *versions) {
		table, key := v.admin.Table(versionsTable), []byte("zZq8#kP2!vX9$mW4&")
		v.must(table.Put(v.within(serviceLimit), key, "f", nil, nil))
		v.must(beforeDelete(v, key))
		v.must(table.Delete(v.within(serviceLimit), key))
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, versionsTable) })
		time.Sleep(2 * time.Minute)
		if file := v.fileWith(key); file != "" {
			v.must(errors.New("after a compaction, the key of a deleted row is still in " + file))
		}
	})
}

// B92. A merge takes the boundary away, and a compaction then takes the key.
func TestAMergeRemovesADeletedRowsKeyThatBeganATablet(t *testing.T) {
	requireDeletedKeyToGo(t, func(v *versions, key []byte) error {
		v.must(v.admin.Split(v.within(serviceLimit), versionsTable, key))
		return v.admin.Merge(v.within(serviceLimit), versionsTable, key[:len(key)-1])
	})
}
