package reassigned

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Fetch is answered by the leading master.
const Fetch = rpc.Method[Request, Reply]("reassigned.fetch")

// Request asks for the reassignments of all tables.
type Request struct {
	Next     uint64
	Departed []string // The addresses of servers that have lately lost their leases.
}

// Reply has all the reassignments of the servers that are Recovered, unless earlier replies had them or the Log has dropped them.
type Reply struct {
	Reassignments []wire.Reassignment
	Next          uint64
	Recovered     []string // Of Request.Departed.
	Restarted     []string // The servers that run again, while others have yet to serve the tablets that they had.
}

const (
	// However many writers ask a node, it asks the leader once in fetchEvery.
	fetchEvery   = 50 * time.Millisecond
	fetchTimeout = time.Second
	// A node that has not heard the leader for unheardAfter has no writer wait for it.
	unheardAfter = 3 * time.Second
)

// Copy follows the leader's Log while writers ask for it. It is safe for concurrent use.
type Copy struct {
	// Ask calls Fetch.
	Ask func(context.Context, *Request) (*Reply, error)
	// Departed returns what is to be in a Request.
	Departed func() []string

	log      Log
	fetching singleflight.Group
	next     uint64 // In the leader's log. Only the call that fetches uses this and asked.
	asked    time.Time

	mu        sync.Mutex // Guards the fields below.
	heard     time.Time
	recovered []string // Sorted.
	restarted []string
}

// Answer answers wire.Reassigned.
func (c *Copy) Answer(ctx context.Context, request *wire.ReassignedRequest) (*wire.ReassignedReply, error) {
	select {
	case <-c.fetching.DoChan("", func() (any, error) { c.fetch(); return nil, nil }):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c.mu.Lock()
	heard, recovered, restarted := c.heard, c.recovered, c.restarted // Before the log is read.
	c.mu.Unlock()
	reply := new(wire.ReassignedReply)
	if time.Since(heard) < unheardAfter {
		reply.Recovering = slices.DeleteFunc(c.Departed(), func(addr string) bool {
			_, found := slices.BinarySearch(recovered, addr)
			return found
		})
		reply.Recovering = append(reply.Recovering, restarted...)
	}
	if reply.Next = request.Next; !heard.IsZero() { // Until then its numbers are not the leader's.
		reply.Reassignments, reply.Next = c.log.Since(request.Next, request.Table)
	}
	return reply, nil
}

func (c *Copy) fetch() {
	if time.Since(c.asked) < fetchEvery {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	reply, err := c.Ask(ctx, &Request{Next: c.next, Departed: c.Departed()})
	if c.asked = time.Now(); err != nil {
		return
	}
	c.next = reply.Next
	c.log.follow(reply.Reassignments, reply.Next)
	slices.Sort(reply.Recovered)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard, c.recovered, c.restarted = c.asked, reply.Recovered, reply.Restarted
}
