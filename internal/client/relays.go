package client

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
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
	// A write of veryWide times the least width costs so much by the direct way that, if all writers took that for a
	// slow moment, the cluster would stay slow. So it waits up to relayWait for a relay, unless memberMisses readings lack just that owner.
	veryWide                = 3
	relayWait, memberMisses = 5 * time.Second, 3
	// Readings that take longer than promptRead are of no use, since relayed attempts would run out on their way.
	// They are asked for up to slowReads times, each within readTimeout, and meanwhile from the next of the group's first candidates.
	promptRead, readTimeout = 300 * time.Millisecond, 2 * time.Second
	slowReads, candidates   = 3, 4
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

// SetRelayWidth makes writes to so many servers wide, for a test. The client must not have written yet.
func (c *Client) SetRelayWidth(servers int) { c.relays.width = servers }

// relays is what a client knows of the cluster's groups. It is all a hint, and is fetched only while the client makes wide writes.
type relays struct {
	client  *Client
	width   int
	detours detours

	mu       sync.Mutex // Guards the fields below, and the groups with their members.
	groups   []*group
	byServer map[*locate.Server]*member
	listing  backgroundQuery
	outdated bool    // The groups seem to have changed.
	lacking  absence // Of the groups.
	worked   bool    // Some relay has given readings, so the client is not too far away for that.

	suspicions map[*locate.Server]*suspicion // By relay.
}

type group struct {
	addrs   []string // The first is its relay, and the second its deputy.
	members []member
	relay   *locate.Server // The one that gave the readings. Nil if there is none, or it has failed since.
	failed  string         // The last relay that failed a write, until it has been passed over once.
	refused bool           // Some share has not been applied since the readings were asked for.
	reading backgroundQuery
	lacking absence // Of a relay, or of its next readings.
}

type member struct {
	group  *group
	sender *late.Sender
	heard  *late.Heard // Nil if the relay gave none.
	misses int         // The readings in a row that have lacked it.
	// settlesBy is when the readings should have settled the last share that was given up.
	settlesBy time.Time
}

// absence is the time for which writes have wanted something in vain. The zero value means that they have not.
type absence struct {
	since    time.Time
	hopeless bool // The cluster has refused promptly, so waiting does not help.
}

