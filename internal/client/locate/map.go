package locate

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// A miss fetches this many more tablets at first, which is cheap for a program
	// that wants one row. Each miss fetches four times more, up to a full reply.
	firstAhead = 64
	// slackAhead is for tablets that have split since they were last seen.
	slackAhead = 8
	// maxFlights bounds the look-ups in progress for one table. A dead server's
	// tablets take thousands of them, but of a large table, whose catalog has many servers.
	maxFlights = 32
	// maxWaiting more wait their turn, so that no caller starves behind a crowd of others.
	maxWaiting = 4096
	// routedTogether is more reads from memory than a core can have under way.
	routedTogether = 32
	// minShare is the fewest rows of a batch that are worth a goroutine to find.
	minShare = 2

	// However many callers fail, doubt is cast no more often than this. A tablet
	// moves in milliseconds; a dead server's thousands take seconds.
	doubtTabletEvery   = 5 * time.Millisecond
	doubtRecoveryEvery = 2 * time.Second
	doubtServerEvery   = 100 * time.Millisecond
	// doubtTimeout is how long a look-up keeps a call from a server that may be well.
	doubtTimeout = 200 * time.Millisecond
	// suspectFor is how long a server's tablets may take to find new owners.
	suspectFor = time.Minute
)

// moment is a reading of a clock. It only paces look-ups. Zero is long ago.
type moment int64

// clock counts from an origin, so that setting the time of day cannot upset it.
type clock struct{ origin time.Time }

func newClock() clock { return clock{time.Now().Add(-time.Hour)} }

func (c clock) now() moment { return moment(time.Since(c.origin)) }

// within reports whether m was less than d ago.
func (c clock) within(m moment, d time.Duration) bool { return time.Duration(c.now()-m) < d }

// Server is an address that tablets are served at. There is one for each
// address, so pointers to them can be compared.
type Server struct {
	Addr     string
	number   uint32 // From 1, in the order in which the directory heard of them.
	clock    clock
	doubted  atomic.Int64 // A moment. What was checked before it is in doubt.
	answered atomic.Int64 // The moment at which it last answered a probe.
	// silent says that it left a question to a node that was asked later, and that no answer has named it since. Directory.mu guards it.
	silent bool
}

// Doubt records that the server did not answer. All its tablets, in every
// table, are looked up again before they are next used.
func (s *Server) Doubt() {
	if !s.clock.within(moment(s.doubted.Load()), doubtServerEvery) {
		s.doubted.Store(int64(s.clock.now()))
	}
}

// trusted needs m.mu.
func (m *Map) trusted(e *entry) bool {
	return e.server != 0 && e.checked > 0 && e.checked >= moment(m.servers[e.server].doubted.Load())
}

// Tablet is where some keys were last known to be.
type Tablet struct {
	Range  keys.Range
	Server *Server
}

// Map caches the locations of one table's tablets. It is safe for concurrent use.
type Map struct {
	Instance schema.Instance // That the table belongs to. It is set before the map is used.

	directory *Directory
	table     ids.Table
	turns     chan struct{} // Held, by sending, for a look-up.

	mu      sync.RWMutex // Guards the fields below.
	tree    tree
	servers []*Server // By number, as far as entries name them. The first is nil.
	flights []*flight
	ahead   int // For the next miss.
	// reassigned has the latest of each dead server, by its number. They are in order, and none overlap.
	reassigned map[uint32][]reassignment
}

// flight is a look-up in progress, which all who want its keys wait for.
type flight struct {
	covers keys.Range // As far as could be told beforehand.
	wide   bool       // It starts at the first of many doubtful tablets, so the answer may end before a waiter's.
	inBulk bool       // It is for a hole, and the client has missed so often that it asks for full replies.
	done   chan struct{}
	// stretches are the entries of its request's, and mayCover their keys.
	stretches [][]entry
	mayCover  keys.Range

	// These are set when it is done.
	end []byte // Of the last tablet in the answer.
	err error
}

// fellShort reports whether a wide flight's answer ended before a place, as it does at a cut in the catalog.
func (f *flight) fellShort(at Place) bool {
	return f.wide && f.err == nil && at.In(f.covers) && !at.In(keys.Range{End: f.end})
}

