package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// onFleet runs a scenario on a table with time windows, whose devices have readings of five days.
func onFleet(t *testing.T, s setting, devices int, cuts []int, scenario func(*fleet)) {
	t.Parallel()
	s.Masters, s.CollectEvery = 1, 10*time.Second
	simulate(t, s, func(tr *trial) {
		f := tr.newFleet(90*day, new(tally), cuts...)
		f.writeHistory(devices, 5)
		scenario(f)
		f.requireRows(fleetTable, f.rows)
	})
}

func (f *fleet) dropDevice(device int) *fleetDrop {
	d := f.drop(keys.Prefix(devicePrefix(device)))
	if len(f.placesOf(d)) == 0 {
		f.t.Fatal("this test cannot find the rows")
	}
	return d
}

// sections returns the sizes of the table's, by file and offset.
func (f *fleet) sections() map[string]int64 {
	sizes := map[string]int64{}
	for _, row := range (&stage{trial: f.trial}).rows(fleetTable) {
		for _, s := range row.Contents.Slices {
			sizes[fmt.Sprint(s.Section.File, s.Section.Offset)] = s.Section.Length
		}
	}
	return sizes
}

func (f *fleet) lastRecord() tern.Drop {
	records, err := f.admin.Drops(f.within(serviceLimit), fleetTable)
	f.must(err)
	return records[len(records)-1]
}

// Nothing hurries the logs here, and the rows are both in files and in a log.
func TestDroppedRowsLeaveInAWeekWithNobodyAsking(t *testing.T) {
	s := calm()
	s.Servers = 1
	onFleet(t, s, 20, []int{5, 10, 15}, func(f *fleet) {
		f.write([]int{7, 8}, 2, time.Now())
		d := f.dropDevice(7)
		f.passTime(5*day - 10*time.Minute)
		f.write([]int{8, 12}, 2, time.Now())
		younger := f.dropDevice(12)
		if time.Sleep(5 * time.Minute); len(f.placesOf(d)) == 0 || !f.lastRecord().Erased.IsZero() {
			t.Error("the rows were rewritten before they were due")
		}
		for began := time.Now(); f.audit(f.within(serviceLimit)) != nil; time.Sleep(time.Minute) {
			if time.Since(began) > 90*time.Minute {
				t.Fatal(f.audit(f.within(serviceLimit)))
			}
		}
		testkit.Equal(t, "the places of the younger drop", len(f.placesOf(younger)), 0)
		before := f.sections()
		f.passTime(6 * day)
		if time.Sleep(5 * time.Minute); fmt.Sprint(f.sections()) != fmt.Sprint(before) {
			t.Error("the table was rewritten again")
		}
	})
}

// One server has all the tablets, so its files are shared but for the cuts. Each tablet has left its first files for one of its own.
func TestErasingOneDeviceOfAHundredRewritesLittleMoreThanItsTablet(t *testing.T) {
	for name, erase := range map[string]func(*fleet, *fleetDrop){
		"on request": func(f *fleet, d *fleetDrop) { f.compact(d.rows) },
		"by itself":  func(f *fleet, _ *fleetDrop) { f.passTime(5 * day) },
	} {
		t.Run(name, func(t *testing.T) {
			cuts := []int{10, 20, 30, 40, 50, 60, 70, 80, 90}
			onFleet(t, calm(), 100, cuts, func(f *fleet) {
				for device := 0; device < 100; device += 10 {
					f.compact(keys.Set{keys.Prefix(devicePrefix(device))})
				}
				time.Sleep(erasureLimit)
				before := f.sections()
				erase(f, f.dropDevice(42))
				f.awaitAudit()
				var all, rewritten int64
				for name, size := range f.sections() {
					if all += size; before[name] == 0 {
						rewritten += size
					}
				}
				if rewritten == 0 || rewritten > all/9 {
					t.Errorf("%d bytes of %d were rewritten", rewritten, all)
				}
			})
		})
	}
}

