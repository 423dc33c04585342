package tabletserver

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// lastDrop returns a number that rises with every drop of rows that lands. Only tickets show the drops from before cluster version 6.
func (s *server) lastDrop(ctx context.Context, request *wire.LastDropRequest) (*ids.Ticket, error) {
	var last, count ids.Ticket
	for row, err := range s.catalog.Scan(ctx, request.Table, keys.Range{}, catalog.Skip{Bodies: true}) {
		if err != nil {
			return nil, errs.New(errs.Busy, "the table's tablets cannot be listed just now: %w", err)
		}
		last, count = max(last, row.Ticket), count+ids.Ticket(row.DropCount)
	}
	return new(last + count), nil
}

// clusterTime is the time by which the server would stamp a put.
func (s *server) clusterTime(ctx context.Context, request *wire.TimeRequest) (*wire.ServerTime, error) {
	if request.Of != "" {
		if !slices.Contains(s.serverAddrs(), request.Of) {
			return nil, errs.New(errs.NotFound, "no server has that address")
		}
		ctx, cancel := context.WithTimeout(ctx, clock.MaxDelay)
		defer cancel()
		return wire.ClusterTime.Call(ctx, s.Pool, request.Of, &wire.TimeRequest{Other: true})
	}
	if request.Other {
		if !s.time.Standing().Polled {
			return &wire.ServerTime{}, nil
		}
		now, err := s.stampTime()
		return &wire.ServerTime{Micros: now}, err
	}
	now, err := s.timeAtCatalog()
	if err != nil {
		return nil, err
	}
	roster, unlisted := s.listed()
	reply := &wire.ServerTime{Micros: now, Unlisted: unlisted || s.stale()}
	for _, other := range roster {
		if other.Addr != s.Addr {
			reply.Others = append(reply.Others, other.Addr)
		}
	}
	return reply, nil
}

// timeAtCatalog answers only while the server has the catalog's first tablet.
func (s *server) timeAtCatalog() (micros int64, _ error) {
	in, err := s.incarnation()
	if err != nil {
		return 0, err
	}
	snapshot, err := in.groups[ids.CatalogGroup].Snapshot(ids.Catalog, nil, false)
	if err != nil {
		return 0, err
	}
	snapshot.Close()
	return s.stampTime()
}

func (s *server) stampTime() (micros int64, _ error) {
	now, _, wait := s.time.Read()
	if wait {
		return 0, errs.New(errs.Busy, "the clocks have not been read or set since a reboot: imports wait for up to a minute")
	}
	return now.Micros, nil
}

const (
	// rememberedSpans is how many of the latest reservations are sure to be kept. Imports ask for timestamps near the present.
	rememberedSpans = 1 << 16
	// markStepMicros is how far the mark in etcd is moved beyond what is needed, so that it is written once a second at most.
	markStepMicros = 1_000_000
	// maxMarkLeadMicros bounds how far that mark is ahead of the time. One that is twice as far is from clocks that have since been set back.
	maxMarkLeadMicros = 15_000_000
)

// reservations keeps imports that choose their cells' timestamps from choosing the same.
// A server gives out only timestamps over which it has itself moved a mark in etcd, so no two servers give the same.
type reservations struct {
	turn           chan struct{}         // Held, by sending, while the other fields are used.
	byTable        map[string][]reserved // In order, and apart.
	taken          int64
	floor, ceiling int64 // Where another server last left the mark, and where this one did.
}

type reserved struct {
	from, until int64
	number      int64 // By taken.
}

func (s *server) reserveTimestamps(ctx context.Context, request *wire.ReserveTimestampsRequest) (*[]int64, error) {
	if len(request.Spans) > wire.MaxReservedSpans || slices.ContainsFunc(request.Spans, func(t wire.TimeSpan) bool {
		return t.From < 0 || t.From > math.MaxInt64/2 || t.Micros <= 0 || t.Micros > wire.MaxReservedMicros
	}) {
		return nil, errs.New(errs.Invalid, "ask for up to %d spans of 1 to %d microseconds, after 1970", wire.MaxReservedSpans, wire.MaxReservedMicros)
	}
	if err := schema.CheckTableName(request.Name); err != nil {
		return nil, err
	}
	r := &s.reserved
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return nil, errs.New(errs.Busy, "other reservations are waiting: %w", ctx.Err())
	}
	now, err := s.timeAtCatalog()
	if err != nil {
		return nil, err
	}
	for {
		floor := r.floor
		starts, end := r.takeAll(request.Name, request.Spans, now)
		if err := r.cover(ctx, s.Registry, min(end, now+maxMarkLeadMicros), now); err != nil {
			return nil, errs.New(errs.Busy, "timestamps cannot be reserved just now: %w", err)
		}
		if r.floor == floor { // Otherwise another server may have given those.
			return &starts, nil
		}
	}
}

// cover moves the mark beyond a timestamp, unless this server has already.
func (r *reservations) cover(ctx context.Context, marks *registry.Registry, end, now int64) error {
	if end <= unlessSetBack(r.ceiling, now) {
		return nil
	}
	var floor, ceiling int64
	err := marks.MoveReserved(ctx, func(mark int64) int64 {
		if floor = mark; mark == r.ceiling {
			floor = r.floor
		}
		ceiling = max(end-end%1000, unlessSetBack(mark, now)) + markStepMicros
		return ceiling
	})
	if err == nil {
		r.floor, r.ceiling = floor, ceiling
	}
	return err
}

// unlessSetBack returns zero for a mark that no import should wait for.
func unlessSetBack(mark, now int64) int64 {
	if mark > now+2*maxMarkLeadMicros {
		return 0
	}
	return mark
}

func (r *reservations) takeAll(table string, spans []wire.TimeSpan, now int64) (starts []int64, end int64) {
	if r.byTable == nil {
		r.byTable = map[string][]reserved{}
	}
	starts, end = make([]int64, len(spans)), unlessSetBack(r.floor, now)
	for i, span := range spans {
		starts[i] = r.take(table, max(span.From, end), span.Micros)
		end = starts[i] + span.Micros
	}
	return starts, end
}

// take returns the start of the first free span, at from or later.
func (r *reservations) take(table string, from, micros int64) int64 {
	spans := r.byTable[table]
	at := sort.Search(len(spans), func(i int) bool { return spans[i].until > from })
	for ; at < len(spans) && spans[at].from < from+micros; at++ {
		from = spans[at].until
	}
	r.byTable[table] = slices.Insert(spans, at, reserved{from, from + micros, r.taken})
	if r.taken++; r.taken%rememberedSpans == 0 {
		r.forgetBefore(r.taken - rememberedSpans)
	}
	return from
}

func (r *reservations) forgetBefore(number int64) {
	for table, spans := range r.byTable {
		r.byTable[table] = slices.Clone(slices.DeleteFunc(spans, func(s reserved) bool { return s.number < number }))
		if len(r.byTable[table]) == 0 {
			delete(r.byTable, table)
		}
	}
}
