// Package balancer rearranges tablets that are being served. It makes the moves that
// package balance chooses, merges the cold, and does what an administrator asks for.
// Servers split their tablets by themselves.
package balancer

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/balance"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/assign"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// movesPerServer bounds one round of balancing, and what a server is asked to offer
	// for it: offersGrowth times as many tablets as it gave in the round before.
	movesPerServer = 256
	offersGrowth   = 4
	// measuring is how long after a round it takes for the servers to see its effect.
	measuring = 650 * time.Millisecond
	// A tablet that has moved is left where it is for a while, and longer if a
	// person put it there.
	restAfterMove  = 10 * time.Second
	restAfterOrder = 2 * time.Minute
	// Size can wait until load has stood still for this long. Moves for the one
	// would otherwise be undone by moves for the other.
	calmBeforeSize = 20 * time.Second
	// mergeEvery is how often cold tablets are looked at, and mergesPerRound how many.
	mergeEvery     = time.Second
	mergesPerRound = 32
)

// Balancer is safe for concurrent use.
type Balancer struct {
	*lead.Term
	serverMgr *servermgr.Manager
	assigner  *assign.Assigner
	mayCut    MayCut
	resting   cooldownList

	// Only balance uses these.
	loadShifted time.Time
	trend       balance.Trend
	history     balance.History
	lastMoves   []balance.Move // Of its latest round.
}

// MayCut fails while a cut that an administrator asks for would not last.
type MayCut func(_ context.Context, table ids.Table, key []byte) error

// Start balances and merges for the rest of the term.
func Start(term *lead.Term, servers *servermgr.Manager, assigner *assign.Assigner, mayCut MayCut) *Balancer {
	b := &Balancer{Term: term, serverMgr: servers, assigner: assigner, mayCut: mayCut}
	b.Repeat("weighing the servers", servermgr.PollEvery, b.weigh)
	b.Repeat("balancing", servermgr.PollEvery, b.balance)
	b.Repeat("merging cold tablets", mergeEvery, b.mergeCold)
	return b
}

// cooldownList has the tablets that balancing leaves alone for now.
type cooldownList struct {
	mu    sync.Mutex
	until map[string]time.Time // By catalog key.
}

func (r *cooldownList) add(at wire.Location, rest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.until == nil {
		r.until = map[string]time.Time{}
	}
	r.until[keyOf(at)] = time.Now().Add(rest)
}

func (r *cooldownList) prune() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.until, func(_ string, until time.Time) bool { return now.After(until) })
}

func (r *cooldownList) has(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Now().Before(r.until[key])
}

func keyOf(at wire.Location) string { return string(wire.CatalogKey(at.Table, at.Range.Start)) }

// weigh publishes the servers' mean load, by which they cut hot tablets. It does not wait for a round of moves.
func (b *Balancer) weigh(context.Context) error {
	members := b.serverMgr.Willing()
	var total float64
	for _, m := range members {
		total += m.Report().Weight.Load
	}
	b.serverMgr.MeanLoad.Store(int64(total) / int64(max(len(members), 1)))
	return nil
}

// balance makes one round of moves, if the servers' reports call for any.
func (b *Balancer) balance(ctx context.Context) error {
	b.resting.prune()
	members := b.serverMgr.Willing()
	servers := make([]balance.Server, len(members))
	offers := make([][]control.Offer, len(members))
	var total float64
	steady := b.serverMgr.Settled(members) && b.assigner.Orphans() == 0
	for i, m := range members {
		report := m.Report()
		total += report.Weight.Load
		steady = steady && m.Incoming.Load() == 0
		s := &servers[i]
		s.Name, s.Weight, s.Full = m.Name, report.Weight, report.Load.Throttled > 0
		for _, offer := range report.Movable {
			s.Hot += offer.Weight.HotLoad()
			if key := keyOf(offer.At); !b.resting.has(key) {
				s.Movable, s.Keys, offers[i] = append(s.Movable, offer.Weight), append(s.Keys, key), append(offers[i], offer)
			}
		}
	}
	if !steady {
		return backoff.Sleep(ctx, measuring+b.serverMgr.ReportEvery()) // The reports are about to change.
	}
	if !b.Settings.Load().Automatic {
		return nil
	}
	if b.trend.Misleads(time.Now(), total) {
		return backoff.Sleep(ctx, b.serverMgr.ReportEvery()-servermgr.PollEvery)
	}
	b.history.Discount(time.Now(), servers)
	moves := balance.Moves(servers, movesPerServer*len(servers), b.lastMoves)
	b.history.Moved(servers, moves)
	forLoad := len(moves) > 0 && moves[0].ForLoad
	if forLoad || slices.ContainsFunc(servers, func(s balance.Server) bool { return s.Full }) {
		b.loadShifted = time.Now()
	}
	if !forLoad && time.Since(b.loadShifted) < calmBeforeSize {
		moves = nil
	}
	b.lastMoves = moves
	if askForOffers(members, moves); len(moves) == 0 {
		return backoff.Sleep(ctx, b.serverMgr.ReportEvery()-servermgr.PollEvery) // Until there is news.
	}
	tables, err := b.tablesByID(ctx)
	if err != nil {
		return err
	}
	round, cancel := context.WithTimeout(ctx, assign.MoveTimeout)
	defer cancel()
	var took time.Duration
	for _, wave := range waves(moveBatches(moves, offers)) {
		if backoff.Sleep(round, min(took, measuring)) != nil {
			break
		}
		began := time.Now()
		var moving sync.WaitGroup
		for _, c := range wave {
			if table, ok := tables[c.rows[0].Table]; ok {
				moving.Go(func() { b.send(ctx, table, members[c.To], c.Why(servers), c.rows) })
			}
		}
		moving.Wait()
		took = time.Since(began)
	}
	return backoff.Sleep(ctx, measuring+b.serverMgr.ReportEvery())
}

