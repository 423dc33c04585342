package relay

import (
	"context"
	"slices"
	"time"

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
	askWaitLimit = 100 * time.Millisecond
)

// group is what a relay knows of the servers that it passes shares on to.
type group struct {
	all     [][]string      // The answer to wire.RelayGroups.
	stale   <-chan struct{} // Closed when the roster has changed. Nil before the first cut.
	members []*member
	phase   float64            // See relaygroup.Phase.
	byLife  map[uint64]*member // Those that have a reading.
}

type member struct {
	addr string
	// heard is nil unless it has answered the last call. So a server that is silent holds up only the beats that were under way.
	heard   *late.Heard
	failed  bool // It has been called, and heard is nil.
	askedAt time.Time
	asking  chan struct{} // Closed when the question that is under way has ended. Otherwise nil.

	boarding   []*delivery // In the next beat.
	deliveries int         // Those, and the ones that have not been answered.
	lastShares int

	questions chan struct{} // Held, by sending, for each about a share.
}

// hear notes the end of a call to a member. The reading is zero if it failed.
func (g *group) hear(m *member, reading late.ClockSample) {
	if m.heard != nil && m.heard.BootID != reading.BootID {
		delete(g.byLife, m.heard.BootID)
	}
	if m.heard, m.failed = nil, reading.BootID == 0; !m.failed {
		m.heard, g.byLife[reading.BootID] = late.Hear(reading), m
	}
}

// cut brings the group up to date with the roster. It needs r.mu.
func (r *Relay) cut() {
	roster, stale := r.Roster()
	if stale == r.group.stale {
		return
	}
	next := group{stale: stale, byLife: map[uint64]*member{}}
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
		m := &member{addr: addr, questions: make(chan struct{}, maxQuestions)}
		if i := slices.IndexFunc(r.group.members, func(m *member) bool { return m.addr == addr }); i >= 0 {
			m = r.group.members[i]
		}
		if next.members = append(next.members, m); m.heard != nil {
			next.byLife[m.heard.BootID] = m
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

func (r *Relay) readings(ctx context.Context, _ *rpc.None) (*[]wire.Member, error) {
	if r.Unfit() {
		return nil, errUnfit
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
	now, members := time.Now(), make([]wire.Member, len(r.group.members))
	for i, m := range r.group.members {
		if members[i].Addr = m.addr; m.heard != nil && now.Sub(m.heard.At()) < readingLife {
			members[i].Reading = m.heard.By(now)
			members[i].Reading.Seen = m.heard.Elapsed
		}
	}
	return &members, nil
}

// askMembers asks those that have no recent reading. It returns the questions that are worth waiting for.
func (r *Relay) askMembers() (hopeful []chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cut()
	now := time.Now()
	for _, m := range r.group.members {
		if m.heard != nil && now.Sub(m.heard.At()) < readingLife/2 {
			continue
		}
		if m.asking == nil && now.Sub(m.askedAt) >= askEvery {
			m.asking, m.askedAt = make(chan struct{}), now
			go r.ask(m)
		}
		if m.asking != nil && !m.failed && now.Sub(m.askedAt) < askWaitLimit {
			hopeful = append(hopeful, m.asking)
		}
	}
	return hopeful
}

// ask takes no reading from a member that is so slow that shares would run out on their way to it.
func (r *Relay) ask(m *member) {
	ctx, cancel := context.WithTimeout(r.ctx, askTimeout)
	defer cancel()
	var reading late.ClockSample
	began := time.Now()
	if receipt, err := Deliver.Call(ctx, r.Pool, m.addr, &wire.SharedWrite{}); err == nil && time.Since(began) < late.RelayWindow {
		reading = receipt.Reading
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.group.hear(m, reading)
	close(m.asking)
	m.asking = nil
}
