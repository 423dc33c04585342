package relay

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// readingLife is how long a relay hands out a reading. Under load each beat brings a new one.
	readingLife = time.Second
	// askEvery paces the questions to a member, and askTimeout bounds each.
	askEvery, askTimeout = 100 * time.Millisecond, 2 * time.Second
	// askWaitLimit is how long a silent member keeps a writer from the others' readings.
	askWaitLimit = askEvery
	// maxAwaited is more servers than any group has.
	maxAwaited = 4 * relaygroup.Size
)

// group is what a relay knows of the servers that it passes shares on to.
type group struct {
	all      [][]string      // The answer to wire.RelayGroups.
	stale    <-chan struct{} // Closed when the roster has changed. Nil before the first cut.
	members  []*member
	phase    float64            // See relaygroup.Phase.
	byBootID map[uint64]*member // Those that have a reading.
}

type member struct {
	addr string
	// heard is nil unless it has answered the last call. So a server that is silent is sent no more shares.
	heard   *late.Heard
	failed  bool // It has been called, and heard is nil.
	askedAt time.Time
	asking  chan struct{} // Closed when the question that is under way has ended. Otherwise nil.

	deliveries []*delivery // Those that wait or are in flight, oldest first.
	lastShares int
	lately     time.Duration // About the longest that its last few have taken.
	nextMove   atomic.Uint64 // In its MoveLog.
}

// hear notes the end of a call to a member. The receipt's reading is zero if it failed. It needs r.mu.
func (r *Relay) hear(m *member, receipt *Receipt) {
	reading := receipt.Reading
	if m.heard != nil && m.heard.BootID != reading.BootID {
		delete(r.group.byBootID, m.heard.BootID)
	}
	if reading.BootID == 0 {
		m.heard, m.failed = nil, true
		return
	}
	if m.heard == nil {
		close(r.revived)
		r.revived = make(chan struct{})
	}
	m.heard, m.failed, r.group.byBootID[reading.BootID] = late.Hear(reading), false, m
	if m.nextMove.Swap(receipt.NextMove) == receipt.NextMove {
		return
	}
	for _, move := range receipt.Moves {
		move.Addr, move.BootID, move.AssignmentEpoch = m.addr, reading.BootID, reading.AssignmentEpoch
		r.moves.Add(move)
	}
}

// cut brings the group up to date with the roster. It needs r.mu.
func (r *Relay) cut() {
	roster, stale := r.Roster()
	if stale == r.group.stale {
		return
	}
	next := group{stale: stale, byBootID: map[uint64]*member{}}
	for _, servers := range relaygroup.Cut(roster) {
		addrs := make([]string, len(servers))
		for i, s := range servers {
			addrs[i] = s.Addr
		}
		next.all = append(next.all, slices.Compact(addrs)) // A server that has restarted may still have its last lease.
	}
	own := relaygroup.Of(r.Name, len(roster))
	next.phase = relaygroup.Phase(own, roster)
	for _, addr := range next.all[own] {
		m := &member{addr: addr}
		if i := slices.IndexFunc(r.group.members, func(m *member) bool { return m.addr == addr }); i >= 0 {
			m = r.group.members[i]
		}
		if next.members = append(next.members, m); m.heard != nil {
			next.byBootID[m.heard.BootID] = m
		}
	}
	r.group = next
}

func (r *Relay) groups(context.Context, *rpc.None) (*[][]string, error) {
	if r.Unfit() {
		return nil, errUnfit
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cut()
	return new(r.group.all), nil
}

func (r *Relay) readings(ctx context.Context, request *wire.ReadingsRequest, writer *rpc.Peer) (*wire.Readings, error) {
	if r.Unfit() {
		return nil, errUnfit
	}
	readings := &wire.Readings{Writers: writer.Connections()}
	awaited := request.Awaited[:min(len(request.Awaited), maxAwaited)]
	if began := time.Now(); len(awaited) > 0 {
		r.awaitAny(ctx, awaited)
		readings.Waited = time.Since(began)
	}
	ctx, cancel := context.WithTimeout(ctx, askWaitLimit)
	defer cancel()
	for _, asking := range r.askMembers() {
		select {
		case <-asking:
		case <-ctx.Done():
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, m := range r.group.members {
		member := wire.Member{Addr: m.addr}
		if m.heardWithin(readingLife, now) {
			member.Reading = m.heard.By(now)
			member.Reading.Seen = m.heard.Elapsed
		}
		readings.Members = append(readings.Members, member)
	}
	return readings, nil
}

func (m *member) heardWithin(age time.Duration, now time.Time) bool {
	return m.heard != nil && now.Sub(m.heard.At()) < age
}

// awaitAny returns when one of some servers has just been heard or is no member, when any member has come back or left, or after wire.ReadingsWait.
// So a writer's shares for an owner that is away wait at the writer, and cost few calls.
func (r *Relay) awaitAny(ctx context.Context, addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, wire.ReadingsWait)
	defer cancel()
	for members := []*member(nil); ; {
		r.mu.Lock()
		r.cut()
		changed := members != nil && !slices.Equal(members, r.group.members)
		members = r.group.members
		now, silent := time.Now(), 0
		for _, m := range r.group.members {
			if slices.Contains(addrs, m.addr) && !m.heardWithin(askEvery, now) {
				silent++
				r.askIfDue(m, now)
			}
		}
		revived, regrouped := r.revived, r.group.stale
		r.mu.Unlock()
		if changed || silent < len(addrs) {
			return
		}
		select {
		case <-time.After(askEvery / 2):
			continue
		case <-regrouped:
			continue
		case <-revived:
		case <-ctx.Done():
		}
		return
	}
}

// askMembers asks those that have no recent reading. It returns the questions that are worth waiting for.
func (r *Relay) askMembers() (hopeful []chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cut()
	now := time.Now()
	for _, m := range r.group.members {
		if m.heardWithin(readingLife/2, now) {
			continue
		}
		if r.askIfDue(m, now); m.asking != nil && !m.failed && now.Sub(m.askedAt) < askWaitLimit {
			hopeful = append(hopeful, m.asking)
		}
	}
	return hopeful
}

// askIfDue needs r.mu.
func (r *Relay) askIfDue(m *member, now time.Time) {
	if m.asking == nil && now.Sub(m.askedAt) >= askEvery {
		m.asking, m.askedAt = make(chan struct{}), now
		go r.ask(m)
	}
}

// ask takes no reading from a member that is so slow that shares would run out on their way to it.
func (r *Relay) ask(m *member) {
	ctx, cancel := context.WithTimeout(r.ctx, askTimeout)
	defer cancel()
	began := time.Now()
	receipt, err := Deliver.Call(ctx, r.Pool, m.addr, &wire.SharedWrite{NextMove: m.nextMove.Load()})
	if err != nil || time.Since(began) >= late.RelayWindow {
		receipt = new(Receipt)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !errs.Is(err, errs.Busy) {
		r.hear(m, receipt)
	}
	close(m.asking)
	m.asking = nil
}
