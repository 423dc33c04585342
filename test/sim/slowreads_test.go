package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/test/sim/world"
)

// B900. One tablet's file is slow to come, and the other's row is in memory.
func TestBugSlowReadsKeepAClientsOtherReadsUnsent(t *testing.T) {
	const slowReads, prompt = 100, 50 * time.Millisecond
	for name, read := range map[string]func(context.Context, *tern.Table) error{
		"gets": func(ctx context.Context, table *tern.Table) error {
			_, err := table.Get(ctx, []byte("a"))
			return err
		},
		"counts": func(ctx context.Context, table *tern.Table) error {
			_, err := table.Count(ctx, tern.Prefix([]byte("a")))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				ctx := st.within(serviceLimit)
				st.put("a", "in a file")
				for _, row := range []string{"a", "z"} {
					st.must(st.admin.Move(ctx, notes, []byte(row), st.receiver.Name))
				}
				st.put("z", "in memory")
				stop := st.always(world.Late, step(st.receiver.Host, string(storerpc.Read), nil))
				var slow sync.WaitGroup
				ends := time.Now().Add(time.Second)
				for range slowReads {
					slow.Go(func() {
						if err := read(ctx, st.admin.Table(notes)); err != nil || time.Now().Before(ends) {
							t.Errorf("a slow read ended %v before the others: %v", time.Until(ends), err)
						}
					})
				}
				for time.Sleep(time.Second / 2); time.Until(ends) > prompt; time.Sleep(prompt) {
					if _, err := get(st.within(prompt), st.admin, "z"); err != nil {
						t.Errorf("beside the slow reads: %v", err)
					}
				}
				time.Sleep(prompt)
				stop()
				slow.Wait()
			})
		})
	}
}
