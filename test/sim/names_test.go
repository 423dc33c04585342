package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late/once"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// unasked loses every question about a name, so that a lost answer leaves a write's outcome unknown.
func (st *stage) unasked() (stop func()) {
	return st.always(world.Lose, step(nil, string(wire.Inquire), nil))
}

// forgotten makes such a question one about another process. Its write is then unknown at once, and not after ten seconds of asking.
func forgotten(frame []byte) []byte {
	if methodOf(frame) != string(wire.Inquire) {
		return frame
	}
	return rewritten(frame, func(inquiry map[any]any) bool { inquiry[uint64(1)] = 1; return true })
}

const tallies = "tallies"

// tallyKind is a way to add one to a row whose count is known, and its method.
type tallyKind struct {
	name, method string
	add          func(ctx context.Context, t *tern.Table, row []byte, had int64) error
}

var tallyKinds = []tallyKind{
	{"increment", string(wire.Modify), func(ctx context.Context, t *tern.Table, row []byte, had int64) error {
		n, err := t.Increment(ctx, row, "f", nil, 1)
		if err == nil && n != had+1 {
			return fmt.Errorf("an increment of %d gave %d", had, n)
		}
		return err
	}},
	{"addition", string(wire.Write), func(ctx context.Context, t *tern.Table, row []byte, _ int64) error {
		var b tern.Batch // Its plain row and its locked row are two records.
		b.Add(append([]byte("0"), row...), note("plain"))
		b.Add(row, tern.Add("sum", nil, 1000, 1))
		return t.Write(ctx, &b)
	}},
	{"conditional write", string(wire.CheckAndMutate), func(ctx context.Context, t *tern.Table, row []byte, had int64) error {
		token := fmt.Appendf(nil, "%d", had)
		done, err := t.CheckAndMutate(ctx, row, tern.Column("marks", token), nil,
			[]tern.Mutation{tern.Put("marks", token, 1000, nil), tern.Add("sum", nil, 1000, 1)})
		if done {
			return errors.New("a conditional write has met its own mark")
		}
		return err
	}},
}

func (st *stage) createTallies() {
	ctx := st.within(serviceLimit)
	st.must(st.admin.CreateTable(ctx, tern.Schema{Name: tallies, Families: []tern.Family{{Name: "f"}, {Name: "marks"}, {Name: "sum", Aggregate: tern.Sum}}}))
	st.must(st.admin.Move(ctx, tallies, []byte("a"), st.owner.Name))
}

func (st *stage) tallyOf(row []byte) (count int64) {
	found, err := st.admin.Table(tallies).Get(st.within(serviceLimit), row)
	st.must(err)
	for _, family := range []string{"f", "sum"} {
		if value, has := found.Value(family, nil); has {
			count += int64(binary.BigEndian.Uint64(value))
		}
	}
	return count
}

func TestAWriteWhoseAnswerIsLostIsAppliedOnce(t *testing.T) {
	type mishap struct {
		begin   func(st *stage, request, answer func(world.Step) bool) *trap
		within  time.Duration
		unknown bool
	}
	// meanwhile loses the answer, and every question about it until f has returned.
	meanwhile := func(f func(*stage)) func(*stage, func(world.Step) bool, func(world.Step) bool) *trap {
		return func(st *stage, _, answer func(world.Step) bool) *trap {
			return st.lieInWait(0, answer, func(world.Step) (world.Fate, func()) {
				stop := st.unasked()
				go func() { defer stop(); f(st) }()
				return world.Lose, func() {}
			})
		}
	}
	const prompt = 100 * time.Millisecond
	mishaps := map[string]mishap{
		"the request is lost":    {within: prompt, begin: func(st *stage, request, _ func(world.Step) bool) *trap { return st.once(world.Lose, request) }},
		"the answer is lost":     {within: prompt, begin: func(st *stage, _, answer func(world.Step) bool) *trap { return st.once(world.Lose, answer) }},
		"the request is held up": {within: time.Second + prompt, begin: func(st *stage, request, _ func(world.Step) bool) *trap { return st.once(world.Late, request) }},
		"the answer is held up":  {within: time.Second + prompt, begin: func(st *stage, _, answer func(world.Step) bool) *trap { return st.once(world.Late, answer) }},
		"the connection breaks during a slow sync": {within: 4 * time.Second, begin: func(st *stage, request, _ func(world.Step) bool) *trap {
			return st.before(request, func() func() {
				for _, n := range st.stores {
					time.AfterFunc(time.Second, n.SlowDisk(time.Second))
				}
				time.AfterFunc(300*time.Millisecond, st.clients[len(st.clients)-1].ResetConnections)
				return func() {}
			})
		}},
		"the tablet moves": {within: 2 * time.Second, begin: meanwhile(func(st *stage) {
			st.must(st.admin.Move(st.within(serviceLimit), tallies, []byte("a"), st.receiver.Name))
		})},
		"the owner restarts": {within: 3 * time.Second, unknown: true, begin: meanwhile(func(st *stage) { st.owner.kill()() })},
		"the owner dies":     {within: 3 * time.Second, unknown: true, begin: meanwhile(func(st *stage) { time.AfterFunc(world.Lateness, st.owner.kill()) })},
		"no question comes":  {within: once.KeptFor + time.Second, unknown: true, begin: meanwhile(func(*stage) { time.Sleep(2 * once.KeptFor) })},
	}
	for name, m := range mishaps {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.createTallies()
				client := st.through("adder", func(n rpc.Network) rpc.Network { return n })
				defer client.Close()
				for _, kind := range tallyKinds {
					ctx, table, row := st.within(serviceLimit), client.Table(tallies), []byte(kind.name)
					st.must(st.admin.Move(ctx, tallies, row, st.owner.Name))
					st.must(kind.add(ctx, table, row, 0))
					struck := m.begin(st, step(nil, kind.method, st.owner.Host), step(st.owner.Host, kind.method, nil))
					began := time.Now()
					err := kind.add(ctx, table, row, 1)
					if took := time.Since(began); took > m.within || m.unknown != errors.Is(err, tern.ErrUnknown) || !m.unknown && err != nil {
						st.t.Errorf("%s: it took %v, and ended with %v", kind.name, took, err)
					}
					st.await(struck)
					time.Sleep(world.Lateness + 2*time.Second)
					if count := st.tallyOf(row); count != 2 {
						st.t.Errorf("%s: two of them made %d", kind.name, count)
					}
				}
			})
		})
	}
}

