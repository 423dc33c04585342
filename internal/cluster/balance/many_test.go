package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// fullSize returns 600 servers with the main job's load. Dashboards make one tablet of each busy, and a few so busy that no move helps.
func fullSize(offers int) (servers []Server) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 600 {
		s := Server{Weight: Weight{Load: 3333 + 2000*random.Float64(), Tablets: 2000, Bytes: 16 << 20}}
		s.Movable = slices.Repeat([]Weight{{Load: 1.6, Tablets: 1, Bytes: 8000}}, offers)
		for j := range 20 {
			s.Movable[j].Load = 33
		}
		heat(&s, 0, 200_000/float64(i+1))
		servers = append(servers, s)
	}
	return servers
}

func heat(s *Server, tablet int, load float64) {
	s.Movable[tablet].Load = load
	s.Load, s.Hot = s.Load+load, s.Hot+s.Movable[tablet].HotLoad()
}

func BenchmarkMovesAmong600Servers(b *testing.B) {
	hot, grown := fullSize(48), fullSize(304)
	for piece := range 16 {
		heat(&hot[300], 1+piece, 19_000)
	}
	clear(grown[400:])
	for name, servers := range map[string][]Server{"calm": fullSize(48), "a hot range": hot, "200 are new": grown} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(Moves(servers, 256*len(servers), nil))), "moves")
			}
		})
	}
}

// B1310: each move began with a look at every offer, for every taker, of each server above that had nothing to give.
func TestBugServersWithNothingToGiveAreNotAskedAgainForEachMove(t *testing.T) {
	const each, offers = 40, 50
	p := planner{limit: 1000}
	for _, s := range []struct{ load, tablet float64 }{{1e6, 0.001}, {1e5, 1000}, {}} {
		for range each {
			p.servers = append(p.servers, Server{Weight: Weight{Load: s.load}, Movable: slices.Repeat([]Weight{{Load: s.tablet}}, offers)})
			p.taken = append(p.taken, make([]bool, offers))
		}
	}
	looks := 0
	p.even(func(w Weight) float64 {
		if w.Load == 0.001 {
			looks++
		}
		return w.Load
	}, 5e4, 1e4, false, func(*Server, Weight, *Server) bool { return true })
	if once := each * offers * len(p.servers); len(p.moves) != p.limit || looks > 4*once {
		t.Errorf("%d moves took %d looks at offers that were of no use, and one for each server would be %d", len(p.moves), looks, once)
	}
}
