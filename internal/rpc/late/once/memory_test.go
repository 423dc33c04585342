package once

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

func newMemory() *Memory {
	return NewMemory(late.NewGuard(new(rpc.Server), func(ids.Incarnation) bool { return true }))
}

func (m *Memory) newName(life time.Duration) late.Name {
	return late.Name{ID: testkit.Dice.Uint64(), Until: m.guard.Elapsed() + life}
}

func (m *Memory) apply(ctx context.Context, name late.Name, done wire.Done) error {
	if _, declined := m.Claim(ctx, m.bootID, name); declined != nil {
		return declined
	}
	return m.Settle(name, done, nil)
}

func TestAnOutcomeIsRepeatedUntilItIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ctx := newMemory(), t.Context()
		marks := map[late.Name]wire.LogMark{}
		for i := range 6 {
			name, mark := m.newName(time.Second), wire.LogMark{Writer: ids.Incarnation(1 + i%2), Position: ids.Position(i)}
			marks[name] = mark
			testkit.Check(t, m.apply(ctx, name, wire.Done{Logged: mark}))
		}
		time.Sleep(time.Second + KeptFor)
		testkit.Check(t, m.apply(ctx, m.newName(0), wire.Done{}))
		for name, mark := range marks {
			done, err := m.Ask(ctx, m.bootID, name, false)
			testkit.Check(t, err)
			testkit.Equal(t, "the place in the log", done.Logged, mark)
		}
		time.Sleep(2 * KeptFor)
		for name := range marks {
			testkit.Equal(t, "a copy's answer", AnswerOf(m.apply(ctx, name, wire.Done{})), Forgotten)
			_, err := m.Ask(ctx, m.bootID, name, false)
			testkit.Equal(t, "a question's answer", AnswerOf(err), Forgotten)
		}
		testkit.Equal(t, "bytes", m.Bytes(), 0)
		testkit.Equal(t, "tokens", len(m.byToken), 0)
	})
}

func TestATokenThatFillsTheMemoryLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory()
		m.limits.token, m.limits.all, m.limits.ofFew = 64<<10, 128<<10, 4<<10
		fill := func(token string) (names int) {
			ctx := access.WithCaller(t.Context(), access.Caller{Token: &access.Token{Name: token}})
			for m.apply(ctx, m.newName(time.Hour), wire.Done{}) == nil {
				names++
			}
			return names
		}
		if first, second, third := fill("a"), fill("b"), fill("c"); first < 1500 || second < 1500 || third < 100 || third > 110 {
			t.Errorf("three tokens had room for %d, %d and %d names", first, second, third)
		}
	})
}

func TestALargeReplyIsGivenOnceAndIsThenUnknown(t *testing.T) {
	for _, size := range []int{8, maxReplyBytes / 2, maxReplyBytes + 1} {
		m, runs := newMemory(), 0
		modify := Handler(m, func(context.Context, *wire.ModifyRequest) (*wire.ModifyReply, error) {
			runs++
			return &wire.ModifyReply{Cells: []cell.Cell{{Value: make([]byte, size)}}}, nil
		})
		unknown := 0
		for range 64 {
			request := &wire.ModifyRequest{Carrier: late.Carrier{Validity: &late.Validity{BootID: m.bootID, Name: m.newName(time.Hour)}}}
			for copies := range 2 {
				reply, err := modify(t.Context(), request)
				if copies > 0 && AnswerOf(err) == Undecided && errs.Is(err, errs.Unknown) {
					unknown++
					continue
				}
				testkit.Check(t, err)
				testkit.Equal(t, "the value's length", len(reply.Cells[0].Value), size)
			}
		}
		testkit.Equal(t, "runs", runs, 64)
		testkit.Equal(t, "unknown outcomes", unknown, map[int]int{maxReplyBytes / 2: 33, maxReplyBytes + 1: 64}[size])
	}
}

func TestARefusalThatABrokenConnectionMayHaveCausedIsNotForGood(t *testing.T) {
	m := newMemory()
	ctx, cancel := context.WithCancelCause(t.Context())
	name := m.newName(time.Hour)
	_, _ = Handler(m, func(ctx context.Context, _ *wire.ModifyRequest) (*wire.ModifyReply, error) {
		cancel(rpc.ErrHungUp)
		return nil, errs.New(errs.Invalid, "bad filter: %w", ctx.Err())
	})(ctx, &wire.ModifyRequest{Carrier: late.Carrier{Validity: &late.Validity{BootID: m.bootID, Name: name}}})
	if _, err := m.Ask(t.Context(), m.bootID, name, true); AnswerOf(err) != Refused || !errs.Is(err, errs.Busy) {
		t.Errorf("the outcome is %v", err)
	}
}

// BenchmarkMemory claims and settles names whose terms last a second, 100,000 to the second.
func BenchmarkMemory(b *testing.B) {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for name, reply := range map[string]int{"write": 0, "increment": 48} {
		b.Run(name, func(b *testing.B) {
			const perPage = 100_000 << pageBits / int(time.Second) // 100,000 names a second.
			var m *Memory
			before, i := heap(), 0
			for ; b.Loop(); i++ {
				if i%(8*perPage) == 0 {
					m = newMemory()
				}
				done := wire.Done{Logged: wire.LogMark{Writer: 1, Position: ids.Position(i)}}
				if reply > 0 {
					done.Reply = make([]byte, reply)
				}
				until := time.Hour + time.Duration(i%(8*perPage)/perPage)<<pageBits
				if err := m.apply(b.Context(), late.Name{ID: rand.Uint64(), Until: until}, done); err != nil {
					b.Fatal(err)
				}
			}
			names := float64((i-1)%(8*perPage) + 1)
			b.ReportMetric((heap()-before)/names, "heap-B/name")
			b.ReportMetric(float64(m.Bytes())/names, "counted-B/name")
		})
	}
}
