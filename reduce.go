package tern

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/reduce"
)

// reducing returns the query of a reduction.
func reducing(rows RowSet, options []ReadOption) (_ client.Query, err error) {
	var r reading
	for _, option := range options {
		option(&r)
	}
	if r.stats != nil {
		return r.query, invalid("a count, a series and a search for the latest rows keep no statistics")
	}
	r.query.Ranges, err = rows.set()
	return r.query, err
}

// Count returns how many rows [Table.Scan] would yield. The servers count them, side by side, and send no rows.
//
// Like [Table.Latest] and [Table.Series], it takes the options [Where] and [Once], and has a scan's promises:
// it sees every write that was acknowledged before it began, and each row once. It is not a snapshot.
func (t *Table) Count(ctx context.Context, rows RowSet, options ...ReadOption) (int64, error) {
	query, err := reducing(rows, options)
	if err != nil {
		return 0, err
	}
	count, err := t.inner.Count(ctx, query)
	return count, classified(err)
}

// Latest returns, for each prefix in the order given, the row with the greatest key that begins with it. If keys end in
// a time, that is the newest. With [Where], it is the last row of which the filter leaves anything.
//
// If a prefix has no such row, its Row has no key and no cells. The rows may be kept, but share memory, and are read-only.
func (t *Table) Latest(ctx context.Context, prefixes [][]byte, options ...ReadOption) ([]Row, error) {
	query, err := reducing(RowSet{}, options)
	if err != nil {
		return nil, err
	}
	spans, err := t.inner.Latest(ctx, prefixes, query)
	if err != nil {
		return nil, classified(err)
	}
	count := 0
	for _, s := range spans {
		count += s.To - s.From
	}
	var names names
	var c cell.Cell
	rows, cells := make([]Row, len(spans)), make([]Cell, count)
	for i, s := range spans {
		n := s.To - s.From
		for j := range n {
			s.Block.Cell(s.From+j, &c)
			names.convert(&c, &cells[j])
		}
		if n > 0 {
			rows[i], cells = Row{Key: c.Row, Cells: cells[:n:n]}, cells[n:]
		}
	}
	return rows, nil
}

// Encoding says how a value holds a number.
type Encoding string

// Text is a decimal number such as -12.5 or 1e3, with nothing but white space around it.
// The others are binary: BE is big-endian, and LE little-endian. Counters and aggregates are Int64BE.
const (
	Text      Encoding = "text"
	Int8      Encoding = "int8"
	Int16BE   Encoding = "int16be"
	Int16LE   Encoding = "int16le"
	Int32BE   Encoding = "int32be"
	Int32LE   Encoding = "int32le"
	Int64BE   Encoding = "int64be"
	Int64LE   Encoding = "int64le"
	Uint8     Encoding = "uint8"
	Uint16BE  Encoding = "uint16be"
	Uint16LE  Encoding = "uint16le"
	Uint32BE  Encoding = "uint32be"
	Uint32LE  Encoding = "uint32le"
	Uint64BE  Encoding = "uint64be"
	Uint64LE  Encoding = "uint64le"
	Float32BE Encoding = "float32be"
	Float32LE Encoding = "float32le"
	Float64BE Encoding = "float64be"
	Float64LE Encoding = "float64le"
)

// SeriesQuery names a numeric column, and the buckets of time in which to sum it up.
type SeriesQuery struct {
	Family    string
	Qualifier []byte
	Encoding  Encoding // If empty, Text.
	Offset    int      // Where in the value the number begins.

	// Bucket is the width of a bucket, in whole microseconds. Buckets count from 1970 in UTC.
	Bucket time.Duration
	// Only cells with From <= timestamp < Until count. An Until of zero is no end.
	From, Until Timestamp
}

// Series is a column's numbers, by bucket of time.
type Series struct {
	Buckets []Bucket // Those that have a number, oldest first.
	// NotNumbers counts the cells that hold no number: other text, too few bytes, a NaN or an infinity.
	NotNumbers int64
}

// Bucket sums up the cells whose timestamps lie in a stretch of time.
type Bucket struct {
	Start          Timestamp
	Count          int64 // The cells that hold a number.
	NotNumbers     int64 // The others.
	Min, Mean, Max float64
	// A float64 cannot hold every integer beyond 2^53. There the exact minimum is int64(Min) + MinRest, and so
	// for the maximum, and for the mean to the nearest integer. Near the ends of int64, add with math/big. Below 2^53 these are zero.
	MinRest, MeanRest, MaxRest int64 `json:",omitempty"`
}

// Series sums up a column of the rows, by the timestamps of its cells. Every version counts, unless a filter
// leaves it out. It fails with [ErrInvalid] if over 100,000 buckets have a cell.
func (t *Table) Series(ctx context.Context, rows RowSet, q SeriesQuery, options ...ReadOption) (Series, error) {
	query, err := reducing(rows, options)
	if err != nil {
		return Series{}, err
	}
	if q.Bucket%time.Microsecond != 0 {
		return Series{}, invalid("a bucket of %v is not a whole number of microseconds", q.Bucket)
	}
	buckets, notNumbers, err := t.inner.Series(ctx, query, reduce.Series{
		Family: q.Family, Qualifier: q.Qualifier, Encoding: string(q.Encoding), Offset: q.Offset,
		Bucket: q.Bucket.Microseconds(), From: int64(q.From), Until: int64(q.Until),
	})
	if err != nil {
		return Series{}, classified(err)
	}
	series := Series{Buckets: make([]Bucket, len(buckets)), NotNumbers: notNumbers}
	for i := range buckets {
		b := &buckets[i]
		series.Buckets[i] = Bucket{
			Start: Timestamp(b.Start), Count: b.Count, NotNumbers: b.NotNumbers, Min: b.Min, Mean: b.Mean(), Max: b.Max,
			MinRest: b.MinRest, MeanRest: b.MeanRest(), MaxRest: b.MaxRest,
		}
	}
	return series, nil
}
