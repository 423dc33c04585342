package httpapi

import (
	"context"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/model/rowtext"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
)

const (
	formType     = "application/x-www-form-urlencoded"
	maxFormBytes = 1 << 20
)

// read is one request that reads.
type read struct {
	*params
	client *client.Client
	table  string
	answer *answer
}

// reading makes a page of a function that reads the parameters, and gives the answer its lines.
func (a *api) reading(serve func(context.Context, *read) error) page {
	return func(w http.ResponseWriter, r *http.Request) error {
		deputy, err := a.deputy(r, access.Read)
		if err != nil {
			return err
		}
		c := newCall(r.Context())
		defer c.end(a.memory)
		if err := a.enter(c, r, deputy, access.Read, budget.MaxWait); err != nil {
			return err
		}
		if err := a.reads.take(c, access.CallerOf(r.Context())); err != nil {
			return err
		}
		p, err := a.paramsOf(c, w, r)
		if err != nil {
			return err
		}
		ctx := charge.To(c.ctx, a.accountOf(c))
		if timeout := p.duration("timeout"); timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		out := &answer{call: c, to: w, contentType: jsonLinesType, streams: r.ProtoAtLeast(1, 1), memory: charge.Buffer{Account: charge.Of(ctx)}}
		piece := pieces.Get().(*piece)
		defer pieces.Put(piece)
		out.text = piece[:0]
		c.caller.Expect(fairWait, 0)
		err = serve(ctx, &read{params: p, client: deputy, table: r.PathValue("table"), answer: out})
		if err != nil && errors.Is(context.Cause(ctx), errMadeWay) {
			err = errMadeWay
		}
		err = out.finish(err)
		c.ticket.Leave(err == nil)
		return err
	}
}

func (a *api) accountOf(c *call) *charge.Account {
	return &charge.Account{
		Reserve: func(bytes int64) error {
			defer budget.ProcessHeap.Pace(int(bytes))
			return a.memory.GrowAs(c.ctx, access.CallerOf(c.ctx).Identity(), &c.caller, bytes)
		},
		Release: func() { a.memory.Release(&c.caller) },
	}
}

func mediaType(r *http.Request) string {
	name, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // A malformed one is none.
	return name
}

// paramsOf takes those of a POST from its body too.
func (a *api) paramsOf(c *call, w http.ResponseWriter, r *http.Request) (*params, error) {
	if r.Method != http.MethodPost {
		if r.ContentLength != 0 {
			return nil, invalid("a GET has no body: put the parameters in the URL")
		}
		return a.parseParams(r.URL.RawQuery), nil
	}
	if mediaType(r) != formType {
		return nil, invalid("the Content-Type must be %s", formType)
	}
	body, err := a.bodies.read(c, w, r, maxFormBytes)
	return a.parseParams(r.URL.RawQuery + "&" + strings.TrimRight(string(body), "\r\n")), err
}

// format reads that parameter. CSV begins with the header.
func (r *read) format(header string) (csv bool) {
	switch format := r.text("format"); format {
	case "csv":
		r.answer.contentType, r.answer.text = csvType, append(r.answer.text, header...)
		return true
	case "", "jsonl":
	default:
		r.fail("format must be jsonl or csv, not %.40q", format)
	}
	return false
}

// check is called once all parameters have been read.
func (r *read) check(ctx context.Context) error {
	if err := r.done(); err != nil {
		return err
	}
	return r.client.CheckFamilies(ctx, r.table, r.families...)
}

func readRows(ctx context.Context, r *read) error {
	rows := []keys.Range{r.rows()}
	if single := r.keys("key"); len(single) > 0 {
		if !rows[0].Equal(keys.Range{}) {
			r.fail("give either key, or a prefix or a range")
		}
		rows = nil
		for _, key := range single {
			if err := schema.CheckRowKey(key); err != nil {
				return err
			}
			rows = append(rows, keys.Single(key))
		}
	}
	query := client.Query{Ranges: keys.NewSet(rows...), Reverse: r.flag("reverse"), Limit: int64(r.number("limit")), Filter: r.filter()}
	lines := &rowLines{answer: r.answer, csv: r.format(rowtext.CellHeader)}
	if err := r.check(ctx); err != nil {
		return err
	}
	_, err := r.client.Table(r.table).Read(ctx, query, lines)
	return err
}

func readCount(ctx context.Context, r *read) error {
	query := client.Query{Ranges: keys.NewSet(r.rows()), Filter: r.filter()}
	csv := r.format("rows\n")
	if err := r.check(ctx); err != nil {
		return err
	}
	rows, err := r.client.Table(r.table).Count(ctx, query)
	if csv {
		r.answer.text = fmt.Appendln(r.answer.text, rows)
	} else {
		r.answer.contentType, r.answer.text = "application/json", fmt.Appendf(r.answer.text, "{\"rows\":%d}\n", rows)
	}
	return err
}

func readSeries(ctx context.Context, r *read) error {
	query := client.Query{Ranges: keys.NewSet(r.rows())}
	series := reduce.Series{Encoding: r.text("encoding"), Offset: r.number("offset"), Bucket: r.duration("bucket").Microseconds()}
	column := r.text("column")
	if !strings.Contains(column, ":") || series.Bucket == 0 {
		r.fail("a series needs one column and the width of its buckets, as in column=r:speed&bucket=1h (in a URL, write # as %%23)")
	}
	series.Family, series.Qualifier, _ = r.column(column)
	series.From, series.Until = r.times()
	appendLine := (*rowtext.Bucket).AppendJSON
	if r.format(rowtext.BucketHeader) {
		appendLine = (*rowtext.Bucket).AppendCSV
	}
	if err := r.check(ctx); err != nil {
		return err
	}
	if series.From == series.Until { // To the client, an Until of zero would mean no end.
		query.Ranges = nil
	}
	buckets, notNumbers, err := r.client.Table(r.table).Series(ctx, query, series)
	if err != nil {
		return err
	}
	r.answer.to.Header().Set("Tern-Not-Numbers", strconv.FormatInt(notNumbers, 10))
	var line rowtext.Bucket
	for i := 0; i < len(buckets) && err == nil; i++ {
		b := &buckets[i]
		line = rowtext.Bucket{
			Start: b.Start, Count: b.Count, NotNumbers: b.NotNumbers, Min: b.Min, Mean: b.Mean(), Max: b.Max,
			MinRest: b.MinRest, MeanRest: b.MeanRest(), MaxRest: b.MaxRest,
		}
		r.answer.text = appendLine(&line, r.answer.text)
		err = r.answer.sendIfFull()
	}
	return err
}
