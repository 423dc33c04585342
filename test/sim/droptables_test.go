package sim

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern"
)

// Every drop of a table is a drop of rows from the catalog, whose tablet rests after each.
func TestNoDropOfATableIsOvertakenAgainAndAgain(t *testing.T) {
	const clients, tablesEach = 3, 8
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		for i := range clients * tablesEach {
			st.must(st.admin.CreateTable(ctx, tern.Schema{Name: fmt.Sprint("t", i)}))
		}
		var dropped atomic.Int64
		var dropping sync.WaitGroup
		for c := range clients {
			dropping.Go(func() {
				for i := range tablesEach {
					before := dropped.Load()
					err := st.admin.DropTable(ctx, fmt.Sprint("t", c*tablesEach+i))
					if others := dropped.Add(1) - 1 - before; err != nil || others > clients {
						st.t.Errorf("a drop waited for %d others, from %d clients: %v", others, clients, err)
					}
				}
			})
		}
		dropping.Wait()
	})
}
