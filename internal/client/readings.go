package client

// This file keeps up what a client knows of relays: by asking in the background, and from the answers to its shares.

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// learnTimeout is how long a write waits for the groups, or for one server's readings before it asks the next.
	learnTimeout = 200 * time.Millisecond
	// A relay whose readings take longer than promptRead is of no use, since shares would run out on their way.
	promptRead = 300 * time.Millisecond
	// A reading was held up if it lags an earlier one by more than heldUp.
	heldUp = 100 * time.Millisecond
	// readEvery is well within the time for which a reading can be used.
	readEvery = 20 * time.Second
)

// backgroundQuery is a question that is put in the background, now and then.
type backgroundQuery struct {
	began   time.Time
	running bool
	failed  bool            // The last one did.
	overdue <-chan struct{} // Closed when it has ended, or has taken learnTimeout.
}

// start runs ask, unless it is running or began less than a pause ago. It needs r.mu.
func (r *relays) start(q *backgroundQuery, now time.Time, pause time.Duration, ask func() bool) {
	if q.running {
		return
	} else if left := pause - now.Sub(q.began); left > 0 {
		r.putOff = min(r.putOff, left)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), learnTimeout)
	q.began, q.running, q.overdue = now, true, ctx.Done()
	go func() {
		defer cancel()
		succeeded := ask()
		r.mu.Lock()
		defer r.mu.Unlock()
		q.running, q.failed = false, !succeeded
	}()
}

// worthWaiting returns nil, or a channel to wait on for an answer that is likely to come soon.
func (q *backgroundQuery) worthWaiting(now time.Time) <-chan struct{} {
	if !q.running || q.failed || now.Sub(q.began) >= learnTimeout {
		return nil
	}
	return q.overdue
}

// relist follows a sign that the groups have changed. The servers of one machine leave them one by one. It needs r.mu.
func (r *relays) relist(now time.Time) {
	r.outdated = true
	r.start(&r.listing, now, r.pollEvery()/4, r.list)
}

// list fetches the groups. Servers keep their readings.
func (r *relays) list() bool {
	began := time.Now()
	listed, err := askInformant(r, wire.RelayGroups, &rpc.None{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.absent = err != nil && time.Since(began) < promptRead && !errs.Is(err, errs.Busy); err != nil {
		return false
	}
	had := map[*member][]*member{}
	for _, m := range r.members {
		had[m], m.group = m.group, nil
	}
	for _, addrs := range *listed {
		group := make([]*member, len(addrs))
		for i, addr := range addrs {
			group[i] = r.memberAt(r.client.directory.ServerAt(addr))
			group[i].group = group
		}
	}
	for _, m := range r.members {
		if !slices.Equal(had[m], m.group) {
			m.relay.reading.began = time.Time{} // It has other members to tell of.
			r.tell()
		}
		if m.group != nil {
			m.dead = false
		} else if had[m] != nil {
			m.server.Doubt()
			m.reachedBy, m.relay.up, m.dead = nil, false, !m.wanted.IsZero()
		}
	}
	r.listed, r.outdated = true, false
	return true
}

// askInformant prefers the relay that has last given readings, since any other node would cost a connection.
func askInformant[Request, Reply any](r *relays, method rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	r.mu.Lock()
	informant := r.informant
	r.mu.Unlock()
	if informant != nil {
		ctx, cancel := context.WithTimeout(context.Background(), relayTimeout)
		defer cancel()
		if reply, err := method.Call(ctx, r.client.pool, informant.Addr, request); err == nil {
			return reply, nil
		}
		r.mu.Lock()
		if r.informant == informant {
			r.informant = nil
		}
		r.mu.Unlock()
	}
	return locate.Ask(context.Background(), r.client.directory, method, request)
}

// read asks a server for its readings, unless it has been asked within a pause. That is longer after a failure. It needs r.mu.
func (r *relays) read(relay *member, now time.Time, pause time.Duration) {
	if relay.relay.reading.failed {
		pause = r.gap()
	}
	long := max(pause, r.pollEvery())
	r.start(&relay.relay.reading, now, pause, func() bool {
		for request := r.requestFor(relay); ; {
			readings := r.readFrom(relay.server.Addr, request)
			if up := r.install(relay, readings); !up || readings.Waited < long {
				return up
			}
			// Shares that still wait must not miss their owner's return.
			if request = r.requestFor(relay); len(request.Awaited) == 0 {
				return true
			}
		}
	})
}

func (r *relays) requestFor(relay *member) *wire.ReadingsRequest {
	r.mu.Lock()
	defer r.mu.Unlock()
	request := new(wire.ReadingsRequest)
	if relay.relay.up {
		request.Awaited = relay.relay.awaited
	}
	relay.relay.awaited, relay.relay.asked, relay.relay.stale = nil, len(request.Awaited) > 0, false
	return request
}

// readFrom returns nil unless the server answers promptly. The first call may have had to connect.
func (r *relays) readFrom(addr string, request *wire.ReadingsRequest) *wire.Readings {
	for range 2 {
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), wire.ReadingsWait+relayTimeout)
		readings, err := wire.RelayReadings.Call(ctx, r.client.pool, addr, request)
		if cancel(); err != nil {
			return nil
		}
		if time.Since(began)-readings.Waited <= promptRead {
			return readings
		}
	}
	return nil
}

