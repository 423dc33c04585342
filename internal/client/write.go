package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/client/window"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Write applies entries, each of which is some adjacent cells of one row.
// entries gives the number of cells in each; nil means one each. The block must be
// loaded, and is only read.
//
// The result is nil if all were acknowledged, and otherwise has a slot for each.
// If a server pushes back, what has not been written yet is refused.
func (t *Table) Write(ctx context.Context, cells *block.Block, entries []int) []error {
	return t.WriteWith(ctx, cells, entries, WriteOptions{})
}

// WritePatiently is Write for a caller that would rather wait out pushback.
func (t *Table) WritePatiently(ctx context.Context, cells *block.Block, entries []int) []error {
	return t.WriteWith(ctx, cells, entries, WriteOptions{Patient: true})
}

// WriteOptions adjusts WriteWith.
type WriteOptions struct {
	// Patient waits out pushback.
	Patient bool
	// Batched says that the caller has already waited for Load.SendDelay, so that the write does not wait again.
	Batched bool
	// Width is how many servers the caller is writing to, if that is more than this write goes to.
	Width int
	// Made says when the first so many entries were made, if they ask for the server's time. The others are made now.
	Made []Moment
	// Forwarded says that somebody else made the write, at a time that is not known. It may have been held up on its way here.
	Forwarded bool
	// Separate says that each entry is another caller's single write, and must not wait for what holds up the others.
	// So there is one attempt, with no look-up, and every entry that it does not settle is refused.
	Separate bool
}

// WriteWith is Write with options.
func (t *Table) WriteWith(ctx context.Context, cells *block.Block, entries []int, options WriteOptions) []error {
	w := writes.Get().(*write)
	defer w.release()
	w.table, w.ctx, w.cells, w.options, w.wake = t, ctx, cells, options, notify.NewSignal()
	if w.made = Now(); options.Forwarded {
		w.made = unknownMoment()
	}
	w.caller, w.change, w.milliseconds = callerOf(ctx), new(late.Change), t.inMilliseconds()
	w.acknowledged = traceOf(ctx).Acknowledged
	w.admit(entries)
	w.run()
	return w.failures
}

// ServerOf returns the last known server of a row, or nil. It makes no call.
func (t *Table) ServerOf(row []byte) *locate.Server {
	m, ok := t.client.maps.Load(t.name)
	if !ok {
		return nil
	}
	tablet, _ := m.(*locate.Map).Cached(locate.Place{Key: row})
	return tablet.Server
}

// SureServerOf is ServerOf, but returns nil if a write to the row would first have to make some other call.
func (t *Table) SureServerOf(row []byte) *locate.Server {
	found, ok := t.client.maps.Load(t.name)
	if !ok {
		return nil
	}
	m := found.(*locate.Map)
	tablet, sure := m.Cached(locate.Place{Key: row})
	if drops := t.client.unresolvedDrops.of(m.Table()); !sure || drops.coversAny(1, func(int) []byte { return row }) {
		return nil
	}
	return tablet.Server
}

// FindServers sets servers[i] to the server of row(i), looking up those that are not known. Equal rows get the same.
// If it leaves any nil, it returns a refusal that says why.
func (t *Table) FindServers(ctx context.Context, servers []*locate.Server, row func(i int) []byte) error {
	m, err := t.open(ctx)
	if err != nil {
		return err
	}
	return t.route(ctx, m, servers, row)
}

// Pacer paces one series of attempts that a caller makes by itself. The zero value is ready.
type Pacer struct{ retry retry }

// Wait returns nil when it is time to try again after a refusal, and otherwise the error to give up with.
func (t *Table) Wait(ctx context.Context, p *Pacer, refusal error) error {
	if errs.KindOf(refusal).Final() {
		return refusal
	}
	return t.client.wait(ctx, &p.retry, refusal)
}