// The device's own tablet has left the file before the drop, so no slice says that the bytes are there.
func TestErasureFindsRowsInAFileThatOnlyOtherTabletsUse(t *testing.T) {
	s := calm()
	s.Servers = 1
	onFleet(t, s, 20, []int{10}, func(f *fleet) {
		st := &stage{trial: f.trial}
		row := st.rows(fleetTable)[0]
		_, err := control.Do.Call(f.within(serviceLimit), f.pool, row.Owner.Addr, &control.For[control.Order]{
			Incarnation: row.Owner.Incarnation, Request: control.Order{Verb: control.Compact, Tablets: []wire.Location{row.Location}},
		})
		f.must(err)
		d := f.dropDevice(3)
		theirs := slices.Collect(st.rows(fleetTable)[1].Contents.Files())
		if !slices.ContainsFunc(theirs, func(file ids.File) bool { return slices.Contains(f.placesOf(d), storefmt.Sorted(file).String()) }) {
			t.Fatal("the other tablet keeps no file with the rows")
		}
		f.compact(d.rows)
		f.eventually(erasureLimit, f.audit)
	})
}

// Records are put back as cluster version 6 left them. A restored table has no record of the drops that its files hide either.
func TestDropsThatHaveNoRecordAreErasedToo(t *testing.T) {
	onFleet(t, calm(), 20, []int{5, 10, 15}, func(f *fleet) {
		ctx := f.within(serviceLimit)
		inside, whole := f.dropDevice(7), f.drop(keys.Range{Start: devicePrefix(10), End: devicePrefix(15)})
		f.backUp()
		f.must(f.admin.RestoreTable(ctx, "restored", "backup0", tern.RestoreOptions{}))
		f.must(f.admin.DeleteBackup(ctx, "backup0"))
		restart := (&stage{trial: f.trial}).killMasters()
		table, err := f.Store().Get(ctx, "/tern/tables/"+fleetTable)
		f.must(err)
		earlier := strings.Replace(string(table.Value), `,"BeganEmpty":true`, "", 1)
		_, err = f.Store().Txn(ctx, nil, kv.Op{Key: table.Key, Value: []byte(earlier)}, kv.Op{Key: "/tern/drops/", Prefix: true})
		f.must(err)
		restart()
		time.Sleep(2 * time.Minute)
		if records, err := f.admin.Drops(f.within(serviceLimit), fleetTable); len(records) > 0 || err != nil {
			t.Fatalf("the record has %v: %v", records, err)
		}
		f.passTime(5 * day)
		f.awaitGone(inside)
		f.awaitGone(whole)
		f.requireRows("restored", f.rows)
	})
}

func TestRowsAreNotCalledErasedWhileAStorageNodeThatIsDownMayHaveThem(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, time.Minute
	onFleet(t, s, 20, nil, func(f *fleet) {
		d := f.dropDevice(7)
		restart := f.stores[0].kill()
		f.compact(d.rows)
		time.Sleep(2 * erasureLimit)
		if record := f.lastRecord(); !record.Erased.IsZero() || record.WaitsFor == "" {
			t.Errorf("the record is %+v", record)
		}
		down := f.stores[0]
		f.stores = f.stores[1:]
		testkit.Equal(t, "the files on the other nodes", fmt.Sprint(f.placesOf(d)), "[]")
		f.stores = append([]*node{down}, f.stores...)
		restart()
		f.eventually(erasureLimit, f.audit)
	})
}

