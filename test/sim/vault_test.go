package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	vaultTable = "vault"
	// Each deposit adds to two bits of its own, so a sum says how often each was counted.
	depositsPerCell = 31
	never           = time.Duration(math.MaxInt64)
)

var vaultRows = strings.Fields("a0 a1 b0 b1 b2 c0 c1 d0")

// vault is a table of sums that is added to, has rows dropped, and is backed up,
// with a record of all that against which any copy of it can be checked.
type vault struct {
	*trial
	done *tally

	mu       sync.Mutex
	deposits []*deed
	drops    []*deed
	backups  map[string]*replica
	tables   map[string]*replica // Those that were restored.
}

// deed is a call. It ends never if its outcome is unknown.
type deed struct {
	rows         string // The prefix of those that it is about.
	began, ended time.Duration
	refused      bool
}

// replica is a backup or a restored table.
type replica struct {
	shows         *deed // The backup during which the vault was so.
	made, deleted *deed
}

func (tr *trial) newVault(done *tally) *vault {
	families := []tern.Family{{Name: "receipts"}, {Name: "sum", Aggregate: tern.Sum}}
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: vaultTable, Families: families}, []byte("b1"), []byte("d")))
	return &vault{trial: tr, done: done, backups: map[string]*replica{}, tables: map[string]*replica{}}
}

// do makes a call, once note has put it on record.
func (v *vault) do(what string, note func(*deed), call func() error) error {
	d := &deed{began: v.record.Now(), ended: never}
	v.mu.Lock()
	note(d)
	v.mu.Unlock()
	err := call()
	v.mu.Lock()
	defer v.mu.Unlock()
	if d.refused = errors.Is(err, tern.ErrRefused); err == nil {
		d.ended = v.record.Now()
	}
	v.diary.add("vault: %s %s, begun at %v: %v", what, d.rows, d.began, err)
	v.done.add(fmt.Sprintf("vault: %s: acknowledged %t, refused %t", what, err == nil, d.refused), 1)
	return err
}

// deposit adds to a sum and leaves a receipt, in one write.
func (v *vault) deposit(ctx context.Context, row string) error {
	var n int
	return v.do("deposit", func(d *deed) { d.rows, n, v.deposits = row, len(v.deposits), append(v.deposits, d) }, func() error {
		return v.admin.Table(vaultTable).Apply(ctx, []byte(row), tern.Put("receipts", fmt.Append(nil, n), 0, nil),
			tern.Add("sum", nil, tern.Timestamp(n/depositsPerCell), 1<<(n%depositsPerCell*2)))
	})
}

func (v *vault) drop(ctx context.Context, prefix string) error {
	return v.do("drop rows", func(d *deed) { d.rows, v.drops = prefix, append(v.drops, d) }, func() error {
		return v.admin.DropRows(ctx, vaultTable, tern.Prefix([]byte(prefix)))
	})
}

// backUp takes a backup of the vault, or of a table that was restored.
func (v *vault) backUp(ctx context.Context, name, table string) error {
	return v.do("back up", func(d *deed) {
		if d.rows, v.backups[name] = name, (&replica{shows: d, made: d}); table != vaultTable {
			v.backups[name].shows = v.tables[table].shows
		}
	}, func() error { _, err := v.admin.CreateBackup(ctx, name, table, time.Time{}); return err })
}

func (v *vault) copyBackup(ctx context.Context, name, source string) error {
	return v.do("copy", func(d *deed) { d.rows, v.backups[name] = name, &replica{shows: v.backups[source].shows, made: d} },
		func() error { _, err := v.admin.CopyBackup(ctx, name, source, time.Time{}); return err })
}

func (v *vault) restore(ctx context.Context, table, backup string) error {
	return v.do("restore", func(d *deed) { d.rows, v.tables[table] = table, &replica{shows: v.backups[backup].shows, made: d} },
		func() error { return v.admin.RestoreTable(ctx, table, backup, tern.RestoreOptions{}) })
}

func (v *vault) deleteBackup(ctx context.Context, name string) error {
	return v.do("delete", func(d *deed) { d.rows, v.backups[name].deleted = name, d }, func() error { return v.admin.DeleteBackup(ctx, name) })
}

func (v *vault) dropTable(ctx context.Context, name string) error {
	return v.do("drop table", func(d *deed) { d.rows, v.tables[name].deleted = name, d }, func() error { return v.admin.DropTable(ctx, name) })
}

// any returns a name that has not been refused or deleted, if there is one.
func (v *vault) any(r *rand.Rand, among map[string]*replica) (string, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(among)), func(name string) bool { return among[name].made.refused || among[name].deleted != nil })
	if len(names) == 0 {
		return "", false
	}
	return pick(r, names), true
}

// tasks keep the vault busy in every way at once.
func (v *vault) tasks(r *rand.Rand) (tasks []func(context.Context)) {
	every := func(pause time.Duration, step func(context.Context, *rand.Rand)) {
		r := fork(r)
		tasks = append(tasks, func(ctx context.Context) {
			for backoff.Sleep(ctx, between(r, 0, pause)) == nil {
				ctx, cancel := context.WithTimeout(ctx, someTimeout(r))
				step(ctx, r)
				cancel()
			}
		})
	}
	for range 2 {
		every(100*time.Millisecond, func(ctx context.Context, r *rand.Rand) { _ = v.deposit(ctx, pick(r, vaultRows)) })
		every(time.Second, v.juggle)
	}
	every(time.Second, func(ctx context.Context, _ *rand.Rand) { _ = v.audit(ctx, vaultTable, nil) })
	every(5*time.Second, func(ctx context.Context, r *rand.Rand) { _ = v.drop(ctx, pick(r, []string{"a1", "b", "c"})) })
	every(300*time.Millisecond, func(ctx context.Context, r *rand.Rand) {
		table, restored := v.any(r, v.tables)
		if !restored || r.IntN(3) > 0 {
			table = vaultTable
		}
		cutCatalog := chores[len(chores)-1]
		_ = pick(r, append([]chore{cutCatalog, cutCatalog}, chores...)).do(ctx, v.trial, r, table, []byte(pick(r, vaultRows)))
	})
	return tasks
}

