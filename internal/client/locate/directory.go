// Package locate finds out which server has a row, and remembers it.
//
// A look-up has two steps. Any node gives the Directory, which says where the
// catalog's tablets are; the owner of one of those says where a table's tablets
// are, and a Map keeps the answer. All that is kept is a hint: a server refuses
// what it does not own, and the caller then casts doubt on the hint.
//
// Nothing here waits for a cluster to mend. Every error is either Retryable,
// and for the caller to pace, or Final.
package locate

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// callTimeout bounds each question to one node.
	callTimeout = 2 * time.Second
	// hedgeAfter is how long a silent node keeps the next from being asked too. It
	// doubles each time, since all of them may be waiting for the same thing.
	hedgeAfter = 100 * time.Millisecond
	// timelineCheckTimeout is paid once after a restart of the masters, and only if a node is silent.
	timelineCheckTimeout = 500 * time.Millisecond
	// seedTimeout is how long the seeds have to confirm a new timeline. They may all have been replaced.
	seedTimeout = 20 * time.Second
	// serversAsked is how many servers get a question before the seeds do.
	serversAsked = 4
)

// Directory knows some nodes of a cluster, and what one of them last said.
type Directory struct {
	pool       *rpc.Pool
	seeds      []string
	clock      clock
	refreshing singleflight.Group
	probing    singleflight.Group // By address.
	questions  atomic.Int64
	keptUp     atomic.Int64 // The moment at which KeepUp last asked.
	doubtSince time.Time    // When a new timeline was first offered, unless it has been settled. Only the call that refreshes uses it.

	// unchecked is what the client had seen and written when it left a timeline, until a node says that the present one has it all.
	// It is nearly always nil, and is set under mu.
	unchecked atomic.Pointer[wire.HistoryRequest]
	checking  singleflight.Group

	mu      sync.Mutex      // Guards the fields below.
	latest  *wire.Directory // Never modified.
	reached bool
	seen    wire.Seen          // The furthest in the pool's timeline. Its Revision is zero if no node has said.
	marks   logMarks           // Of the writes and reads in that timeline.
	informs string             // The node that last answered KeepUp.
	servers map[string]*Server // By address: all that any answer has named.
}

// NewDirectory starts from the addresses of some masters or servers.
func NewDirectory(pool *rpc.Pool, seeds []string) *Directory {
	d := &Directory{pool: pool, seeds: slices.Clone(seeds), clock: newClock(), servers: map[string]*Server{}}
	if pool != nil {
		pool.SetTunnels(d.tunnels)
		pool.SetDeparted(d.departures())
		pool.SetLocated(
			string(late.Ask), string(wire.Write), string(wire.RelayWrite), string(wire.PutIfAbsent), string(wire.CheckAndMutate), string(wire.Modify),
			string(wire.Read), string(wire.Reduce), string(wire.Locate),
		)
	}
	return d
}

// tunnels returns the nodes through which to reach a server that cannot be dialled. A gateway may know of no other but the leader.
func (d *Directory) tunnels() []string {
	addrs := d.candidates()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.latest != nil && d.latest.Leader != "" && !slices.Contains(addrs, d.latest.Leader) {
		addrs = append(addrs, d.latest.Leader)
	}
	return addrs
}

// Seeds returns the addresses that it was made with. They are read-only.
func (d *Directory) Seeds() []string { return d.seeds }

// Reached reports whether any node has ever answered.
func (d *Directory) Reached() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reached
}

// LookUps counts the questions that have been put to any node, by d and by its maps.
func (d *Directory) LookUps() int64 { return d.questions.Load() }

// Get returns the directory last heard, asking for one only if there is none.
// The caller must not modify it.
func (d *Directory) Get(ctx context.Context) (*wire.Directory, error) {
	d.mu.Lock()
	latest := d.latest
	d.mu.Unlock()
	if latest != nil {
		return latest, nil
	}
	return d.Refresh(ctx)
}

