package quota

import (
	"context"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/access"
)

func bearer(ctx context.Context, name string, g access.Grants) context.Context {
	return access.WithCaller(ctx, access.Caller{Token: &access.Token{Name: name, Grants: g}})
}

// poll is one round of the master's.
func poll(servers []Ledger, limits map[ids.Table]int64, bytesEach int64) {
	var usage []Usage
	for i := range servers {
		h := Holding{Bytes: bytesEach}
		if i == 0 { // So that together they have every tablet.
			h.Coverage = wholeTable
		}
		usage = append(usage, servers[i].Usage(func(ids.Table) Holding { return h }))
	}
	ruling := Rule(usage, limits, nil, nil)
	for i := range servers {
		servers[i].Obey(ruling)
	}
}

func TestATokensRateHoldsOverAllServers(t *testing.T) {
	const flatOut, rowsPerCall, rowBytes = 10_000, 10, 100
	rows := access.Grants{RowsPerSecond: 1000}
	for name, c := range map[string]struct {
		grants        access.Grants
		offered, want []float64 // Rows a second, by server.
	}{
		"at one server":   {rows, []float64{flatOut}, []float64{1000}},
		"at four":         {rows, []float64{flatOut, flatOut, flatOut, flatOut}, []float64{250, 250, 250, 250}},
		"unevenly":        {rows, []float64{flatOut, 100, 50}, []float64{850, 100, 50}},
		"under the limit": {rows, []float64{800, 50, 50}, []float64{800, 50, 50}},
		"in bytes":        {access.Grants{RowsPerSecond: 1000, BytesPerSecond: 500 * rowBytes}, []float64{flatOut, flatOut}, []float64{250, 250}},
		"with no limit":   {access.Grants{}, []float64{flatOut}, []float64{flatOut}},
	} {
		synctest.Test(t, func(t *testing.T) {
			const length = time.Minute
			ctx, cancel := context.WithCancel(bearer(t.Context(), "mine", c.grants))
			servers, done := make([]Ledger, len(c.offered)), make([]atomic.Int64, len(c.offered))
			var callers sync.WaitGroup
			for i, rate := range c.offered {
				callers.Go(func() {
					for tick := time.Tick(time.Duration(rowsPerCall / rate * float64(time.Second))); ctx.Err() == nil; <-tick {
						if _, err := servers[i].Account(ctx).Admit(rowsPerCall, rowsPerCall*rowBytes); err == nil {
							done[i].Add(rowsPerCall)
						}
					}
				})
			}
			for range 2 { // The first has the bursts.
				for i := range done {
					done[i].Store(0)
				}
				for range length / time.Second {
					time.Sleep(time.Second)
					poll(servers, nil, 0)
				}
			}
			cancel()
			callers.Wait()
			for i, want := range c.want {
				if got := float64(done[i].Load()) / length.Seconds(); math.Abs(got-want) > want/20 {
					t.Errorf("%s: server %d took %.0f rows a second, not %.0f", name, i, got, want)
				}
			}
		})
	}
}

func TestATokenInDebtIsRefusedAtOnceAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Ledger
		grants := access.Grants{RowsPerSecond: 10}
		ctx := bearer(t.Context(), "greedy", grants)
		paid, err := l.Account(ctx).Admit(1000, 0)
		if err != nil {
			t.Fatalf("a first call that is larger than the limit gave %v", err)
		}
		_, err = l.Account(ctx).Admit(1, 0)
		if e := errs.From(err); e == nil || e.Kind != errs.Busy || e.Scope != errs.OfToken || e.RetryAfter <= 0 || !strings.Contains(e.Message, "10 rows a second") {
			t.Errorf("the next call gave %+v", e)
		}
		other := bearer(t.Context(), "other", grants)
		if _, err := l.Account(other).Admit(1, 0); err != nil {
			t.Errorf("another token got %v", err)
		}

		time.Sleep(forgetAfter)
		if tokens := l.Usage(nil).Tokens; len(tokens) != 1 || !tokens["greedy"].Hungry {
			t.Errorf("after a minute the accounts are %v, and only the one in debt should be left", tokens)
		}
		paid.Settle(0, 0)
		if _, err := l.Account(ctx).Admit(1, 0); err != nil {
			t.Errorf("after a refund: %v", err)
		}
	})
}

func TestATableIsFullByTheSumOverServers(t *testing.T) {
	servers := make([]Ledger, 3)
	for _, step := range []struct {
		limit, each int64
		full        bool
	}{{300, 99, false}, {300, 100, true}, {301, 100, false}, {301, 200, true}, {301, 0, false}} {
		for range 2 { // The first tells the servers which tables to measure.
			poll(servers, map[ids.Table]int64{7: step.limit}, step.each)
		}
		servers[0].Obey(nil) // As from a new master.
		if err := servers[0].CheckRoom(7); errs.Is(err, errs.Precondition) != step.full || servers[0].CheckRoom(8) != nil {
			t.Errorf("at %+v, the table gives %v, and another %v", step, err, servers[0].CheckRoom(8))
		}
	}
}

// B275.
func TestATableDoesNotShrinkWhileATabletIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ruling *Ruling
		var stored map[ids.Table]int64
		count := func(what string, want int64, sizes ...int64) {
			var usage []Usage
			for i, tablet := range []keys.Range{{End: []byte("m")}, {Start: []byte("m")}}[:len(sizes)] {
				var h Holding
				h.Add(tablet, sizes[i], 0)
				usage = append(usage, Usage{Holdings: map[ids.Table]Holding{7: h}})
			}
			if ruling = Rule(usage, map[ids.Table]int64{7: 20}, stored, ruling); ruling.Tables[7].Bytes != want {
				t.Errorf("%s, the table has %d bytes, not %d", what, ruling.Tables[7].Bytes, want)
			}
		}
		count("at first", 31, 1, 30)
		count("without one tablet", 31, 1)
		count("without both", 31)
		count("after a drop of rows", 3, 1, 2)
		time.Sleep(time.Hour)
		count("long after the last whole count", 3, 1)
		stored = map[ids.Table]int64{7: 2}
		count("by the catalog, after another drop", 2, 0)
	})
}

// B314.
func TestOnlyAnAdmittedBatchGoesOnInDebtAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := bearer(t.Context(), "mine", access.Grants{BytesPerSecond: 1})
		account, passed := new(Ledger).Account(ctx), map[uint64]int{}
		for range 100 {
			for _, batch := range []uint64{7, 8, 0} {
				if _, err := account.AdmitPart(batch, 1, 250<<20); err == nil {
					passed[batch]++
				}
			}
		}
		if len(passed) != 1 || passed[7] != 17 {
			t.Errorf("the parts that passed, by batch, are %v: only the first part and 4 GiB more of its batch should", passed)
		}
	})
}
