package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	fleetTable   = "fleet"
	fleetDevices = 24
	// erasureLimit is for an erasure that a person has asked for.
	erasureLimit = 3 * time.Minute
)

// fleet is a table of devices' readings, and its model. Every value is random, so it is stored as it is, and can be searched for.
type fleet struct {
	*trial
	happened *tally
	rows     map[string]string
	backups  []fleetBackup
	written  int

	mu    sync.Mutex // Guards drops, which an auditor reads.
	drops []*fleetDrop
}

type fleetDrop struct {
	rows    keys.Set
	values  []string
	began   time.Time
	audited bool
}

type fleetBackup struct {
	name  string
	rows  map[string]string
	drops int // How many came before it.
}

func (tr *trial) newFleet(age time.Duration, happened *tally, cuts ...int) *fleet {
	var keys [][]byte
	for _, device := range cuts {
		keys = append(keys, devicePrefix(device))
	}
	schema := tern.Schema{Name: fleetTable, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: age}}}}
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), schema, keys...))
	return &fleet{trial: tr, happened: happened, rows: map[string]string{}}
}

func devicePrefix(device int) []byte { return fmt.Appendf(nil, "d%03d#", device) }

// insist repeats a call until it succeeds. Nothing else changes the rows meanwhile, so the model is exact.
func (f *fleet) insist(call func(context.Context) error) {
	f.eventually(5*serviceLimit, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		return call(ctx)
	})
}

// write gives some devices so many readings each, from about a time.
func (f *fleet) write(devices []int, each int, at time.Time) {
	var b tern.Batch
	for range each {
		f.written++
		when := stamp(at.Add(time.Duration(f.written) * time.Second))
		for _, device := range devices {
			key, value := fmt.Appendf(devicePrefix(device), "%d", when), noise(200)
			b.Put(key, "f", nil, when, []byte(value))
			f.rows[string(key)] = value
		}
	}
	f.insist(func(ctx context.Context) error { return f.admin.Table(fleetTable).Write(ctx, &b) })
}

// writeHistory gives every device readings on each of some past days, in a file for each.
func (f *fleet) writeHistory(devices, days int) {
	for ago := days; ago > 0; ago-- {
		f.write(rand.Perm(devices), 8, time.Now().Add(-3*day*time.Duration(ago)))
		f.insist(func(ctx context.Context) error { return f.admin.Flush(ctx, fleetTable) })
	}
}

func rowSet(rows keys.Set) (set tern.RowSet) {
	for _, r := range rows {
		set = tern.Union(set, tern.Range(r.Start, r.End))
	}
	return set
}

func (f *fleet) drop(ranges ...keys.Range) *fleetDrop {
	d := &fleetDrop{rows: keys.NewSet(ranges...), began: time.Now()}
	for _, key := range slices.Sorted(maps.Keys(f.rows)) {
		if d.rows.Contains([]byte(key)) {
			d.values = append(d.values, f.rows[key])
			delete(f.rows, key)
		}
	}
	if len(f.placesOf(d)) > 0 {
		f.happened.add("a drop of stored rows", 1)
	}
	f.diary.add("drop %v", d.rows)
	f.insist(func(ctx context.Context) error { return f.admin.DropRows(ctx, fleetTable, rowSet(d.rows)) })
	f.mu.Lock()
	defer f.mu.Unlock()
	f.drops = append(f.drops, d)
	return d
}

func (f *fleet) compact(rows keys.Set) {
	f.diary.add("compact %v", rows)
	f.insist(func(ctx context.Context) error { return f.admin.CompactRows(ctx, fleetTable, rowSet(rows)) })
}

func (f *fleet) backUp() {
	b := fleetBackup{fmt.Sprint("backup", len(f.backups)), maps.Clone(f.rows), len(f.drops)}
	f.diary.add("take %s", b.name)
	f.insist(func(ctx context.Context) error {
		if _, err := f.admin.CreateBackup(ctx, b.name, fleetTable, time.Time{}); !errors.Is(err, tern.ErrExists) {
			return err
		}
		return nil
	})
	f.backups = append(f.backups, b)
}

