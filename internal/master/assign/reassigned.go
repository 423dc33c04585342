package assign

import (
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/reassigned"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc/wire"
)

// mostAnnounced is the most tablets without a server whose new owners tell the relays of each. Of more, the relays would keep only the last,
// and yet fill all their answers with those.
const mostAnnounced = 8192

// recoveries is what writers are told of the tablets that have been dealt out. Nothing else is decided by it.
type recoveries struct {
	log reassigned.Log

	mu      sync.Mutex
	pending map[string]int // By the address that they are From, the reassignments whose workers are at work.
}

// begin notes a worker's share, which was dealt so many rows in a run. end must follow.
func (r *recoveries) begin(share []catalog.Outline, run int, worker string) (end func(served bool, running []*servermgr.Member)) {
	var all []wire.Reassignment
	for i := range share {
		switch row := &share[i]; {
		case row.Table == ids.Catalog || row.Owner.Addr == "":
		case i%run > 0 && share[i-1].Table == row.Table && share[i-1].Owner == row.Owner:
			all[len(all)-1].Range.End = row.Range.End
		default:
			all = append(all, wire.Reassignment{Table: row.Table, Range: row.Range, From: row.Owner.Addr, To: worker})
		}
	}
	r.count(all, 1)
	dealt := time.Now()
	return func(served bool, running []*servermgr.Member) {
		runs := map[string]bool{}
		for _, m := range running {
			runs[m.Addr] = true
		}
		for i := range all {
			if runs[all[i].From] {
				all[i].Margin = time.Since(dealt)
			}
		}
		if served {
			r.log.Add(all...)
		}
		r.count(all, -1)
	}
}

func (r *recoveries) count(all []wire.Reassignment, change int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending == nil {
		r.pending = map[string]int{}
	}
	for i := range all {
		if r.pending[all[i].From] += change; r.pending[all[i].From] == 0 {
			delete(r.pending, all[i].From)
		}
	}
}

// Reassigned answers reassigned.Fetch.
func (a *Assigner) Reassigned(request *reassigned.Request) *reassigned.Reply {
	return a.recoveries.answer(request, a.census.Load(), a.serverMgr.All())
}

func (r *recoveries) answer(request *reassigned.Request, last *census, running []*servermgr.Member) *reassigned.Reply {
	reply, searched := new(reassigned.Reply), last.owners != nil
	r.mu.Lock()
	for _, addr := range request.Departed {
		if _, owns := last.owners[addr]; searched && !owns && r.pending[addr] == 0 {
			reply.Recovered = append(reply.Recovered, addr)
		}
	}
	for _, m := range running {
		// After a cold start no search has ended, and no server has any tablets.
		if owner, owns := last.owners[m.Addr]; owns && owner != m.Incarnation || r.pending[m.Addr] > 0 || !searched && m.Answering() && m.DataTablets() == 0 {
			reply.Restarted = append(reply.Restarted, m.Addr)
		}
	}
	r.mu.Unlock()
	reply.Reassignments, reply.Next = r.log.Since(request.Next, 0) // Last, so that it has all of the recovered.
	return reply
}
