package servermgr

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/master/lead"
)

// route is the way of the leader's calls to one member. Polls always go straight to it.
type route struct {
	via *Member         // Nil, or a server that relays the calls.
	ctx context.Context // Ends the calls that have gone this way.
	end context.CancelFunc
}

// Via returns the server that relays the leader's calls to the member, or nil.
func (m *Member) Via() *Member { return m.route.Load().via }

// Reroute ends the calls to the member that are under way, and has later ones relayed by via, unless that is nil.
func (m *Member) Reroute(via *Member) { m.setRoute(via).end() }

// EndProxyRoute has later calls go straight to the member. Those that are being relayed get time to
// finish, since a drop of rows that is broken off has an unknown outcome.
func (m *Member) EndProxyRoute() { time.AfterFunc(lead.ProgressTimeout, m.setRoute(nil).end) }

// setRoute returns the last route, if there was one.
func (m *Member) setRoute(via *Member) *route {
	next := &route{via: via}
	next.ctx, next.end = context.WithCancel(m.ctx)
	return m.route.Swap(next)
}