func TestTheRecordNamesWhatMayStillHoldDroppedRows(t *testing.T) {
	s := calm()
	s.bucket = world.NewBucket()
	onFleet(t, s, 20, nil, func(f *fleet) {
		ctx := f.within(time.Hour)
		f.must(f.admin.EnableStream(ctx, fleetTable, wire.MinKeep))
		f.must(f.admin.CreateTable(ctx, tern.Schema{Name: "fleet-dead-letters", Families: []tern.Family{{Name: "message"}}}))
		f.must(f.admin.CreateTable(ctx, tern.Schema{Name: "other", Families: []tern.Family{{Name: "r"}}}))
		f.must(f.admin.CreateTable(ctx, tern.Schema{Name: "other-dead-letters", Families: []tern.Family{{Name: "message"}}}))
		url := f.startCopy(tern.OffsiteSettings{Every: 10 * time.Second, History: time.Minute})
		f.syncCopy()
		f.backUp()
		f.must(f.admin.RestoreTable(ctx, "restored", "backup0", tern.RestoreOptions{}))
		_, err := f.admin.CreateBackup(ctx, "of-restored", "restored", time.Time{})
		f.must(err)
		f.write([]int{7}, 1, time.Now())
		d := f.dropDevice(7)
		f.backUp() // It hides the rows, but has them.
		holders := func() string {
			r := f.lastRecord()
			return fmt.Sprint(r.Backups, r.RestoredTables, r.OffsiteCopies, r.Streams, r.DeadLetters)
		}
		testkit.Equal(t, "the holders", holders(), "[backup0 backup1 of-restored] [restored] ["+url+"] [fleet] [fleet-dead-letters]")

		f.compact(d.rows)
		f.must(f.admin.DropTable(ctx, "restored"))
		for _, name := range []string{"backup0", "backup1", "of-restored"} {
			f.must(f.admin.DeleteBackup(ctx, name))
		}
		f.eventually(erasureLimit, func(context.Context) error {
			if f.lastRecord().Erased.IsZero() {
				return errors.New(f.lastRecord().WaitsFor)
			}
			return nil
		})
		f.backUp()
		for began := time.Now(); holders() != "[] [] [] [] [fleet-dead-letters]"; time.Sleep(time.Second) {
			if time.Since(began) > 10*time.Minute {
				t.Fatalf("the holders are %s", holders())
			}
		}
		for name, data := range s.bucket.Objects("") {
			if slices.ContainsFunc(d.values, func(v string) bool { return strings.Contains(string(data), v[80:104]) }) {
				t.Errorf("the off-site copy has the rows in %s", name)
			}
		}
		f.must(f.admin.Compact(ctx, "other-dead-letters")) // The stream's pieces were logged too.
		f.awaitGone(d)
	})
}

// B1252, B1253.
func TestBugTheRecordNamesFoldersThatWereLeftAndLettersOfAnyName(t *testing.T) {
	s := calm()
	s.bucket = world.NewBucket()
	onFleet(t, s, 20, nil, func(f *fleet) {
		ctx := f.within(time.Hour)
		f.must(f.admin.CreateTable(ctx, tern.Schema{Name: "second-mapping-dead-letters", Families: []tern.Family{{Name: "message"}}}))
		left := f.startCopy(onRequest)
		f.syncCopy()
		f.dropDevice(7)
		f.must(f.admin.StopOffsite(ctx))
		moved, err := f.admin.StartOffsite(ctx, farURL+"ther", onRequest)
		f.must(err)
		r := f.lastRecord()
		testkit.Equal(t, "the holders", fmt.Sprint(r.OffsiteCopies, r.DeadLetters), fmt.Sprint([]string{moved.URL, left}, []string{"second-mapping-dead-letters"}))
	})
}

// B1264.
func TestBugTheRecordNamesCopiesWhoseSourcesHaveGone(t *testing.T) {
	s := calm()
	s.bucket = world.NewBucket()
	onFleet(t, s, 20, nil, func(f *fleet) {
		ctx, began := f.within(time.Hour), time.Now()
		f.backUp()
		f.must(f.admin.RestoreTable(ctx, "between", "backup0", tern.RestoreOptions{}))
		f.startCopy(onRequest)
		f.syncCopy()
		_, err := f.admin.RestoreOffsite(ctx, "shipped", "between", time.Now().Add(time.Second), tern.RestoreOptions{})
		f.must(cmp.Or(err, f.admin.DropTable(ctx, "between")))
		f.syncCopy()
		f.must(f.admin.DropTable(ctx, "shipped"))
		_, err = f.admin.RestoreOffsite(ctx, "again", "shipped", time.Now().Add(time.Second), tern.RestoreOptions{})
		f.must(err)
		d := f.dropDevice(7)
		testkit.Equal(t, "the tables", fmt.Sprint(f.lastRecord().RestoredTables), "[again]")

		f.compact(d.rows)
		f.eventually(erasureLimit, func(context.Context) error {
			if f.lastRecord().Erased.IsZero() {
				return errors.New(f.lastRecord().WaitsFor)
			}
			return nil
		})
		f.must(f.admin.DropTable(ctx, fleetTable))
		f.must(f.admin.RestoreTable(ctx, fleetTable, "backup0", tern.RestoreOptions{}))
		_, err = f.admin.CreateBackup(ctx, "later", fleetTable, time.Time{})
		f.must(err)
		f.must(f.admin.DropTable(ctx, fleetTable))
		drops, err := f.admin.DropsSince(ctx, fleetTable, began)
		if f.must(err); len(drops) != 1 || !slices.Contains(drops[0].Backups, "later") {
			t.Errorf("the drops are %+v", drops)
		}
		f.must(f.admin.RestoreTable(ctx, fleetTable, "later", tern.RestoreOptions{}))
		f.must(f.admin.DropRows(ctx, fleetTable, rowSet(d.rows))) // As the model has it.
	})
}