// placesOf returns the names of the files that have some value of a drop.
func (f *fleet) placesOf(d *fleetDrop) (places []string) {
	look := func(name string, data []byte) []byte {
		if slices.ContainsFunc(d.values, func(v string) bool { return bytes.Contains(data, []byte(v[80:104])) }) {
			places = append(places, name)
		}
		return data
	}
	for _, n := range f.stores {
		n.Disk().Clone().Damage(look)
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// recordOf returns the first complete record of a drop. Attempts that failed have others.
func recordOf(d *fleetDrop, records []tern.Drop) *tern.Drop {
	for i := range records {
		var rows keys.Set
		for start, end := range records[i].Rows.Ranges() {
			rows = append(rows, keys.Range{Start: start, End: end})
		}
		if records[i].Complete && records[i].When.After(d.began.Add(-time.Second)) && slices.EqualFunc(rows, d.rows, keys.Range.Equal) {
			return &records[i]
		}
	}
	return nil
}

// audit searches for the bytes of each drop that has just been reported as erased. It fails if some drop has not been.
func (f *fleet) audit(ctx context.Context) (left error) {
	f.mu.Lock()
	drops := slices.Clone(f.drops)
	f.mu.Unlock()
	records, err := f.admin.Drops(ctx, fleetTable)
	if err != nil {
		return err
	}
	for _, d := range drops {
		switch record := recordOf(d, records); {
		case d.audited:
		case record == nil:
			left = fmt.Errorf("the drop of %v has no complete record", d.rows)
		case record.Erased.IsZero():
			left = fmt.Errorf("the drop of %v has not been erased: %s", d.rows, record.WaitsFor)
		default:
			if err := f.requireErased(ctx, d, record); err != nil {
				return err
			}
		}
	}
	return left
}

// requireErased lets only the backups that the record names keep the bytes, in files that the table does not use.
func (f *fleet) requireErased(ctx context.Context, d *fleetDrop, record *tern.Drop) error {
	places := f.placesOf(d)
	if len(places) > 0 {
		ctx, cancel := context.WithTimeout(ctx, serviceLimit)
		defer cancel()
		client, err := catalog.NewClient(ctx, f.registry, f.pool)
		if err != nil {
			return err
		}
		kept := map[string]bool{}
		for _, name := range append(slices.Clone(record.Backups), "") { // The table itself comes last, and takes its files out again.
			table, err := f.registry.Table(ctx, map[bool]string{true: "backup/" + name, false: fleetTable}[name != ""])
			if err != nil {
				return err
			}
			rows, err := client.Rows(ctx, table.ID, keys.Range{}, catalog.Skip{})
			if err != nil {
				return err
			}
			for i := range rows {
				for file := range rows[i].Contents.Files() {
					kept[storefmt.Sorted(file).String()] = name != ""
				}
			}
		}
		for _, place := range places {
			if !kept[place] {
				f.t.Errorf("the drop of %v is said to be erased but for the backups %v, and %s has its bytes", d.rows, record.Backups, place)
			}
		}
		f.happened.add("erased but for a backup", 1)
	}
	d.audited = true
	f.happened.add("erased", 1)
	return nil
}

func (f *fleet) requireRows(table string, want map[string]string) {
	f.t.Helper()
	got := map[string]string{}
	for row, err := range f.admin.Table(table).Scan(f.within(serviceLimit), tern.All()) {
		f.must(err)
		got[string(row.Key)] = string(row.Cells[0].Value)
	}
	if !maps.Equal(got, want) {
		f.t.Errorf("%s has %d rows, which are not the model's %d", table, len(got), len(want))
	}
}

// passTime stops the cluster meanwhile, or days would take minutes.
func (f *fleet) passTime(d time.Duration) {
	restore := f.blackout(nil)
	time.Sleep(d)
	restore()
	f.awaitServers()
}

// awaitAudit has the logs expire all the while, which would otherwise take most of an hour.
func (f *fleet) awaitAudit() {
	f.t.Helper()
	f.insist(func(ctx context.Context) error {
		if err := f.admin.CreateTable(ctx, tern.Schema{Name: "empty"}); !errors.Is(err, tern.ErrExists) {
			return err
		}
		return nil
	})
	defer f.inBackground(func(ctx context.Context) {
		for backoff.Sleep(ctx, 30*time.Second) == nil {
			_ = f.admin.Compact(ctx, "empty")
		}
	})()
	f.eventually(2*erasureLimit, f.audit)
}

func someDevices(r *rand.Rand) (ranges []keys.Range) {
	for range pick(r, []int{1, 1, 2, 5}) {
		ranges = append(ranges, keys.Prefix(devicePrefix(r.IntN(fleetDevices))))
	}
	if first := r.IntN(fleetDevices); r.IntN(5) == 0 {
		ranges = append(ranges, keys.Range{Start: devicePrefix(first), End: devicePrefix(first + 1 + r.IntN(6))})
	}
	return ranges
}

// operate writes and drops until ctx ends. Dropped devices are often written again.
func (f *fleet) operate(ctx context.Context, r *rand.Rand, backups bool) {
	for backoff.Sleep(ctx, between(r, 0, 2*time.Second)) == nil {
		switch n := r.IntN(12); {
		case n < 6:
			f.write(r.Perm(fleetDevices)[:1+r.IntN(fleetDevices)], 1+r.IntN(3), time.Now().Add(-time.Hour))
		case n < 10:
			if d := f.drop(someDevices(r)...); r.IntN(3) == 0 {
				f.compact(d.rows)
			}
		case n == 10 && backups:
			f.backUp()
		case r.IntN(2) == 0:
			f.compact(keys.NewSet(someDevices(r)...))
		}
	}
}

// rearrange leaves out compactions of the whole table, which would erase everything.
func (f *fleet) rearrange(ctx context.Context, r *rand.Rand) {
	for backoff.Sleep(ctx, between(r, 0, 2*time.Second)) == nil {
		ctx, cancel := context.WithTimeout(ctx, someTimeout(r))
		c, key := pick(r, chores[:4]), devicePrefix(r.IntN(fleetDevices))
		f.diary.add("%s at %s", c.name, key)
		_ = c.do(ctx, f.trial, r, fleetTable, key)
		cancel()
	}
}

// requireRestores restores each backup, repeats the drops that came after it, and deletes it.
func (f *fleet) requireRestores() {
	for _, b := range f.backups {
		ctx := f.within(serviceLimit)
		f.must(f.admin.RestoreTable(ctx, "restored", b.name, tern.RestoreOptions{}))
		f.requireRows("restored", b.rows)
		described, err := f.admin.DescribeBackup(ctx, b.name)
		f.must(err)
		later, err := f.admin.DropsSince(ctx, described.Table, described.Started)
		f.must(err)
		for _, record := range later {
			f.must(f.admin.DropRows(ctx, "restored", record.Rows))
		}
		for _, d := range f.drops[b.drops:] {
			maps.DeleteFunc(b.rows, func(key, _ string) bool { return d.rows.Contains([]byte(key)) })
			f.happened.add("a drop that a restore undid", 1)
		}
		f.requireRows("restored", b.rows)
		f.must(f.admin.DropTable(ctx, "restored"))
		f.must(f.admin.DeleteBackup(ctx, b.name))
	}
}

// TestErasureSchedules drops and writes devices while tablets change and nodes fail. No drop may be called erased while its bytes can
// be found, all must be within a week, and no other row may go. The faults leave out old copies of disks, which bring any bytes back.
func TestErasureSchedules(t *testing.T) { runErasureSchedules(t, 16, 0) }

// Here every volume counts as large, so that the collector sifts it.
func TestSiftedErasureSchedules(t *testing.T) { runErasureSchedules(t, 32, 1) }

func runErasureSchedules(t *testing.T, share, siftFrom int) {
	withSomeSeeds(t, share, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 64))
		s := someSetting(r, seed)
		s.CollectEvery, s.SiftFrom = between(r, time.Second, 3*time.Second), siftFrom
		simulate(t, s, func(tr *trial) {
			tr.diary.add("%+v", s)
			f := tr.newFleet(time.Duration(seed%2)*90*day, happened, 6, 12, 18)
			f.writeHistory(fleetDevices, 5)
			a, b := fork(r), fork(r)
			stop := f.inBackground(
				func(ctx context.Context) { f.operate(ctx, a, seed%3 != 0) },
				func(ctx context.Context) { f.rearrange(ctx, b) })
			stopAuditing := f.inBackground(func(ctx context.Context) {
				for backoff.Sleep(ctx, 500*time.Millisecond) == nil {
					_ = f.audit(ctx)
				}
			})
			for range 4 {
				time.Sleep(between(r, 0, 10*time.Second))
				f.inflict(pick(r, faults[:commonFaults]), between(r, time.Millisecond, longestFault), fork(r), happened)()
			}
			stop()
			time.Sleep(30 * time.Second)
			stopAuditing()
			for _, d := range f.drops {
				if d.audited {
					happened.add("erased on request", 1)
				}
			}
			f.passTime(5 * day)
			f.awaitAudit()
			f.requireRows(fleetTable, f.rows)
			f.requireRestores()
			for _, d := range f.drops {
				f.awaitGone(d)
			}
		})
	}, "a drop of stored rows", "erased", "erased on request")
}

func (f *fleet) awaitGone(d *fleetDrop) {
	f.t.Helper()
	f.eventually(erasureLimit, func(context.Context) error {
		if places := f.placesOf(d); len(places) > 0 {
			return fmt.Errorf("the rows of %v are still in %v", d.rows, places)
		}
		return nil
	})
}