// shorter notes that a write wants it now, and reports whether the absence is within a limit.
func (a *absence) shorter(limit time.Duration, now time.Time) bool {
	if a.since.IsZero() {
		a.since = now
	}
	return !a.hopeless && now.Sub(a.since) < limit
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
	wait, misses := r.patience()
	for _, p := range parts {
		p.via = via{crowded: r.crowded() && r.worked}
		m := r.byServer[p.server]
		if m == nil {
			r.outdated, p.via.soon = true, r.byServer == nil && r.lacking.shorter(relayWait, now)
			continue
		}
		g := m.group
		pause := g.pauseFor(m, now)
		if r.crowded() && pause > 0 {
			pause = max(pause, retryEvery)
		}
		if !g.reading.running && now.Sub(g.reading.began) >= pause {
			r.start(&g.reading, now, pause, func() bool { return r.read(g) })
		}
		switch {
		case g.relay == nil || m.heard != nil && !m.heard.Usable(now):
			await(&g.reading)
			p.via.soon = g.lacking.shorter(wait, now)
		case m.heard == nil:
			p.via.soon = m.misses < misses && !r.detours.open(p.server) && g.lacking.shorter(wait, now)
		case m.sender.Settled():
			p.via.relay, p.via.heard, p.via.sender = g.relay, m.heard, m.sender.ID()
		default:
			g.refused, p.via.soon = true, now.Before(m.settlesBy)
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
func (g *group) pauseFor(m *member, now time.Time) time.Duration {
	switch {
	case g.failed != "":
		return 0
	case g.refused || now.Sub(g.lacking.since) < relayWait:
		return refusedEvery
	case m.heard == nil || g.reading.failed || g.relay == nil || g.relay.Addr != g.addrs[0]:
		return retryEvery
	}
	return readEvery
}

// list fetches the groups. Servers keep their readings, and groups their relays.
func (r *relays) list() bool {
	began := time.Now()
	listed, err := locate.Ask(context.Background(), r.client.directory, wire.RelayGroups, &rpc.None{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.lacking.hopeless = time.Since(began) < promptRead && !errs.Is(err, errs.Busy)
		return false
	}
	known, members := r.groups, r.byServer
	r.groups, r.byServer, r.outdated = nil, map[*locate.Server]*member{}, false
	for number, addrs := range *listed {
		g := &group{addrs: addrs, members: make([]member, len(addrs))}
		if number < len(known) {
			g = known[number].becomes(g)
		}
		r.groups = append(r.groups, g)
		for i, addr := range addrs {
			server := r.client.directory.ServerAt(addr)
			if was := members[server]; was != nil {
				g.members[i] = *was
			}
			g.members[i].group, g.members[i].sender = g, r.client.senderTo(addr)
			r.byServer[server] = &g.members[i]
		}
	}
	for server := range members {
		if r.byServer[server] == nil && r.crowded() { // Few writes there would dial it to find that out.
			server.Doubt()
		}
	}
	return true
}

// becomes returns the group itself if it has the members of the next, and otherwise the next with what still holds.
func (g *group) becomes(next *group) *group {
	if slices.Equal(g.addrs, next.addrs) {
		return g
	}
	if next.lacking, next.failed = g.lacking, g.failed; g.relay != nil && slices.Contains(next.addrs, g.relay.Addr) {
		next.relay = g.relay
	}
	return next
}

// readings is one server's answer to wire.RelayReadings.
type readings struct {
	addr    string
	members []wire.Member
	err     error
}

// read fetches a group's readings from the first of its candidates that gives them promptly.
func (r *relays) read(g *group) bool {
	r.mu.Lock()
	untried := slices.Clone(g.addrs[:min(candidates, len(g.addrs))])
	if i := slices.Index(untried, g.failed); i >= 0 {
		untried = append(slices.Delete(untried, i, i+1), g.failed)
	}
	g.failed, g.refused = "", false
	crowded := r.crowded()
	r.mu.Unlock()

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	hedgeAfter := promptRead
	if crowded { // A call that is cancelled loses its connection.
		ctx, hedgeAfter = context.WithoutCancel(ctx), retryEvery
	}
	answers := make(chan readings, len(untried))
	for unanswered := len(untried); unanswered > 0; {
		var next <-chan time.Time
		if len(untried) > 0 {
			go func(addr string) { answers <- r.readFrom(ctx, addr) }(untried[0])
			untried, next = untried[1:], time.After(hedgeAfter)
		}
		select {
		case <-next:
		case got := <-answers:
			if got.err == nil && r.install(g, got.addr, got.members) {
				return true
			}
			unanswered--
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outdated = true
	return false
}

func (r *relays) readFrom(ctx context.Context, addr string) readings {
	for range slowReads {
		began := time.Now()
		call, cancel := context.WithTimeout(ctx, readTimeout)
		members, err := wire.RelayReadings.Call(call, r.client.pool, addr, &rpc.None{})
		if cancel(); err != nil {
			return readings{err: err}
		}
		if time.Since(began) <= promptRead {
			return readings{addr: addr, members: *members}
		}
	}
	return readings{err: context.DeadlineExceeded}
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
		m := &g.members[i]
		if m.heard, m.misses = heard[i], m.misses+1; m.heard != nil {
			if m.misses = 0; r.crowded() { // Or each writer that has run out of time would call each owner.
				m.sender.Settle(m.heard)
			}
		}
	}
	g.relay, g.lacking, r.worked = r.client.directory.ServerAt(addr), absence{}, true
	return true
}

// blame notes that a share is not known to have been applied.
func (r *relays) blame(p *part, outcome wire.ShareOutcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v, m := &p.via, r.byServer[p.server]
	if m == nil {
		return
	}
	switch m.group.refused = true; {
	case m.heard == nil || m.heard.BootID != v.validity.BootID:
	case p.unreached(outcome):
		m.heard = nil
	case m.heard.AssignmentEpoch < outcome.AssignmentEpoch:
		sample := m.heard.By(time.Now())
		sample.AssignmentEpoch = outcome.AssignmentEpoch
		m.heard = late.Hear(sample)
	}
}

// abandoned notes that a share which keeps to the relays has been given up.
func (r *relays) abandoned(p *part) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.byServer[p.server]; m != nil {
		m.settlesBy = p.via.relaying.Ends.Add(3 * retryEvery)
	}
}

// replace notes that a relay has failed a write for a server. It returns another of that group, unless there is none within learnTimeout.
func (r *relays) replace(failed, owner *locate.Server) *locate.Server {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.byServer[owner]
	if m == nil {
		return nil
	}
	g := m.group
	if g.relay == failed {
		g.relay, g.failed = nil, failed.Addr
		r.start(&g.reading, time.Now(), 0, func() bool { return r.read(g) })
	}
	if ended := g.reading.worthWaiting(time.Now()); g.relay == nil && ended != nil {
		r.mu.Unlock()
		<-ended
		r.mu.Lock()
	}
	return g.relay
}

// renew asks again, in the background, for what is missing or outdated.
func (r *relays) renew() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, g := range r.groups {
		if g.relay == nil || g.refused || slices.ContainsFunc(g.members, func(m member) bool { return m.heard == nil }) {
			r.start(&g.reading, now, retryEvery, func() bool { return r.read(g) })
		}
	}
	if r.outdated {
		r.start(&r.listing, now, retryEvery, r.list)
	}
}

// relayFor returns a server's relay, or nil, and whether the server is still in some group.
func (r *relays) relayFor(owner *locate.Server) (_ *locate.Server, listed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.byServer[owner]
	if m == nil {
		return nil, false
	}
	return m.group.relay, true
}