// install takes in a server's readings, which may be nil. It is then up, if it reaches half of its group.
func (r *relays) install(relay *member, readings *wire.Readings) (up bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if readings == nil {
		relay.relay.up = false
		return false
	}
	r.informant = relay.server
	if !slices.EqualFunc(readings.Members, relay.group, func(a wire.Member, b *member) bool { return a.Addr == b.server.Addr }) {
		r.relist(time.Now())
	}
	reached := map[*member]bool{}
	for _, told := range readings.Members {
		if told.Reading.BootID == 0 {
			continue
		}
		m, heard := r.memberAt(r.client.directory.ServerAt(told.Addr)), late.Hear(told.Reading)
		settled := m.sender.Settled()
		if m.sender.Settle(heard); !slices.Contains(m.reachedBy, relay) || settled != m.sender.Settled() {
			r.tell()
		}
		m.heard = better(m.heard, heard)
		reached[m] = true
	}
	up = len(reached) > 0 && 2*len(reached) >= len(readings.Members)
	if up && !relay.relay.up {
		r.tell()
	}
	relay.relay.up, relay.relay.readAt, relay.relay.writers = up, time.Now(), readings.Writers
	r.writers = 0
	for _, m := range r.members {
		if m.missedBy(relay); reached[m] {
			m.reachedBy = append(m.reachedBy, relay)
		}
		if time.Since(m.relay.readAt) < mostPatience {
			r.writers = max(r.writers, m.relay.writers)
		}
	}
	return up
}

// better returns the reading to go by, given one that may be nil and one that has just come.
// A share's terms lose the time that their reading was on its way, so one that was held up replaces none that can still be used.
func better(had, heard *late.Heard) *late.Heard {
	if had == nil || had.BootID != heard.BootID {
		return heard
	}
	epoch, now := max(had.AssignmentEpoch, heard.AssignmentEpoch), heard.At()
	if lag := had.By(now).Elapsed - heard.Elapsed; lag > heldUp && lag < late.RelayWindow && had.Usable(now.Add(relayTimeout)) {
		return had.WithEpoch(epoch)
	}
	return heard.WithEpoch(epoch)
}

func (m *member) missedBy(relay *member) {
	m.reachedBy = slices.DeleteFunc(m.reachedBy, func(other *member) bool { return other == relay })
}

// raiseEpoch notes that the member's process of some boot ID has reached an AssignmentEpoch.
func (m *member) raiseEpoch(bootID, epoch uint64) (raised bool) {
	if raised = m.heard != nil && m.heard.BootID == bootID && m.heard.AssignmentEpoch < epoch; raised {
		m.heard = m.heard.WithEpoch(epoch)
	}
	return raised
}

// failed notes that a relay has been silent, or has refused to be one. It is asked for readings again after a gap.
func (r *relays) failed(server *locate.Server) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.informant == server {
		r.informant = nil
	}
	if relay := &r.memberAt(server).relay; relay.up {
		relay.up, relay.reading.failed, relay.reading.began = false, true, time.Now()
	}
}

// noteFailure learns from a relay's answer to a share.
func (r *relays) noteFailure(server *locate.Server, p *part, f *wire.ShareFailure) {
	r.mu.Lock()
	defer r.mu.Unlock()
	relay, m := r.memberAt(server), r.memberAt(p.server)
	m.raiseEpoch(p.via.validity.BootID, f.AssignmentEpoch)
	p.via.cured = f.AssignmentEpoch > p.via.validity.AssignmentEpoch
	switch e := f.Error; {
	case e.Forgotten || errs.Silent(e) && !e.Outcome && !f.Logging:
		m.missedBy(relay)
	case e.Overdue && f.AssignmentEpoch <= p.via.validity.AssignmentEpoch:
		relay.relay.stale = true
	case e.RetryAfter > 0 && !e.Tell && e.Scope <= errs.OfTable:
		m.pausedTo = time.Now().Add(min(e.RetryAfter, leastGap))
	}
}

// nextMove returns what a write of a table tells a relay, so as to hear of the moves that the client has missed.
func (r *relays) nextMove(server *locate.Server, table ids.Table) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.memberAt(server).relay.nextMove[table]
}

// noteMoves takes in those of a relay's answer.
func (r *relays) noteMoves(server *locate.Server, tablets *locate.Map, answer *wire.ShareOutcomes) {
	r.mu.Lock()
	relay := &r.memberAt(server).relay
	if relay.nextMove == nil {
		relay.nextMove = map[ids.Table]uint64{}
	}
	relay.nextMove[tablets.Table()] = answer.NextMove
	for _, move := range answer.Moves { // First, or a share might go to the new owner with terms that are too old for the tablet.
		r.memberAt(r.client.directory.ServerAt(move.Addr)).raiseEpoch(move.BootID, move.AssignmentEpoch)
	}
	r.mu.Unlock()
	if len(answer.Moves) > 0 {
		tablets.Moved(answer.Moves)
	}
}
