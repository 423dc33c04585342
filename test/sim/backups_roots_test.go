package sim

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Each tablet of the catalog has a row in etcd, and is recovered before any table. A backup must add few, also once
// they have been looked at for their size. The catalog's tablets split at 2 KiB here.
func TestBugABackupAddsAsManyRootsAsItsTableHas(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		roots := func() (all []wire.Location) {
			stored, err := st.registry.Roots(st.ctx)
			st.must(err)
			for _, root := range stored {
				all = append(all, root.Location)
			}
			return all
		}
		var cuts [][]byte
		for i := range 70 * 8 {
			cuts = append(cuts, fmt.Appendf(nil, "%04d%s%s%s%s", i, rand.Text(), rand.Text(), rand.Text(), rand.Text()))
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "wide", Families: []tern.Family{{Name: "f"}}}, cuts...))
		rows := st.rows("wide")
		var seams [][]byte
		for i := 8; i < len(rows); i += 8 {
			seams = append(seams, rows[i].Key())
		}
		st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Split, Keys: seams}, roots()[0]))
		time.Sleep(time.Second)

		_, err := st.admin.CreateBackup(st.within(serviceLimit), "nightly", "wide", time.Time{})
		st.must(err)
		for _, root := range roots() {
			st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, root))
		}
		settings, err := st.admin.Settings(st.within(serviceLimit))
		st.must(err)
		settings.Automatic, settings.TabletBytes = true, 64<<10
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
		time.Sleep(15 * time.Second)
		ofBackup := 0
		for _, root := range roots() {
			if table, _ := wire.SplitCatalogKey(root.Range.Start); table > rows[0].Table {
				ofBackup++
			}
		}
		if most := len(seams)/catalog.BackupCoarseness + 4; ofBackup > most {
			st.t.Errorf("the catalog has %d tablets for a backup of a table that has %d", ofBackup, len(seams))
		}

		st.must(st.admin.RestoreTable(st.within(serviceLimit), "again", "nightly", tern.RestoreOptions{}))
		if again := st.rows("again"); len(again) == 0 || len(again[len(again)-1].Range.End) != 0 {
			st.t.Errorf("the restored table has %d tablets", len(again))
		}
	})
}