// The connection breaks, and the question overtakes the request, which comes while its terms still hold.
func TestARequestThatComesAfterItsNameWasRefusedIsNotApplied(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("held")
		defer client.Close()
		h.resets = true
		st.must(lateChanges["append"](st.within(serviceLimit), client.Table(notes)))
		h.release()
		st.expect("a", "held")
	})
}

// The answer is lost, and the owner has forgotten the name by the time that the questions come.
func TestAWriteThatItsOwnerHasForgottenIsUnknown(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.through("slow asker", func(n rpc.Network) rpc.Network {
			return overtaken{n, []byte(wire.Inquire), once.KeptFor + 3*time.Second}
		})
		defer client.Close()
		st.once(world.Lose, step(st.owner.Host, string(wire.Modify), nil))
		st.requireUnknown(lateChanges["append"](st.within(serviceLimit), client.Table(notes)))
		st.expect("a", "held")
	})
}

// No server stops, so no outcome may be unknown, and every count is exact.
func TestCountsAreExactThoughAnswersAreLostAndConnectionsReset(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.createTallies()
		client := st.through("adder", func(n rpc.Network) rpc.Network { return n })
		defer client.Close()
		host, table := st.clients[len(st.clients)-1], client.Table(tallies)
		var struck atomic.Int64
		stop := st.Intercept(func(s world.Step) world.Fate {
			named := s.What == string(wire.Inquire) || slices.ContainsFunc(tallyKinds, func(k tallyKind) bool { return k.method == s.What })
			if !named || s.Host != host && s.To != host || rand.IntN(5) > 0 {
				return world.Proceed
			}
			struck.Add(1)
			return []world.Fate{world.Lose, world.Lose, world.Lose, world.Lose, world.Tardy, world.Late}[rand.IntN(6)]
		})
		stopMoves := st.inBackground(func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(rand.N(time.Second)) {
				host.ResetConnections()
				_ = st.admin.Move(ctx, tallies, []byte("a"), []*node{st.owner, st.receiver}[rand.IntN(2)].Name)
			}
		})
		const writers, each = 12, 40
		var adding sync.WaitGroup
		for i := range writers {
			adding.Go(func() {
				for had := range int64(each) {
					ctx := st.within(serviceLimit)
					_, shared := table.Increment(ctx, []byte("shared"), "f", nil, 1)
					if err := errors.Join(shared, tallyKinds[i%len(tallyKinds)].add(ctx, table, fmt.Append(nil, "row", i), had)); err != nil {
						st.t.Errorf("writer %d: %v", i, err)
						return
					}
				}
			})
		}
		adding.Wait()
		stopMoves()
		stop()
		time.Sleep(2 * world.Lateness)
		for i := range writers {
			if count := st.tallyOf(fmt.Append(nil, "row", i)); count != each {
				st.t.Errorf("writer %d added %d, and its row has %d", i, each, count)
			}
		}
		if count := st.tallyOf([]byte("shared")); count != writers*each || struck.Load() < writers*each/2 {
			st.t.Errorf("%d increments made %d, and %d messages were lost or held up", writers*each, count, struck.Load())
		}
	})
}
