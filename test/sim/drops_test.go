package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/test/sim/world"
)

// delayDrop sends a drop of rows that reaches the master after world.Lateness. The
// function that it returns waits until then.
func (st *stage) delayDrop(drop func(context.Context)) (awaitArrival func()) {
	late, arrives := st.once(world.Late, step(nil, "drop-rows", nil)), time.Now().Add(world.Lateness)
	st.inBackground(drop)
	st.await(late)
	return func() {
		if time.Now().After(arrives) {
			st.must(errors.New("the drop arrived before the test was ready for it"))
		}
		time.Sleep(time.Until(arrives) + world.Lateness)
	}
}

// A drop is delayed on its way. Meanwhile it is repeated, a row is written, and the tablet changes.
// The first sender gets no answer, and so is like one that has given up without the master noticing.
func TestALateDropSparesRowsWrittenAfterItsRepeat(t *testing.T) {
	dropped := tern.Range([]byte("n"), []byte("q")) // In the right tablet only, so a merge joins two different tickets.
	for name, change := range map[string]func(context.Context, *stage){
		"nothing": func(context.Context, *stage) {},
		"flush":   func(ctx context.Context, st *stage) { st.must(st.admin.Flush(ctx, notes)) },
		"compact": func(ctx context.Context, st *stage) { st.must(st.admin.Compact(ctx, notes)) },
		"split":   func(ctx context.Context, st *stage) { st.must(st.admin.Split(ctx, notes, []byte("o"))) },
		"merge":   func(ctx context.Context, st *stage) { st.must(st.admin.Merge(ctx, notes, []byte("a"))) },
		"move": func(ctx context.Context, st *stage) {
			st.must(st.admin.Move(ctx, notes, []byte("n"), st.receiver.Name))
		},
		"alter": func(ctx context.Context, st *stage) {
			st.must(st.admin.AlterTable(ctx, notes, tern.AddFamily("g", tern.Rule{})))
		},
		"recovery": func(_ context.Context, st *stage) {
			restart := st.owner.kill()
			st.awaitWorkers()
			restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				ctx := st.within(2 * serviceLimit)
				st.put("n", "old")
				older := st.olderClient()
				defer older.Close()
				awaitArrival := st.delayDrop(func(ctx context.Context) { _ = older.DropRows(ctx, notes, dropped) })
				st.must(st.admin.DropRows(ctx, notes, dropped))
				st.expect("n", "")
				st.put("n", "kept")
				st.put("p", "kept")
				change(ctx, st)

				answer := st.once(world.Lose, step(st.master.Host, "drop-rows", nil))
				awaitArrival()
				st.await(answer)
				st.expect("n", "kept")
				st.expect("p", "kept")
			})
		})
	}
}

// A drop is overtaken in one of its two tablets by a drop of other rows. Its caller is still
// waiting, so it must finish there, and must not drop the other tablet's rows a second time.
func TestAnOvertakenDropFinishesAndDropsNothingTwice(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		for _, row := range []string{"a", "b", "n", "z"} {
			st.put(row, "old")
		}
		result := make(chan error, 1)
		st.delayDrop(func(ctx context.Context) {
			result <- st.admin.DropRows(ctx, notes, tern.Range([]byte("b"), []byte("o")))
		})
		st.must(st.admin.DropRows(ctx, notes, tern.Prefix([]byte("z"))))

		st.await(st.once(world.Late, step(nil, "drop-ticket", st.master.Host)))
		st.expect("b", "")
		st.expect("n", "old")
		st.put("b", "kept")
		st.must(<-result)
		for row, want := range map[string]string{"a": "old", "b": "kept", "n": "", "z": ""} {
			st.expect(row, want)
		}
	})
}

func TestDropsMadeAtOnceAreAllMade(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const drops = 20
		row := func(i int) string { return fmt.Sprintf("a%02d", i) }
		for i := range drops {
			st.put(row(i), "old")
		}
		st.must(parallel.Times(st.within(serviceLimit), drops, drops, func(ctx context.Context, i int) error {
			return st.admin.DropRows(ctx, notes, tern.Keys([]byte(row(i))))
		}))
		for i := range drops {
			st.expect(row(i), "")
		}
	})
}