// write is one call of Write. It cuts its entries into a part for each server, and queues
// those. What a part brings back refused is routed and queued again, without waiting for the others.
//
// Invariant: the unfinished entries of one row are all in pending, or all in one part. A
// server takes or refuses a call's entries for one row together. So no entry overtakes
// another of its row, unless the outcome of that one is unknown.
type write struct {
	table        *Table
	ctx          context.Context
	caller       *caller      // Nil unless it is a gateway's.
	change       *late.Change // Not pooled, since a shared call may outlast the write.
	cells        *block.Block
	options      WriteOptions
	milliseconds bool // As in wire.WriteRequest.
	entries      int
	made         Moment
	began        time.Time
	follows      time.Time     // The pending entries come after all writes that had returned by then.
	favoured     bool          // Some part has been served from a line with a backlog. That is wasted unless the rest follow.
	tied         *window.Batch // Nil, or tie.
	wake         notify.Signal // Raised when returned needs a look.

	acknowledged func(entries int) // Nil, or see Trace.

	pending  []entry  // Not applied, failed or queued. In their given order.
	refusal  error    // Why entries are pending, if they were refused: the one that asks for the longest wait.
	busy     lastBusy // Unlike retry's, it outlasts progress.
	wide     bool     // An attempt has had enough small parts for relays. Those that are sent again may then be few.
	retry    retry
	batch    uint64  // As in wire.WriteRequest. Zero until some entries have not fitted in their part.
	failures []error // Nil until there is one.

	mu       sync.Mutex // Guards the two fields below.
	queued   int        // Parts that are waiting or in calls.
	returned []*part    // Parts that are back, and yet to be settled.

	// Memory that is reused from attempt to attempt, and from call to call.
	servers  []*locate.Server // Of each of pending.
	columns  []uint64         // The hashes of one entry's.
	byServer map[*locate.Server]*part
	cutParts []*part // Those of byServer, in the order of their first entries.
	small    []*part // Those of them that a relay could take.
	ways     []way   // Of each of those.
	parts    []*part // All that it has.
	spare    []*part // Those that are not in use.
	tie      window.Batch
}

type entry struct {
	index, from, to, bytes int
	stamped                bool // Some put asks for the server's time.
	direct                 bool // It may never go through a relay.
	ranOut                 bool // It has been too slow by way of a relay.
}

var writes = sync.Pool{New: func() any { return &write{byServer: map[*locate.Server]*part{}} }}

func (w *write) release() {
	w.table, w.ctx, w.caller, w.cells, w.wake = nil, nil, nil, nil, nil
	w.refusal, w.busy, w.retry, w.failures = nil, lastBusy{}, retry{}, nil
	w.options, w.acknowledged, w.wide = WriteOptions{}, nil, false
	w.change, w.batch, w.favoured, w.tied = nil, 0, false, nil
	if cap(w.pending) <= cell.MaxMutations {
		writes.Put(w)
	}
}

// run returns when every entry has been acknowledged or has failed, and no queue refers to the write.
func (w *write) run() {
	w.began = time.Now()
	w.follows = w.began
	var gaveUp error
	for queued := 0; queued > 0 || len(w.pending) > 0; {
		if gaveUp == nil && w.refusal != nil && len(w.pending) > 0 {
			gaveUp = w.backOff()
		}
		if gaveUp != nil {
			w.failPending(gaveUp)
		}
		if len(w.pending) > 0 {
			w.refusal = w.attempt()
		}
		queued = w.await()
		if w.options.Separate {
			gaveUp = cmp.Or[error](w.refusal, errLeftOver)
		}
	}
}

// backOff returns nil when it is time for another attempt, and otherwise the error to give up with.
func (w *write) backOff() error {
	if pushedBack(w.refusal) && !w.options.Patient {
		return w.refusal
	}
	return w.table.client.wait(w.ctx, &w.retry, w.refusal)
}

var errLeftOver = errs.New(errs.Busy, "not sent, because it could not share a call with the writes before it")

// await returns once some entry is pending or no part is queued, with the number of parts that are.
func (w *write) await() (queued int) {
	for ended := w.ctx.Done(); ; {
		queued = w.collect()
		if queued == 0 || len(w.pending) > 0 {
			return queued
		}
		select {
		case <-w.wake:
		case <-ended:
			w.withdraw()
			ended = nil
		}
	}
}

// withdraw takes the parts back, once the context has ended.
func (w *write) withdraw() {
	for _, p := range w.parts {
		if p.queue != nil {
			p.queue.withdraw(p, w.ctx.Err())
		}
	}
}

// favour lets the parts that still wait go first.
func (w *write) favour() {
	for i := 0; i < len(w.parts) && !w.favoured; i++ {
		if p := w.parts[i]; p.queue != nil {
			p.queue.favour(p)
		}
	}
	w.favoured = true
}

// collect settles the parts that have come back, and counts those that have not.
func (w *write) collect() (queued int) {
	spare, pending := len(w.spare), len(w.pending)
	w.mu.Lock()
	w.spare = append(w.spare, w.returned...)
	w.returned, queued = w.returned[:0], w.queued
	w.mu.Unlock()
	for _, p := range w.spare[spare:] {
		w.settle(p)
		clear(p.stamped)
		*p = part{entries: p.entries[:0], overflow: p.overflow[:0], stamped: p.stamped}
	}
	if len(w.pending) > pending {
		slices.SortFunc(w.pending, func(a, b entry) int { return cmp.Compare(a.index, b.index) })
	}
	return queued
}