// awaitNoCopy waits until the last drop of a table is erased, and its record names no off-site copy.
func (f *fleet) awaitNoCopy(table string) {
	f.t.Helper()
	f.eventually(erasureLimit+10*time.Minute, func(ctx context.Context) error {
		records, err := f.admin.Drops(ctx, table)
		if err == nil && (records[len(records)-1].Erased.IsZero() || len(records[len(records)-1].OffsiteCopies) > 0) {
			err = fmt.Errorf("the records are %+v", records)
		}
		return err
	})
}

// requireCopy requires that the record of a table's only drop names the off-site copy, and just once.
func (f *fleet) requireCopy(table, why string) {
	f.t.Helper()
	records, err := f.admin.Drops(f.within(serviceLimit), table)
	if f.must(err); len(records[0].OffsiteCopies) != 1 {
		f.t.Errorf("%s, and the record names the off-site copies %q", why, records[0].OffsiteCopies)
	}
}

// B1267.
func TestBugTheRecordOmitsAnOffsiteCopyThatHasARestoredTable(t *testing.T) {
	s := calm()
	s.bucket = world.NewBucket()
	onFleet(t, s, 20, nil, func(f *fleet) {
		ctx := f.within(time.Hour)
		f.startCopy(tern.OffsiteSettings{Every: 10 * time.Second, History: time.Minute})
		f.backUp()
		f.compact(f.dropDevice(7).rows)
		f.awaitNoCopy(fleetTable)
		f.must(f.admin.RestoreTable(ctx, "again", "backup0", tern.RestoreOptions{}))
		f.syncCopy()
		f.requireCopy(fleetTable, "the latest point has the rows in a restored table")

		f.must(f.admin.DropTable(ctx, "again"))
		f.must(f.admin.DeleteBackup(ctx, "backup0"))
		f.syncCopy()
		f.blackout(nil)()
		f.awaitServers()
		f.requireCopy(fleetTable, "an earlier point has the rows in a restored table that has gone")
		f.awaitNoCopy(fleetTable)
	})
}

// B1267, the other way round. The drop is in a restored table, and the points have its rows in the original.
func TestBugTheRecordOmitsAnOffsiteCopyThatHasTheOriginalTable(t *testing.T) {
	s := calm()
	s.bucket = world.NewBucket()
	onFleet(t, s, 20, nil, func(f *fleet) {
		ctx := f.within(time.Hour)
		f.startCopy(tern.OffsiteSettings{Every: 10 * time.Second, History: time.Minute})
		f.backUp()
		f.must(f.admin.RestoreTable(ctx, "again", "backup0", tern.RestoreOptions{}))
		f.must(f.admin.DeleteBackup(ctx, "backup0"))
		f.must(f.admin.DropRows(ctx, "again", tern.Prefix(devicePrefix(7))))
		f.must(f.admin.Compact(ctx, "again"))
		time.Sleep(erasureLimit + 5*time.Minute)
		f.requireCopy("again", "the points have the rows in the original")
		f.must(f.admin.DropTable(ctx, fleetTable))
		f.requireCopy("again", "the points have the rows in the original, which has gone")
		f.awaitNoCopy("again")
		f.must(f.admin.CreateTable(ctx, tern.Schema{Name: fleetTable})) // For the last look at its rows.
		clear(f.rows)
	})
}

func TestAListOfFiveThousandDevicesIsOneDropInEachTablet(t *testing.T) {
	onFleet(t, calm(), 1, []int{300, 600}, func(f *fleet) {
		devices := rand.Perm(12_000)
		f.write(devices, 1, time.Now())
		var listed []keys.Range
		for _, device := range devices[:5000] {
			listed = append(listed, keys.Prefix(devicePrefix(device)))
		}
		var commits uint64
		rows := keys.NewSet(listed...)
		maps.DeleteFunc(f.rows, func(key, _ string) bool { return rows.Contains([]byte(key)) })
		f.must(f.admin.DropRows(f.within(10*time.Second), fleetTable, rowSet(rows)))
		for _, row := range (&stage{trial: f.trial}).rows(fleetTable) {
			commits += row.DropCount
		}
		testkit.Equal(t, "the drops in all tablets", commits, 3)
		records, err := f.admin.Drops(f.within(serviceLimit), fleetTable)
		if f.must(err); len(records) != 1 || recordOf(&fleetDrop{rows: rows}, records) == nil {
			t.Errorf("there are %d records, and none or several of the list", len(records))
		}
	})
}

