package late

import (
	"context"
	"math/rand/v2"
	"time"
)

// Limit bounds a change that its receiver passes on to other nodes, as a master does a drop of rows. Terms say only
// until when such a change may begin. Under a Limit they also have a Stop, and the receiver's own orders run out by then.
type Limit struct {
	Length time.Duration // From the start of each attempt, unless its deadline comes first.
	Ends   time.Time     // Of the latest attempt. Zero if none has had a Stop.
}

type limitKey struct{}

// WithLimit returns a context for one call, whose attempts update l.
func WithLimit(ctx context.Context, l *Limit) context.Context {
	return context.WithValue(ctx, limitKey{}, l)
}

// limit gives the attempt a Stop, if its caller has a Limit.
func (a *Attempt) limit(ctx context.Context) {
	l, found := ctx.Value(limitKey{}).(*Limit)
	if !found || a.Life == 0 {
		return
	}
	l.Ends = a.began.Add(l.Length + a.extra)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(l.Ends) {
		l.Ends = deadline
	}
	a.Stop = max(a.heard.elapsedBy(l.Ends), 1)
}

// elapsedBy returns an Elapsed that the node's clock will have reached by a time. The reading was taken before it came.
func (h *Heard) elapsedBy(t time.Time) time.Duration {
	left := t.Sub(h.at)
	return h.Elapsed + left - left/drift
}

type stopKey struct{}

// WithStop returns the context in which to do the work of a request that has been admitted.
func (g *Guard) WithStop(ctx context.Context, t *Terms) context.Context {
	if t == nil || t.Stop == 0 {
		return ctx
	}
	return context.WithValue(ctx, stopKey{}, g.began.Add(t.Stop))
}

// Stopped reports whether the Stop of the work has passed.
func Stopped(ctx context.Context) bool {
	stop, found := ctx.Value(stopKey{}).(time.Time)
	return found && !time.Now().Before(stop)
}

// PassOn returns terms that run out by the Stop of the work, for the node that ask calls. They are nil if there is
// no Stop, or that node has no guard. Its errors are ask's.
func PassOn(ctx context.Context, ask func() (*Reading, error)) (*Terms, error) {
	stop, found := ctx.Value(stopKey{}).(time.Time)
	if !found {
		return nil, nil
	}
	h, err := new(Sender).Read(ask)
	if err != nil || h.Life == 0 {
		return nil, err
	}
	return &Terms{Life: h.Life, Name: Name{ID: rand.Uint64(), Until: h.elapsedBy(stop)}}, nil
}
