package client

// A large cluster may have thousands of writers, and a slow moment of one machine befalls them all. If each then called each of its
// servers, those connections would keep the machine slow for good. So very wide writes there keep to the relays, whatever their
// deadlines. A share that goes direct all the same makes a detour, and a client may make only so many.

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
)

const (
	// largeCluster times the least width of a relayed write is how many servers make a cluster large.
	largeCluster = 7
	// crowdWait is relayWait there. It outlasts the recovery of a zone.
	crowdWait = 45 * time.Second
	// crowdMisses is memberMisses there. Readings are at least retryEvery apart.
	crowdMisses = 10
	// detourAfter is how long a write tries only the relays. An owner's answer to a detour allows others for as long.
	detourAfter = crowdMisses * retryEvery
	// A client may try detourBurst owners at once, and then one in each retryEvery. Each that answers earns its write as many more.
	detourBurst = 2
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
	since  time.Time
	earned int // Detours that it may make besides the client's.
}

func (c *crowding) joined() bool { return !c.since.IsZero() }

func (c *crowding) age() time.Duration {
	if !c.joined() {
		return 0
	}
	return time.Since(c.since)
}

// keepsToRelays reports whether a part is of a very wide write in a large cluster, which has time left.
func (p *part) keepsToRelays() bool { return p.via.insists && p.via.crowded }

// detours limits the owners that all of a client's writes turn to. The zero value is ready.
type detours struct {
	mu     sync.Mutex
	tokens *rate.Limiter
	recent map[*locate.Server]detour
}

// detour is the last to one owner. Until a time, others follow for nothing if it was answered, and not at all otherwise.
type detour struct {
	until    time.Time
	answered bool
}

func (d *detours) open(owner *locate.Server) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.recent[owner].answered && time.Now().Before(d.recent[owner].until)
}

// begin reports whether a share may go to its owner. That may cost one of earned, or else a token.
func (d *detours) begin(owner *locate.Server, earned *int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.tokens == nil {
		d.tokens, d.recent = rate.NewLimiter(rate.Every(retryEvery), detourBurst), map[*locate.Server]detour{}
	}
	switch last := d.recent[owner]; {
	case now.Before(last.until):
		return last.answered
	case *earned > 0:
		*earned--
	case d.tokens.AllowN(now, 1):
		maps.DeleteFunc(d.recent, func(_ *locate.Server, old detour) bool { return now.After(old.until) })
	default:
		return false
	}
	d.recent[owner] = detour{until: now.Add(longestPause)}
	return true
}

// end reports whether the owner has answered for the first time.
func (d *detours) end(owner *locate.Server, answered bool) (first bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was := d.recent[owner].answered
	if answered {
		d.recent[owner] = detour{time.Now().Add(detourAfter), true}
	} else if was {
		delete(d.recent, owner)
	}
	return answered && !was
}

// noteCrowd comes after relays have been chosen for a write's small parts. If they have long failed it, some go direct.
// Those spend nothing that the write has earned: that owners answer is no reason for all writers to leave relays that are slow.
func (w *write) noteCrowd() {
	if !w.crowd.joined() && !w.insistsUntil.IsZero() && slices.ContainsFunc(w.small, func(p *part) bool { return p.via.crowded }) {
		w.crowd.since = time.Now()
		w.insistsUntil = w.crowd.since.Add(crowdWait)
	}
	if w.crowd.age() < detourAfter {
		return
	}
	for _, p := range w.small {
		if w.table.client.relays.detours.begin(p.server, new(int)) {
			p.via = via{detour: true}
		}
	}
}

// holdsBack reports whether a part that has no relay, or that its owner has refused, must wait for the next attempt and try a relay then.
// A few go direct, and so learn why. The others ask the catalog, since in a recovery their rows have moved, or are not served yet.
func (w *write) holdsBack(p *part) bool {
	if !w.crowd.joined() || p.via.relay != nil || p.bytes >= maxShareBytes || slices.ContainsFunc(p.entries, func(e entry) bool { return e.direct }) {
		return false
	}
	if p.via.detour = p.via.detour || w.table.client.relays.detours.begin(p.server, &w.crowd.earned); p.via.detour {
		return false
	}
	if !p.direct { // No relay has heard from it.
		p.server.Doubt()
		return true
	}
	for i, e := range p.entries {
		p.entries[i].relayed = 0
		p.tablets.Doubt(locate.Place{Key: w.cells.Row(e.from)}, p.server)
	}
	return true
}

// endDetour is told of each part that has come back.
func (w *write) endDetour(p *part) {
	if err := p.errorOf(0); p.via.detour && w.table.client.relays.detours.end(p.server, !errs.Is(err, errs.NotServing) && !errs.Silent(err)) {
		w.crowd.earned += detourBurst
	}
}
