package client

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// firstSilence is how long a server that is otherwise alive may keep a scan
	// waiting. It doubles each time it runs out, so a slow answer comes in the end.
	firstSilence = 5 * time.Second
	// maxAhead is how many further tablets a multi-get asks before it needs them.
	maxAhead = 15
	// maxSubScanRanges keeps a request to a few MiB, even with the longest keys.
	maxSubScanRanges = 1024
	// keptBlockBytes is the size over which a block's memory is not worth pooling.
	keptBlockBytes = 4 << 20
	// largeBlockBytes is where a gateway begins to account for a block.
	largeBlockBytes = 256 << 10
	// maxCopiedBytes is the largest encoded block that may be taken as a grid. Stored ones are smaller, unless they have a large cell.
	maxCopiedBytes = 64 << 10
)

// Query says what to read.
type Query struct {
	Ranges  keys.Set // If empty, nothing is read.
	Reverse bool
	Limit   int64 // In rows; zero means none.
	Filter  *filter.Tree
	Once    bool   // See wire.ReadRequest.
	For     string // The same.
}

// Sink receives a scan. An error from any method ends the scan, and is returned
// by Read as it is.
type Sink interface {
	// Cells gives the next cells, loaded, and valid during the call. The last row
	// may go on in the next call.
	Cells(s block.Span) error
	// Whole says that every row given so far is whole. rest holds the keys that the
	// scan has yet to reach, and is nil in the last call of a scan that succeeds.
	Whole(rest *keys.Range) error
	// Restart takes back the last row given, which is not known to be whole. It
	// will come again from its first cell, if it is still there.
	Restart() error
}

// GridSink is a Sink that is quicker with the rows of a grid than with their cells.
type GridSink interface {
	// Rows is Cells for the rows from <= i < to, of which the first does not go on with the row before. lastKey is that of the last.
	Rows(g *block.Grid, from, to int, lastKey []byte) error
}

// Read gives the sink every row that the query asks for, once and in order.
func (t *Table) Read(ctx context.Context, q Query, sink Sink) (wire.ReadStats, error) {
	if q.Limit < 0 {
		return wire.ReadStats{}, errs.New(errs.Invalid, "the limit is %d rows: give a positive number, or 0 for none", q.Limit)
	}
	if t.client.options.OnlyLocate {
		return wire.ReadStats{}, t.locate(ctx, q.Ranges)
	}
	if len(q.Ranges) > 0 && q.IsByKey() {
		return t.readByKey(ctx, q, sink)
	}
	var stats wire.ReadStats
	err := t.scan(ctx, q, sink, new(*locate.Map), &stats)
	return stats, err
}

// scan reads ranges tablet by tablet, and adds to the stats. It keeps to the table of a map, or sets that.
func (t *Table) scan(ctx context.Context, q Query, sink Sink, tablets **locate.Map, stats *wire.ReadStats) error {
	if len(q.Ranges) == 0 {
		return sink.Whole(nil)
	}
	s := scans.Get().(*scan)
	defer s.release()
	s.scanState = scanState{table: t, query: q, sink: sink, rest: &keys.Range{}, silence: firstSilence, began: time.Now(), tablets: *tablets}
	s.memory.Account = charge.Of(ctx)
	s.multiGet = q.Limit == 0 && len(q.Ranges) > 1 && !slices.ContainsFunc(q.Ranges, func(r keys.Range) bool { return !r.IsSingle() })
	err := s.run(ctx)
	stats.Add(s.stats)
	*tablets = s.tablets
	return err
}

// scan is one call of Read. Servers keep nothing between calls, so all that it
// takes to resume is here: which keys are left, and how many rows have been given.
type scan struct {
	scanState

	// Memory that is reused from scan to scan.
	lastRow []byte // Of the last cell given.
	nextRow []byte // Scratch.
	chunk   chunk
	kept    wire.Kept[*decoded]
	spare   []*decoded
}

