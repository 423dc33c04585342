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
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/test/sim/world"
)

// cutShort makes a call whose caller hangs up while the masters' calls of one kind are being lost. They are until heal is called.
func (st *stage) cutShort(what string, call func(context.Context) error) (heal func()) {
	st.t.Helper()
	heal = st.always(world.Lose, func(s world.Step) bool { return s.What == what && slices.Contains(hostsOf(st.masters...), s.Host) })
	if err := call(st.within(time.Second)); !errors.Is(err, tern.ErrUnknown) {
		st.t.Fatalf("the call was to be cut short, and gave %v", err)
	}
	return heal
}

func (st *stage) killMasters() (restart func()) {
	var each []func()
	for _, n := range st.masters {
		each = append(each, n.kill())
	}
	return all(each...)
}

func listed(ctx context.Context, c *tern.Client, name string) (*tern.Schema, error) {
	schemas, err := c.ListTables(ctx)
	if i := slices.IndexFunc(schemas, func(s tern.Schema) bool { return s.Name == name }); i >= 0 {
		return &schemas[i], nil
	}
	return nil, err
}

// A family is added, and no tablet hears of that. Whatever then tells of the family, the family takes writes.
func TestBugAFamilyThatIsToldOfTakesWrites(t *testing.T) {
	add := tern.AddFamily("g", tern.Rule{})
	for name, tells := range map[string]func(context.Context, *tern.Client) bool{
		"describe": func(ctx context.Context, c *tern.Client) bool {
			s, err := c.DescribeTable(ctx, notes)
			return err == nil && len(s.Families) == 2
		},
		"list": func(ctx context.Context, c *tern.Client) bool {
			s, _ := listed(ctx, c, notes)
			return s != nil && len(s.Families) == 2
		},
		"a repeat": func(ctx context.Context, c *tern.Client) bool {
			return errors.Is(c.AlterTable(ctx, notes, add), tern.ErrExists)
		},
	} {
		for _, way := range []string{"the caller hangs up", "the masters die"} {
			t.Run(name+" after "+way, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					heal := st.cutShort(string(control.Do), func(ctx context.Context) error { return st.admin.AlterTable(ctx, notes, add) })
					restart := func() {}
					if way == "the masters die" {
						restart = st.killMasters()
					}
					write := func() {
						for _, row := range []string{"a", "z"} {
							st.must(st.admin.Table(notes).Put(st.within(serviceLimit), []byte(row), "g", nil, nil))
						}
					}
					if tells(st.within(5*time.Second), st.admin) {
						write()
					} else if name == "describe" {
						t.Error("a description needs no master")
					}
					heal()
					restart()
					st.eventually(serviceLimit, func(ctx context.Context) error {
						if !tells(ctx, st.admin) {
							return errors.New("the change is never told of")
						}
						return nil
					})
					write()
					st.eventually(serviceLimit, func(ctx context.Context) error {
						record, err := st.registry.Table(ctx, notes)
						if err == nil && record.Altering {
							err = errors.New("no master has finished the change")
						}
						return err
					})
				})
			})
		}
	}
}

// A change that cannot be finished keeps nobody from lifting the table's protection, or from dropping it.
func TestATableWhoseChangeIsStuckCanBeDropped(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.SetProtected(true)))
		defer st.always(world.Lose, step(nil, string(control.Do), st.owner.Host))()
		for _, change := range []tern.Change{tern.AddFamily("g", tern.Rule{}), tern.SetProtected(false)} {
			if err := st.admin.AlterTable(st.within(3*time.Second), notes, change); !errors.Is(err, tern.ErrUnknown) {
				t.Errorf("a change that reaches no tablet gave %v", err)
			}
		}
		if _, err := st.admin.DescribeTable(st.within(10*time.Second), notes); err == nil || errors.Is(err, tern.ErrNotFound) {
			t.Errorf("the description of a table whose change has reached no tablet gave %v", err)
		}
		st.must(st.admin.DropTable(st.within(serviceLimit), notes))
	})
}

// The table's server does not hear of its drop. Nothing may say that the table is gone while that server serves it.
func TestBugATableThatIsSaidToBeGoneIsNotServed(t *testing.T) {
	for _, way := range []string{"the caller hangs up", "the masters die"} {
		t.Run(way, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "doomed")
				other, err := st.connect(st.within(serviceLimit)) // A client forgets the tablets of a table that it drops.
				st.must(err)
				defer other.Close()
				heal := st.cutShort(string(control.Discard), func(ctx context.Context) error { return other.DropTable(ctx, notes) })
				restart := func() {}
				if way == "the masters die" {
					restart = st.killMasters()
				}
				for name, call := range map[string]func(context.Context) error{
					"describe": func(ctx context.Context) error { _, err := other.DescribeTable(ctx, notes); return err },
					"list":     func(ctx context.Context) error { _, err := other.ListTables(ctx); return err },
					"read":     func(ctx context.Context) error { _, err := get(ctx, other, "a"); return err },
					"drop":     func(ctx context.Context) error { return other.DropTable(ctx, notes) },
					"alter":    func(ctx context.Context) error { return other.AlterTable(ctx, notes, tern.SetProtected(true)) },
					"flush":    func(ctx context.Context) error { return other.Flush(ctx, notes) },
					"split":    func(ctx context.Context) error { return other.Split(ctx, notes, []byte("c")) },
				} {
					if err := call(st.within(3 * time.Second)); err == nil || errors.Is(err, tern.ErrNotFound) {
						t.Errorf("%s gave %v while the table was served", name, err)
					}
				}
				st.expect("a", "doomed") // So it was.

				heal()
				restart()
				st.eventually(serviceLimit, func(ctx context.Context) error {
					if err := other.DropTable(ctx, notes); !errors.Is(err, tern.ErrNotFound) {
						return err
					}
					return nil
				})
				if err := put(st.within(serviceLimit), st.admin, "a", "too late"); !errors.Is(err, tern.ErrNotFound) {
					t.Errorf("a write after the drop gave %v", err)
				}
				if s, err := listed(st.within(serviceLimit), other, notes); s != nil || err != nil {
					t.Errorf("the list after the drop has %v, %v", s, err)
				}
			})
		})
	}
}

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
