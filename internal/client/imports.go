package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// DropMark is how far a table has come in the changes that can take cells from it. A job that is
// resumed compares it with the one from before its first write. Deletes of single rows do not change it.
type DropMark struct {
	Ticket   ids.Ticket        `json:"ticket,omitzero"`    // From wire.LastDrop.
	Families map[string]uint64 `json:"families,omitempty"` // The version at which each was made.
	Version  uint64            `json:"version,omitzero"`   // Of the table. Zero if it is not known.
}

// Spares reports whether no cell can have been dropped from the present families since an earlier mark. Two alterations may
// have tightened a rule and loosened it again. One is in force still, and so would expire the same cells again.
func (m DropMark) Spares(earlier DropMark) bool {
	for name, born := range m.Families {
		if before, was := earlier.Families[name]; was && before != born {
			return false
		}
	}
	return m.Ticket == earlier.Ticket && (earlier.Version == 0 || m.Version <= earlier.Version+1)
}

// DropMark returns a table's present one.
func (c *Client) DropMark(ctx context.Context, name string) (DropMark, error) {
	table, err := c.Describe(ctx, name)
	if err != nil {
		return DropMark{}, err
	}
	mark := DropMark{Version: table.Version, Families: map[string]uint64{}}
	for _, f := range table.Families {
		mark.Families[f.Name] = f.Born
	}
	ticket, err := toCatalog(ctx, c, wire.LastDrop, &wire.LastDropRequest{Table: table.ID})
	if err != nil {
		return mark, err
	}
	mark.Ticket = *ticket
	return mark, nil
}

// Time returns the cluster's time at some moment of the call, in microseconds.
func (c *Client) Time(ctx context.Context) (int64, error) {
	told, err := toCatalog(ctx, c, wire.ClusterTime, &wire.TimeRequest{})
	if err != nil {
		return 0, err
	}
	return told.Micros, nil
}

const timesAtOnce = 64

// TimeBounds returns what the slowest server and the fastest take for the cluster's time, as of the call's end or a little before.
// If a server does not answer, or has just left, the bounds are as wide as servers can differ.
func (c *Client) TimeBounds(ctx context.Context) (slowest, fastest int64, _ error) {
	told, err := toCatalog(ctx, c, wire.ClusterTime, &wire.TimeRequest{})
	if err != nil {
		return 0, 0, err
	}
	began := time.Now()
	leads := []time.Duration{-clock.MaxLead, clock.MaxLead}
	if !told.Unlisted {
		if known, ok := c.leadsOfOthers(ctx, told); ok {
			leads = append(known, 0)
		}
	}
	passed := time.Since(began)
	return told.Micros + (passed + slices.Min(leads)).Microseconds(), told.Micros + (passed + slices.Max(leads)).Microseconds(), nil
}

// leadsOfOthers returns how far each server's time is ahead of the one that the catalog's has just told, and whether all have answered.
func (c *Client) leadsOfOthers(ctx context.Context, told *wire.ServerTime) (_ []time.Duration, ok bool) {
	began := time.Now()
	direct, stop := context.WithTimeout(ctx, firstSilence)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, 2*firstSilence)
	defer cancel()
	var silent atomic.Bool
	leads := parallel.Map(timesAtOnce, told.Others, func(addr string) time.Duration {
		other, err := watched(direct, c, addr, wire.ClusterTime, &wire.TimeRequest{Other: true}, c.whileAnswers(addr))
		if err != nil {
			other, err = c.timeThroughCatalog(ctx, addr)
		}
		if err != nil {
			silent.Store(true)
			cancel()
			return 0
		}
		if other.Micros == 0 {
			return 0
		}
		lead := time.Duration(other.Micros-told.Micros)*time.Microsecond - time.Since(began)
		return min(max(lead, -clock.MaxLead), clock.MaxLead)
	})
	return leads, !silent.Load()
}

// timeThroughCatalog tries once to ask a server that only this client may be missing.
func (c *Client) timeThroughCatalog(ctx context.Context, server string) (*wire.ServerTime, error) {
	d, err := c.directory.Get(ctx)
	if err != nil {
		return nil, err
	}
	addr := locate.CatalogOwner(d, locate.Place{})
	if addr == "" {
		return nil, errNoCatalog
	}
	return watched(ctx, c, addr, wire.ClusterTime, &wire.TimeRequest{Of: server}, c.whileAnswers(addr))
}

var errNoCatalog = errs.New(errs.Unreachable, "no server has the catalog: check that a table server is running")

func (c *Client) whileAnswers(addr string) judge {
	return func(context.Context, time.Duration) error {
		if c.answers(addr) {
			return nil
		}
		return errs.New(errs.Unknown, "the server at %s has stopped answering", addr)
	}
}

// ReserveTimestamps returns the starts of spans that no other caller gets.
func (c *Client) ReserveTimestamps(ctx context.Context, name string, spans []wire.TimeSpan) (starts []int64, _ error) {
	var end int64
	for part := range slices.Chunk(slices.Clone(spans), wire.MaxReservedSpans) {
		part[0].From = max(part[0].From, end)
		given, err := toCatalog(ctx, c, wire.ReserveTimestamps, &wire.ReserveTimestampsRequest{Name: name, Spans: part})
		if err != nil {
			return nil, err
		}
		for i, span := range part {
			start := max(span.From, end)
			if i < len(*given) {
				start = (*given)[i]
			}
			starts, end = append(starts, start), start+span.Micros
		}
	}
	return starts, nil
}

// toCatalog makes a call that may be repeated to the server of the catalog's first tablet, on which all clients agree without a master.
func toCatalog[Request, Reply any](ctx context.Context, c *Client, method rpc.Method[Request, Reply], request *Request) (reply *Reply, err error) {
	directory := c.directory.Get
	err = c.retrying(ctx, func() error {
		d, err := directory(ctx)
		if directory = c.directory.Refresh; err != nil {
			return err
		}
		addr := locate.CatalogOwner(d, locate.Place{})
		if addr == "" {
			return errNoCatalog
		}
		reply, err = watched(ctx, c, addr, method, request, c.whileAnswers(addr))
		return harmless(err)
	})
	return reply, err
}
