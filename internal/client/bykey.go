package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Rows that are named by their keys share calls: those of one multi-get, and those of all who ask one server at about the same
// time. That is only a short cut. A row that it does not bring is scanned for, as a range would be.

// keysAtOnce bounds what a multi-get holds.
const keysAtOnce = 1024

// Question is what the reads of some rows have in common. It is safe for concurrent use.
type Question struct {
	table  *Table
	filter string // Encoded. Empty if there is none.
	host   string // As in Query.For.
}

// Question returns that of a query, which must be IsByKey.
func (t *Table) Question(q *Query) Question {
	question := Question{table: t, host: q.For}
	if q.Filter != nil {
		question.filter = string(codec.Marshal(q.Filter))
	}
	return question
}

// IsByKey reports whether the query only names rows, in their usual order.
func (q *Query) IsByKey() bool {
	n := len(q.Ranges)
	return !q.Once && (n == 1 || !q.Reverse) && (q.Limit == 0 || q.Limit >= int64(n)) &&
		!slices.ContainsFunc(q.Ranges, func(r keys.Range) bool { return !r.IsSingle() || len(r.Start) > cell.MaxRowKeyBytes })
}

// Hearer takes the outcome of Question.Ask. Neither method may wait.
type Hearer interface {
	// Hear is given the row's cells, of which there may be none. Unless they are answered, the row must be Read instead.
	Hear(cells block.Span, answered bool)
	// Heard follows once all who have shared the call have heard.
	Heard()
}

// ended makes a function that can wait give up instead.
var ended = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Ask reads a row with no goroutine of its own, and does not wait. If it reports false, the row must be Read instead.
func (q *Question) Ask(key []byte, hearer Hearer) bool {
	m, err := q.table.open(ended)
	if err != nil {
		return false
	}
	tablet, sure := m.Cached(locate.Place{Key: key})
	if !sure {
		return false
	}
	a := q.newAsk(m, tablet.Server, false)
	if a == nil {
		return false
	}
	a.hearer, a.place.Since = hearer, time.Now()
	a.add(key, 0)
	due, taken := a.queue.enqueue(a)
	for _, c := range due {
		go c.run(context.Background())
	}
	return taken
}

// newAsk returns nil if the server has lately answered few rows by key.
func (q *Question) newAsk(m *locate.Map, server *locate.Server, background bool) *ask {
	c, to := q.table.client.plain, gateKey{tablets: m, server: server, background: background}
	queue := c.keyQueues.of(to, func() *keyQueue { return &keyQueue{client: c, to: to} })
	if queue.bypass.Load() > 0 {
		queue.bypass.Add(-1)
		return nil
	}
	a := &ask{queue: queue, filter: q.filter, host: q.host}
	a.rows, a.place.Value = a.one[:0], a
	return a
}

// keyedRead is one call of Read, for a query that IsByKey. It is the sink of the scan for the rows that are left, and puts the others among those.
type keyedRead struct {
	Question
	sink    Sink
	began   time.Time
	tablets *locate.Map // Fixed once an answer has come: a read is of one table.
	stats   wire.ReadStats

	set    keys.Set    // The keys that are being read,
	rows   []keyedRow  // and what has come for each.
	given  int         // How many of them the sink is done with.
	beyond *keys.Range // Holds the keys that come after them. Nil if there are none.
}

func (t *Table) readByKey(ctx context.Context, q Query, sink Sink) (wire.ReadStats, error) {
	r := &keyedRead{Question: t.Question(&q), sink: sink, began: time.Now()}
	memory := charge.Buffer{Account: charge.Of(ctx)}
	defer memory.Drop()
	for rest := q.Ranges; len(rest) > 0; {
		n := min(len(rest), keysAtOnce)
		if r.set, r.rows, r.given, r.beyond, rest = rest[:n], make([]keyedRow, n), 0, nil, rest[n:]; len(rest) > 0 {
			r.beyond = &keys.Range{Start: rest[0].Start}
		}
		if err := r.fetch(ctx, &memory); err != nil {
			return r.stats, err
		}
		q.Ranges, q.Limit = nil, 0
		for i := range r.rows {
			if !r.rows[i].Answered {
				q.Ranges = append(q.Ranges, r.set[i])
			}
		}
		if err := t.scan(ctx, q, r, &r.tablets, &r.stats); err != nil {
			return r.stats, err
		}
	}
	return r.stats, nil
}