func (f *flight) mayAnswer(at Place) bool { return len(f.stretches) > 0 && at.In(f.mayCover) }

// NewMap returns a map that knows nothing yet.
func NewMap(d *Directory, table ids.Table) *Map {
	return &Map{directory: d, table: table, turns: make(chan struct{}, maxFlights), tree: newTree(), servers: []*Server{nil}, ahead: firstAhead}
}

// Table returns the ID of the table.
func (m *Map) Table() ids.Table { return m.table }

// Route sets servers[i] to the last known server of row(i), or to nil, and
// returns each i that needs a Find. It makes no call. Rows with equal
// keys get the same server.
func (m *Map) Route(servers []*Server, row func(i int) []byte) (unsure []int) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var group [routedTogether]search
	for from := 0; from < len(servers); from += len(group) {
		searches := group[:min(len(group), len(servers)-from)]
		for i := range searches {
			searches[i].key = row(from + i)
		}
		m.tree.findEach(searches)
		for i := range searches {
			e := m.tree.at(searches[i].spot)
			if servers[from+i] = m.servers[e.server]; !m.trusted(e) {
				unsure = append(unsure, from+i)
			}
		}
	}
	return unsure
}

// Cached is Find without a look-up. It reports whether it is sure of the tablet.
func (m *Map) Cached(at Place) (Tablet, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	s := m.tree.findPlace(at)
	e := m.tree.at(s)
	return Tablet{m.tree.rangeOf(s), m.servers[e.server]}, m.trusted(e)
}

// Doubt records that a server has refused a place as not its own.
func (m *Map) Doubt(at Place, server *Server) { m.doubt(at, server, doubtTabletEvery) }

// DoubtSeldom records that a server is recovering a place. It may have been replaced meanwhile, and not know.
func (m *Map) DoubtSeldom(at Place, server *Server) { m.doubt(at, server, doubtRecoveryEvery) }

func (m *Map) doubt(at Place, server *Server, every time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.tree.at(m.tree.findPlace(at)); m.servers[e.server] == server && e.checked > 0 && !m.directory.clock.within(e.checked, every) {
		e.checked, e.refused = -e.checked, true
	}
}

// Moved takes in tablets that have been announced at their new servers.
func (m *Map) Moved(moves []wire.Arrival) {
	now := m.directory.clock.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, move := range moves {
		if at := m.tree.find(move.Range.Start); move.Table == m.table && !move.Range.Empty() && m.tree.newest(&at, move.Range) < move.Epoch {
			m.install([]wire.Location{{Table: m.table, Range: move.Range, Epoch: move.Epoch, Owner: wire.Owner{Addr: move.Addr}}}, now)
		}
	}
}

// Find returns the tablet at a place, looking it up if it is unknown or in doubt.
// If the catalog is out of reach, a doubtful location is better than none. The
// error is NotFound if the table has been dropped, and ErrNoOwner if the tablet
// is waiting for a server.
func (m *Map) Find(ctx context.Context, at Place) (Tablet, error) {
	tablet, sure := m.Cached(at)
	if !sure && m.follow(1, func(int) Place { return at }) {
		tablet, sure = m.Cached(at)
	}
	if sure {
		return tablet, nil
	}
	began := m.directory.clock.now()
	err := m.check(ctx, at, &caller{began, began})
	switch tablet, _ = m.Cached(at); {
	case tablet.Server != nil && !errs.KindOf(err).Final():
		return tablet, nil
	case err != nil:
		return Tablet{}, err
	}
	return Tablet{}, ErrNoOwner
}

// FindAll looks up row(i) for each i that Route was unsure of, in key order, so that one look-up serves many rows. It stops at an error.
//
// After a pause, thousands of batches come here at once, and must leave the cores to the look-ups that they wait for. So the work
// is by the tablet, and a batch has more goroutines only from the first row that no look-up under way will answer.
func (m *Map) FindAll(ctx context.Context, unsure []int, row func(i int) []byte) error {
	slices.SortFunc(unsure, func(a, b int) int { return bytes.Compare(row(a), row(b)) })
	began := m.directory.clock.now()
	c := caller{began, began}
	rest, err := m.checkRows(ctx, unsure, row, &c, false)
	var finding errgroup.Group
	for share := range slices.Chunk(rest, max(minShare, (len(rest)+maxFlights-1)/maxFlights)) {
		finding.Go(func() error {
			_, err := m.checkRows(ctx, share, row, new(c), true)
			return err
		})
	}
	return cmp.Or(err, finding.Wait())
}

