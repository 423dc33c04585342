package top

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// The model is a map without a bound. Callers are uneven, far more than a ledger holds, and some begin late or bring little at a time.
func TestTheBusiestCallersOfAClusterAreThoseOfAModel(t *testing.T) {
	random, began := testkit.Rand(t), time.Unix(1, 0)
	for range 20 {
		model, reports := Tally[Caller]{}, make([]Report, 1+random.IntN(5))
		var slack float64 // What the servers may leave out of one caller's load.
		for server := range reports {
			var l Ledger[Caller]
			l.Take(Reported, began)
			own, whole := Tally[Caller]{}, 0.0
			crowd, calls := rand.NewZipf(random, 1.01+random.Float64()/2, 1, 100_000), random.IntN(20_000)
			for i := range calls {
				who, work := Caller{Host: strconv.FormatUint(crowd.Uint64(), 10)}, Work{Writes: float64(random.IntN(500))}
				switch kind := random.IntN(10); {
				case kind < 3 && i > calls/2:
					who, work = Caller{Token: "late and light"}, Work{Reads: 1}
				case kind == 9:
					work = Work{Reads: 1, ReadBytes: float64(random.IntN(1 << 20))}
				}
				l.Add(who, work)
				own[who], model[who], whole = own[who].Plus(work), model[who].Plus(work), whole+work.Load()
				if len(l.accounts) > ledgerSize {
					t.Fatalf("the ledger has %d keys", len(l.accounts))
				}
			}
			for who, work := range own {
				if a := l.accounts[who]; a != nil {
					work = work.Plus(a.work.Times(-1))
				}
				if work.Load() > 2*whole/ledgerSize {
					t.Fatalf("%v has lost %v of the whole %v", who, work.Load(), whole)
				}
			}
			reports[server].Callers = l.Take(Reported, began.Add(2*time.Second))
			slack += 2*whole/ledgerSize + whole/Reported
		}
		got := Sum(reports, 1, Reported).Callers
		for i, e := range got {
			if load, want := 2*e.Work.Load(), model[e.Key].Load(); load > want+0.01 || load < want-slack || i > 0 && load > 2*got[i-1].Work.Load() {
				t.Fatalf("number %d, %v, has a load of %v, and %v in the model", i, e.Key, load, want)
			}
		}
		for _, want := range model.Busiest(3, 2*slack) {
			if !slices.ContainsFunc(got, func(e Entry[Caller]) bool { return e.Key == want.Key }) {
				t.Fatalf("%v is missing from %v", want, got)
			}
		}
	}
}

func TestRankKeepsWhatASortWould(t *testing.T) {
	random := testkit.Rand(t)
	for range 200 {
		var busiest []Entry[int]
		var loads []float64
		n := 1 + random.IntN(10)
		for range random.IntN(40) {
			load := math.Floor(20 * random.Float64())
			if busiest = Rank(busiest, n, 1, Work{Writes: load}, func() int { return int(load) }); load >= 1 {
				loads = append(loads, load)
			}
		}
		slices.Sort(loads)
		slices.Reverse(loads)
		if !slices.EqualFunc(busiest, loads[:min(n, len(loads))], func(e Entry[int], load float64) bool { return float64(e.Key) == load }) {
			t.Fatalf("the %d busiest of %v are not %v", n, loads, busiest)
		}
	}
}

func TestAKnownCallerCostsNoAllocation(t *testing.T) {
	var l Ledger[Caller]
	if n := testing.AllocsPerRun(100, func() { l.Add(Caller{Token: "dashboards", Host: "10.0.0.7"}, Work{Reads: 1}) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkAdd(b *testing.B) {
	var l Ledger[Caller]
	for b.Loop() {
		l.Add(Caller{Token: "dashboards", Host: "10.0.0.7"}, Work{Reads: 1})
	}
}
