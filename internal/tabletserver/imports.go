package tabletserver

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// lastDrop returns a ticket that rises with every drop of rows that is begun later, and lands.
func (s *server) lastDrop(ctx context.Context, request *wire.LastDropRequest) (*ids.Ticket, error) {
	var last ids.Ticket
	for row, err := range s.catalog.Scan(ctx, request.Table, keys.Range{}, catalog.Skip{Bodies: true}) {
		if err != nil {
			return nil, errs.New(errs.Busy, "the table's tablets cannot be listed just now: %w", err)
		}
		last = max(last, row.Ticket)
	}
	return &last, nil
}

// rememberedSpans is how many of the latest reservations are sure to be kept. Imports ask for timestamps near the present.
const rememberedSpans = 1 << 16

// reservations keeps imports that choose their cells' timestamps from choosing the same.
type reservations struct {
	mu      sync.Mutex
	byTable map[string][]reserved // In order, and apart.
	taken   int64
}

type reserved struct {
	from, until int64
	number      int64 // By taken.
}

// reserveTimestamps answers only while the server has the catalog's first tablet.
func (s *server) reserveTimestamps(_ context.Context, request *wire.ReserveTimestampsRequest) (*[]int64, error) {
	if len(request.Spans) > wire.MaxReservedSpans || slices.ContainsFunc(request.Spans, func(t wire.TimeSpan) bool {
		return t.From < 0 || t.From > math.MaxInt64/2 || t.Micros <= 0 || t.Micros > wire.MaxReservedMicros
	}) {
		return nil, errs.New(errs.Invalid, "ask for up to %d spans of 1 to %d microseconds, after 1970", wire.MaxReservedSpans, wire.MaxReservedMicros)
	}
	if err := schema.CheckTableName(request.Name); err != nil {
		return nil, err
	}
	in, err := s.incarnation()
	if err != nil {
		return nil, err
	}
	snapshot, err := in.groups[ids.CatalogGroup].Snapshot(ids.Catalog, nil, false)
	if err != nil {
		return nil, err
	}
	snapshot.Close()
	return new(s.reserved.takeAll(request.Name, request.Spans)), nil
}

func (r *reservations) takeAll(table string, spans []wire.TimeSpan) []int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byTable == nil {
		r.byTable = map[string][]reserved{}
	}
	starts, end := make([]int64, len(spans)), int64(0)
	for i, span := range spans {
		starts[i] = r.take(table, max(span.From, end), span.Micros)
		end = starts[i] + span.Micros
	}
	return starts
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
