package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
)

// The search for orphans lists the tables, and then reads the rows of one after another. If any of them is dropped in
// between, the whole search fails and begins again. So no tablet of any table is recovered while a script drops old tables.
func TestBugDropsOfTablesStarveRecovery(t *testing.T) {
	testkit.Slow(t)
	const tables = 300
	onStage(t, calm(), func(st *stage) {
		name := func(i int) string { return fmt.Sprintf("old-%03d", i) }
		for i := range tables {
			st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: name(i), Families: []tern.Family{{Name: "f"}}}))
		}
		st.put("a", "kept")
		st.inBackground(func(ctx context.Context) {
			for i := tables - 1; i >= 0 && backoff.Sleep(ctx, 300*time.Millisecond) == nil; i-- {
				_ = st.admin.DropTable(ctx, name(i))
			}
		})
		time.Sleep(time.Second)
		st.owner.kill()
		began := time.Now()
		got, err := get(st.within(5*serviceLimit), st.admin, "a")
		if took := time.Since(began); err != nil || got != "kept" || took > serviceLimit {
			t.Errorf("the dead server's tablet served after %v, and gave %q: %v", took, got, err)
		}
	})
}
