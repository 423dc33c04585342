package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// B26. The machines were frozen for a day, and one clock is set. Its machine does not come back from an outage.
func TestBugALeapEndsTheSuspicionOfAClockThatIsNotHeard(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		first := v.ownerOf("a")
		skew(day, first)
		time.Sleep(5 * time.Second)
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		first.kill()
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

// requireExpiryThroughAnOutage requires that a cell which is written now, and lives for two minutes, has expired after an outage of four.
func (v *versions) requireExpiryThroughAnOutage() {
	v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 2 * time.Minute}}}}))
	v.putFleeting()
	restore := v.blackout(nil)
	time.Sleep(4 * time.Minute)
	restore()
	time.Sleep(45 * time.Second)
	v.requireFleeting(0, "after an outage")
}

// B26. A machine that is gone for good keeps no suspicion if a leap has explained its clock, or a person has given the time.
func TestAMachineThatIsGoneDelaysNoExpiry(t *testing.T) {
	t.Run("explained", func(t *testing.T) {
		onClocks(t, calm(), func(v *versions) {
			gone := v.ownerOf("a")
			skew(day, v.nodes()...)
			time.Sleep(5 * time.Second)
			gone.kill()
			time.Sleep(2 * time.Minute)
			v.requireExpiryThroughAnOutage()
		})
	})
	t.Run("confirmed", func(t *testing.T) {
		onClocks(t, calm(), func(v *versions) {
			v.loseAFastClock()
			v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
			time.Sleep(5 * time.Second)
			v.requireExpiryThroughAnOutage()
		})
	})
}

func (v *versions) loseAFastClock() {
	gone := v.ownerOf("a")
	skew(day, gone)
	time.Sleep(5 * time.Second)
	gone.kill()
	time.Sleep(20 * time.Second)
}

// What is left of B38. That clock may have been right, and the cell may have been written a day later than its timestamp says.
func TestBugAFastClockThatIsGoneDelaysExpiryAfterAnOutage(t *testing.T) {
	if testkit.KnownBug(t, 38) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		v.loseAFastClock()
		v.requireExpiryThroughAnOutage()
	})
}

// B38. Only the last poll of a master that has gone shows that the publications are late.
func TestBugALateWatermarkGoesUnnoticedWithoutALeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		v.putFleeting()
		for _, n := range v.servers {
			defer n.LagWatches(4 * time.Second)()
		}
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(20 * time.Second)
		v.putFleeting()
		time.Sleep(3500 * time.Millisecond)
		v.requireFleeting(0, "well after it has expired")
	})
}

// createReadings makes a table in which a cell expires every 100 ms, for a minute. Row "wide" has them in one column, and
// a cell that stays in another family. The rows under "tall/" have one each, oldest first, and those under "back/" newest first.
func (v *versions) createReadings() *tern.Table {
	const age = 10 * time.Minute
	families := []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: age}}, {Name: "g"}}
	v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: "readings", Families: families}))
	var cells tern.Batch
	cells.Put([]byte("wide"), "g", nil, 1000, nil)
	for i := range 700 {
		at := time.Now().Add(time.Second + time.Duration(i)*100*time.Millisecond)
		if i < 600 {
			at = at.Add(-age)
		}
		cells.Put([]byte("wide"), "f", nil, tern.At(at), nil)
		cells.Put(fmt.Appendf(nil, "tall/%03d", i), "f", nil, tern.At(at), nil)
		cells.Put(fmt.Appendf(nil, "back/%03d", 699-i), "f", nil, tern.At(at), nil)
	}
	table := v.admin.Table("readings")
	v.must(table.Write(v.within(serviceLimit), &cells))
	return table
}

