package sim

import (
	"fmt"
	"testing"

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