// admit makes every entry pending, or fails it if it cannot be sent.
func (w *write) admit(entries []int) {
	w.pending, w.entries = w.pending[:0], len(entries)
	if entries == nil {
		w.entries = w.cells.Len()
	}
	for i, from := 0, 0; i < w.entries; i++ {
		e := entry{index: i, from: from, to: from + 1, direct: w.table.client.options.Follower != 0} // A share names no follower.
		if entries != nil {
			e.to = from + entries[i]
		}
		from = e.to
		if err := w.measure(&e); err != nil {
			w.fail(e, err)
		} else {
			w.pending = append(w.pending, e)
		}
	}
}

// measure sets e.bytes, and checks all that does not depend on the schema.
func (w *write) measure(e *entry) error {
	if n := e.to - e.from; n < 1 || n > cell.MaxMutations && w.table.client.options.Follower == 0 {
		return errs.New(errs.Invalid, "the write has %d mutations: give 1 to %d", n, cell.MaxMutations)
	}
	if int64(w.cells.Size()) > block.MaxHeldBytes {
		return errs.New(errs.Invalid, "the batch has over 4 GiB: cut it into several")
	}
	row := w.cells.Row(e.from)
	var c cell.Cell
	checked, rest := w.cells.Representatives(e.from, e.to)
	e.bytes = rest
	for i := e.from; i < checked; i++ {
		w.cells.Cell(i, &c)
		e.stamped, e.direct = e.stamped || c.NeedsStamp(), e.direct || !wire.Relayable(&c)
		switch e.bytes += c.Size(); {
		case i > e.from && !bytes.Equal(c.Row, row):
			return errs.New(errs.Invalid, "one write has mutations for both %s and %s: a write is to one row", keys.Quote(row), keys.Quote(c.Row))
		case len(c.Value) > cell.MaxValueBytes || len(c.Qualifier) > cell.MaxQualifierBytes:
			return schema.Families{{Name: string(c.Family)}}.Check(&c)
		case e.bytes > cell.MaxRowBytes:
			return errs.New(errs.Invalid, "the write has over %d bytes: cut it into several", cell.MaxRowBytes)
		}
	}
	return schema.CheckRowKey(row)
}

func (w *write) fail(e entry, err error) {
	if w.failures == nil {
		w.failures = make([]error, w.entries)
	}
	w.failures[e.index] = err
}

func (w *write) failPending(err error) {
	for _, e := range w.pending {
		w.fail(e, err)
	}
	w.pending = w.pending[:0]
}

// attempt queues the pending entries that have a server. If it leaves any pending, it returns why.
func (w *write) attempt() (refusal error) {
	if err := w.ctx.Err(); err != nil {
		return errs.New(errs.Unreachable, "not sent: %w", err)
	}
	m, err := w.table.open(w.ctx)
	if err == nil {
		err = w.route(w.ctx, m)
		if stuck := w.table.cancelDrops(w.ctx, m, len(w.pending), func(i int) []byte { return w.cells.Row(w.pending[i].from) }); stuck != nil {
			m, err = nil, stuck
		}
	}
	if errs.KindOf(err).Final() {
		w.failPending(err)
		return nil
	}
	if m == nil {
		return err
	}
	if slices.ContainsFunc(w.servers, func(s *locate.Server) bool { return s != nil }) {
		if err := w.caller.check(); err != nil {
			return err
		}
	}
	w.cut(m)
	w.enqueue()
	return err
}

// enqueue queues the parts that cut has made. If there is nothing else to attend to, the
// write's own goroutine makes a call that has only its part.
func (w *write) enqueue() {
	width := max(len(w.cutParts)-w.chooseRelays(), w.options.Width)
	if w.tied == nil && len(w.cutParts) > 1 && !w.options.Separate {
		w.tied = &w.tie
		w.tie.Reset(len(w.cutParts))
	}
	w.mu.Lock()
	w.queued += len(w.cutParts)
	sole := w.queued == 1 && len(w.returned) == 0 && len(w.pending) == 0
	w.mu.Unlock()

	now := time.Now()
	for i, p := range w.cutParts {
		if p.queue != nil { // It has gone with an earlier one to its relay.
			continue
		}
		if p.via.waits {
			p.finish(nil, errNoRelay)
			continue
		}
		p.width = width
		due := w.table.client.enqueue(w.cutParts[i:], now)
		if sole && p.via.relay == nil && len(due) == 1 && len(due[0].parts) == 1 && due[0].parts[0] == p {
			due[0].run()
			return
		}
		for _, c := range due {
			go c.run()
		}
	}
}

