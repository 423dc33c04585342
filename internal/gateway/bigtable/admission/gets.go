package admission

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/schema"
)

// A get that differs only in its key from one which its connection has just had answered needs no goroutine, no decoding and no
// checks. The reader hands its key to the client, and whoever receives the owner's answer passes it on.
//
// That is only a short cut. A get that meets anything unusual is served alone from the start.
const (
	// A connection remembers maxKinds, each for kindLife. Then the next get of that kind is checked again. The owner checks the token's rights at every call.
	maxKinds = 8
	kindLife = 2 * time.Second
	// maxKindBytes bounds the request of a get that is remembered.
	maxKindBytes = 1 << 10
	// maxAsked gets may be under way so. They take no place among the calls, since they could not make way.
	maxAsked = 4 * maxCalls
)

// kind is all of a get but its key.
type kind struct {
	authorization, table, rest string
	instance                   schema.Instance
	question                   client.Question
	until                      time.Time
}

// kindOf returns nil unless the request of a read may be that of a get.
func (c *call) kindOf(request []byte) *kind {
	table, key, rest := rowcodec.CutKey(request)
	if key == nil || len(request)-len(key) > maxKindBytes || c.Size() > maxHeldHeaderBytes {
		return nil
	}
	return &kind{authorization: c.Authorization, table: string(table), rest: string(rest)}
}

// Got is told of a read that has named one key and nothing else, and has been answered with nothing but its row.
func Got(ctx context.Context, instance schema.Instance, question client.Question) {
	c := callOf(ctx)
	k := c.read.kind
	if k == nil {
		return
	}
	k.instance, k.question, k.until = instance, question, c.Came.Add(kindLife)
	kinds := []*kind{k}
	if had := c.connection.kinds.Load(); had != nil {
		for _, other := range *had {
			if len(kinds) < maxKinds && other.until.After(c.Came) && !other.is(k.authorization, []byte(k.table), []byte(k.rest)) {
				kinds = append(kinds, other)
			}
		}
	}
	c.connection.kinds.Store(&kinds) // That may forget one which another call has just added.
}

func (k *kind) is(authorization string, table, rest []byte) bool {
	return k.rest == string(rest) && k.table == string(table) && k.authorization == authorization
}

// ask reports whether a read has taken the short cut. Only the reader calls it.
func (c *connection) ask(a arrival, request []byte) bool {
	table, key, rest := rowcodec.CutKey(request)
	kinds := *c.kinds.Load()
	at := slices.IndexFunc(kinds, func(k *kind) bool { return k.is(a.Authorization, table, rest) })
	if key == nil || at < 0 || a.Came.After(kinds[at].until) || c.server.asked.Load() >= maxAsked {
		return false
	}
	if host := c.server.Host; host != nil && !host.KnowsInstance(kinds[at].instance) { // Owners know nothing of the names.
		return false
	}
	g := &get{arrival: a, connection: c}
	g.count(1)
	if !kinds[at].question.Ask(key, g) {
		g.count(-1)
		return false
	}
	return true
}

// get is a client.Hearer.
type get struct {
	arrival
	connection *connection
	sent       bool // Its answer has been queued.
}

func (g *get) count(change int) {
	g.connection.server.asked.Add(int32(change))
	g.connection.count(change)
}

func (g *get) Hear(cells block.Span, answered bool) {
	s := g.connection.server
	if g.sent = answered && cells.From == cells.To; answered && !g.sent {
		w := s.rows.Writer(g.send, rowcodec.SplitRowBytes) // The row is too small to be cut, and so takes one message.
		if w.Cells(cells) == nil {
			_ = w.Whole(nil) // Only send could fail.
		}
		s.rows.PutWriter(w)
	}
	if g.sent {
		g.end(s, nil, time.Now())
	}
}

func (g *get) send(message any) error {
	if g.sent = g.TrySend(message.([]byte)); !g.sent { // The answers before it may have taken all the room.
		g.connection.grpc.Flush()
		g.sent = g.TrySend(message.([]byte))
	}
	return nil
}

func (g *get) Heard() {
	c, s := g.connection, g.connection.server
	if g.count(-1); g.sent {
		c.grpc.Flush()
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[c]; open { // Then the server is still waiting for it.
		s.spawn(func() { c.serveAlone(g.arrival) })
	} else {
		g.end(s, errGivenUp, time.Now())
	}
}
