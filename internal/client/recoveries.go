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
	// since has the servers that were being recovered then, with when the client first heard so.
	since map[*locate.Server]time.Time
}

// recovering returns those of some rows' servers whose tablets are not to be looked up yet, since the client will hear where they go.
// It asks about that if no relay reaches one of them, and may wait a moment for the answer.
func (r *relays) recovering(ctx context.Context, tablets *locate.Map, servers []*locate.Server, rows []int) (awaited map[*locate.Server]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	unreached := func(row int) bool {
		m := r.members[servers[row]]
		return m != nil && len(m.reachedBy) == 0
	}
	if !r.listed || !slices.ContainsFunc(rows, unreached) {
		return nil
	}
	known := r.recoveries[tablets.Table()]
	if known == nil {
		if known = new(recoveries); r.recoveries == nil {
			r.recoveries = map[ids.Table]*recoveries{}
		}
		r.recoveries[tablets.Table()] = known
	}
	r.start(&known.asking, time.Now(), r.pollEvery()/8, func() bool { return r.askReassigned(tablets, known) })
	if soon := known.asking.worthWaiting(time.Now()); soon != nil {
		r.mu.Unlock()
		select {
		case <-soon:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	now := time.Now()
	fresh := now.Sub(known.heard) < r.gap()
	// A slow answer is a sign of a crowd, whose look-ups would make it slower.
	due := !fresh && known.asking.running && !known.asking.failed && now.Sub(known.asking.began) < r.pollEvery()
	awaited = map[*locate.Server]bool{}
	for _, row := range rows {
		since, is := known.since[servers[row]]
		// A recovery may be stuck for the sake of other tablets.
		if due && unreached(row) || fresh && is && now.Sub(since) < r.patience()/2 {
			awaited[servers[row]] = true
		}
	}
	return awaited
}

func (r *relays) askReassigned(tablets *locate.Map, known *recoveries) bool {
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
		server.Doubt()
		if r.memberAt(server).group != nil {
			r.relist(now)
		}
	}
	known.next, known.heard, known.since = reply.Next, now, since
	return true
}