// B38. The watermark is overdue, and these reads would return no cell that is near its age limit.
func TestBugAReadOfRecentCellsWaitsForOldOnes(t *testing.T) {
	for name, flushed := range map[string]bool{"buffered": false, "flushed": true} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createReadings()
				if flushed {
					v.must(v.admin.Flush(v.within(serviceLimit), "readings"))
				}
				recent := tern.Where(tern.Between(tern.At(time.Now()), tern.At(time.Now().Add(day))))
				for _, n := range v.servers {
					defer n.LagWatches(4 * time.Second)()
				}
				time.Sleep(10 * time.Second)
				tall, wide := tern.Prefix([]byte("tall/")), tern.Prefix([]byte("wide"))
				count := func(rows tern.RowSet, options ...tern.ReadOption) (cells int, _ error) {
					for row, err := range table.Scan(v.within(100*time.Millisecond), rows, options...) {
						if err != nil {
							return 0, err
						}
						cells += len(row.Cells)
					}
					return cells, nil
				}
				require := func(what string, wanted int, rows tern.RowSet, options ...tern.ReadOption) {
					if cells, err := count(rows, options...); err != nil || cells != wanted {
						t.Errorf("a read %s gave %d cells of %d, %v", what, cells, wanted, err)
					}
				}
				require("by key", 100, tern.Prefix([]byte("tall/6")))
				require("of rows by time", 100, tall, recent)
				require("of versions by time", 100, wide, recent)
				require("of the last rows", 100, tall, tern.Reverse(), tern.Limit(100))
				require("of the first rows", 100, tern.Prefix([]byte("back/")), tern.Limit(100))
				require("of another family", 1, wide, tern.Where(tern.InFamily("g")))
				if cells, err := count(tall); err == nil {
					t.Errorf("a read of expiring cells did not wait, and gave %d", cells)
				}
			})
		})
	}
}

// requirePromptReads reads cells that expire all the time, for 20 s.
func (v *versions) requirePromptReads(table *tern.Table) {
	v.t.Helper()
	for range 200 {
		_, err := table.Get(v.within(time.Second), []byte("wide"))
		v.must(err)
		time.Sleep(100 * time.Millisecond)
	}
}

// B38. No master leads, and the server that would be first to advance the watermark does not.
func TestBugReadsKeepStallingWithoutTheCatalogsServer(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createReadings()
		roots, err := v.registry.Roots(v.ctx)
		v.must(err)
		first := v.named(roots[0].Location.Owner.Name)
		other := v.servers[slices.IndexFunc(v.servers, func(n *node) bool { return n != first })]
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Move(ctx, "readings", nil, other.Name) })
		_, err = table.Get(v.within(serviceLimit), []byte("wide"))
		v.must(err)
		defer all((&stage{trial: v.trial}).killMasters(), first.kill())()
		time.Sleep(5 * time.Second)
		v.requirePromptReads(table)
	})
}

// B38. Neither a frozen leader nor the lack of any stalls a read of expiring cells.
func TestNoReadOfExpiringCellsWaitsForAMaster(t *testing.T) {
	for name, fail := range map[string]func(*versions) func(){
		"frozen": func(v *versions) func() {
			status, err := v.admin.Status(v.within(serviceLimit))
			v.must(err)
			return v.named(status.Leader).Pause()
		},
		"none": func(v *versions) func() { return (&stage{trial: v.trial}).killMasters() },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createReadings()
				time.Sleep(3 * time.Second)
				defer fail(v)()
				v.requirePromptReads(table)
			})
		})
	}
}

// B38. The last master tells the servers of a leap that it does not live to publish. The cells were stamped during that leap.
func TestBugALeapThatWasNeverPublishedStopsReads(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		skew(day, v.nodes()...)
		time.Sleep(5 * time.Second)
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.writeFor(3 * time.Second)
		status, err := v.admin.Status(v.within(serviceLimit))
		v.must(err)
		time.Sleep(20 * time.Second)
		defer v.Cut(hostsOf(v.named(status.Leader)), []*world.Host{v.Etcd})()
		time.Sleep(6 * time.Second)
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(15 * time.Second)
		v.requireVersions()
	})
}
