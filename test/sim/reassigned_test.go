package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/reassigned"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

const spreadTablets = 240

// onSpreadStage adds a table with tablets on every server, whose places the writer knows. The writer is one of a crowd.
func onSpreadStage(t *testing.T, scenario func(*largeStage)) {
	onLargeStage(t, func(st *largeStage) {
		var cuts [][]byte
		for i := 1; i < spreadTablets; i++ {
			cuts = append(cuts, fmt.Appendf(nil, "%03d", i))
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "spread", Families: oneFamily}, cuts...))
		defer st.crowdAt(st.relays[0], 2000)()
		time.Sleep(25 * time.Second) // The writer hears of them with its next readings.
		st.settleWriter()
		st.writeSpread("first")
		scenario(st)
	})
}

// writeSpread writes a new row to each tablet.
func (st *largeStage) writeSpread(suffix string) {
	var b tern.Batch
	for i := range spreadTablets {
		b.Add(fmt.Appendf(nil, "%03d%s", i, suffix), tern.Put("f", nil, 1000, []byte(suffix)))
	}
	err := tern.ErrUnknown
	for errors.Is(err, tern.ErrUnknown) {
		err = st.writer.Table("spread").Write(st.within(serviceLimit), &b)
	}
	st.must(err)
}

func (st *largeStage) expectSpread(suffix string) {
	for i := range spreadTablets {
		row, err := st.admin.Table("spread").Get(st.within(serviceLimit), fmt.Appendf(nil, "%03d%s", i, suffix))
		st.must(err)
		if value, _ := row.Value("f", nil); string(value) != suffix {
			st.t.Fatalf("row %d has %q", i, value)
		}
	}
}

// lookUpsOf counts the writer's while f runs.
func (st *largeStage) lookUpsOf(f func()) int32 {
	var n atomic.Int32
	defer st.Intercept(func(s world.Step) world.Fate {
		if s.Host == st.host && (s.What == string(wire.Locate) || s.What == string(wire.Forward)) {
			n.Add(1)
		}
		return world.Proceed
	})()
	f()
	return n.Load()
}

// sinceLast returns a function that says how long ago a step was last taken.
func (st *largeStage) sinceLast(what string) (since func() time.Duration, stop func()) {
	var last atomic.Pointer[time.Time]
	return func() time.Duration { return time.Since(*last.Load()) }, st.Intercept(func(s world.Step) world.Fate {
		if s.What == what {
			last.Store(new(time.Now()))
		}
		return world.Proceed
	})
}

func TestAWideWriterFollowsARecoveryWithoutTheCatalog(t *testing.T) {
	for name, fail := range map[string]func(*node) (mend func()){
		"killed":      (*node).kill,
		"powered off": func(n *node) func() { return n.powerOff(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			onSpreadStage(t, func(st *largeStage) {
				defer st.slowMessages(st.master, 3*time.Second, string(control.Open))()
				sinceCommit, stop := st.sinceLast(string(catalog.Swap))
				defer stop()
				for _, victim := range st.owners[:2] { // The second has some of the first's tablets.
					defer fail(victim)()
					lookUps := st.lookUpsOf(func() { st.writeSpread(victim.Name) })
					if late := sinceCommit(); lookUps > 0 || late > 1200*time.Millisecond {
						t.Errorf("the write made %d look-ups, and ended %v after the recovery", lookUps, late)
					}
					st.expectSpread(victim.Name)
				}
			})
		})
	}
}

// Every server is back at its address, with other tablets.
func TestAWideWriterNeedsNoLookUpAfterAColdStart(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * time.Minute} {
		t.Run(pause.String(), func(t *testing.T) {
			onSpreadStage(t, func(st *largeStage) {
				if pause == 0 { // It writes during the recovery.
					defer st.slowMessages(st.master, time.Second, string(control.Open))()
				}
				var restarts []func()
				for _, n := range st.servers {
					restarts = append(restarts, n.kill())
				}
				all(restarts...)()
				time.Sleep(pause)
				st.eventually(serviceLimit, func(ctx context.Context) error {
					servers, err := st.registry.Servers(ctx)
					if len(servers) != len(st.servers) {
						return errors.New("some servers are away")
					}
					return err
				})
				time.Sleep(500 * time.Millisecond)
				if lookUps := st.lookUpsOf(func() { st.writeSpread("after") }); lookUps > 0 {
					t.Errorf("the write made %d look-ups", lookUps)
				}
				st.expectSpread("after")
			})
		})
	}
}

func TestAWideWriterDoesNotWaitForALeaderThatTellsNothing(t *testing.T) {
	for _, fate := range []world.Fate{world.Lose, world.Late} {
		t.Run(string(fate), func(t *testing.T) {
			onSpreadStage(t, func(st *largeStage) {
				defer st.always(fate, step(nil, string(reassigned.Fetch), nil))()
				defer st.owners[0].kill()()
				began := time.Now()
				if st.writeSpread("after"); time.Since(began) > 5*time.Second {
					t.Errorf("the write took %v", time.Since(began))
				}
				st.expectSpread("after")
			})
		})
	}
}

func TestAWideWriterFindsARowThatHadLeftAServerWhoseRecoveryIsStuck(t *testing.T) {
	onSpreadStage(t, func(st *largeStage) {
		victim := st.owners[0]
		moved := slices.IndexFunc(st.rows("spread"), func(row catalog.Row) bool { return row.Owner.Name == victim.Name })
		row := fmt.Appendf(nil, "%03d", moved)
		st.must(st.admin.Move(st.within(serviceLimit), "spread", row, st.owners[2].Name)) // The writer has yet to hear of that.
		defer st.always(world.Lose, step(nil, string(control.Open), nil))()
		defer victim.kill()()
		var b tern.Batch
		for i := range st.servers {
			b.Add([]byte{byte('A' + i), '2'}, tern.Put("f", nil, 1000, []byte("v")))
		}
		if st.writer.Table(notes).Write(st.within(3*time.Second), &b) == nil { // So it hears of the death.
			t.Error("the recovery is not stuck")
		}
		st.must(st.writer.Table("spread").Apply(st.within(30*time.Second), row, tern.Put("f", nil, 1000, []byte("v"))))
	})
}
