package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPlaceDealsNeighboursApartAndFillsTheEmptiest(t *testing.T) {
	if got, want := Place([]int{3, 0, 1}, 8, 3, 8), []int{1, 1, 2, 1, 2, 1, 2, 0}; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	if got, want := Place([]int{9, 0, 7}, 5, 2, 1), []int{1, 1, 2, 1, 2}; !slices.Equal(got, want) {
		t.Fatalf("with two servers and a lead of one, got %v, want %v", got, want)
	}
}

// cluster is the tablets of each server.
type cluster [][]Weight

func tablets(n int, load float64, bytes int64) []Weight {
	return slices.Repeat([]Weight{{Load: load, Bytes: bytes, Tablets: 1}}, n)
}

func (c cluster) total(server int) (w Weight) {
	for _, tablet := range c[server] {
		w.add(tablet, 1)
	}
	return w
}

// round measures each load with an error of up to noise, and makes the moves.
func (c cluster) round(rng *rand.Rand, noise float64) int {
	servers := make([]Server, len(c))
	for i := range c {
		for _, tablet := range c[i] {
			tablet.Load *= 1 + noise*(2*rng.Float64()-1)
			servers[i].add(tablet, 1)
			servers[i].Movable, servers[i].Hot = append(servers[i].Movable, tablet), servers[i].Hot+tablet.HotLoad()
		}
	}
	moves := Moves(servers, 32, nil)
	for _, m := range moves {
		c[m.To] = append(c[m.To], c[m.From][m.Tablet])
		c[m.From][m.Tablet] = Weight{}
	}
	for i := range c {
		c[i] = slices.DeleteFunc(c[i], func(w Weight) bool { return w.Tablets == 0 })
	}
	return len(moves)
}

func (c cluster) settle(t *testing.T) (moved int) {
	t.Helper()
	for range 100 {
		n := c.round(rand.New(rand.NewPCG(0, 0)), 0)
		if moved += n; n == 0 {
			return moved
		}
	}
	t.Fatal("the moves do not end")
	return 0
}

func TestANewServerGetsItsShareAndNoMoreMoves(t *testing.T) {
	for _, load := range []float64{0, 10_000} {
		c := cluster{tablets(40, load, 1<<30), tablets(40, load, 1<<30), tablets(40, load, 1<<30), nil}
		if moved := c.settle(t); moved != len(c[3]) || moved < 24 || moved > 30 {
			t.Errorf("load %v: %d moves gave it %d tablets of 120", load, moved, len(c[3]))
		}
	}
}

// B1137. The new server's load is within the line, or beyond it and on a tablet that cannot be split.
func TestBugANewServerWithSomeLoadGetsNoIdleTablets(t *testing.T) {
	for _, load := range []float64{5000, 6500, 100_000} {
		for _, slight := range []float64{0, 0.01} {
			c := cluster{tablets(400, slight, 0), tablets(400, slight, 0), tablets(400, slight, 0), tablets(1, load, 0)}
			if moved := c.settle(t); moved != len(c[3])-1 || moved < 240 || moved > 300 {
				t.Errorf("with a load of %v, %d moves gave it %d of 1,200 tablets that have %v", load, moved, len(c[3])-1, slight)
			}
		}
	}
}

func TestTheNeighboursOfAnUnsplittableTabletLeave(t *testing.T) {
	c := cluster{append(tablets(1, 300_000, 0), tablets(10, 5000, 0)...), tablets(10, 5000, 0), tablets(10, 5000, 0)}
	if c.settle(t); len(c[0]) != 1 || c[0][0].Load != 300_000 {
		t.Fatalf("the hot tablet's server has %v", c[0])
	}
}

// B970. One device's dashboards had the master move all the 2,000 tablets beside it, though the server was nearly idle.
func TestBugSlightTabletsLeaveAHotOneOnlyIfItsServerIsBusy(t *testing.T) {
	for hot, leave := range map[float64]bool{26_000: false, 260_000: false, busyLoad: true} {
		c := cluster{append(tablets(1, hot, 0), tablets(2000, 16, 0)...), tablets(2000, 16, 0), tablets(2000, 16, 0)}
		if moved := c.settle(t); (moved > 0) != leave {
			t.Errorf("beside a tablet with a load of %v, %d were moved", hot, moved)
		}
	}
}

