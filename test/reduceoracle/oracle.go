// Package reduceoracle says what a reduction must answer, by a plain scan and the simplest arithmetic.
// It shares no code with the reductions.
package reduceoracle

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/terntables/tern"
)

// Question is all three reductions of the rows under some prefixes. The series must be
// of whole numbers, so that its sums are exact, in the encoding tern.Text or tern.Int32LE.
type Question struct {
	Prefixes [][]byte
	Filter   tern.Filter
	Series   tern.SeriesQuery
}

// Answer has the answers in a form that can be compared.
type Answer struct {
	Count          int64
	Latest, Series string
}

func (q *Question) rows() (all tern.RowSet) {
	for _, prefix := range q.Prefixes {
		all = tern.Union(all, tern.Prefix(prefix))
	}
	return all
}

// Reduced asks the servers.
func (q *Question) Reduced(ctx context.Context, table *tern.Table) (Answer, error) {
	count, err := table.Count(ctx, q.rows(), tern.Where(q.Filter))
	if err != nil {
		return Answer{}, err
	}
	latest, err := table.Latest(ctx, q.Prefixes, tern.Where(q.Filter))
	if err != nil {
		return Answer{}, err
	}
	series, err := table.Series(ctx, q.rows(), q.Series, tern.Where(q.Filter))
	return answer(count, latest, series), err
}

// Scanned works the answers out from one forward scan.
func (q *Question) Scanned(ctx context.Context, table *tern.Table) (Answer, error) {
	var count int64
	latest, values := make([]tern.Row, len(q.Prefixes)), map[tern.Timestamp][][]byte{}
	s, width := q.Series, tern.Timestamp(q.Series.Bucket.Microseconds())
	for row, err := range table.Scan(ctx, q.rows(), tern.Where(q.Filter)) {
		if err != nil {
			return Answer{}, err
		}
		row, count = row.Clone(), count+1
		for i, prefix := range q.Prefixes {
			if strings.HasPrefix(string(row.Key), string(prefix)) {
				latest[i] = row
			}
		}
		for _, c := range row.Cells {
			if c.Family == s.Family && slices.Equal(c.Qualifier, s.Qualifier) && c.Timestamp >= s.From && (s.Until == 0 || c.Timestamp < s.Until) {
				start := c.Timestamp / width * width
				values[start] = append(values[start], c.Value)
			}
		}
	}
	var series tern.Series
	for _, start := range slices.Sorted(maps.Keys(values)) {
		b := q.bucket(start, values[start])
		if series.NotNumbers += b.NotNumbers; b.Count > 0 {
			series.Buckets = append(series.Buckets, b)
		}
	}
	return answer(count, latest, series), nil
}

func (q *Question) bucket(start tern.Timestamp, values [][]byte) tern.Bucket {
	var numbers []float64
	for _, value := range values {
		if q.Series.Encoding == tern.Int32LE {
			if len(value) >= q.Series.Offset+4 {
				numbers = append(numbers, float64(int32(binary.LittleEndian.Uint32(value[q.Series.Offset:]))))
			}
		} else if n, err := strconv.Atoi(string(value)); err == nil {
			numbers = append(numbers, float64(n))
		}
	}
	b := tern.Bucket{Start: start, Count: int64(len(numbers)), NotNumbers: int64(len(values) - len(numbers))}
	if b.Count > 0 {
		for _, x := range numbers {
			b.Mean += x
		}
		b.Min, b.Mean, b.Max = slices.Min(numbers), b.Mean/float64(b.Count), slices.Max(numbers)
	}
	return b
}

func answer(count int64, latest []tern.Row, series tern.Series) Answer {
	var rows strings.Builder
	for _, row := range latest {
		fmt.Fprintf(&rows, "\n%q:", row.Key)
		for _, c := range row.Cells {
			fmt.Fprintf(&rows, " %s:%s@%d=%.40q(%d)%s", c.Family, c.Qualifier, int64(c.Timestamp), c.Value, len(c.Value), c.Label)
		}
	}
	return Answer{count, rows.String(), fmt.Sprintf("\n%v", series)}
}
