package client

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// defaultRelayWidth is how many servers must have small shares of a write for those to go through relays.
	defaultRelayWidth = 10
	// maxShareBytes is where a share saves little by waiting for a beat, beside what it costs to copy it once more.
	maxShareBytes = 4 << 10

	// learnTimeout is how long a write waits for the groups, or for a relay's readings, before it goes direct.
	learnTimeout = 200 * time.Millisecond
	// readTimeout bounds a question for readings. Over a slower link, relayed attempts would run out on their way.
	readTimeout = 300 * time.Millisecond
	// Readings are fetched again after readEvery; or after retryEvery, if some are missing or from the deputy;
	// or after refusedEvery, if a share has been refused, which new ones may cure.
	readEvery, retryEvery, refusedEvery = 20 * time.Second, time.Second, 250 * time.Millisecond
)

// testRelayWidth replaces defaultRelayWidth in a build that sets it with the linker's -X, to test relays on a small cluster.
var testRelayWidth string

func relayWidth() int {
	if n, err := strconv.Atoi(testRelayWidth); err == nil {
		return n
	}
	return defaultRelayWidth
}

type relayWidthKey struct{}

// WithRelayWidth returns a context in which a test connects a client whose writes to so many servers are wide.
func WithRelayWidth(ctx context.Context, servers int) context.Context {
	return context.WithValue(ctx, relayWidthKey{}, servers)
}

// FollowRelayWidth applies WithRelayWidth, if ctx is from that. The client must not have been used.
func (c *Client) FollowRelayWidth(ctx context.Context) {
	if servers, given := ctx.Value(relayWidthKey{}).(int); given {
		c.relays.width = servers
	}
}

// relays is what a client knows of the cluster's groups. It is all a hint, and is fetched only while the client makes wide writes.
type relays struct {
	client *Client
	width  int

	mu       sync.Mutex // Guards the fields below, and the groups with their members.
	groups   []*group
	byServer map[*locate.Server]*member
	listing  backgroundQuery
	outdated bool // The groups seem to have changed.
}

type group struct {
	addrs   []string // The first is its relay, and the second its deputy.
	members []member
	relay   *locate.Server // The one that gave the readings. Nil if there is none, or it has failed since.
	failed  string         // The last relay that failed a write, until it has been passed over once.
	refused bool           // Some share has not been applied since the readings were asked for.
	reading backgroundQuery
}

type member struct {
	group  *group
	sender *late.Sender
	heard  *late.Heard // Nil if the relay gave none.
}

// backgroundQuery is a question that is put in the background, now and then.
type backgroundQuery struct {
	began   time.Time
	running bool
	failed  bool            // The last one did.
	overdue <-chan struct{} // Closed when it has ended, or has taken learnTimeout.
}

// start runs ask, unless it is running or began less than a pause ago. It needs r.mu.
func (r *relays) start(e *backgroundQuery, now time.Time, pause time.Duration, ask func() bool) {
	if e.running || now.Sub(e.began) < pause {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), learnTimeout)
	e.began, e.running, e.overdue = now, true, ctx.Done()
	go func() {
		defer cancel()
		succeeded := ask()
		r.mu.Lock()
		defer r.mu.Unlock()
		e.running, e.failed = false, !succeeded
	}()
}

// worthWaiting returns nil, or a channel to wait on for an answer that is likely to come soon.
func (e *backgroundQuery) worthWaiting(now time.Time) <-chan struct{} {
	if !e.running || e.failed || now.Sub(e.began) >= learnTimeout {
		return nil
	}
	return e.overdue
}

// choose gives a relay to those of the parts that can have one.
func (r *relays) choose(ctx context.Context, parts []*part) {
	for waits := 0; ; waits++ {
		answered := r.assign(parts, time.Now())
		if answered == nil || waits == 2 { // One for the groups, and one for their readings.
			return
		}
		for _, ended := range answered {
			select {
			case <-ended:
			case <-ctx.Done():
				return
			}
		}
	}
}

