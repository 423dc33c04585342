package client

// This file has a client that makes wide writes follow a recovery through its relay, and not through the catalog: see package reassigned.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/wire"
)

// recoveries is what a client has heard of them for one table. relays.mu guards it.
type recoveries struct {
	asking backgroundQuery
	next   uint64
	heard  time.Time
	latest time.Time // When it last heard of a reassignment.
	// since has the servers that were being recovered when it last heard, with when it first heard so. It is never modified.
	since map[*locate.Server]time.Time
}

// askReassigned comes before some rows are looked up. It asks now and then, and may wait a moment for the answer.
// It reports false if the client has no relays, or if no row has a server.
func (r *relays) askReassigned(ctx context.Context, tablets *locate.Map, servers []*locate.Server, rows []int) bool {
	r.mu.Lock()
	if !r.listed || !slices.ContainsFunc(rows, func(row int) bool { return servers[row] != nil }) {
		r.mu.Unlock()
		return false
	}
	known := r.recoveries[tablets.Table()]
	if known == nil {
		if known = new(recoveries); r.recoveries == nil {
			r.recoveries = map[ids.Table]*recoveries{}
		}
		r.recoveries[tablets.Table()] = known
	}
	unreached := func(row int) bool { return servers[row] != nil && len(r.memberAt(servers[row]).reachedBy) == 0 }
	now, pause := time.Now(), r.pollEvery()
	if len(known.since) > 0 || slices.ContainsFunc(rows, unreached) {
		pause /= 8
	}
	r.start(&known.asking, now, pause, func() bool { return r.fetchReassigned(tablets, known) })
	soon := known.asking.worthWaiting(now)
	if r.mu.Unlock(); soon != nil {
		select {
		case <-soon:
		case <-ctx.Done():
		}
	}
	return true
}

// recovering returns a test for the servers whose tablets are not to be looked up yet, since the client will hear where they go.
// The map then has all that it has heard so far.
func (r *relays) recovering(tablets *locate.Map) func(*locate.Server) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var known recoveries
	if found := r.recoveries[tablets.Table()]; found != nil {
		known = *found
	}
	now, patience := time.Now(), r.patience()/2
	fresh := now.Sub(known.heard) < r.gap()
	// A slow answer is a sign of a crowd, whose look-ups would make it slower.
	due := !fresh && known.asking.running && !known.asking.failed && now.Sub(known.asking.began) < r.gap()/2
	return func(server *locate.Server) bool {
		since, is := known.since[server]
		stuck := min(now.Sub(since), now.Sub(known.latest)) >= patience // Perhaps for the sake of other tablets.
		return due && server != nil || fresh && is && !stuck
	}
}

// followRecoveries is for rows that Route was unsure of. It returns those that are still to be looked up, and the servers whose rows must wait.
func (r *relays) followRecoveries(ctx context.Context, m *locate.Map, servers []*locate.Server, unsure []int, row func(int) []byte,
) (lookUp []int, awaited map[*locate.Server]bool) {
	if m.Follow(unsure, row) {
		unsure = m.Route(servers, row)
	}
	if !r.askReassigned(ctx, m, servers, unsure) {
		return unsure, nil
	}
	recovering := r.recovering(m)
	if unsure = m.Route(servers, row); m.Follow(unsure, row) {
		unsure = m.Route(servers, row)
	}
	awaited = map[*locate.Server]bool{}
	for _, i := range unsure {
		if recovering(servers[i]) {
			awaited[servers[i]] = true
		} else {
			lookUp = append(lookUp, i)
		}
	}
	return lookUp, awaited
}

func (r *relays) fetchReassigned(tablets *locate.Map, known *recoveries) bool {
	r.mu.Lock()
	request := &wire.ReassignedRequest{Table: tablets.Table(), Next: known.next}
	r.mu.Unlock()
	reply, err := askInformant(r, wire.Reassigned, request)
	if err != nil {
		return false
	}
	tablets.Reassigned(reply.Reassignments)
	r.mu.Lock()
	defer r.mu.Unlock()
	now, since := time.Now(), map[*locate.Server]time.Time{}
	for _, addr := range reply.Recovering {
		server := r.client.directory.ServerAt(addr)
		since[server] = cmp.Or(known.since[server], now)
		if m := r.memberAt(server); m.group == nil {
			server.Doubt()
		} else if !m.wanted.IsZero() && known.since[server].IsZero() {
			r.relist(now)
		}
	}
	if len(reply.Reassignments) > 0 {
		known.latest = now
	}
	known.next, known.heard, known.since = reply.Next, now, since
	return true
}
