package client

// A large cluster may have thousands of writers, and a slow moment of one machine befalls them all. If each then called each of its
// servers, those connections would keep the machine slow for good. So their very wide writes keep to the relays for much longer.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// largeCluster times the least width of a relayed write is how many servers make a cluster large.
	largeCluster = 7
	// crowdWait is relayWait there. It outlasts the recovery of a zone.
	crowdWait = 45 * time.Second
	// crowdTimeout is relayTimeout there. To give up on a relay that is only busy costs it a new connection, and its owners a question each.
	crowdTimeout = 2 * time.Second
	// A write pauses between attempts for a third of its age, up to about longestCrowdPause.
	longestCrowdPause = 3 * time.Second
	// scoutsEach is how many parts may go direct between two pauses, and how many more for each whose server has taken or judged it.
	scoutsEach = 2
	// crowdMisses is memberMisses there. Readings are at least retryEvery apart.
	crowdMisses = 10
	// A relay is asked about unknown shares within askAgainAfter, and then less and less often until askRelayFor has passed.
	// That is over before their owners forget them.
	askAgainAfter, askRelayFor = time.Second, 3 * time.Second
	// askRoundTime is enough for one such question, and then one to the owner.
	askRoundTime = 5 * time.Second
)

// crowded reports whether the cluster is large. It needs r.mu.
func (r *relays) crowded() bool { return len(r.byServer) >= largeCluster*r.width }

// patience returns how long very wide writes wait for a relay, and for how many readings that lack an owner. It needs r.mu.
func (r *relays) patience() (time.Duration, int) {
	if r.crowded() {
		return crowdWait, crowdMisses
	}
	return relayWait, memberMisses
}

// crowding is the state of a very wide write in a large cluster. It is zero for any other.
type crowding struct {
	since  time.Time // When it first used a relay.
	scouts int       // The parts that may yet go direct before the next pause.
	earned int       // By those that have.
}

// noteCrowd comes after relays have been chosen for a write's small parts.
func (w *write) noteCrowd() {
	if w.crowd.since.IsZero() && !w.insistsUntil.IsZero() && slices.ContainsFunc(w.small, func(p *part) bool { return p.via.crowded }) {
		w.crowd = crowding{since: time.Now(), scouts: scoutsEach}
		w.insistsUntil = w.crowd.since.Add(crowdWait)
	}
}

// pause returns the least time before the next attempt. It grows, so that the writers together come to ask for less than the cluster can do.
func (c *crowding) pause() time.Duration {
	if c.since.IsZero() {
		return 0
	}
	c.scouts = scoutsEach + c.earned
	pause := min(time.Since(c.since)/3, longestCrowdPause)
	return pause/2 + rand.N(pause+1)
}

// rest takes the pause before an attempt. Toward the end of a long one it renews the readings and then the groups,
// or each of those would take an attempt of its own.
func (w *write) rest() {
	pause := max(w.redials.pause(), w.crowd.pause())
	if w.crowd.since.IsZero() || pause < retryEvery {
		pauseWithin(w.ctx, pause)
		return
	}
	pauseWithin(w.ctx, pause-2*learnTimeout)
	for range 2 {
		w.table.client.relays.renew()
		pauseWithin(w.ctx, learnTimeout)
	}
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

// note is told of each part that has come back.
func (c *crowding) note(p *part) {
	if err := p.errorOf(0); !c.since.IsZero() && p.via.scout && !errs.Is(err, errs.NotServing) && !errs.Silent(err) {
		c.earned += scoutsEach
	}
}

// holdsBack reports whether a part that has no relay, or that its owner has refused, must wait for the next attempt and try a relay then.
// A few go direct, and so learn why. The others ask the catalog, since in a recovery their rows have moved, or are not served yet.
func (w *write) holdsBack(p *part) bool {
	if w.crowd.since.IsZero() || p.via.relay != nil || p.bytes >= maxShareBytes || slices.ContainsFunc(p.entries, func(e entry) bool { return e.direct }) ||
		time.Now().After(w.insistsUntil) || !hasTime(w.ctx, time.Second) {
		return false
	}
	if p.via.scout = w.crowd.scouts > 0; p.via.scout {
		w.crowd.scouts--
		return false
	}
	for i := range p.entries {
		p.entries[i].relayed = 0
	}
	p.server.Doubt()
	return true
}

// keepsToRelays reports whether a part is of a very wide write in a large cluster, which has time left.
func (p *part) keepsToRelays() bool { return p.via.insists && p.via.crowded }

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

// inquireThroughRelay is inquire for one write's parts in a call. It asks their owners itself only when no relay can tell.
func (c *Client) inquireThroughRelay(ctx context.Context, parts []*part) {
	for began := time.Now(); len(parts) > 0 && time.Since(began) < askRelayFor && hasTime(ctx, askRoundTime); {
		_ = backoff.Sleep(ctx, rand.N(askAgainAfter+time.Since(began))) // Its end is seen below.
		c.relays.renew()
		var relay *locate.Server
		var lost wire.SharedWrite
		parts = slices.DeleteFunc(parts, func(p *part) bool {
			its, listed := c.relays.relayFor(p.server)
			if !listed || ctx.Err() != nil {
				go c.inquire(p)
				return true
			}
			relay, lost.Table = its, p.tablets.Table()
			lost.Shares = append(lost.Shares, wire.Share{ShareValidity: p.via.validity, Entries: len(p.entries)})
			return false
		})
		if relay == nil {
			continue
		}
		outcomes, asked := make(wire.ShareOutcomes, len(parts)), parts
		c.askDeputy(relay, &lost, outcomes)
		parts = nil
		for i, p := range asked {
			if outcomes[i].Known() {
				c.conclude(p, outcomes[i])
			} else {
				parts = append(parts, p)
			}
		}
	}
	for _, p := range parts {
		go c.inquire(p)
	}
}
