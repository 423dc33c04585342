package sim

import (
	"fmt"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/test/sim/world"
)

// Each read of a file takes half a second.
func TestBugACountReadsABlockAgainForEachOfItsKeys(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const rows = 2000
		var batch tern.Batch
		var keys [][]byte
		for i := range rows {
			keys = append(keys, fmt.Appendf(nil, "a%04d", i))
			batch.Put(keys[i], "f", nil, 1000, []byte(noise(200)))
		}
		table := st.admin.Table(notes)
		st.must(table.Write(st.within(serviceLimit), &batch))
		st.must(st.admin.Move(st.within(serviceLimit), notes, keys[0], st.receiver.Name)) // Its cache is empty.
		defer st.always(world.Tardy, step(st.receiver.Host, string(storerpc.Read), nil))()
		count, err := table.Count(st.within(serviceLimit), tern.Keys(keys...))
		st.must(err)
		testkit.Equal(t, "the count", count, rows)
	})
}
