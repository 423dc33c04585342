package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// backUpAnExpiredCell makes the backup "copy", in whose file row "a" has expired, and then sets the clocks back.
func (v *versions) backUpAnExpiredCell() {
	table := v.createAging(tern.Rule{MaxAge: time.Minute})
	v.must(v.admin.AlterTable(v.within(serviceLimit), aging, tern.AddFamily("g", tern.Rule{MaxAge: time.Hour})))
	v.putAmongLastingCells(table, "a")
	time.Sleep(62 * time.Second)
	v.requireValues(table, "a")
	_, err := v.admin.CreateBackup(v.within(serviceLimit), "copy", aging, time.Time{})
	v.must(err)
	skew(-day, v.nodes()...)
	time.Sleep(5 * time.Second)
}

// requireRestored requires that the table "restored" has the live cells of that backup, and keeps a new one.
func (v *versions) requireRestored() {
	table := v.admin.Table("restored")
	for _, row := range []string{"b", "c"} { // The first write rewinds the tablet.
		v.requireValues(table, "a")
		v.requireValues(table, "k0", "")
		v.awaitPut(table, row)
		v.requireValues(table, row, "v")
	}
}

// The rows of a backup that cluster version 1 or 2 made have no horizon of their own.
func TestARestoreOfAnOldBackupBringsNoCellBackWhenTheTimeHasGoneBack(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v := st.newVersions()
		v.backUpAnExpiredCell()
		client, err := catalog.NewClient(st.within(serviceLimit), st.registry, st.pool)
		st.must(err)
		rows := st.rows(schema.BackupTable("copy"))
		old := rows[0]
		old.Contents.Reached, old.Contents.Steps = clock.Horizon{}, 0
		outcomes, err := client.Commit(st.within(serviceLimit), []catalog.Change{catalog.Replace(rows, []*catalog.Row{&old})})
		if st.must(err); outcomes[0] != catalog.Applied {
			st.must(fmt.Errorf("the backup's row was not rewritten: %v", outcomes))
		}
		st.must(st.admin.RestoreTable(st.within(serviceLimit), "restored", "copy", tern.RestoreOptions{KeepRules: true}))
		v.requireRestored()
	})
}

// The change ends an era, and the next begins at an earlier horizon for the family that keeps its rule too.
func TestARestoreThatChangesOneRuleBringsNoCellBackWhenTheTimeHasGoneBack(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v := st.newVersions()
		v.backUpAnExpiredCell()
		change := schema.Change{Op: schema.Update, Family: "g", Rule: schema.Rule{MaxAge: day}}
		request := &wire.RestoreTableRequest{Name: "restored", Backup: "copy", KeepRules: true, Changes: []schema.Change{change}}
		_, err := wire.RestoreTable.Call(st.within(serviceLimit), st.pool, st.master.Name, request)
		st.must(err)
		v.requireRestored()
	})
}

// A backup is made under fast clocks. Once they are right it is given an expiry, or a copy is, and then they leap again.
func TestABackupThatWasMadeUnderFastClocksLivesUntilItsExpiry(t *testing.T) {
	const life = 10 * time.Minute
	for _, fast := range []time.Duration{day, life - time.Minute} {
		inParallel(t, fast.String(), func(t *testing.T) {
			simulate(t, calm(), func(tr *trial) {
				v := tr.newVersions()
				setClocks := skew(fast, v.nodes()...)
				time.Sleep(40 * time.Second)
				_, err := v.admin.CreateBackup(v.within(serviceLimit), "first", versionsTable, time.Time{})
				v.must(err)
				setClocks()
				time.Sleep(5 * time.Second)
				expires := time.Now().Add(life)
				_, err = v.admin.CopyBackup(v.within(serviceLimit), "copy", "first", expires)
				v.must(err)
				v.must(v.admin.ExpireBackup(v.within(serviceLimit), "first", expires))
				skew(2*day, v.nodes()...)
				time.Sleep(time.Until(expires) - 5*time.Second)
				for _, name := range []string{"first", "copy"} {
					if _, err := v.admin.DescribeBackup(v.within(serviceLimit), name); err != nil {
						t.Errorf("before its expiry: %v", err)
					}
				}
				time.Sleep(2 * time.Minute)
				v.requireBackup(false)
			})
		})
	}
}
