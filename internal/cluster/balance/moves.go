package balance

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
)

const (
	// A server is out of line once it is this far from the mean, and moves bring
	// it to within half of that. The gap between the two keeps noise from moving anything.
	tolerance = 0.2
	// Differences in load below this are not worth a move, whatever the mean.
	negligibleLoad = 5000
	// A tablet with less than slightLoad is moved for its load only across a wideGap, or to
	// a server that holds much less. Among hundreds of servers, noise and hot rows would
	// otherwise keep thousands on the move.
	slightLoad = 50
	wideGap    = 4 * negligibleLoad
	// A dashboard can make one tablet outweigh the thousands beside it, whose moves would then cost more than it does. So until
	// a server is full or has busyLoad, about a core, a gap that is due to its hot tablets moves only those with hotShare of their load.
	busyLoad = 500_000
	hotShare = 0.01
	// tabletBytes is added to each tablet's size, so that empty ones are spread too.
	tabletBytes = 64 << 20
	// A move must shrink the gap between its two servers by a good part.
	usefulShare = 0.75
	// Convoy is how many small tablets in a row go from one server to the same other.
	// They can share the flush and the catalog writes, but all wait for them.
	Convoy = 32
)

// Weight is what a tablet asks of a server, or the sum of that for a server.
type Weight struct {
	Load    float64 // In writes a second, or what costs as much.
	Bytes   int64
	Tablets int
}

func (w Weight) load() float64 { return w.Load }
func (w Weight) size() float64 { return float64(w.Bytes) + tabletBytes*float64(w.Tablets) }

// HotLoad is the load of a tablet, unless that is negligible.
func (w Weight) HotLoad() float64 {
	if w.Load < negligibleLoad {
		return 0
	}
	return w.Load
}

func (w *Weight) add(o Weight, sign int) {
	w.Load, w.Bytes, w.Tablets = w.Load+float64(sign)*o.Load, w.Bytes+int64(sign)*o.Bytes, w.Tablets+sign*o.Tablets
}

// Server has a weight, some of which it offers to give up.
type Server struct {
	Weight
	Movable []Weight
	Hot     float64 // The sum of Weight.HotLoad over its busiest tablets, movable or not.
	Full    bool    // It is slowing its writers, so its load understates what it is asked for.

	Name    string   // These two are for a History.
	Keys    []string // Of Movable.
	passing bool     // If its load is out of line, that has yet to last.
}

// loadSlack is how far from the mean a server's load is in line.
func loadSlack(mean float64) float64 { return max(tolerance*mean, negligibleLoad) }

// Move gives servers[From].Movable[Tablet] to servers[To].
type Move struct {
	From, Tablet, To int
	ForLoad          bool // Or else for size.
}

// Why explains a move that Moves has made of these servers.
func (m Move) Why(servers []Server) string {
	from, to, tablet := servers[m.From], servers[m.To], servers[m.From].Movable[m.Tablet]
	if m.ForLoad {
		return fmt.Sprintf("to even out load: it had %s a second of its server's %s, and the other server had %s",
			humanize.Comma(int64(tablet.Load)), humanize.Comma(int64(from.Load)), humanize.Comma(int64(to.Load)))
	}
	return fmt.Sprintf("to even out size: its server had %d tablets with %s, and the other had %d with %s",
		from.Tablets, humanize.IBytes(uint64(from.Bytes)), to.Tablets, humanize.IBytes(uint64(to.Bytes)))
}