type scanState struct {
	table    *Table
	query    Query
	sink     Sink
	multiGet bool
	began    time.Time

	tablets *locate.Map // Fixed once cells, or the end of an answer, have come: a scan is of one table.
	rest    *keys.Range // Every key before it has been dealt with. Nil if none is left.
	rows    int64       // Given, counting one that is open. Kept only if there is a limit.
	open    bool        // lastRow has been given, and is not known to be whole.
	moved   bool        // rest has shrunk since the last failure.
	ahead   []*subScan  // Sent but not yet read, in order.
	silence time.Duration
	stats   wire.ReadStats
	fatal   error // Ends the scan whatever its kind.
	large   bool
	charged int           // How many blocks are.
	memory  charge.Buffer // For blocks. Only a gateway's scans have an account.
}

var scans = sync.Pool{New: func() any { return new(scan) }}

func (s *scan) dropAhead() {
	for _, l := range s.ahead {
		l.close()
	}
	s.ahead = nil
}

func (s *scan) release() {
	s.dropAhead()
	if !s.large {
		s.scanState = scanState{}
		clear(s.chunk.Parts[:cap(s.chunk.Parts)])
		s.forgetBlocks()
		for _, b := range s.spare {
			b.Reset()
			b.grid.Reset()
			b.charged = false
			spareBlocks.Put(b)
		}
		s.spare = slices.Delete(s.spare, 0, len(s.spare))
		scans.Put(s)
	}
}

func (s *scan) run(ctx context.Context) error {
	var r retry
	for s.rest != nil {
		err := s.step(ctx)
		if err == nil {
			continue
		}
		if s.fatal != nil {
			return s.fatal
		}
		if errs.KindOf(err).Final() {
			return err
		}
		if err := s.rewind(); err != nil {
			return err
		}
		if s.moved {
			r, s.moved = retry{}, false
		}
		if err := s.table.client.wait(ctx, &r, harmless(err)); err != nil {
			return err
		}
	}
	return nil
}

// rewind goes back to the start of the row that was being given.
func (s *scan) rewind() error {
	if !s.open {
		return nil
	}
	row := bytes.Clone(s.lastRow)
	rest := keys.Range{Start: row}
	if s.query.Reverse {
		rest = keys.Range{End: keys.After(row)}
	}
	s.moved = s.moved || !rest.Equal(*s.rest)
	s.rest, s.open, s.rows = &rest, false, s.rows-1
	return s.sink.Restart()
}

// subScan is one call: for the keys of the query that lie in a window.
type subScan struct {
	tablets *locate.Map
	window  keys.Range
	start   locate.Place
	server  *locate.Server
	watch   *watch
	pass    pass // Until its first answer. A call that is sent ahead has none, since its answer waits for the sink.
	call    *rpc.Call
	err     error // Of opening the call.
}

func (l *subScan) close() {
	if l.call != nil {
		l.call.Close()
	}
	l.watch.close()
}

// step makes one call and reads its answer.
func (s *scan) step(ctx context.Context) error {
	l, err := s.nextSubScan(ctx)
	if err != nil {
		return err
	}
	defer l.close()
	if s.multiGet {
		s.sendAhead(ctx, l)
	}
	if err = l.err; err == nil {
		err = s.receive(l)
	}
	err = l.pass.leave(ctx, err)
	if err != nil && s.fatal == nil && ctx.Err() == nil {
		s.dropAhead() // Some will have gone the same way.
		blame(l.tablets, l.server, l.start, err)
	}
	return err
}

