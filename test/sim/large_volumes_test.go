package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// Here every volume counts as large, so that the collector sifts it.
func TestSiftedSchedules(t *testing.T) {
	withSeeds(t, runsOr(max(budget()/8, 2)), func(t *testing.T, seed uint64, happened *tally) {
		runSchedule(t, seed, func(s *setting) { s.SiftFrom = 1 }, happened)
	})
}

func sortedOn(n *node) (names []string) {
	for _, name := range namesOn(n) {
		if strings.HasSuffix(name, ".sorted") {
			names = append(names, name)
		}
	}
	return names
}

func TestASiftedRoundListsLittleAndStillFindsGarbageAndLosses(t *testing.T) {
	const tables = 20
	s := calm()
	s.SiftFrom = 1
	onStage(t, s, func(st *stage) {
		name := func(i int) string { return fmt.Sprint("table", i) }
		for i := range tables {
			rows := [][]byte{{'a'}}
			if i == 0 { // Two of its tablets share a server, and so a file. That is listed in every round, and only the backup will need it.
				rows = append(rows, []byte("b"), []byte("c"), []byte("d"))
			}
			st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: name(i), Families: oneFamily}, rows[1:]...))
			for _, row := range rows {
				st.must(st.admin.Table(name(i)).Put(st.ctx, row, "f", nil, []byte("kept")))
			}
			st.must(st.admin.Flush(st.ctx, name(i)))
		}
		awaitRound := func(what string, holds func(tern.Collection) bool) {
			st.eventually(20*time.Second, func(ctx context.Context) error {
				status, err := st.admin.Status(ctx)
				if err == nil && !holds(status.Collection) {
					err = fmt.Errorf("%s: the last round was %+v", what, status.Collection)
				}
				return err
			})
		}
		awaitRound("at rest", func(c tern.Collection) bool { return c.Files >= tables && c.Listed < tables/4 })
		_, err := st.admin.CreateBackup(st.ctx, "b", name(0), time.Time{})
		st.must(err)
		// The volumes' turns to be listed whole could find one lot of garbage so soon, but not two.
		for _, lot := range [][2]int{{0, tables / 2}, {tables / 2, tables - 1}} {
			before := len(sortedOn(st.stores[0]))
			for i := lot[0]; i < lot[1]; i++ {
				st.must(st.admin.DropTable(st.ctx, name(i)))
			}
			if time.Sleep(15 * time.Second); len(sortedOn(st.stores[0])) >= before-tables/4 {
				t.Fatalf("%d of %d files are left after the drops", len(sortedOn(st.stores[0])), before)
			}
		}
		time.Sleep(time.Minute)
		st.awaitRepair()

		lastFile := st.rows(name(tables - 1))[0].Contents.Slices[0].Section.File
		restore := st.blackout(nil)
		for _, n := range st.stores {
			folder := n.Disk().Mount()
			for _, name := range sortedOn(n) {
				if f, _ := storefmt.ParseName(name); f.File == lastFile {
					st.must(errors.Join(folder.Remove(name), folder.SyncNames()))
				}
			}
		}
		restore()
		st.awaitNeedOrNone(5*time.Minute, "have no sound copy", true)
	})
}

// A node on an empty folder lacks several jobs' worth of one volume. It must not pass for refilled while pages are deferred.
func TestALargeVolumeIsRefilledBeforeItsNewDiskIsNamed(t *testing.T) {
	const count = 3500
	s := calm()
	s.CollectEvery, s.latency = time.Hour, 200*time.Microsecond // No row names the files.
	onStage(t, s, func(st *stage) {
		before, err := st.registry.Volumes(st.ctx)
		st.must(err)
		volume, restore := before[0], st.blackout(nil)
		for _, n := range st.stores {
			folder := n.Disk().Mount()
			for seq := range uint64(count) {
				id := ids.File{Volume: volume.ID, Writer: 1 << 30, Seq: seq}
				f, err := folder.Edit(storefmt.Sorted(id).String())
				st.must(err)
				_, err = f.WriteAt(new(storefmt.Digest).Trailer(id), 0)
				st.must(errors.Join(err, f.Sync(), f.Close()))
			}
			st.must(folder.SyncNames())
		}
		restore()
		st.put("a", "1")
		restartOnDisk(st.stores[0], disk.NewMemory())
		st.eventually(10*time.Minute, func(ctx context.Context) error {
			now, err := st.registry.Volume(ctx, volume.ID)
			if err == nil && now.Disks == volume.Disks {
				err = errors.New("the volume names the old disk")
			}
			return err
		})
		if got := len(sortedOn(st.stores[0])); got < count {
			t.Errorf("the node passes for refilled with %d of %d files", got, count)
		}
	})
}