// juggle passes files among backups and tables.
func (v *vault) juggle(ctx context.Context, r *rand.Rand) {
	name := fmt.Sprint("copy-", r.Uint64())
	backup, backedUp := v.any(r, v.backups)
	table, restored := v.any(r, v.tables)
	switch n := r.IntN(9); {
	case n < 2 && backedUp:
		_ = v.deleteBackup(ctx, backup)
	case n < 4 && backedUp:
		_ = v.restore(ctx, name, backup)
	case n == 4 && backedUp:
		_ = v.copyBackup(ctx, name, backup)
	case n == 5 && restored:
		_ = v.backUp(ctx, name, table)
	case n == 6 && restored:
		_ = v.dropTable(ctx, table)
	default:
		_ = v.backUp(ctx, name, vaultTable)
	}
}

// audit checks that a table shows the vault as it was during a call: by default, this one.
func (v *vault) audit(ctx context.Context, table string, during *deed) error {
	began, receipts, counted := v.record.Now(), map[int]string{}, map[int]string{}
	for row, err := range v.admin.Table(table).Scan(ctx, tern.All()) {
		if err != nil {
			return err
		}
		for _, c := range row.Cells {
			if n, _ := strconv.Atoi(string(c.Qualifier)); c.Family == "receipts" {
				receipts[n] += string(row.Key)
			}
			for i := 0; c.Family == "sum" && i < depositsPerCell; i++ {
				counted[int(c.Timestamp)*depositsPerCell+i] += strings.Repeat(string(row.Key), int(binary.BigEndian.Uint64(c.Value)>>(2*i)&3))
			}
		}
	}
	if during == nil {
		during = &deed{began: began, ended: v.record.Now()}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for n, d := range v.deposits {
		must, may := v.fate(d, during)
		if there := receipts[n] != ""; counted[n] != receipts[n] || there && (!may || receipts[n] != d.rows) || !there && must {
			v.t.Errorf("%s, as of %+v: deposit %d, %+v, has a receipt in %q and is counted in %q; it must be there: %t, and may: %t",
				table, *during, n, *d, receipts[n], counted[n], must, may)
			break
		}
	}
	v.done.add("vault: audits", 1)
	return nil
}

// fate says whether a deposit must, and whether it may, be seen by a call.
func (v *vault) fate(d, call *deed) (must, may bool) {
	must, may = d.ended < call.began, !d.refused && d.began <= call.ended
	for _, drop := range v.drops {
		if !drop.refused && strings.HasPrefix(d.rows, drop.rows) {
			must = must && (drop.ended < d.began || call.ended < drop.began)
			may = may && (drop.began <= d.ended || call.began <= drop.ended)
		}
	}
	return must, may
}

// catalogMended complains of a cut in the catalog at a row of a table that is gone.
func (tr *trial) catalogMended(ctx context.Context) error {
	roots, rootsErr := tr.registry.Roots(ctx)
	records, err := tr.registry.Tables(ctx)
	for _, root := range roots[min(1, len(roots)):] {
		cut := root.Location.Range.Start
		if !slices.ContainsFunc(records, func(r registry.Table) bool { return uint64(r.ID) == binary.BigEndian.Uint64(cut) }) {
			return fmt.Errorf("the catalog is still cut at %q", cut)
		}
	}
	return errors.Join(rootsErr, err)
}

// settle, once the faults are over, compacts the vault so that only its copies keep
// its old files from the collector. Then it audits everything, from cold.
func (v *vault) settle() {
	audit := func(table string, during *deed) {
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.audit(ctx, table, during) })
	}
	audit(vaultTable, nil)
	v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, vaultTable) })
	time.Sleep(2*v.CollectEvery + 10*time.Second) // What was sent late has landed, too.
	v.verify()
	records, err := v.registry.Tables(v.ctx)
	v.must(err)
	stages := map[string]registry.Stage{}
	for _, record := range records {
		if stages[record.Name] = record.Stage; record.Spent(new(clock.Record)) {
			v.t.Errorf("%s has been left %s", record.Name, record.Stage)
		}
	}
	v.eventually(serviceLimit, v.catalogMended)
	exists := func(name string, r *replica) bool {
		there := stages[name] != ""
		if there && (r.made.refused || r.deleted != nil && r.deleted.ended != never) || !there && r.made.ended != never && r.deleted == nil {
			v.t.Errorf("%s is %q, having been made by %+v and deleted by %+v", name, stages[name], r.made, r.deleted)
		}
		return there
	}
	for name, r := range v.tables {
		if exists(name, r) {
			audit(name, r.shows)
		}
	}
	for name, r := range v.backups {
		if exists("backup/"+name, r) {
			v.must(v.admin.RestoreTable(v.within(serviceLimit), "of-"+name, name, tern.RestoreOptions{}))
			audit("of-"+name, r.shows)
		}
	}
}
