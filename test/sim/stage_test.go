package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/test/sim/world"
)

// notes is a table for a test to write by hand. It is cut at "m".
const notes = "notes"

// stage is a trial in which each node has a known part.
type stage struct {
	*trial
	master    *node // The one that leads.
	owner     *node // Has every tablet but the catalog's.
	receiver  *node // Has none.
	cataloger *node // Has the catalog.

	stream   *streamed // These two are set by streamDuring.
	atTheEnd func()
}

// onStage is simulateStage for a test that does nothing else.
func onStage(t *testing.T, s setting, scenario func(*stage)) {
	t.Parallel()
	simulateStage(t, s, scenario)
}

// simulateStage runs a scenario with two masters, three servers and three storage nodes.
func simulateStage(t *testing.T, s setting, scenario func(*stage)) {
	simulate(t, s, func(tr *trial) {
		ctx := tr.within(serviceLimit)
		status, err := tr.admin.Status(ctx)
		tr.must(err)
		roots, err := tr.registry.Roots(ctx)
		tr.must(err)
		st := &stage{trial: tr, master: tr.named(status.Leader), cataloger: tr.named(roots[0].Location.Owner.Name)}
		others := slices.DeleteFunc(slices.Clone(tr.servers), func(n *node) bool { return n == st.cataloger })
		st.owner, st.receiver = others[0], others[1]
		tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}, []byte("m")))
		for _, table := range []string{notes, tr.traffic.Contested, tr.traffic.Ledger} {
			for _, row := range st.rows(table) {
				tr.must(tr.admin.Move(ctx, table, append(row.Range.Start, 0), st.owner.Name))
			}
		}
		tr.diary.add("THE STAGE: %v leads, %v has the catalog, %v has all else, %v has nothing", st.master, st.cataloger, st.owner, st.receiver)
		scenario(st)
	})
}

// rows returns what the catalog says of a table.
func (st *stage) rows(table string) []catalog.Row {
	st.t.Helper()
	ctx, cancel := context.WithTimeout(st.ctx, serviceLimit)
	defer cancel()
	record, err := st.registry.Table(ctx, table)
	st.must(err)
	client, err := catalog.NewClient(ctx, st.registry, st.pool)
	st.must(err)
	rows, err := client.Rows(ctx, record.ID, keys.Range{}, catalog.Skip{})
	st.must(err)
	return rows
}

// put writes a note. All have one timestamp, so only the order of writes decides.
func put(ctx context.Context, c *tern.Client, row, value string) error {
	return c.Table(notes).Apply(ctx, []byte(row), tern.Put("f", nil, 1000, []byte(value)))
}

func get(ctx context.Context, c *tern.Client, row string) (string, error) {
	found, err := c.Table(notes).Get(ctx, []byte(row))
	value, _ := found.Value("f", nil)
	return string(value), err
}

func (st *stage) put(row, value string) {
	st.t.Helper()
	st.must(put(st.within(serviceLimit), st.admin, row, value))
}

// expect requires a note to have a value, which is empty if there must be none.
func (st *stage) expect(row, want string) {
	st.t.Helper()
	got, err := get(st.within(serviceLimit), st.admin, row)
	if st.must(err); got != want {
		st.must(fmt.Errorf("row %q is %.40q, and should be %.40q", row, got, want))
	}
}

// awaitWorkers waits until servers other than the owner serve all the notes.
func (st *stage) awaitWorkers() {
	st.t.Helper()
	st.eventually(serviceLimit, func(context.Context) error {
		for _, row := range st.rows(notes) {
			if row.Owner.Name == st.owner.Name || row.Replay.Writer != row.Owner.Incarnation {
				return fmt.Errorf("%v has not been recovered", row.Range)
			}
		}
		return nil
	})
	st.rows(notes) // By the time of one more call, the recovery workers have heard that their commits landed.
}

// step returns a test for the steps of a kind between two hosts. Nil is any host.
func step(from *world.Host, what string, to *world.Host) func(world.Step) bool {
	return func(s world.Step) bool {
		return s.What == what && (from == nil || s.Host == from) && (to == nil || s.To == to)
	}
}

// always gives every matching step a fate, until stop is called.
func (st *stage) always(fate world.Fate, matches func(world.Step) bool) (stop func()) {
	return st.Intercept(func(s world.Step) world.Fate {
		if matches(s) {
			return fate
		}
		return world.Proceed
	})
}

// once gives the next matching step a fate.
func (st *stage) once(fate world.Fate, matches func(world.Step) bool) *trap {
	return st.lieInWait(0, matches, func(world.Step) (world.Fate, func()) { return fate, func() {} })
}

// before begins a fault just before the next matching step.
func (st *stage) before(matches func(world.Step) bool, begin func() (end func())) *trap {
	return st.lieInWait(0, matches, func(world.Step) (world.Fate, func()) { return world.Proceed, begin() })
}

// await requires that a trap strikes. A scenario in which it does not proves nothing.
func (st *stage) await(t *trap) {
	st.t.Helper()
	select {
	case <-t.sprung:
	case <-time.After(serviceLimit):
		st.must(fmt.Errorf("the step that the test waits for has not come in %v", serviceLimit))
	}
}
