package assign

import (
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/reassigned"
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
func (r *recoveries) begin(share []catalog.Outline, run int, worker string) (end func(served bool)) {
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
	return func(served bool) {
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
	r, reply := &a.recoveries, new(reassigned.Reply)
	if owners := a.census.Load().owners; owners != nil {
		r.mu.Lock()
		reply.Recovered = slices.DeleteFunc(request.Departed, func(addr string) bool { return owners[addr] || r.pending[addr] > 0 })
		r.mu.Unlock()
	}
	reply.Reassignments, reply.Next = r.log.Since(request.Next, 0) // Last, so that it has all of those.
	return reply
}
