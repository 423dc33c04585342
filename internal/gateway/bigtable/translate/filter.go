package translate

import (
	"context"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
)

// ToFilter returns a tree that compiles, or nil if f is nil. It charges the account of ctx.
func ToFilter(ctx context.Context, f *bigtablepb.RowFilter) (*filter.Tree, error) {
	if f == nil {
		return nil, nil
	}
	if size := proto.Size(f); size > filter.MaxBytes {
		return nil, invalid("bad filter: it has %d bytes, and the limit is %d", size, filter.MaxBytes)
	}
	t, err := toTree(f)
	if err != nil {
		return nil, err
	}
	// Here too, since a tree that is too deep could not even be sent to a server.
	return &t, filter.Check(ctx, &t)
}

func toTree(f *bigtablepb.RowFilter) (filter.Tree, error) {
	switch f := f.GetFilter().(type) {
	case nil:
		return filter.Tree{Op: filter.PassAll}, nil
	case *bigtablepb.RowFilter_PassAllFilter:
		return toSwitch(filter.PassAll, "pass_all_filter", f.PassAllFilter)
	case *bigtablepb.RowFilter_BlockAllFilter:
		return toSwitch(filter.BlockAll, "block_all_filter", f.BlockAllFilter)
	case *bigtablepb.RowFilter_Sink:
		return toSwitch(filter.Sink, "sink", f.Sink)
	case *bigtablepb.RowFilter_StripValueTransformer:
		return toSwitch(filter.StripValue, "strip_value_transformer", f.StripValueTransformer)
	case *bigtablepb.RowFilter_Chain_:
		return toParts(filter.Chain, f.Chain.Filters...)
	case *bigtablepb.RowFilter_Interleave_:
		return toParts(filter.Interleave, f.Interleave.Filters...)
	case *bigtablepb.RowFilter_Condition_:
		c := f.Condition
		return toParts(filter.Condition, c.PredicateFilter, orNothing(c.TrueFilter), orNothing(c.FalseFilter))
	case *bigtablepb.RowFilter_RowSampleFilter:
		return filter.Tree{Op: filter.RowSample, Probability: f.RowSampleFilter}, nil
	case *bigtablepb.RowFilter_RowKeyRegexFilter:
		if len(f.RowKeyRegexFilter) == 0 {
			return filter.Tree{}, invalid("bad filter: row_key_regex_filter is empty, and no row has the empty key")
		}
		return filter.Tree{Op: filter.RowRegex, Text: f.RowKeyRegexFilter}, nil
	case *bigtablepb.RowFilter_FamilyNameRegexFilter:
		return filter.Tree{Op: filter.FamilyRegex, Text: []byte(f.FamilyNameRegexFilter)}, nil
	case *bigtablepb.RowFilter_ColumnQualifierRegexFilter:
		return filter.Tree{Op: filter.QualifierRegex, Text: f.ColumnQualifierRegexFilter}, nil
	case *bigtablepb.RowFilter_ValueRegexFilter:
		return filter.Tree{Op: filter.ValueRegex, Text: f.ValueRegexFilter}, nil
	case *bigtablepb.RowFilter_ColumnRangeFilter:
		return toColumnRange(f.ColumnRangeFilter), nil
	case *bigtablepb.RowFilter_TimestampRangeFilter:
		r := f.TimestampRangeFilter
		return filter.Tree{Op: filter.TimeRange, From: r.StartTimestampMicros, Until: r.EndTimestampMicros}, nil
	case *bigtablepb.RowFilter_ValueRangeFilter:
		return toValueRange(f.ValueRangeFilter), nil
	case *bigtablepb.RowFilter_ValueBitmaskFilter:
		return filter.Tree{Op: filter.ValueBitmask, Text: f.ValueBitmaskFilter.Mask}, nil
	case *bigtablepb.RowFilter_CellsPerRowOffsetFilter:
		return filter.Tree{Op: filter.RowOffset, Count: int(f.CellsPerRowOffsetFilter)}, nil
	case *bigtablepb.RowFilter_CellsPerRowLimitFilter:
		return filter.Tree{Op: filter.RowLimit, Count: int(f.CellsPerRowLimitFilter)}, nil
	case *bigtablepb.RowFilter_CellsPerColumnLimitFilter:
		return filter.Tree{Op: filter.ColumnLimit, Count: int(f.CellsPerColumnLimitFilter)}, nil
	case *bigtablepb.RowFilter_ApplyLabelTransformer:
		return filter.Tree{Op: filter.Label, Text: []byte(f.ApplyLabelTransformer)}, nil
	}
	return filter.Tree{}, Unsupported("this kind of filter")
}

// toSwitch is for the filters that have no argument but a bool.
func toSwitch(op filter.Op, name string, on bool) (filter.Tree, error) {
	if !on {
		return filter.Tree{}, invalid("bad filter: %s must be true if it is set", name)
	}
	return filter.Tree{Op: op}, nil
}

func toParts(op filter.Op, parts ...*bigtablepb.RowFilter) (t filter.Tree, err error) {
	if len(parts) < 2 {
		return t, invalid("bad filter: a chain or an interleave needs at least two filters")
	}
	t = filter.Tree{Op: op, Parts: make([]filter.Tree, len(parts))}
	for i, part := range parts {
		if t.Parts[i], err = toTree(part); err != nil {
			break
		}
	}
	return t, err
}

// orNothing gives a missing branch of a condition its meaning.
func orNothing(f *bigtablepb.RowFilter) *bigtablepb.RowFilter {
	if f == nil {
		return &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_BlockAllFilter{BlockAllFilter: true}}
	}
	return f
}

func toColumnRange(r *bigtablepb.ColumnRange) filter.Tree {
	t := filter.Tree{Op: filter.ColumnRange, Text: []byte(r.FamilyName)}
	t.Range.Start = r.GetStartQualifierClosed()
	if start, open := r.StartQualifier.(*bigtablepb.ColumnRange_StartQualifierOpen); open {
		t.Range.Start = keys.After(start.StartQualifierOpen)
	}
	switch end := r.EndQualifier.(type) {
	case *bigtablepb.ColumnRange_EndQualifierClosed:
		return endingBefore(t, keys.After(end.EndQualifierClosed))
	case *bigtablepb.ColumnRange_EndQualifierOpen:
		return endingBefore(t, end.EndQualifierOpen)
	}
	return t
}

func toValueRange(r *bigtablepb.ValueRange) filter.Tree {
	t := filter.Tree{Op: filter.ValueRange}
	t.Range.Start = r.GetStartValueClosed()
	if start, open := r.StartValue.(*bigtablepb.ValueRange_StartValueOpen); open {
		t.Range.Start = keys.After(start.StartValueOpen)
	}
	switch end := r.EndValue.(type) {
	case *bigtablepb.ValueRange_EndValueClosed:
		return endingBefore(t, keys.After(end.EndValueClosed))
	case *bigtablepb.ValueRange_EndValueOpen:
		return endingBefore(t, end.EndValueOpen)
	}
	return t
}

// endingBefore bounds a range. Nothing comes before the empty string, whereas to
// a keys.Range an empty end would mean no end.
func endingBefore(t filter.Tree, end []byte) filter.Tree {
	if len(end) == 0 {
		return filter.Tree{Op: filter.BlockAll}
	}
	t.Range.End = end
	return t
}