// waves groups the batches that leave at the same time, with a pause after each group.
//
// Writers wait for a tablet that is on its way, and longer the more leave with it. A
// batch may have rows for every server, so it is no use that each rests between its own
// batches: unless all rest together, some tablet is always closed, and writers fall behind.
func waves(all []moveBatch) (grouped [][]moveBatch) {
	type departure struct{ wave, tablets int }
	latest := map[int]departure{} // By server.
	for _, c := range all {
		d := latest[c.From]
		if d.tablets += len(c.rows); d.tablets > balance.Convoy {
			d = departure{d.wave + 1, len(c.rows)}
		}
		if latest[c.From] = d; d.wave == len(grouped) {
			grouped = append(grouped, nil)
		}
		grouped[d.wave] = append(grouped[d.wave], c)
	}
	return grouped
}

// send moves a batch. A tablet that stays has usually split meanwhile, and the next
// round sees what is so.
func (b *Balancer) send(ctx context.Context, table schema.Table, to *servermgr.Member, why string, rows []catalog.Row) {
	ctx, cancel := context.WithTimeout(ctx, assign.MoveTimeout)
	defer cancel()
	if len(rows) > 1 {
		why += fmt.Sprintf(" (so it was for the first of %d that went together)", len(rows))
	}
	if b.assigner.Transfer(ctx, assign.Move{Table: table, To: to, Why: why, Optional: true}, rows...) == nil {
		for _, row := range rows {
			b.resting.add(row.Location, restAfterMove)
		}
	}
}

// askForOffers has the servers that are giving many tablets away offer many more.
func askForOffers(members []*servermgr.Member, moves []balance.Move) {
	given := make([]int, len(members))
	for _, move := range moves {
		given[move.From]++
	}
	for i, m := range members {
		m.MoreOffers.Store(int64(min(offersGrowth*given[i], movesPerServer)))
	}
}

// moveBatch is tablets of one table that go from one server to another together.
type moveBatch struct {
	balance.Move               // The first of them.
	rows         []catalog.Row // In key order.
}

// moveBatches joins the moves that follow one another between the same two servers.
func moveBatches(moves []balance.Move, offers [][]control.Offer) (all []moveBatch) {
	for len(moves) > 0 {
		first, byTable := moves[0], map[ids.Table][]catalog.Row{}
		for n := 0; n < balance.Convoy && len(moves) > 0 && moves[0].From == first.From && moves[0].To == first.To; n++ {
			at := offers[first.From][moves[0].Tablet].At
			byTable[at.Table], moves = append(byTable[at.Table], catalog.Bare(at)), moves[1:]
		}
		for _, rows := range byTable {
			slices.SortFunc(rows, func(a, b catalog.Row) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
			all = append(all, moveBatch{first, rows})
		}
	}
	return all
}

func (b *Balancer) tablesByID(ctx context.Context) (map[ids.Table]schema.Table, error) {
	tables, err := b.Catalog.Tables(ctx, registry.Ready)
	byID := map[ids.Table]schema.Table{}
	for _, table := range tables {
		byID[table.ID] = table
	}
	return byID, err
}

// mergeCold joins some of the small, unused tablets with neighbours like them.
func (b *Balancer) mergeCold(ctx context.Context) error {
	var cold []wire.Location
	for _, m := range b.serverMgr.Willing() {
		cold = append(cold, m.Report().Cold...)
	}
	if len(cold) == 0 || !b.Settings.Load().Automatic {
		return nil
	}
	rand.Shuffle(len(cold), func(i, j int) { cold[i], cold[j] = cold[j], cold[i] })
	tables, err := b.tablesByID(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, assign.MoveTimeout)
	defer cancel()
	for _, at := range cold[:min(len(cold), mergesPerRound)] {
		if table, ok := tables[at.Table]; ok && b.mayJoin(ctx, at) {
			_, _ = b.assigner.Join(ctx, table, catalog.Bare(at), "both were small, and unused for "+b.Settings.Load().MergeAfter.String())
		}
	}
	return nil
}

// mayJoin reports whether a tablet and its right neighbour are both cold just now.
func (b *Balancer) mayJoin(ctx context.Context, left wire.Location) bool {
	seam := wire.CatalogKey(left.Table, left.Range.End)
	if slices.ContainsFunc(b.Catalog.Roots(), func(root wire.Location) bool { return bytes.Equal(root.Range.Start, seam) }) {
		return false
	}
	right, err := b.Catalog.RowAt(ctx, left.Table, left.Range.End)
	if err != nil {
		return false
	}
	warm, _ := b.serverMgr.Order(ctx, []catalog.Row{catalog.Bare(left), right}, control.Order{Verb: control.Cold})
	return len(warm) == 0
}
