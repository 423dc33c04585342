package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/wire"
)

// B752. The scans need nine tenths of the server throughout. For three times their deadline the server can answer only some.
func TestBugABacklogOfScansSustainsItself(t *testing.T) {
	const starved, backWithin, prompt = 3 * surgeDeadline, 2 * time.Second, 100 * time.Millisecond
	simulate(t, calm(), func(tr *trial) {
		s, r := tr.newSurges(), diceOf(t)
		defer tr.burden()()
		var running sync.WaitGroup
		tr.starved.Store(true)
		s.offer(tr.within(starved), &running, r, 0.9, 0)
		tr.starved.Store(false)
		fed := time.Now()
		s.offer(tr.within(backWithin+time.Second), &running, r, 0.9, 0)
		running.Wait()
		missed := 0
		for _, one := range s.made {
			if one.err == nil && one.ended.Sub(one.began) <= prompt {
				continue
			} else if missed++; one.began.Sub(fed) > backWithin {
				t.Fatalf("%v after the server had its cores back, a scan took %v: %v", one.began.Sub(fed), one.ended.Sub(one.began), one.err)
			}
		}
		if missed < len(s.made)/20 {
			t.Errorf("only %d of %d scans were held up, so there was no backlog", missed, len(s.made))
		}
		s.verify()
	})
}

func TestASurgeInTheBackgroundTakesWhatIsLeftAndHoldsUpNobody(t *testing.T) {
	const lasts, share = 2 * time.Second, 0.25
	for _, writesIn10 := range []int{0, 10} {
		simulate(t, calm(), func(tr *trial) {
			front, back := tr.newSurges(), &surges{tr: tr}
			for _, call := range front.calls { // The same clients, and the same table.
				back.calls = append(back.calls, func(ctx context.Context, row []byte) (bool, error) { return call(admit.Background(ctx), row) })
			}
			defer tr.burden()()
			var running sync.WaitGroup
			dice := rand.New(rand.NewPCG(1, 1))
			slowest := func() (took time.Duration) {
				before := len(front.made)
				front.offer(tr.within(lasts), &running, dice, share, writesIn10)
				running.Wait()
				for _, one := range front.made[before:] {
					tr.must(one.err)
					took = max(took, one.ended.Sub(one.began))
				}
				return took
			}
			slowest() // The first calls look the table up and dial, which would raise the limit.
			alone := slowest()
			ends, r := time.Now().Add(lasts), diceOf(t)
			running.Go(func() { back.offer(tr.within(lasts), &running, r, 2, writesIn10) })
			if beside := slowest(); beside > 2*alone {
				t.Errorf("the slowest call in the foreground took %v alone, and %v beside the surge", alone, beside)
			}
			answered := slices.DeleteFunc(slices.Clone(back.made), func(one surged) bool { return one.err != nil || one.ended.After(ends) })
			if got := float64(len(answered)) / lasts.Seconds() / float64(surgeCapacity); got < 0.8*(1-share) {
				t.Errorf("the background got %.2f of the capacity", got)
			}
			front.verify()
			back.verify()
		})
	}
}

// B499. That writes which make way also rest is shown by admit.TestAFloodRestsOnlyBesideAnotherTable.
func TestARelayedFloodMakesWayOnlyForTheReadersOfAnotherTable(t *testing.T) {
	for _, ownReaders := range []bool{true, false} {
		t.Run(fmt.Sprint("own readers ", ownReaders), func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				const rounds, writers = 40, 128
				ctx, read, value := st.within(serviceLimit), st.admin.Table(notes), strings.Repeat("v", 1800)
				if !ownReaders {
					st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "other", Families: oneFamily}))
					st.must(st.admin.Move(ctx, "other", []byte("a"), st.owner.Name))
					read = st.admin.Table("other")
				}
				calls := st.callsOf(func() {
					for range rounds {
						st.must(parallel.Times(ctx, writers, writers, func(ctx context.Context, i int) error { return put(ctx, st.writer, fmt.Sprint("d", i), value) }))
						_, err := read.Count(ctx, tern.Prefix([]byte("a")))
						st.must(err)
					}
				})
				if madeWay := st.madeWay.Load(); calls[string(wire.Write)] > 0 || (madeWay == 0) != ownReaders {
					t.Errorf("%d deliveries made way, of %v", madeWay, calls)
				}
			})
		})
	}
}