func (s *scan) nextSubScan(ctx context.Context) (*subScan, error) {
	start, _ := s.first(s.rest)
	if len(s.ahead) > 0 && start.In(s.ahead[0].window) {
		l := s.ahead[0]
		s.ahead = s.ahead[1:]
		return l, nil
	}
	m, tablet, err := s.table.findIn(ctx, s.tablets, start)
	if err != nil {
		return nil, err
	}
	window := tablet.Range.Intersect(*s.rest)
	if len(s.ahead) > 0 {
		// The tablet may have grown into keys that have been asked for already.
		window = window.Intersect(*s.ahead[0].window.Beyond(!s.query.Reverse))
	}
	pass, err := enter(ctx, s.table.client.gate(ctx, m, tablet.Server, false), tablet.Server, s.began, s.tablets != nil)
	if err != nil {
		return nil, err
	}
	l := s.send(ctx, m, tablet.Server, start, window)
	l.pass = pass
	return l, nil
}

// sendAhead sends the calls that will follow l, as far as their servers are known and calm.
// Their answers wait in the sockets, so they cost no memory here.
func (s *scan) sendAhead(ctx context.Context, l *subScan) {
	for len(s.ahead) < maxAhead {
		if len(s.ahead) > 0 {
			l = s.ahead[len(s.ahead)-1]
		}
		rest := l.window.Beyond(s.query.Reverse)
		start, ok := s.first(rest)
		if !ok || l.err != nil {
			return
		}
		tablet, sure := l.tablets.Cached(start)
		if !sure || !s.table.client.gate(ctx, l.tablets, tablet.Server, false).Calm() {
			return
		}
		s.ahead = append(s.ahead, s.send(ctx, l.tablets, tablet.Server, start, tablet.Range.Intersect(*rest)))
	}
}

// first returns the first place that the query wants in rest, if there is one.
func (s *scan) first(rest *keys.Range) (locate.Place, bool) {
	if rest == nil {
		return locate.Place{}, false
	}
	ranges := s.query.Ranges
	i := sort.Search(len(ranges), func(i int) bool { return keys.Below(rest.Start, ranges[i].End) })
	if s.query.Reverse {
		i = sort.Search(len(ranges), func(i int) bool { return !keys.Below(ranges[i].Start, rest.End) }) - 1
	}
	if i < 0 || i == len(ranges) {
		return locate.Place{}, false
	}
	r := ranges[i].Intersect(*rest)
	if s.query.Reverse {
		return locate.Place{Key: r.End, Before: true}, !r.Empty()
	}
	return locate.Place{Key: r.Start}, !r.Empty()
}

func (s *scan) send(ctx context.Context, m *locate.Map, server *locate.Server, start locate.Place, window keys.Range) *subScan {
	q := &s.query
	ranges := q.Ranges.Overlapping(window)
	if over := len(ranges) - maxSubScanRanges; over > 0 && q.Reverse {
		ranges = ranges[over:]
		window.Start = ranges[0].Start
	} else if over > 0 {
		ranges = ranges[:maxSubScanRanges]
		window.End = ranges[maxSubScanRanges-1].End
	}
	request := &wire.ReadRequest{Table: m.Table(), Ranges: ranges.Intersect(window), Reverse: q.Reverse, Filter: q.Filter, Once: q.Once}
	request.Keeps, request.For = wire.MaxKeeps, q.For
	if q.Limit > 0 {
		request.Limit = q.Limit - s.rows
	}
	l := &subScan{tablets: m, window: window, start: start, server: server, watch: newWatch(ctx)}
	l.watch.start(s.judge(server))
	s.table.client.directory.KeepUp(server.Addr)
	l.call, l.err = wire.Read.Open(l.watch.ctx, s.table.client.pool, server.Addr, request)
	l.err = l.watch.stop(l.err)
	return l
}

func (s *scan) judge(server *locate.Server) judge {
	return s.table.client.judgeRead(server.Addr, s.silence)
}

// judgeRead is quick to give up, since a read can be made again.
func (c *Client) judgeRead(addr string, limit time.Duration) judge {
	return func(_ context.Context, silent time.Duration) error {
		if silent < limit && c.answers(addr) {
			return nil
		}
		return errs.New(errs.Unknown, "no answer from %s in %v", addr, silent.Round(time.Second))
	}
}
