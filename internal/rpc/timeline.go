package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
)

// InTimeline tells a node which timeline of which cluster the calls on this connection come from. Addresses are
// reused, so the node at one may be another cluster's. Like Label, it goes ahead of a call, which does not wait for it.
const InTimeline = Stream[uint64]("timeline")

// SetTimeline has all later calls say that they come from a timeline. Zero says nothing, and every node answers that.
// Calls of the barred methods are refused until it is next set. No such call is ever sent in that timeline meanwhile.
func (p *Pool) SetTimeline(id uint64, barred ...string) { p.timeline.Store(&poolTimeline{id, barred}) }

type poolTimeline struct {
	id     uint64
	barred []string
}

var errBarred = errors.New("the cluster has restarted, and has yet to show that it has what this client has seen")

func (p *Pool) currentTimeline() poolTimeline {
	if t := p.timeline.Load(); t != nil {
		return *t
	}
	return poolTimeline{}
}

// Timeline returns what was last set.
func (p *Pool) Timeline() uint64 { return p.currentTimeline().id }

// sayTimeline sends the pool's timeline, unless the node has been told on this connection.
func (c *Call) sayTimeline(method string) error {
	current := c.pool.currentTimeline()
	if slices.Contains(current.barred, method) {
		return errBarred
	}
	id := current.id
	if id == c.conn.timeline {
		return nil
	}
	c.conn.timeline = id
	c.answersAhead++
	return c.writeCall(string(InTimeline), id)
}

// readOwnFrame skips the answers to the calls that went ahead of this one. They say only which process answers.
func (c *Call) readOwnFrame() (frameType, []byte, error) {
	for {
		kind, payload, err := c.conn.readFrame()
		if err != nil {
			return 0, nil, err
		}
		if c.answersAhead == 0 || kind == frameGoodbye {
			c.answersAhead = 0
			return kind, payload, nil
		}
		if c.answersAhead--; kind == frameReply {
			c.conn.identify(payload)
		}
	}
}

func (s *Server) handleTimeline() {
	InTimeline.Handle(s, func(_ context.Context, id *uint64, peer *Peer) error {
		peer.session.timeline = *id
		peer.SendLast(binary.LittleEndian.AppendUint64(nil, uint64(peer.session.port.process)))
		return nil
	})
}

// checkTimeline refuses a call from a timeline that the method's server does not admit.
func (s *session) checkTimeline(ctx context.Context) error {
	check := s.method.server.CheckCaller
	if check == nil || s.timeline == 0 || s.method.name == string(InTimeline) || s.method.name == string(Label) {
		return nil
	}
	return check(ctx, s.timeline, s.method.name)
}
