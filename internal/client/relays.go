package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/late"
)

const (
	// defaultRelayWidth is how many servers must have small shares of a write for those to go through relays.
	defaultRelayWidth = 10
	// maxShareBytes is where a share saves little by waiting for a beat, beside what it costs to copy it once more.
	maxShareBytes = 4 << 10
	// candidates is how many of its first members a client takes for a group's relay, in turn.
	candidates = 4

	// A fault befalls all writers at once, and their connections to the owners would prolong it without end. So a client's
	// waits grow by perWriter for each writer that its relays have, and a relay's readings say how many those are.
	perWriter = 10 * time.Millisecond
	// A client turns to one owner that two relays have missed in each gap, which is from leastGap to mostGap.
	leastGap, mostGap = time.Second, 6 * time.Second
	// It turns to all that it has no relay for after leastPatience, and twice perWriter for each. With 2,000 that outlasts the recovery of a zone.
	leastPatience, mostPatience = 5 * time.Second, 45 * time.Second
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
	client *Client
	width  int
	uplink uplink

	mu         sync.Mutex // Guards the fields below, and the members.
	members    map[*locate.Server]*member
	listing    backgroundQuery
	informant  *locate.Server // The relay to ask for the groups. It may be nil.
	listed     bool           // The groups have come.
	outdated   bool           // They seem to have changed.
	absent     bool           // The cluster has promptly refused to list them, so waiting does not help.
	writers    int            // The most that a relay has lately said it has.
	recoveries map[ids.Table]*recoveries
	// nextTrial is when the client may next turn to an owner before its patience has run out.
	nextTrial time.Time
	// putOff is the least time for which start has put off a question, since ways last set it.
	putOff time.Duration
	// news is closed, and dropped, when a share that had no way may have one. It is nil unless somebody waits.
	news chan struct{}
}

// member is a server, both as an owner and as a relay.
type member struct {
	server *locate.Server
	sender *late.Sender
	group  []*member // Shared, and never modified. Nil if it is in none.

	heard     *late.Heard // Nil until some relay has given a reading.
	reachedBy []*member   // The relays that have done so, and have not missed it since.
	pausedTo  time.Time   // When it has asked writers to come back.
	// wanted is when a share first found no way to it, and trialAt the earliest that one may go direct then. It is zero while there is a way.
	wanted, trialAt time.Time
	direct          bool // Its shares go direct until there is a way again.
	dead            bool // It has left the groups while there was no way to it.
	slowness        slowness

	relay relayState
}

type relayState struct {
	up       bool      // It has given readings promptly, and has not failed a call since.
	readAt   time.Time // When it gave them.
	stale    bool      // New ones may cure a refusal.
	promptAt time.Time // When it was last seen to pass shares on promptly. Only shares that are in trouble look at that.
	writers  int
	awaited  []string // The members that shares have wanted of it since it was last asked.
	asked    bool     // It was then asked to wait for some.
	reading  backgroundQuery
	nextMove map[ids.Table]uint64
}

// way is how a share can go just now. The zero value says that it must wait.
type way struct {
	relay  *locate.Server
	heard  *late.Heard
	sender uint64
	direct bool
	// inSpell says that many of the owner's shares have been too slow, so that it matters how this one fares.
	inSpell bool
	// soon, unless it is nil, is closed in a moment, when there may be a relay.
	soon <-chan struct{}
}

// memberAt needs r.mu.
func (r *relays) memberAt(server *locate.Server) *member {
	m := r.members[server]
	if m == nil {
		if r.members == nil {
			r.members = map[*locate.Server]*member{}
		}
		m = &member{server: server, sender: r.client.senderTo(server.Addr)}
		r.members[server] = m
	}
	return m
}

// gap needs r.mu, as do patience and pollEvery.
func (r *relays) gap() time.Duration {
	return min(max(leastGap, time.Duration(r.writers)*perWriter), mostGap)
}

func (r *relays) patience() time.Duration {
	return min(leastPatience+2*time.Duration(r.writers)*perWriter, mostPatience)
}

// pollEvery paces all that a client asks because a share has no way.
func (r *relays) pollEvery() time.Duration { return r.gap() / 4 }

