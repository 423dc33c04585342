package console

import (
	"bytes"
	"context"
	"errors"
	"net/url"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/access"
)

// What one page of rows shows.
const (
	pageRows   = 50
	rowCells   = 20
	valueBytes = 256 // Of a qualifier too.
	// pageBytes ends a page early, since values reach the master whole.
	pageBytes = 16 << 20
)

var errPageFull = errors.New("the page is full")

// page is a client.Sink.
type page struct {
	Rows []row  `json:"rows"`
	Next string `json:"next"` // Where the next page begins, unless there is none.

	last  []byte // The key of the last row.
	bytes int
}

type row struct {
	Key   string  `json:"key"`
	Cells []shown `json:"cells"`
	More  bool    `json:"more"` // It may have other cells.
}

type shown struct {
	Column    string `json:"column"`
	Timestamp int64  `json:"timestamp,string"` // A browser's numbers are too short.
	Value     string `json:"value"`
	Bytes     int    `json:"bytes"` // Of the whole value.
}

// tables names those that the caller may read.
func tables(ctx context.Context, visitor *client.Client, _ url.Values) (any, error) {
	all, err := visitor.ListTables(ctx)
	names := []string{}
	for _, table := range all {
		if access.CallerOf(ctx).May(access.Read, table.Name) {
			names = append(names, table.Name)
		}
	}
	return names, err
}

// rows reads from start to before end, among the keys that have a prefix.
func rows(ctx context.Context, visitor *client.Client, v url.Values) (any, error) {
	if err := access.CallerOf(ctx).Check(access.Read, v.Get("table")); err != nil {
		return nil, err
	}
	start, badStart := keys.Unescape(v.Get("start"))
	end, badEnd := keys.Unescape(v.Get("end"))
	prefix, badPrefix := keys.Unescape(v.Get("prefix"))
	if err := errors.Join(onlyParams(v, "table", "start", "end", "prefix", "as"), badStart, badEnd, badPrefix); err != nil {
		return nil, errs.New(errs.Invalid, "%w", err)
	}
	return readPage(ctx, visitor.Table(v.Get("table")), client.Query{
		Ranges: keys.NewSet(keys.Prefix(prefix).Intersect(keys.Range{Start: start, End: end})),
		Filter: &filter.Tree{Op: filter.RowLimit, Count: rowCells + 1},
	})
}

func readPage(ctx context.Context, table *client.Table, q client.Query) (*page, error) {
	p := &page{Rows: []row{}}
	q.Limit = pageRows + 1
	_, err := table.Read(ctx, q, p)
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return p, err
}

func (p *page) Cells(s block.Span) error {
	var c cell.Cell
	for i := s.From; i < s.To; i++ {
		s.Block.Cell(i, &c)
		if !bytes.Equal(c.Row, p.last) {
			if len(p.Rows) == pageRows {
				p.Next = keys.Escape(c.Row)
				return errPageFull
			}
			p.Rows, p.last = append(p.Rows, row{Key: keys.Escape(c.Row)}), bytes.Clone(c.Row)
		}
		r := &p.Rows[len(p.Rows)-1]
		if r.More = len(r.Cells) == rowCells; !r.More {
			r.Cells = append(r.Cells, shown{string(c.Family) + ":" + clip(c.Qualifier), c.Timestamp, clip(c.Value), len(c.Value)})
		}
		if p.bytes += c.Size(); p.bytes > pageBytes {
			r.More, p.Next = true, keys.Escape(keys.After(p.last))
			return errPageFull
		}
	}
	return nil
}

func (p *page) Whole(*keys.Range) error { return nil }

func (p *page) Restart() error {
	p.Rows, p.last = p.Rows[:len(p.Rows)-1], nil
	return nil
}

func clip(b []byte) string {
	if len(b) > valueBytes {
		return keys.Escape(b[:valueBytes]) + "…"
	}
	return keys.Escape(b)
}