// longer returns the refusal that asks for the longer wait. Either may be nil. It is called for each entry, and allocates nothing.
func longer(a, b error) error {
	if a == nil || b != nil && !isPaced(b) && (isPaced(a) || retryAfter(b) > retryAfter(a)) {
		return b
	}
	return a
}

func retryAfter(err error) time.Duration {
	if e, ok := errors.AsType[*errs.Error](err); ok {
		return e.RetryAfter
	}
	return 0
}

// route sets w.servers. It returns an error if some entry has no server.
func (w *write) route(ctx context.Context, m *locate.Map) error {
	row := func(i int) []byte { return w.cells.Row(w.pending[i].from) }
	w.servers = slices.Grow(w.servers[:0], len(w.pending))[:len(w.pending)]
	if !w.options.Separate {
		return w.table.route(ctx, m, w.servers, row)
	}
	for _, i := range m.Route(w.servers, row) {
		w.servers[i] = nil
	}
	return nil
}

func (t *Table) route(ctx context.Context, m *locate.Map, servers []*locate.Server, row func(int) []byte) error {
	unsure := m.Route(servers, row)
	if len(unsure) == 0 {
		return nil
	}
	unsure, awaited := t.client.relays.followRecoveries(ctx, m, servers, unsure, row)
	if len(unsure)+len(awaited) == 0 {
		return nil
	}
	err := m.FindAll(ctx, unsure, row)
	if errs.Is(err, errs.NotFound) {
		clear(servers)
		return t.unlessDropped(m, err)
	}
	// All at once again, lest two entries of one row see different maps.
	m.Route(servers, row)
	for i, server := range servers {
		if awaited[server] {
			servers[i] = nil
		}
	}
	if !slices.Contains(servers, nil) {
		return nil
	}
	return cmp.Or(err, locate.ErrNoOwner)
}

// cut moves the pending entries that have a server into parts.
func (w *write) cut(m *locate.Map) {
	defer clear(w.byServer)
	left := w.pending[:0]
	w.cutParts = w.cutParts[:0]
	for i, e := range w.pending {
		server := w.servers[i]
		if server == nil {
			left = append(left, e)
			continue
		}
		p := w.byServer[server]
		if p == nil {
			p = w.newPart(destination{tablets: m, server: server, milliseconds: w.milliseconds, background: admit.IsBackground(w.ctx)})
			p.follower = w.table.client.options.Follower
			w.byServer[server], w.cutParts = p, append(w.cutParts, p)
		}
		p.add(e)
	}
	w.pending = left
	for _, p := range w.cutParts {
		if w.batch == 0 && len(p.overflow) > 0 {
			w.batch = rand.Uint64() | 1
		}
		p.batch = w.batch
	}
}

func (w *write) newPart(to destination) *part {
	if len(w.spare) == 0 {
		p := new(part)
		w.parts = append(w.parts, p)
		w.spare = append(w.spare, p)
	}
	p := w.spare[len(w.spare)-1]
	w.spare = w.spare[:len(w.spare)-1]
	p.write, p.destination = w, to
	return p
}

// settle fails the entries of a part that failed, and makes pending again those that
// were refused for now or did not fit.
func (w *write) settle(p *part) {
	if len(p.overflow) > 0 {
		w.follows = time.Now()
	}
	if p.via.relay != nil && w.settleShare(p) {
		return
	}
	if p.err == nil && p.wasChosen() {
		w.favour()
	} else if p.err != nil && p.call != nil && p.call.room.paced.Load() {
		p.err = paced(p.err)
	}
	refused := 0
	misdirected := false
	for i := 0; i < len(p.entries) && (p.err != nil || p.failures != nil); i++ {
		e, err := p.entries[i], p.errorOf(i)
		if err == nil {
			continue
		}
		if !misdirected && errs.Is(err, errs.NotServing) {
			misdirected = true
			w.table.client.pool.Misdirected(p.server.Addr)
		}
		if w.ctx.Err() == nil {
			blame(p.tablets, p.server, locate.Place{Key: w.cells.Row(e.from)}, err)
		}
		if errs.KindOf(err).Retryable() {
			e.ranOut = e.ranOut && errs.Is(err, errs.Busy) // Otherwise its row may have moved.
			w.pending = append(w.pending, e)
			w.refusal = longer(w.refusal, err)
			refused++
			w.busy.note(err)
		} else {
			w.fail(e, w.explain(err))
		}
	}
	w.pending = append(w.pending, p.overflow...)
	if refused < len(p.entries) {
		w.retry = retry{}
	}
}

// explain adds why the write ran out of time, if that was during an attempt that followed a refusal. The kind stays.
func (w *write) explain(err error) error {
	if w.ctx.Err() == nil || !errs.Is(err, errs.Unknown) {
		return err
	}
	return w.busy.explain(err)
}