// wayTo chooses for a share of an owner, which follows the writes that had returned by some time.
// That is zero for a copy, which cancels nothing and overtakes nothing. It needs r.mu.
func (r *relays) wayTo(m *member, follows, now time.Time) (w way) {
	if now.Before(m.pausedTo) {
		return w
	}
	if m.slowness.direct.lasts(now) {
		m.slowness.prolong(now)
		return way{direct: true}
	}
	relay, missed, soon := r.relayOf(m, now)
	// An attempt that was given up must be cancelled by a direct one, unless a reading shows that it has run out.
	var unsettled, wasDirect bool
	if relay != nil && !follows.IsZero() {
		unsettled, wasDirect = m.sender.MustCancel(follows)
	}
	if relay != nil && !unsettled {
		m.wanted, m.direct = time.Time{}, false
		return way{relay: relay.server, heard: m.heard, sender: m.sender.ID(), inSpell: m.slowness.inSpell(now)}
	}
	if m.slowness.prolong(now); unsettled {
		r.await(relay, m, now)
	}
	if wasDirect { // The client calls this owner anyway, so to wait would spare it nothing.
		return way{direct: true}
	}
	if m.wanted.IsZero() {
		m.wanted, m.trialAt = now, now.Add(r.gap()/2+rand.N(r.gap()/2))
	}
	switch {
	case m.direct:
	case now.Sub(m.wanted) >= r.patience() && r.client.pool.ShortOfCores(): // It is not the relays that are slow, and a call to each owner costs far more.
		m.wanted = now
	case now.Sub(m.wanted) >= r.patience():
		m.direct = true
	case (unsettled || missed && !now.Before(m.trialAt)) && !now.Before(r.nextTrial):
		m.direct, r.nextTrial = true, now.Add(r.gap())
	}
	if w.direct = m.direct || m.group == nil && r.absent; !w.direct {
		w.soon = soon
	}
	return w
}

// relayOf returns the first of a group's candidates that is up and reaches an owner, and asks for what it lacks to tell.
// It looks no further than two that are up and miss the owner, and then says so. One that has been too slow comes last. It needs r.mu.
func (r *relays) relayOf(m *member, now time.Time) (relay *member, missed bool, soon <-chan struct{}) {
	if r.outdated {
		r.relist(now)
	} else if m.group == nil {
		r.start(&r.listing, now, r.pollEvery(), r.list)
	}
	if m.group == nil {
		if r.listed { // It has died, or is new.
			m.server.Doubt()
		}
		return nil, false, r.listing.worthWaiting(now)
	}
	var slow *member
	misses := 0
	for _, relay := range m.group[:min(candidates, len(m.group))] {
		state := &relay.relay
		switch reaches := slices.Contains(m.reachedBy, relay); {
		case state.up && reaches && m.heard.Usable(now):
			if m.slowness.avoids(relay, now) {
				slow = relay
				continue
			}
			if state.stale || now.Sub(state.readAt) >= readEvery {
				r.read(relay, now, r.pollEvery())
			}
			return relay, false, nil
		case state.up && !reaches && now.Sub(state.readAt) < readEvery:
			r.await(relay, m, now)
			if misses++; misses == min(2, len(m.group)) {
				return slow, slow == nil, nil
			}
		default:
			if r.read(relay, now, r.pollEvery()); state.reading.worthWaiting(now) != nil {
				return nil, false, state.reading.overdue
			}
		}
	}
	r.start(&r.listing, now, r.gap(), r.list) // They may all have left.
	return slow, false, nil
}

// await has a relay say when it hears from a member. It needs r.mu.
func (r *relays) await(relay, m *member, now time.Time) {
	if !slices.Contains(relay.relay.awaited, m.server.Addr) {
		relay.relay.awaited = append(relay.relay.awaited, m.server.Addr)
	}
	pause := r.pollEvery()
	if !relay.relay.asked { // Until it has been, the client would not hear that the member has left.
		pause = 0
	}
	r.read(relay, now, pause)
}

// ways sets the way of each of some shares. It waits for the answers that are due in a moment. If no share has a way then,
// it waits a little longer for news, or until wake is raised.
func (r *relays) ways(ctx context.Context, ways []way, owner func(int) *locate.Server, follows time.Time, wake <-chan struct{}) {
	for waits := 0; ; waits++ {
		var soon <-chan struct{}
		none, now := true, time.Now()
		r.mu.Lock()
		pause := r.pollEvery()
		r.putOff = pause
		for i := range ways {
			m := r.memberAt(owner(i))
			w := r.wayTo(m, follows, now)
			if ways[i], none = w, none && w.relay == nil && !w.direct; w.soon != nil {
				soon = w.soon
			}
			if now.Before(m.pausedTo) {
				pause = min(pause, m.pausedTo.Sub(now))
			}
		}
		if none && r.news == nil {
			r.news = make(chan struct{})
		}
		news := r.news
		pause = min(pause, r.putOff)
		r.mu.Unlock()

		switch {
		case soon != nil && waits < candidates:
			select {
			case <-soon:
				continue
			case <-ctx.Done():
			}
		case none:
			limit := time.NewTimer(pause)
			select {
			case <-news:
			case <-limit.C:
			case <-wake:
			case <-ctx.Done():
			}
			limit.Stop()
		}
		return
	}
}

// tell needs r.mu.
func (r *relays) tell() {
	if r.news != nil {
		close(r.news)
		r.news = nil
	}
}
