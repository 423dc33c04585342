package roster

import "context"

// route is the way of the leader's calls to one member. Polls always go straight to it.
type route struct {
	via *Member         // Nil, or a server that relays the calls.
	ctx context.Context // Ends the calls that have gone this way.
	end context.CancelFunc
}

// Via returns the server that relays the leader's calls to the member, or nil.
func (m *Member) Via() *Member { return m.route.Load().via }

// Reroute ends the calls to the member that are under way, and has later ones relayed by via, unless that is nil.
func (m *Member) Reroute(via *Member) {
	next := &route{via: via}
	next.ctx, next.end = context.WithCancel(m.ctx)
	if last := m.route.Swap(next); last != nil {
		last.end()
	}
}