// checkRows checks the tablets of some sorted rows in turn. Unless it is to ask, it stops at the first that needs a new flight, and returns the rest.
func (m *Map) checkRows(ctx context.Context, rows []int, row func(i int) []byte, c *caller, ask bool) (rest []int, _ error) {
	for checked := 0; ; checked = 1 {
		var needsNew bool
		if rows, needsNew = m.skipChecked(rows, checked, row, c.began); len(rows) == 0 || needsNew && !ask {
			return rows, nil
		}
		if err := m.check(ctx, Place{Key: row(rows[0])}, c); err != nil {
			return nil, err
		}
	}
}

// skipChecked returns the rows from the first that needs a flight, and whether that is a new one. The first so many, and their tablets, have been checked.
func (m *Map) skipChecked(rows []int, checked int, row func(i int) []byte, since moment) (rest []int, needsNew bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for ; len(rows) > 0; checked-- {
		at := Place{Key: row(rows[0])}
		if checked <= 0 {
			if f, needsNew := m.join(at, since, true, true); f != nil || needsNew {
				return rows, needsNew
			}
		}
		s := m.tree.findPlace(at)
		end := m.tree.rangeOf(s).End
		for rows = rows[1:]; len(rows) > 0 && m.tree.at(s).known && keys.Below(row(rows[0]), end); {
			rows = rows[1:]
		}
	}
	return nil, false
}

// ErrNoOwner says that the catalog was read, and names no server for the tablet.
var ErrNoOwner error = errs.New(errs.NotServing, "the row's tablet has no server just now: see `tern status`")

// A caller looks up one place after another.
type caller struct {
	began    moment
	answered moment // When its last look-up ended. It stands still once one has taken doubtTimeout, so that is spent only once.
}

// check returns once the place is trusted, has been looked up since the caller began, or is worth trying as it is.
// If a wide look-up does not reach the place, the next one might not either. So it then asks for the place itself.
func (m *Map) check(ctx context.Context, at Place, c *caller) error {
	for wide, first := true, true; ; first = false {
		f, mine := m.board(at, c.began, wide, first)
		if f == nil {
			return nil
		}
		if landed, err := m.await(ctx, f, at, c.answered); !landed {
			return err
		}
		if clock := m.directory.clock; f.err == nil && clock.within(c.answered, doubtTimeout) {
			c.answered = clock.now()
		}
		if f.err != nil && (at.In(f.covers) || f.mayAnswer(at)) || mine && !wide {
			return f.err
		}
		wide = wide && !mine && !f.fellShort(at)
	}
}

// await waits for a flight. If that is slow, and the place is in doubt only because its server
// once failed to answer, it ends early when that server answers: the catalog may be away for seconds.
func (m *Map) await(ctx context.Context, f *flight, at Place, since moment) (landed bool, _ error) {
	left := doubtTimeout - time.Duration(m.directory.clock.now()-since)
	if left <= 0 && m.lastServer(at).hasJustAnswered() { // Each tablet of a batch comes here.
		return false, nil
	}
	slow := time.NewTimer(left)
	defer slow.Stop()
	var server *Server
	for probed := (<-chan singleflight.Result)(nil); ; {
		select {
		case <-f.done:
			return true, nil
		case <-ctx.Done():
			return false, errs.New(errs.Unreachable, "no answer yet from the catalog: %w", ctx.Err())
		case <-slow.C:
			if server = m.lastServer(at); server != nil {
				probed = m.directory.probe(server.Addr)
			}
		case result := <-probed:
			if result.Err == nil {
				server.answered.Store(int64(server.clock.now()))
				return false, nil
			}
		}
	}
}

// lastServer returns that of a place, or nil if it has none or has refused the place.
func (m *Map) lastServer(at Place) *Server {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if e := m.tree.at(m.tree.findPlace(at)); e.checked > 0 {
		return m.servers[e.server]
	}
	return nil
}