// Moves returns at most limit moves that even out load or, if that needs none,
// size. It returns none if both are even enough. If last, the moves of the round
// before, were many, they may have run out of offers, and it finishes their job.
//
// Every move narrows the gap between its two servers, and none for size may put
// the load out of line. So under steady traffic the moves come to an end. A
// tablet that outweighs the gap is never moved: its neighbours are.
func Moves(servers []Server, limit int, last []Move) []Move {
	if len(servers) < 2 {
		return nil
	}
	p := &planner{servers: slices.Clone(servers), limit: limit}
	var total Weight
	for _, s := range servers {
		p.taken = append(p.taken, make([]bool, len(s.Movable)))
		total.add(s.Weight, 1)
	}
	meanLoad, meanSize := total.load()/float64(len(servers)), total.size()/float64(len(servers))
	// Writers that are held back by one server send less to all. So loads then say
	// little, and only a server that is plainly underused is given more.
	if slices.ContainsFunc(servers, func(s Server) bool { return s.Full }) {
		for i, s := range servers {
			p.servers[i].Full = s.Full || s.Load > meanLoad/2
		}
	}
	slack := loadSlack(meanLoad)
	unfinished := func(forLoad bool) bool { return len(last) >= Convoy && last[0].ForLoad == forLoad }

	p.even(Weight.load, meanLoad, slack, unfinished(true), func(from *Server, tablet Weight, to *Server) bool {
		lasts := !from.passing && from.Load > meanLoad || !to.passing && to.Load < meanLoad || unfinished(true)
		hot := from.Hot
		if from.Full || from.Load >= busyLoad {
			hot = 0
		}
		return lasts && (tablet.Load >= max(slightLoad, hotShare*hot) || from.Load-hot-to.Load >= wideGap || (1-tolerance)*from.size() > to.size())
	})
	for i := range p.moves {
		p.moves[i].ForLoad = true
	}
	if len(p.moves) > 0 {
		return p.moves
	}
	p.even(Weight.size, meanSize, tolerance*meanSize, unfinished(false), func(from *Server, tablet Weight, to *Server) bool {
		if nextToNothing(tablet.Load, slack/2, max(from.Tablets, to.Tablets)) { // No move for load would take it back.
			return true
		}
		return to.Load+tablet.Load <= meanLoad+slack/2 && from.Load-tablet.Load >= min(to.Load, meanLoad-slack/2)
	})
	return p.moves
}

// nextToNothing reports whether all of a server's tablets would close little of a gap, if each carried only so much.
func nextToNothing(carried, gap float64, tablets int) bool {
	return carried*float64(20*max(tablets, 10)) < gap
}

type planner struct {
	servers []Server // With the moves so far.
	taken   [][]bool // By server and offer.
	moves   []Move
	limit   int
}

// even levels one measure, if some server is further than slack from its mean.
func (p *planner) even(measure func(Weight) float64, mean, slack float64, begun bool, allowed func(from *Server, tablet Weight, to *Server) bool) {
	off := func(server int) float64 { return measure(p.servers[server].Weight) - mean }
	order := make([]int, len(p.servers))
	for i := range order {
		order[i] = i
	}
	// A server that has found no taker is passed over while others find some. Each look costs its offers times the servers.
	stuck := map[int]bool{}
	for len(p.moves) < p.limit {
		within := slack
		if begun {
			within /= 2
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(off(b), off(a)) })
		move, found, passedOver := Move{}, false, len(stuck) > 0
		for i := 0; i < len(order) && !found; i++ {
			from := order[i]
			if stuck[from] {
				continue
			}
			for j := len(order) - 1; j > i && !found; j-- {
				to := order[j]
				if gap := off(from) - off(to); (off(from) > within || off(to) < -within) && gap > within && !p.servers[to].Full {
					move, found = p.best(from, to, gap, measure, allowed)
				}
			}
			if !found && begun {
				stuck[from] = true
			}
		}
		if !found && !passedOver {
			return
		} else if !found {
			clear(stuck)
		}
		begun = true
		for n := 0; found && n < Convoy && len(p.moves) < p.limit; n++ {
			p.take(move)
			// More follow while both servers are far off, and neither would pass the mean.
			room := min(off(move.From), -off(move.To))
			move, found = p.best(move.From, move.To, room, measure, allowed)
			found = found && room > slack/2
		}
	}
}

func (p *planner) take(move Move) {
	tablet := p.servers[move.From].Movable[move.Tablet]
	from, to := &p.servers[move.From], &p.servers[move.To]
	from.add(tablet, -1)
	to.add(tablet, 1)
	from.Hot, to.Hot = max(from.Hot-tablet.HotLoad(), 0), to.Hot+tablet.HotLoad()
	p.taken[move.From][move.Tablet] = true
	p.moves = append(p.moves, move)
}

// best picks the tablet that comes nearest to closing the gap between two servers.
func (p *planner) best(from, to int, gap float64, measure func(Weight) float64,
	allowed func(from *Server, tablet Weight, to *Server) bool,
) (move Move, found bool) {
	least := math.Inf(1)
	for i, tablet := range p.servers[from].Movable {
		w := measure(tablet)
		useful := w <= usefulShare*gap && !nextToNothing(w, gap, p.servers[from].Tablets)
		if left := math.Abs(gap - 2*w); useful && left < least && !p.taken[from][i] &&
			allowed(&p.servers[from], tablet, &p.servers[to]) {
			move, found, least = Move{From: from, Tablet: i, To: to}, true, left
		}
	}
	return move, found
}