func TestAHotRangeIsSpread(t *testing.T) {
	c := make(cluster, 6)
	for i := range c {
		c[i] = tablets(8, 4000, 100<<20)
	}
	c[0] = append(c[0], tablets(15, 20_000, 1<<20)...)
	c.settle(t)
	for i := range c {
		if load := c.total(i).Load; load > 1.2*82_000 {
			t.Errorf("server %d has a load of %v, and the mean is 82000", i, load)
		}
	}
}

func TestNoOscillation(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c := make(cluster, 2+rng.IntN(8))
		for range 1 + rng.IntN(200) {
			at := rng.IntN(1 + rng.IntN(len(c)))
			c[at] = append(c[at], tablets(1, 50_000*rng.Float64()*rng.Float64()*float64(rng.IntN(2)), rng.Int64N(1<<30))...)
		}
		c.settle(t)
		for range 50 {
			c.round(rng, 0.05)
		}
		late := 0
		for range 200 {
			late += c.round(rng, 0.05)
		}
		if late > 4 {
			t.Errorf("seed %d: noise alone made %d moves in 200 rounds", seed, late)
		}
	}
}

func TestWhileWritersAreHeldBackOnlyAnUnderusedServerGetsMore(t *testing.T) {
	server := func(n int, full bool) Server {
		return Server{Weight: Weight{Load: 10_000 * float64(n), Tablets: n}, Movable: tablets(n, 10_000, 0), Full: full}
	}
	if moves := Moves([]Server{server(20, true), server(10, false), server(2, true)}, 32, nil); len(moves) > 0 {
		t.Errorf("the moves are %v", moves)
	}
	moves := Moves([]Server{server(20, true), server(10, false), server(0, false)}, 32, nil)
	if len(moves) == 0 || slices.ContainsFunc(moves, func(m Move) bool { return m.To != 2 }) {
		t.Errorf("with a new server, the moves are %v", moves)
	}
}

func TestDoublingTakesFewRoundsAndFewPairsOfServers(t *testing.T) {
	const old, each, offered = 48, 2000, 300
	tablet := Weight{Load: 50, Bytes: 750 << 20, Tablets: 1}
	have := append(slices.Repeat([]int{each}, old), make([]int, old)...)
	var last []Move
	for round := 0; round == 0 || len(last) > 0; round++ {
		if round > 5 {
			t.Fatalf("after %d rounds the servers have %v", round, have)
		}
		servers := make([]Server, len(have))
		for i, n := range have {
			servers[i].add(tablet, n)
			servers[i].Movable = slices.Repeat([]Weight{tablet}, min(n, offered))
		}
		last = Moves(servers, offered*len(servers), last)
		for _, m := range last {
			have[m.From], have[m.To] = have[m.From]-1, have[m.To]+1
		}
		pairs := slices.CompactFunc(slices.Clone(last), func(a, b Move) bool { return a.From == b.From && a.To == b.To })
		if round == 0 && len(pairs) > len(last)/(Convoy/2) {
			t.Errorf("%d moves need %d orders", len(last), len(pairs))
		}
	}
	if least, most := slices.Min(have), slices.Max(have); least < each/2*9/10 || most > each/2*11/10 {
		t.Errorf("the servers end with %d to %d tablets", least, most)
	}
}

func TestSlightTabletsMoveForLoadOnlyToAServerThatHoldsLess(t *testing.T) {
	offers := slices.Repeat([]Weight{{Load: 20, Tablets: 1}}, 100)
	for tablets, want := range map[int]bool{400: true, 1600: false} {
		moves := Moves([]Server{
			{Weight: Weight{Load: 32_000, Tablets: 1600}, Movable: offers}, {Weight: Weight{Load: 14_000, Tablets: tablets}},
		}, 100, nil)
		if got := len(moves) > 0 && moves[0].ForLoad; got != want {
			t.Errorf("%d moves to a server of %d tablets", len(moves), tablets)
		}
	}
}