// Refresh asks for the directory again. Concurrent callers share one question.
func (d *Directory) Refresh(ctx context.Context) (*wire.Directory, error) {
	result := d.refreshing.DoChan("", func() (any, error) {
		latest, err := ask(context.Background(), d, wire.GetDirectory, &rpc.None{})
		if errors.As(err, new(turnedAway)) && d.rejoin() {
			latest, err = ask(context.Background(), d, wire.GetDirectory, &rpc.None{})
		}
		if err != nil {
			return nil, err
		}
		var unchecked *wire.HistoryRequest
		own := d.pool.Timeline()
		if own != 0 && latest.Timeline != 0 && latest.Timeline != own {
			if latest, err = d.chooseTimeline(own, latest); err != nil {
				return nil, err
			}
			if unchecked, err = d.checkContinues(latest); err != nil {
				return nil, err
			}
		}
		if latest.Timeline != 0 { // From now on, only this cluster answers the pool.
			d.doubtSince = time.Time{}
			if !d.enter(own, wire.Seen{Cluster: latest.Cluster, Timeline: latest.Timeline, Revision: latest.Revision}, unchecked) {
				return nil, errNotAllHeard
			}
		}
		d.learn(latest.Catalog)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.latest = latest
		return latest, nil
	})
	select {
	case r := <-result:
		latest, _ := r.Val.(*wire.Directory)
		return latest, r.Err
	case <-ctx.Done():
		return nil, errs.New(errs.Unreachable, "no answer yet from the cluster at %s: %w", strings.Join(d.seeds, ", "), ctx.Err())
	}
}

// chooseTimeline returns the directory to go by, once some node has offered one of a later timeline.
//
// That node is either of a cluster whose masters have restarted, or of a copy of the cluster that has taken over an
// address. So the client stays where any other node has stayed, and otherwise follows the addresses that its user gave.
// A node has not stayed if its own storage nodes have gone on to that timeline.
func (d *Directory) chooseTimeline(own uint64, offered *wire.Directory) (*wire.Directory, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timelineCheckTimeout)
	defer cancel()
	addrs := d.candidates()
	answers := parallel.Map(len(addrs), addrs, func(addr string) *wire.Directory {
		answer, _ := call(ctx, d, addr, wire.GetDirectory, &rpc.None{})
		if answer != nil && answer.Timeline == own {
			request := &wire.HistoryRequest{Seen: wire.Seen{Cluster: answer.Cluster, Timeline: own}, Offered: offered.Timeline}
			if reply, err := call(ctx, d, addr, wire.CheckHistory, request); err == nil && reply.Overtaken {
				return nil
			}
		}
		return answer
	})
	var bySeeds *wire.Directory
	seedsFor := map[uint64]int{}
	for i, answer := range answers {
		switch {
		case answer == nil || answer.Timeline == 0:
		case answer.Timeline == own:
			return answer, nil
		case slices.Contains(d.seeds, addrs[i]):
			seedsFor[answer.Timeline]++
			if bySeeds == nil || seedsFor[answer.Timeline] > seedsFor[bySeeds.Timeline] {
				bySeeds = answer
			}
		}
	}
	if bySeeds != nil {
		return bySeeds, nil
	}
	d.doubtSince = cmp.Or(d.doubtSince, time.Now())
	if time.Since(d.doubtSince) > seedTimeout {
		return offered, nil
	}
	return nil, errs.New(errs.Unreachable,
		"the masters have restarted, and none of %s has yet confirmed that this is the same cluster", strings.Join(d.seeds, ", "))
}

// learn returns the server of each location, or nil where there is none.
func (d *Directory) learn(locations []wire.Location) []*Server {
	d.mu.Lock()
	defer d.mu.Unlock()
	servers := make([]*Server, len(locations))
	for i := range locations {
		if addr := locations[i].Owner.Addr; addr != "" {
			servers[i] = d.serverAt(addr)
			servers[i].silent = false
		}
	}
	return servers
}

// ServerAt returns the one Server that stands for an address.
func (d *Directory) ServerAt(addr string) *Server {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.serverAt(addr)
}

func (d *Directory) serverAt(addr string) *Server {
	if d.servers[addr] == nil {
		d.servers[addr] = &Server{Addr: addr, number: uint32(len(d.servers) + 1), clock: d.clock}
	}
	return d.servers[addr]
}