// fetch fills in r.rows. It asks again for as long as servers are too busy: a scan would only cost them more.
func (r *keyedRead) fetch(ctx context.Context, memory *charge.Buffer) error {
	var pacing retry
	for held := 0; ; {
		bytes, err := r.attempt(ctx)
		if held += bytes; err == nil || errs.KindOf(err).Final() {
			return cmp.Or(err, memory.Fit(held, 1))
		} else if bytes > 0 {
			pacing = retry{}
		}
		if gaveUp := r.table.client.wait(ctx, &pacing, harmless(err)); gaveUp != nil || !errs.Is(err, errs.Busy) {
			return gaveUp
		}
	}
}

// attempt asks for the rows that have not been, as far as their servers are known. It returns how much their answers hold.
func (r *keyedRead) attempt(ctx context.Context) (bytes int, err error) {
	m, err := r.table.open(ctx)
	if err != nil || r.tablets != nil && m.Table() != r.tablets.Table() { // The scan finds out which is the later.
		return 0, err
	}
	asks := r.deal(ctx, m)
	for _, a := range asks {
		due, _ := a.queue.enqueue(a)
		for _, c := range due {
			if len(asks) == 1 && len(due) == 1 && len(c.asks) == 1 && c.asks[0] == a {
				c.run(ctx)
			} else {
				go c.run(context.Background())
			}
		}
	}
	for _, a := range asks {
		if failure := a.await(ctx); failure != nil {
			if !errs.KindOf(err).Final() {
				err = failure
			}
			continue
		}
		bytes += a.heldBytes
		for _, row := range a.rows {
			if r.rows[row.index] = row; row.Answered {
				r.tablets = m
				r.stats.Add(wire.ReadStats{Files: row.Files, RowsSeen: int64(min(row.Seen, 1)), CellsSeen: int64(row.Seen)})
			}
		}
	}
	return bytes, err
}

// deal makes an ask of each server's keys, or of as many as a call takes.
func (r *keyedRead) deal(ctx context.Context, m *locate.Map) (asks []*ask) {
	deadline, _ := ctx.Deadline()
	filling := map[*locate.Server]*ask{}
	for i, row := range r.set {
		tablet, sure := m.Cached(locate.Place{Key: row.Start})
		if !sure || r.rows[i].key != nil {
			continue
		}
		a, seen := filling[tablet.Server]
		if !seen || a != nil && len(a.rows) == wire.MaxKeyedRows {
			a = r.newAsk(m, tablet.Server, admit.IsBackground(ctx))
			if filling[tablet.Server] = a; a != nil {
				a.done, a.place.Since, a.place.Deadline, a.place.Favoured = make(chan struct{}), r.began, deadline, r.tablets != nil
				asks = append(asks, a)
			}
		}
		if a != nil {
			a.add(row.Start, i)
		}
	}
	return asks
}

// giveBelow gives the sink the rows that have come, up to a key. Nil stands for all.
func (r *keyedRead) giveBelow(key []byte) error {
	for ; r.given < len(r.rows) && keys.Below(r.set[r.given].Start, key); r.given++ {
		if row := &r.rows[r.given]; row.From < row.To {
			if err := r.sink.Cells(row.span()); err != nil {
				return err
			}
		}
	}
	return nil
}

// Cells implements Sink.
func (r *keyedRead) Cells(s block.Span) (err error) {
	for from := s.From; from < s.To && err == nil; {
		to := s.Block.RowEnd(from, s.To)
		if err = r.giveBelow(s.Block.Row(from)); err == nil {
			err = r.sink.Cells(block.Span{Block: s.Block, From: from, To: to})
		}
		from = to
	}
	return err
}

// Whole implements Sink. Only a single row is read in reverse, and so nothing is left after it.
func (r *keyedRead) Whole(rest *keys.Range) (err error) {
	if rest == nil {
		err, rest = r.giveBelow(nil), r.beyond
	} else if len(rest.Start) > 0 {
		err = r.giveBelow(rest.Start)
	}
	if err != nil {
		return err
	}
	return r.sink.Whole(rest)
}

// Restart implements Sink. The last row given is the scan's, since others go only before one of those, or before Whole.
func (r *keyedRead) Restart() error { return r.sink.Restart() }
