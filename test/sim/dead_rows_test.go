package sim

import (
	"context"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/test/sim/world"
)

// Each read of a file takes half a second, as from a slow bucket, and the deleted rows are more than the cache holds.
func TestBugAScanCannotPassALongStretchOfDeletedRows(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		const dead, live = 100, 20000
		table, value := st.admin.Table(notes), noise(900_000)
		var small, deletes tern.Batch
		for i := range dead {
			st.put(fmt.Sprint("a", i), value)
			deletes.Add(fmt.Append(nil, "a", i), tern.DeleteRow())
		}
		for i := range live {
			small.Put(fmt.Append(nil, "b", i), "f", nil, 1000, []byte("live"))
		}
		st.must(table.Write(st.within(serviceLimit), &small))
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.must(table.Write(st.within(serviceLimit), &deletes))
		defer st.always(world.Tardy, step(st.owner.Host, string(storerpc.Read), nil))()
		rows := 0
		for _, err := range table.Scan(st.ctx, tern.All()) {
			st.must(err)
			rows++
		}
		testkit.Equal(st.t, "the rows", rows, live)

		count, err := table.Count(st.ctx, tern.All())
		st.must(err)
		testkit.Equal(st.t, "the count", count, live)
	})
}

func TestBugAScanCannotPassOneHugeDeletedRow(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		table, value := st.admin.Table(notes), []byte(noise(900_000))
		for i := range 100 {
			st.must(table.Put(st.within(serviceLimit), []byte("a"), "f", fmt.Append(nil, i), value))
		}
		st.put("b", "live")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.must(table.Delete(st.within(serviceLimit), []byte("a")))
		defer st.always(world.Tardy, step(st.owner.Host, string(storerpc.Read), nil))()
		rows := ""
		for row, err := range table.Scan(st.ctx, tern.All()) {
			st.must(err)
			rows += string(row.Key)
		}
		testkit.Equal(st.t, "the rows", rows, "b")

		count, err := table.Count(st.ctx, tern.All())
		st.must(err)
		testkit.Equal(st.t, "the count", count, 1)
	})
}

// B555. Its answer is silent for longer than a scan's may be.
func TestABackupIsReadPastALongStretchOfDeletedRows(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		value := noise(900_000)
		var deletes tern.Batch
		for i := range 100 {
			st.put(fmt.Sprint("a", i), value)
			deletes.Add(fmt.Append(nil, "a", i), tern.DeleteRow())
		}
		st.put("b", "live")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		defer st.always(world.Tardy, step(nil, string(storerpc.Read), nil))()
		st.must(st.admin.Table(notes).Write(st.within(serviceLimit), &deletes))
		_, err := st.admin.CreateBackup(st.ctx, "kept", notes, time.Time{})
		st.must(err)
		job := &tern.Copy{Place: nowhere{}}
		st.must(st.admin.CopyOut(st.ctx, "kept", job))
		testkit.Equal(st.t, "the cells", job.Cells.Load(), 1)
	})
}

// nowhere is a tern.Place that keeps nothing.
type nowhere struct{}

func (nowhere) Put(context.Context, string, []byte) error        { return nil }
func (nowhere) Get(context.Context, string, int) ([]byte, error) { return nil, fs.ErrNotExist }
