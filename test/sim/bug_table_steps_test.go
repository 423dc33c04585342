package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
)

// tableChange is a call, and a check that holds once a description or a list has told of it.
type tableChange struct {
	run   func(context.Context, *tern.Client) error
	told  func(*tern.Schema) bool // It is given nil if there is no table.
	holds func(context.Context, *tern.Client, []byte) error
}

var tableChanges = map[string]tableChange{
	"alter": {
		func(ctx context.Context, c *tern.Client) error {
			return c.AlterTable(ctx, notes, tern.AddFamily("g", tern.Rule{}))
		},
		func(s *tern.Schema) bool { return s != nil && len(s.Families) == 2 },
		func(ctx context.Context, c *tern.Client, row []byte) error {
			return c.Table(notes).Put(ctx, row, "g", nil, nil)
		},
	},
	"drop": {
		func(ctx context.Context, c *tern.Client) error { return c.DropTable(ctx, notes) },
		func(s *tern.Schema) bool { return s == nil },
		func(ctx context.Context, c *tern.Client, row []byte) error {
			if err := put(ctx, c, string(row), "too late"); !errors.Is(err, tern.ErrNotFound) {
				return cmp.Or(err, errors.New("a write was acknowledged"))
			}
			return nil
		},
	},
}

// watch runs a change, with one client that keeps describing the table and one that keeps listing it.
func (c tableChange) watch(st *stage, play func(run func(context.Context) error)) {
	st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
	var watchers sync.WaitGroup
	for _, look := range []func(context.Context, *tern.Client) (*tern.Schema, error){
		func(ctx context.Context, client *tern.Client) (*tern.Schema, error) {
			return listed(ctx, client, notes)
		},
		func(ctx context.Context, client *tern.Client) (*tern.Schema, error) {
			s, err := client.DescribeTable(ctx, notes)
			if errors.Is(err, tern.ErrNotFound) {
				return nil, nil
			}
			return &s, err
		},
	} {
		ctx := st.within(3 * serviceLimit)
		looker, err := st.connect(ctx)
		st.must(err)
		writer, err := st.connect(ctx) // It goes on knowing where the tablets were.
		st.must(errors.Join(err, put(ctx, writer, "a", "old"), put(ctx, writer, "z", "old")))
		watchers.Go(func() {
			defer looker.Close()
			defer writer.Close()
			for backoff.Sleep(ctx, 20*time.Millisecond) == nil {
				if s, err := look(ctx, looker); err == nil && c.told(s) {
					for _, row := range []string{"z", "a"} {
						err := c.holds(ctx, writer, []byte(row))
						for errors.Is(err, tern.ErrUnknown) && ctx.Err() == nil { // Its server has died, and that is no answer.
							err = c.holds(ctx, writer, []byte(row))
						}
						if err != nil {
							st.t.Errorf("the change was told of, and then: %v", err)
						}
					}
					return
				}
			}
			st.t.Error("the change was never told of")
		})
	}
	st.underLoad(func() {
		time.Sleep(warmUp)
		play(func(ctx context.Context) error { return c.run(ctx, st.admin) })
		st.eventually(serviceLimit, func(ctx context.Context) error { // The blow may have come before it began.
			if err := c.run(ctx, st.admin); !errors.Is(err, tern.ErrExists) && !errors.Is(err, tern.ErrNotFound) {
				return err
			}
			return nil
		})
		watchers.Wait()
	})
}

// B4 and B13. The master is killed at each of its steps of a change and of a drop, under load.
func TestBugAChangeIsToldOfOnlyOnceItHoldsWhereverTheMasterDies(t *testing.T) {
	testkit.Slow(t)
	for name, c := range tableChanges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var points []point
			simulateStage(t, calm(), func(st *stage) {
				c.watch(st, func(run func(context.Context) error) { points = st.stepsOf(run) })
			})
			points = slices.DeleteFunc(points, func(p point) bool {
				return !strings.HasPrefix(p.name, "master >") || p.skip > 0 && strings.Contains(p.name, "> store")
			})
			if len(points) == 0 {
				t.Fatal("the master takes no step")
			}
			for _, at := range points {
				a := attack{blows[slices.IndexFunc(blows, func(b blow) bool { return b.name == "kill the master" })], at}
				inParallel(t, a.String(), func(t *testing.T) {
					simulateStage(t, calm(), func(st *stage) {
						c.watch(st, func(run func(context.Context) error) { st.deal(a, run) })
					})
				})
			}
		})
	}
}
