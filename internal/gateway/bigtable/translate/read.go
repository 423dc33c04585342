package translate

import (
	"bytes"
	"context"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// ToQuery returns all that a read asks for, but its table.
func ToQuery(ctx context.Context, req *bigtablepb.ReadRowsRequest) (q client.Query, err error) {
	if req.RowsLimit < 0 {
		return q, invalid("the limit on rows is %d: it cannot be negative", req.RowsLimit)
	}
	q.Limit, q.Reverse = req.RowsLimit, req.Reversed
	if q.Ranges, err = toSet(req.Rows); err != nil {
		return q, err
	}
	q.Filter, err = ToFilter(ctx, req.Filter)
	return q, err
}

// toSet reads a set that names nothing as the whole table, as Bigtable does.
func toSet(rows *bigtablepb.RowSet) (keys.Set, error) {
	n := len(rows.GetRowKeys()) + len(rows.GetRowRanges())
	if n == 0 {
		return keys.Set{{}}, nil
	}
	ranges := make([]keys.Range, 0, n)
	for _, key := range rows.RowKeys {
		if len(key) == 0 {
			return nil, invalid("Row keys must be non-empty") // Programs look for these very words.
		}
		ranges = append(ranges, keys.Single(key))
	}
	for _, rowRange := range rows.RowRanges {
		r, err := toRange(rowRange)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, r)
	}
	return keys.NewSet(ranges...), nil
}

// toRange reads an empty key, open or closed, as no bound.
func toRange(r *bigtablepb.RowRange) (keys.Range, error) {
	start, end := r.GetStartKeyClosed(), r.GetEndKeyOpen()
	out := keys.Range{Start: start, End: end}
	if key := r.GetStartKeyOpen(); len(key) > 0 {
		start, out.Start = key, keys.After(key)
	}
	if key := r.GetEndKeyClosed(); len(key) > 0 {
		end, out.End = key, keys.After(key)
	}
	if len(end) > 0 && bytes.Compare(start, end) > 0 {
		return out, invalid("the row range starts at %s, after its end at %s: swap the two, even for a reverse scan", keys.Quote(start), keys.Quote(end))
	}
	return out, nil
}

// FromStats tells what a read has seen, and how many rows and cells it has returned.
func FromStats(seen wire.ReadStats, rows, cells int64, took time.Duration) *bigtablepb.RequestStats {
	return &bigtablepb.RequestStats{StatsView: &bigtablepb.RequestStats_FullReadStatsView{
		FullReadStatsView: &bigtablepb.FullReadStatsView{
			ReadIterationStats: &bigtablepb.ReadIterationStats{
				RowsSeenCount:      seen.RowsSeen,
				CellsSeenCount:     seen.CellsSeen,
				RowsReturnedCount:  rows,
				CellsReturnedCount: cells,
			},
			RequestLatencyStats: &bigtablepb.RequestLatencyStats{FrontendServerLatency: durationpb.New(took)},
		},
	}}
}

// FromTablets returns a sample for the end of each tablet within a range, and one
// for the end of the range. The tablets are a whole table's, in order.
func FromTablets(tablets []wire.Location, within *bigtablepb.RowRange) ([]*bigtablepb.SampleRowKeysResponse, error) {
	r, err := toRange(within)
	if err != nil {
		return nil, err
	}
	last := &bigtablepb.SampleRowKeysResponse{RowKey: r.End}
	if key := within.GetEndKeyClosed(); len(key) > 0 {
		last.RowKey = key
	}
	var samples []*bigtablepb.SampleRowKeysResponse
	for _, t := range tablets {
		if !t.Range.Overlaps(r) {
			continue
		}
		last.OffsetBytes += t.Bytes
		if keys.CompareEnds(t.Range.End, last.RowKey) < 0 {
			samples = append(samples, &bigtablepb.SampleRowKeysResponse{RowKey: t.Range.End, OffsetBytes: last.OffsetBytes})
		}
	}
	return append(samples, last), nil
}
