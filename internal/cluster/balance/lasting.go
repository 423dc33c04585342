package balance

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// A server's load is out of line for good once the excess sums to lastingExcess: about a second of a core. So the
	// further out it is, the sooner it is relieved.
	lastingExcess = 500_000
	// longestLook bounds the time that one round of reports stands for.
	longestLook = 3 * time.Second
	// memorySpan is how old the earlier sight of a tablet's load is at least. The move of a hot tablet is followed up for twice as long.
	memorySpan = 5 * time.Second
	// hotLoad is the least of a piece of a hot range. Many slight tablets do not count as one, or noise would keep itself going.
	hotLoad = 2 * negligibleLoad
)

// History tells load that lasts from load that passes. A burst is over before moves could help, and
// one scan makes a tablet look busy for a second. The zero value is ready.
type History struct {
	servers    map[string]*past // By name.
	looked     time.Time
	hurryUntil map[string]time.Time // For the servers that have given or taken a hot tablet.
}

// past is what is remembered of a server that is out of line, or lately was.
type past struct {
	excess          float64
	earlier, latest map[string]float64 // The loads of its offers, by key.
	noted           time.Time          // When latest was.
}

// Discount takes each round of reports, and changes them so that Moves leaves alone the load that has not lasted.
// It leaves a server as it is that is full or hot, or has a part in the spreading of a hot range, and all of them while one is new.
func (h *History) Discount(now time.Time, servers []Server) {
	var total Weight
	for _, s := range servers {
		total.add(s.Weight, 1)
	}
	n, elapsed := float64(len(servers)), min(now.Sub(h.looked), longestLook).Seconds()
	h.looked = now
	others := func(s *Server) (load, size float64) {
		return (total.load() - s.load()) / (n - 1), (total.size() - s.size()) / (n - 1)
	}
	maps.DeleteFunc(h.hurryUntil, func(_ string, until time.Time) bool { return !now.Before(until) })
	someIsNew := slices.ContainsFunc(servers, func(s Server) bool {
		load, size := others(&s)
		return s.Load < load/2 && s.size() < size/2
	})
	before := h.servers
	h.servers = map[string]*past{}
	for i := range servers {
		s, p := &servers[i], before[servers[i].Name]
		if p == nil {
			p = new(past)
		}
		mean := total.load() / n
		if p.excess = min(p.excess+elapsed*(math.Abs(s.Load-mean)-loadSlack(mean)), lastingExcess); p.excess > 0 {
			h.servers[s.Name] = p
			p.note(now, s)
		}
		_, hurried := h.hurryUntil[s.Name]
		if load, _ := others(s); !hurried && !someIsNew && !s.Full && s.Load <= max(2*load, load+wideGap) {
			p.discount(s)
		}
	}
}

func (p *past) note(now time.Time, s *Server) {
	if now.Sub(p.noted) < memorySpan {
		return
	}
	p.earlier, p.latest, p.noted = p.latest, map[string]float64{}, now
	for i, tablet := range s.Movable {
		p.latest[s.Keys[i]] = tablet.Load
	}
}

// discount takes a tablet for an ordinary one of its server, unless it was busier before too.
func (p *past) discount(s *Server) {
	s.passing = p.excess < lastingExcess
	ordinary := s.Load / float64(max(s.Tablets, 1))
	for i := range s.Movable {
		s.Movable[i].Load = min(s.Movable[i].Load, max(ordinary, p.earlier[s.Keys[i]]))
	}
}

// Moved takes the moves that came of the last look. Only a hot tablet's two servers are hurried: among hundreds, many are always out of line for a moment.
func (h *History) Moved(servers []Server, moves []Move) {
	if h.hurryUntil == nil {
		h.hurryUntil = map[string]time.Time{}
	}
	for _, m := range moves {
		if m.ForLoad && servers[m.From].Movable[m.Tablet].Load >= hotLoad {
			until := h.looked.Add(2 * memorySpan)
			h.hurryUntil[servers[m.From].Name], h.hurryUntil[servers[m.To].Name] = until, until
		}
	}
}