// hasJustAnswered reports whether the server, which may be nil, has lately answered a probe, and has not been doubted since.
func (s *Server) hasJustAnswered() bool {
	return s != nil && s.answered.Load() >= s.doubted.Load() && s.clock.within(moment(s.answered.Load()), doubtTimeout)
}

// join returns a flight in progress to wait for, or whether the place needs a new one. Only a place's first flight counts on stretches.
// It needs m.mu, if only to read.
func (m *Map) join(at Place, since moment, wide, first bool) (f *flight, needsNew bool) {
	e := m.tree.at(m.tree.findPlace(at))
	ownerless := e.server == 0 && m.directory.clock.within(e.checked, doubtTabletEvery)
	if m.trusted(e) || ownerless || e.checked >= since {
		return nil, false
	}
	if i := slices.IndexFunc(m.flights, func(f *flight) bool { return (wide || !f.wide) && at.In(f.covers) }); i >= 0 {
		return m.flights[i], false
	}
	if i := slices.IndexFunc(m.flights, func(f *flight) bool { return first && f.mayAnswer(at) }); i >= 0 {
		return m.flights[i], false
	}
	if len(m.flights) == maxFlights+maxWaiting {
		return m.flights[0], false
	}
	return nil, true
}

// board returns a flight to wait for, or nil if the place needs none.
func (m *Map) board(at Place, since moment, wide, first bool) (f *flight, mine bool) {
	m.mu.RLock() // When a server dies, every batch comes here, and few of those begin a flight.
	f, needsNew := m.join(at, since, wide, first)
	if m.mu.RUnlock(); !needsNew {
		return f, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if f, needsNew = m.join(at, since, wide, first); !needsNew {
		return f, false
	}
	s := m.tree.findPlace(at)
	e := m.tree.at(s)
	f = &flight{covers: m.tree.rangeOf(s), done: make(chan struct{})}
	m.flights = append(m.flights, f)
	if server := m.servers[e.server]; e.refused {
		e.refused = false
		was := wire.Location{Table: m.table, Range: f.covers, Epoch: e.epoch}
		go m.fly(f, func(*wire.Hints) (*wire.LocateReply, error) {
			return &wire.LocateReply{Tablets: m.directory.follow(server, was)}, nil
		})
		return f, false // If it learns nothing, the catalog is still to be asked.
	}
	request := &wire.LocateRequest{Table: m.table, Key: bytes.Clone(at.Key), Before: at.Before, Ahead: slackAhead, Hints: true}
	if !e.known {
		f.covers = f.covers.Intersect(m.directory.reach(m.table, at))
		request.End = m.tree.rangeOf(s).End
		request.Ahead, m.ahead = m.ahead, min(4*m.ahead, wire.MaxLocations-1)
		f.inBulk = request.Ahead == wire.MaxLocations-1
	} else if wide {
		reach := m.directory.reach(m.table, at)
		from, to := m.doubtsAround(s, reach)
		f.covers, f.wide = reach.Intersect(keys.Range{Start: m.tree.start(from), End: m.tree.rangeOf(to).End}), true
		request.Key, request.Before, request.Ahead = f.covers.Start, false, to.entry-from.entry+slackAhead
		if first && e.checked > 0 { // The doubt is not of this tablet alone.
			m.addStretches(f, request, s.page, reach)
		}
	}
	go m.fly(f, func(room *wire.Hints) (*wire.LocateReply, error) {
		return m.directory.lookUp(context.Background(), request, room)
	})
	return f, true
}

// doubtsAround returns the first and the last doubtful tablet in the page of s that begin within reach.
// One look-up takes in them all, so dead servers cost one for each page, however many
// they are. That includes a tablet which has since been found to be still with one of them.
func (m *Map) doubtsAround(s spot, reach keys.Range) (first, last spot) {
	first, last = s, s
	for i := range m.tree.pages[s.page].entries {
		e := m.tree.at(spot{s.page, i})
		if e.known && reach.Contains(m.tree.start(spot{s.page, i})) &&
			(!m.trusted(e) || m.directory.clock.within(moment(m.servers[e.server].doubted.Load()), suspectFor)) {
			first.entry, last.entry = min(first.entry, i), max(last.entry, i)
		}
	}
	return first, last
}

// fly belongs to no caller, so that one who leaves does not fail the others.
func (m *Map) fly(f *flight, ask func(room *wire.Hints) (*wire.LocateReply, error)) {
	defer close(f.done)
	m.turns <- struct{}{}
	began := m.directory.clock.now()
	room := wire.BorrowHints()
	defer room.GiveBack()
	reply, err := ask(room)
	<-m.turns
	m.mu.Lock()
	defer m.mu.Unlock()
	m.flights = slices.DeleteFunc(m.flights, func(other *flight) bool { return other == f })
	if f.err = err; err == nil && len(reply.Tablets) > 0 {
		f.end = reply.Tablets[len(reply.Tablets)-1].Range.End
		m.installTenures(f, reply, began)
		m.install(reply.Tablets, began)
		if f.inBulk && keys.CompareEnds(f.end, f.covers.End) >= 0 {
			m.fillBefore(reply.Tablets[0].Range.Start)
		}
	}
}

// fillBefore looks up the start of the hole that ends at a key, if there is one. Nobody need wait for that. It needs m.mu.
//
// An answer fills a hole from the row that missed onwards, so each would leave a smaller hole. The last ones are of one tablet,
// and among a million those would hold up over 1% of a writer's batches for its first hour.
func (m *Map) fillBefore(end []byte) {
	at := Place{Key: end, Before: true}
	s := m.tree.findPlace(at)
	hole := m.tree.rangeOf(s).Intersect(m.directory.reach(m.table, at))
	isAsked := func(f *flight) bool { return f.covers.Overlaps(hole) }
	if len(end) == 0 || m.tree.at(s).known || len(m.flights) >= maxFlights || slices.ContainsFunc(m.flights, isAsked) {
		return
	}
	f := &flight{covers: hole, wide: true, done: make(chan struct{})}
	m.flights = append(m.flights, f)
	request := &wire.LocateRequest{Table: m.table, Key: hole.Start, End: hole.End, Ahead: wire.MaxLocations - 1, Hints: true}
	go m.fly(f, func(room *wire.Hints) (*wire.LocateReply, error) {
		return m.directory.lookUp(context.Background(), request, room)
	})
}

// install adds adjacent tablets, except where the map has something newer:
// answers can overtake each other.
func (m *Map) install(tablets []wire.Location, checked moment) {
	servers := m.directory.learn(tablets)
	same := m.refresh(tablets, servers, checked)
	if tablets, servers = tablets[same:], servers[same:]; len(tablets) == 0 {
		return
	}
	run := make([]keyedEntry, 0, len(tablets))
	at := m.tree.find(tablets[0].Range.Start)
	for i := range tablets {
		t := &tablets[i]
		stale := m.tree.newest(&at, t.Range) > t.Epoch
		if !stale {
			run = append(run, keyedEntry{entry{server: m.numberOf(servers[i]), checked: checked, epoch: t.Epoch, known: true}, t.Range.Start})
		}
		if len(run) > 0 && (stale || i == len(tablets)-1) {
			end := t.Range.End
			if stale {
				end = t.Range.Start
			}
			m.tree.replace(keys.Range{Start: run[0].start, End: end}, run)
			run, at = run[:0], m.tree.find(t.Range.End)
		}
	}
}

// refresh is install for as long as the tablets have the bounds that the map knows, as after a recovery. It returns how many do.
func (m *Map) refresh(tablets []wire.Location, servers []*Server, checked moment) int {
	at := m.tree.find(tablets[0].Range.Start)
	if !bytes.Equal(m.tree.start(at), tablets[0].Range.Start) {
		return 0
	}
	for i := range tablets {
		t := &tablets[i]
		next, end := m.tree.after(at)
		if !bytes.Equal(end, t.Range.End) {
			return i
		}
		m.tree.at(at).update(m.numberOf(servers[i]), t.Epoch, checked)
		at = next
	}
	return len(tablets)
}

// numberOf returns what stands for a server, which may be nil, in an entry. It needs m.mu.
func (m *Map) numberOf(s *Server) uint32 {
	if s == nil {
		return 0
	}
	for int(s.number) >= len(m.servers) {
		m.servers = append(m.servers, nil)
	}
	m.servers[s.number] = s
	return s.number
}
