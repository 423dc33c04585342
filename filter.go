package tern

import (
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
)

// Filter picks among the cells of a row, on the server. A row with no cell left
// is not returned. The zero Filter lets every cell through.
//
// A pattern is in RE2 syntax, works on raw bytes, and must match the whole of its
// subject. A malformed filter fails the call that uses it with [ErrInvalid].
type Filter struct{ tree filter.Tree }

// sent returns the filter in the form that is sent: nil if it does nothing.
func (f *Filter) sent() *filter.Tree {
	if f.tree.Op == filter.PassAll {
		return nil
	}
	return &f.tree
}

func withParts(op filter.Op, parts ...Filter) Filter {
	trees := make([]filter.Tree, len(parts))
	for i := range parts {
		trees[i] = parts[i].tree
	}
	return Filter{filter.Tree{Op: op, Parts: trees}}
}

func withText(op filter.Op, text string) Filter {
	return Filter{filter.Tree{Op: op, Text: []byte(text)}}
}
func withCount(op filter.Op, n int) Filter { return Filter{filter.Tree{Op: op, Count: n}} }

// Chain applies each filter to what the one before let through.
func Chain(filters ...Filter) Filter { return withParts(filter.Chain, filters...) }

// Interleave merges what each filter lets through, keeping duplicates.
func Interleave(filters ...Filter) Filter { return withParts(filter.Interleave, filters...) }

// If applies then to a row if check lets any of it through, or else otherwise.
func If(check, then, otherwise Filter) Filter {
	return withParts(filter.Condition, check, then, otherwise)
}

// Nothing lets no cell through.
func Nothing() Filter { return withParts(filter.BlockAll) }

// Sample keeps each row with a probability.
func Sample(probability float64) Filter {
	return Filter{filter.Tree{Op: filter.RowSample, Probability: probability}}
}

// Shard keeps part i of n, counting from 0. A hash of its key alone gives each row its part, so the parts make up the table
// exactly, whenever each is read and whatever its tablets do. Servers still read the keys of the other parts.
func Shard(i, n int) Filter {
	return Filter{filter.Tree{Op: filter.RowShard, From: int64(i), Count: n}}
}

// KeyMatches keeps the rows whose key matches a pattern.
func KeyMatches(pattern string) Filter { return withText(filter.RowRegex, pattern) }

// FamilyMatches keeps the cells whose family matches a pattern.
func FamilyMatches(pattern string) Filter { return withText(filter.FamilyRegex, pattern) }

// QualifierMatches keeps the cells whose qualifier matches a pattern.
func QualifierMatches(pattern string) Filter { return withText(filter.QualifierRegex, pattern) }

// ValueMatches keeps the cells whose value matches a pattern.
func ValueMatches(pattern string) Filter { return withText(filter.ValueRegex, pattern) }

// InFamily keeps the cells of a family.
func InFamily(family string) Filter { return Columns(family, nil, nil) }

// Column keeps the versions of one column.
func Column(family string, qualifier []byte) Filter {
	return Columns(family, qualifier, keys.After(qualifier))
}

// Columns keeps a family's cells with start <= qualifier < end. An empty end is none.
func Columns(family string, start, end []byte) Filter {
	return Filter{filter.Tree{Op: filter.ColumnRange, Text: []byte(family), Range: keys.Range{Start: start, End: end}}}
}

// Value keeps the cells that have exactly this value.
func Value(value []byte) Filter { return Values(value, keys.After(value)) }

// Values keeps the cells with start <= value < end. An empty end is none.
func Values(start, end []byte) Filter {
	return Filter{filter.Tree{Op: filter.ValueRange, Range: keys.Range{Start: start, End: end}}}
}

// ValueBits keeps the cells whose value is as long as mask and has all its bits set.
func ValueBits(mask []byte) Filter { return withText(filter.ValueBitmask, string(mask)) }

// Between keeps the cells with from <= timestamp < until.
func Between(from, until Timestamp) Filter {
	if from >= until || until == 0 {
		return Nothing() // To the server, an until of zero would mean no end.
	}
	return Filter{filter.Tree{Op: filter.TimeRange, From: int64(from), Until: int64(until)}}
}

// Newest keeps the n newest versions of each column.
func Newest(n int) Filter { return withCount(filter.ColumnLimit, n) }

// FirstCells keeps the first n cells of each row.
func FirstCells(n int) Filter { return withCount(filter.RowLimit, n) }

// SkipCells drops the first n cells of each row.
func SkipCells(n int) Filter { return withCount(filter.RowOffset, n) }

// StripValues makes every value empty.
func StripValues() Filter { return withParts(filter.StripValue) }

// Label sets [Cell.Label], which tells the branches of an [Interleave] apart.
func Label(label string) Filter { return withText(filter.Label, label) }