// candidates returns the nodes to ask: a few servers, so as to spare the
// masters, and then the seeds. The order is random, so that a node which has
// been cut off cannot give the same stale answer for ever.
//
// Servers come back at new addresses, and nothing says that the old ones are dead. So those that have been silent come last,
// and one that had part of the catalog in the latest directory is second at worst. A silent one always has the last of the
// servers' places, since it may be the only node that is left.
func (d *Directory) candidates() []string {
	var addrs, silent, current []string
	d.mu.Lock()
	for addr, server := range d.servers {
		if server.silent {
			silent = append(silent, addr)
		} else {
			addrs = append(addrs, addr)
		}
	}
	for i := 0; d.latest != nil && i < len(d.latest.Catalog); i++ {
		if server := d.servers[d.latest.Catalog[i].Owner.Addr]; server != nil && !server.silent {
			current = append(current, server.Addr)
		}
	}
	d.mu.Unlock()
	addrs = append(shuffled(addrs), shuffled(silent)...)
	if len(current) > 0 {
		if at := slices.Index(addrs, current[rand.IntN(len(current))]); at > 1 {
			addrs[1], addrs[at] = addrs[at], addrs[1]
		}
	}
	if len(silent) > 0 && len(addrs)-len(silent) >= serversAsked {
		addrs[serversAsked-1] = silent[0]
	}
	addrs = addrs[:min(len(addrs), serversAsked)]
	for _, seed := range shuffled(slices.Clone(d.seeds)) {
		if !slices.Contains(addrs, seed) {
			addrs = append(addrs, seed)
		}
	}
	return addrs
}

func shuffled(s []string) []string {
	rand.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

// Ask puts a question that changes nothing, and that every master and server
// can answer, to one node after another until one does.
func Ask[Request, Reply any](
	ctx context.Context, d *Directory, method rpc.Method[Request, Reply], request *Request,
) (*Reply, error) {
	reply, err := ask(ctx, d, method, request)
	if errs.Is(err, errs.Unreachable) && d.pool.Timeline() != 0 { // They may all have begun a new timeline.
		_, _ = d.Refresh(ctx)
	}
	return reply, err
}

func ask[Request, Reply any](
	ctx context.Context, d *Directory, method rpc.Method[Request, Reply], request *Request,
) (*Reply, error) {
	type result struct {
		addr  string
		reply *Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addrs := d.candidates()
	results := make(chan result, len(addrs))
	var failures []string
	refused := false
	var busy error
	for asked, timeout := 0, hedgeAfter; len(failures) < len(addrs); {
		var hedge <-chan time.Time
		if asked < len(addrs) {
			go func(addr string) {
				reply, err := call(ctx, d, addr, method, request)
				results <- result{addr, reply, err}
			}(addrs[asked])
			asked, hedge = asked+1, time.After(timeout)
		}
		select {
		case <-hedge:
			timeout *= 2
		case r := <-results:
			if kind := errs.KindOf(r.err); r.err == nil || kind.Final() && kind != errs.Unimplemented {
				d.answered(addrs, r.addr)
				return r.reply, r.err
			}
			failures = append(failures, r.err.Error())
			refused = refused || errs.Is(r.err, errs.NotServing)
			if errs.Is(r.err, errs.Busy) {
				busy = r.err
			} else if refusal := errors.Unwrap(r.err); errs.Is(r.err, errs.Unreachable) && errs.Is(refusal, errs.Busy) { // It cannot check the token yet.
				busy = refusal
			}
		}
	}
	if busy != nil { // So the addresses are right, and the cluster runs.
		d.mu.Lock()
		d.reached = true
		d.mu.Unlock()
		return nil, busy
	}
	err := errs.New(errs.Unreachable,
		"no node of the cluster answers (%s): check the addresses, or start a cluster with `tern up`", strings.Join(failures, "; "))
	if refused {
		return nil, turnedAway{err}
	}
	return nil, err
}

// probe asks whether a server is alive. Concurrent callers share one question.
func (d *Directory) probe(addr string) <-chan singleflight.Result {
	return d.probing.DoChan(addr, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		return late.Ask.Call(ctx, d.pool, addr, &rpc.None{})
	})
}

// answered notes which node has answered a question. Those that were asked before it have not.
func (d *Directory) answered(asked []string, by string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reached = true
	for _, addr := range asked[:slices.Index(asked, by)+1] {
		if server := d.servers[addr]; server != nil {
			server.silent = addr != by
		}
	}
}

func call[Request, Reply any](
	ctx context.Context, d *Directory, addr string, method rpc.Method[Request, Reply], request *Request,
) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	d.questions.Add(1)
	return method.Call(ctx, d.pool, addr, request)
}
