package console

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/rpc/access"
)

const (
	// plotTimeout lets a year be read from cold storage, and is under the page's own limit.
	plotTimeout = 9 * time.Second
	maxLines    = 12
)

// spans has the stretches of time that can be plotted, each in a few hundred buckets.
var spans = map[string]struct {
	bucket  time.Duration
	buckets int64
}{
	"hour": {10 * time.Second, 360}, "day": {4 * time.Minute, 360}, "week": {30 * time.Minute, 336},
	"month": {2 * time.Hour, 360}, "year": {24 * time.Hour, 365},
}

// plotted is a stretch of time under a prefix. Times are in milliseconds.
type plotted struct {
	From    int64    `json:"from"`
	To      int64    `json:"to"`
	Bucket  int64    `json:"bucket"`
	Lines   []*line  `json:"lines"`
	Unshown []string `json:"unshown"` // The other columns that have numbers.
	Rows    []row    `json:"rows"`    // The newest before To.
}

type line struct {
	Column     string       `json:"column"`
	Points     [][5]float64 `json:"points"` // A bucket's start, count, minimum, mean and maximum.
	NotNumbers int64        `json:"not_numbers"`
}

// plot ends at the newest row, or at the time "to". It takes the column that is named, or else those that hold numbers in that stretch.
func plot(ctx context.Context, visitor *client.Client, v url.Values) (any, error) {
	if err := access.CallerOf(ctx).Check(access.Read, v.Get("table")); err != nil {
		return nil, err
	}
	prefix, badPrefix := keys.Unescape(v.Get("prefix"))
	to, badTime := number(v, "to")
	offset, badOffset := number(v, "offset")
	held, badEncoding := reduce.NumberAt(v.Get("encoding"), int(offset))
	span, known := spans[cmp.Or(v.Get("span"), "day")]
	if err := errors.Join(onlyParams(v, "table", "prefix", "to", "span", "column", "encoding", "offset"), badPrefix, badTime, badOffset, badEncoding); err != nil {
		return nil, errs.New(errs.Invalid, "%w", err)
	} else if !known || to < 0 || to > cell.Forever/2000 {
		return nil, errs.New(errs.Invalid, "that is no stretch of time that can be plotted")
	}
	table, rows := visitor.Table(v.Get("table")), keys.Set{keys.Prefix(prefix)}
	p := &plotted{Bucket: span.bucket.Milliseconds(), Lines: []*line{}}
	var err error
	if p.Rows, err = newestRows(ctx, table, rows, 1000*to); err != nil {
		return nil, err
	}
	p.To = cmp.Or(to, (min(newestIn(p.Rows), cell.Forever/2)/1000/p.Bucket+1)*p.Bucket)
	p.From = max(p.To-span.buckets*p.Bucket, 0)
	if len(prefix) == 0 { // A plot of the whole table could be hours of work. Its rows suggest a prefix.
		return p, nil
	}
	columns := []string{v.Get("column")}
	if columns[0] == "" {
		columns, p.Unshown, err = numericColumns(ctx, table, rows, filter.Tree{Op: filter.TimeRange, From: 1000 * p.From, Until: 1000 * p.To}, held)
	} else {
		family, _, _ := strings.Cut(columns[0], ":")
		err = visitor.CheckFamilies(ctx, v.Get("table"), family)
	}
	if err != nil {
		return nil, err
	}
	for i, column := range columns {
		if i < maxLines {
			p.Lines = append(p.Lines, &line{Column: column, Points: [][5]float64{}})
		} else {
			p.Unshown = append(p.Unshown, column)
		}
	}
	series := reduce.Series{Encoding: v.Get("encoding"), Offset: int(offset), Bucket: 1000 * p.Bucket, From: 1000 * p.From, Until: 1000 * p.To}
	return p, parallel.Try(ctx, maxQuestions, p.Lines, func(ctx context.Context, l *line) error { return l.read(ctx, table, rows, series) })
}

func (l *line) read(ctx context.Context, table *client.Table, rows keys.Set, series reduce.Series) (err error) {
	family, qualifier, one := strings.Cut(l.Column, ":")
	series.Family = family
	if series.Qualifier, err = keys.Unescape(qualifier); err != nil || !one {
		return errs.New(errs.Invalid, "write the column as FAMILY:QUALIFIER")
	}
	buckets, notNumbers, err := table.Series(ctx, client.Query{Ranges: rows}, series)
	l.NotNumbers = notNumbers
	for _, b := range buckets {
		l.Points = append(l.Points, [5]float64{float64(b.Start / 1000), float64(b.Count), b.Min, b.Mean(), b.Max})
	}
	return err
}

// newestRows returns a page from whichever end of the rows has the newer cells, since a time in a key may run either way. An until of zero is none.
func newestRows(ctx context.Context, table *client.Table, rows keys.Set, until int64) ([]row, error) {
	where := &filter.Tree{Op: filter.Chain, Parts: []filter.Tree{
		{Op: filter.TimeRange, Until: until}, {Op: filter.ColumnLimit, Count: 1}, {Op: filter.RowLimit, Count: rowCells + 1},
	}}
	last, err := readPage(ctx, table, client.Query{Ranges: rows, Filter: where, Reverse: true})
	if err != nil {
		return nil, err
	}
	first, err := readPage(ctx, table, client.Query{Ranges: rows, Filter: where})
	if len(first.Rows) > 0 && len(last.Rows) > 0 && newestIn(first.Rows[:1]) > newestIn(last.Rows[:1]) {
		return first.Rows, err
	}
	return last.Rows, err
}

func newestIn(rows []row) (timestamp int64) {
	for _, r := range rows {
		for _, c := range r.Cells {
			timestamp = max(timestamp, c.Timestamp)
		}
	}
	return timestamp
}
