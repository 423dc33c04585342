package tables

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxSpans bounds the spans of timestamps that are remembered. Imports ask for those of the time at which they began.
const maxSpans = 4096

// spans has the timestamps that imports have reserved in this term, oldest first.
type spans struct {
	mu    sync.Mutex
	given []wire.ReserveTimestampsRequest
}

// ReserveTimestamps keeps imports that choose their cells' timestamps from choosing the same.
func (t *Manager) ReserveTimestamps(_ context.Context, request *wire.ReserveTimestampsRequest) (*int64, error) {
	if request.From < 0 || request.From > math.MaxInt64/2 || request.Micros <= 0 || request.Micros > wire.MaxReservedMicros {
		return nil, errs.New(errs.Invalid, "a span of timestamps has 1 to %d microseconds, and lies after 1970", wire.MaxReservedMicros)
	}
	if err := schema.CheckTableName(request.Name); err != nil {
		return nil, err
	}
	return new(t.spans.take(*request)), nil
}

func (s *spans) take(span wire.ReserveTimestampsRequest) (from int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	byStart := func(a, b wire.ReserveTimestampsRequest) int { return cmp.Compare(a.From, b.From) }
	for _, other := range slices.SortedFunc(slices.Values(s.given), byStart) {
		if other.Name == span.Name && other.From < span.From+span.Micros {
			span.From = max(span.From, other.From+other.Micros)
		}
	}
	s.given = append(s.given[max(0, len(s.given)+1-maxSpans):], span)
	return span.From
}