// assign is choose by what is known now. It returns the questions whose answers would give more of the parts a relay.
func (r *relays) assign(parts []*part, now time.Time) (answered []<-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	await := func(e *backgroundQuery) {
		if ended := e.worthWaiting(now); ended != nil && !slices.Contains(answered, ended) {
			answered = append(answered, ended)
		}
	}
	for _, p := range parts {
		p.via = via{}
		m := r.byServer[p.server]
		if m == nil {
			r.outdated = true
			continue
		}
		g := m.group
		if pause := g.pauseFor(m); !g.reading.running && now.Sub(g.reading.began) >= pause {
			r.start(&g.reading, now, pause, func() bool { return r.read(g) })
		}
		switch {
		case g.relay == nil || m.heard != nil && !m.heard.Usable(now):
			await(&g.reading)
		case m.heard != nil && m.sender.Settled():
			p.via = via{relay: g.relay, group: g, heard: m.heard, sender: m.sender.ID()}
		}
	}
	if r.outdated {
		if r.start(&r.listing, now, retryEvery, r.list); r.byServer == nil {
			await(&r.listing)
		}
	}
	return answered
}

// pauseFor returns how long after the last question for readings a write to the member puts the next.
func (g *group) pauseFor(m *member) time.Duration {
	switch {
	case g.failed != "":
		return 0
	case g.refused:
		return refusedEvery
	case m.heard == nil || g.reading.failed || g.relay == nil || g.relay.Addr != g.addrs[0]:
		return retryEvery
	}
	return readEvery
}

// list fetches the groups. Those that have not changed keep their readings.
func (r *relays) list() bool {
	listed, err := locate.Ask(context.Background(), r.client.directory, wire.RelayGroups, &rpc.None{})
	if err != nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.groups
	r.groups, r.byServer, r.outdated = nil, map[*locate.Server]*member{}, false
	for _, addrs := range *listed {
		g := &group{addrs: addrs, members: make([]member, len(addrs))}
		if i := slices.IndexFunc(known, func(g *group) bool { return slices.Equal(g.addrs, addrs) }); i >= 0 {
			g = known[i]
		}
		r.groups = append(r.groups, g)
		for i, addr := range addrs {
			g.members[i].group, g.members[i].sender = g, r.client.senderTo(addr)
			r.byServer[r.client.directory.ServerAt(addr)] = &g.members[i]
		}
	}
	return true
}

// read fetches a group's readings from its relay, or else from its deputy.
func (r *relays) read(g *group) bool {
	r.mu.Lock()
	candidates := slices.Clone(g.addrs[:min(2, len(g.addrs))])
	if candidates[0] == g.failed {
		slices.Reverse(candidates)
	}
	g.failed, g.refused = "", false
	r.mu.Unlock()
	for _, addr := range candidates {
		ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
		members, err := wire.RelayReadings.Call(ctx, r.client.pool, addr, &rpc.None{})
		if cancel(); err == nil && r.install(g, addr, *members) {
			return true
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outdated = true
	return false
}

// install makes a server the group's relay, unless it reaches fewer than half of the members.
func (r *relays) install(g *group, addr string, members []wire.Member) bool {
	heard, reached := make([]*late.Heard, len(g.addrs)), 0
	for _, m := range members {
		if i := slices.Index(g.addrs, m.Addr); i >= 0 && m.Reading.BootID != 0 {
			heard[i] = late.Hear(m.Reading)
			reached++
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.EqualFunc(members, g.addrs, func(m wire.Member, addr string) bool { return m.Addr == addr }) {
		r.outdated = true
	}
	if 2*reached < len(members) || reached == 0 {
		return false
	}
	for i := range g.members {
		g.members[i].heard = heard[i]
	}
	g.relay = r.client.directory.ServerAt(addr)
	return true
}

// blame notes that a share is not known to have been applied.
func (r *relays) blame(p *part, outcome wire.ShareOutcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v, m := &p.via, r.byServer[p.server]
	if v.group.refused = true; v.lost && v.group.relay == v.relay {
		v.group.relay, v.group.failed = nil, v.relay.Addr
	}
	if m != nil && m.heard != nil && m.heard.BootID == v.validity.BootID && m.heard.AssignmentEpoch < outcome.AssignmentEpoch {
		sample := m.heard.By(time.Now())
		sample.AssignmentEpoch = outcome.AssignmentEpoch
		m.heard = late.Hear(sample)
	}
}