// Each request used to begin the erasure again, so none ended while they kept coming.
func TestBugFrequentCompactionsKeepEveryDropFromBeingErased(t *testing.T) {
	onFleet(t, calm(), 20, []int{10}, func(f *fleet) {
		f.compact(f.dropDevice(3).rows)
		defer f.inBackground(func(ctx context.Context) {
			for backoff.Sleep(ctx, 2*time.Second) == nil {
				_ = f.admin.CompactRows(ctx, fleetTable, tern.Prefix(devicePrefix(15)))
			}
		})()
		f.eventually(erasureLimit, f.audit)
		f.compact(f.dropDevice(4).rows)
		f.eventually(erasureLimit, f.audit)
	})
}

// Every window is a file of one section, and a split cuts it. The sieve keeps such files back, even once the device's own half has left them.
func TestErasureFindsWhatTheSieveKeepsBackAndListsLittle(t *testing.T) {
	const others = 40
	s := calm()
	s.SiftFrom = 1
	onFleet(t, s, 20, nil, func(f *fleet) {
		for i := range others {
			name := fmt.Sprint("other", i)
			f.must(f.admin.CreateTable(f.within(serviceLimit), tern.Schema{Name: name, Families: oneFamily}))
			f.must(f.admin.Table(name).Put(f.within(serviceLimit), []byte("a"), "f", nil, []byte("kept")))
			f.must(f.admin.Flush(f.within(serviceLimit), name))
		}
		f.must(f.admin.Split(f.within(serviceLimit), fleetTable, devicePrefix(10)))
		time.Sleep(time.Minute)
		defer f.inBackground(func(ctx context.Context) {
			for backoff.Sleep(ctx, time.Second) == nil {
				if status, err := f.admin.Status(ctx); err == nil && status.Collection.Listed >= status.Collection.Files {
					t.Errorf("a round listed every file: %+v", status.Collection)
					return
				}
			}
		})()
		f.compact(f.dropDevice(3).rows)
		f.eventually(erasureLimit, f.audit)
	})
}

func TestBugTheRecordOverlooksTheBackupThatATableCameFrom(t *testing.T) {
	s := calm()
	s.bucket = world.NewBucket()
	onFleet(t, s, 4, nil, func(f *fleet) {
		ctx := f.within(time.Hour)
		backUp := func(name, table string) {
			_, err := f.admin.CreateBackup(ctx, name, table, time.Time{})
			f.must(err)
		}
		holders := func(table string) string {
			f.must(f.admin.DropRows(ctx, table, tern.Prefix([]byte("any"))))
			records, err := f.admin.Drops(ctx, table)
			f.must(err)
			r := records[len(records)-1]
			return fmt.Sprint(slices.Sorted(slices.Values(r.Backups)), slices.Sorted(slices.Values(r.RestoredTables)))
		}
		f.must(f.admin.CreateTable(ctx, tern.Schema{Name: "stranger", Families: oneFamily}))
		backUp("of-stranger", "stranger")
		backUp("first", fleetTable)
		f.must(f.admin.RestoreTable(ctx, "child", "first", tern.RestoreOptions{}))
		testkit.Equal(t, "the holders of a restored table's rows", holders("child"), "[first] [fleet]")

		backUp("second", "child")
		f.must(f.admin.DropTable(ctx, "child"))
		f.must(f.admin.DeleteBackup(ctx, "first"))
		testkit.Equal(t, "the holders beyond a table that has gone", holders(fleetTable), "[second] []")

		f.startCopy(tern.OffsiteSettings{Every: 10 * time.Second, History: time.Hour})
		f.syncCopy()
		_, err := f.admin.RestoreOffsite(ctx, "fetched", fleetTable, time.Now().Add(time.Hour), tern.RestoreOptions{})
		f.must(err)
		testkit.Equal(t, "the holders with a table from the off-site copy", holders(fleetTable), "[second] [fetched]")
	})
}
