// Package relay merges the small shares of many writers' batches, so that each server of a group gets one call a beat.
//
// Every table server has both ends. A Relay passes shares on to their owners, once, and keeps nothing. A Receiver applies them,
// and remembers for a while what became of each, so that a writer whose relay has failed can ask.
package relay

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
)

// beatEvery is the time between a busy relay's calls to one owner. The cost of a group is nearly inverse to it, and a batch may take 50 ms.
const beatEvery = 20 * time.Millisecond

// manyWrites is enough in a beat that chance seldom halves them.
const manyWrites = 12

// returnWithin is how soon after their answers writers must all be back to count as waiting for nothing else.
const returnWithin = beatEvery / 4

// maxHeldBytes bounds the decoded cells of the writes that a relay has yet to answer, each counted with cellOverheadBytes.
// That is a million rows a second for as long as it waits for a slow owner.
const maxHeldBytes, cellOverheadBytes = 48 << 20, 48

// Config describes the server that a Relay is part of.
type Config struct {
	Name string
	Pool *rpc.Pool
	// Roster returns the running servers, and a channel that is closed when they have changed.
	Roster func() ([]registry.Server, <-chan struct{})
	// Unfit reports that the server is stopping or has lost its lease, so that writers should turn to another.
	Unfit func() bool
	// Quotas has the accounts of the writers' tokens, which the owners never see.
	Quotas *quota.Ledger
}

// Relay is the end that writers call. It has no goroutine or timer while none does.
type Relay struct {
	Config
	ctx context.Context

	mu          sync.Mutex // Guards the fields below, the members, and the deliveries that have not been sent.
	group       group
	next        *beat     // Nil unless some write waits for it.
	sentAt      time.Time // Of the last beat.
	lastWrites  int       // In that beat.
	usualWrites float64   // A moving average of that.
	unanswered  int       // Beats that have been sent, and are not over.
	answeredAt  time.Time // When one was last over.

	copyTimes wal.CopyTimes
	held      atomic.Int64 // See maxHeldBytes.

	beats, rows, refused, unknown, carried atomic.Int64
}

// beat is the deliveries that are sent together.
type beat struct {
	deliveries []*delivery
	writes     int
	timer      *time.Timer   // Sends it.
	pause      time.Duration // The interval by which the timer is set.
	afterLast  bool          // Its first write came when all earlier beats were over.
	tables     map[ids.Table]*tableBeat
	left       int // Deliveries that have yet to be answered, or to have had their time.
}

// tableBeat is one table's part of a beat. Its writers wait for no other table's deliveries, which may be bulk work.
type tableBeat struct {
	left int           // As in beat.
	over chan struct{} // Closed when the beat has been sent, and none is left.
}

// NewRelay answers the writers' calls until ctx ends.
func NewRelay(ctx context.Context, calls *rpc.Server, c Config) *Relay {
	r := &Relay{Config: c, ctx: ctx}
	wire.RelayGroups.Handle(calls, r.groups)
	wire.RelayReadings.Handle(calls, r.readings)
	wire.RelayWrite.Handle(calls, r.write)
	wire.RelayOutcomes.Handle(calls, r.outcomes)
	return r
}

// Measure reports the relay's metrics.
func (r *Relay) Measure(report metrics.Report) {
	report("tern_relay_beats_total", "Times that the server has passed writes on to its group.", float64(r.beats.Load()))
	report("tern_relay_carried_records_total", "Log records that the server has taken to the storage nodes for its group.", float64(r.carried.Load()))
	report("tern_relay_rows_total", "Rows that the server has passed on, and that their owners applied.", float64(r.rows.Load()))
	report("tern_relay_refused_rows_total", "Rows that the server has handed back, for their writers to send directly.", float64(r.refused.Load()))
	report("tern_relay_unanswered_rows_total", "Rows that the server has passed on, and left their writers to ask about.", float64(r.unknown.Load()))
}

var errUnfit = errs.New(errs.NotServing, "this server relays no writes, because it is stopping or has lost its lease")

// seat is where a share is in a delivery. That is nil if the relay has refused it.
type seat struct {
	delivery *delivery
	index    int
}

func (r *Relay) write(ctx context.Context, request *wire.SharedWrite) (*wire.ShareOutcomes, error) {
	if r.Unfit() {
		return nil, errUnfit
	}
	cells := blocks.Get().(*block.Block)
	if err := open(request, cells); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	weight := int64(cells.Size() + cells.Len()*cellOverheadBytes)
	defer r.held.Add(-weight)
	if r.held.Add(weight) > maxHeldBytes {
		return nil, errs.New(errs.Busy, "the relay has no room for more writes")
	}
	if err := cells.Load(); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	account := r.Quotas.Account(ctx)
	paid, err := account.Admit(ctx, cmp.Or(len(request.Entries), cells.Len()), cells.Size(), 0)
	if err != nil {
		return nil, err
	}
	var entryBytes []int
	if account.Limited() {
		entryBytes = quota.EntryBytes(cells, request.Entries)
	}
	seats, over := r.board(request, cells)
	cells.Reset()
	blocks.Put(cells)
	<-over

	outcomes := make(wire.ShareOutcomes, len(seats))
	var applied, refused, unknown int
	for i, s := range seats {
		switch outcomes[i] = s.delivery.outcome(s.index); {
		case outcomes[i].Refused:
			refused += request.Shares[i].Entries
		case outcomes[i].Known():
			applied += request.Shares[i].Entries
		default:
			unknown += request.Shares[i].Entries
		}
	}
	if account.Limited() && refused > 0 {
		paid.Settle(applied+unknown, bytesNotRefused(entryBytes, request.Shares, outcomes))
	}
	r.rows.Add(int64(applied))
	r.refused.Add(int64(refused))
	r.unknown.Add(int64(unknown))
	return &outcomes, nil
}

func bytesNotRefused(entryBytes []int, shares wire.Shares, outcomes wire.ShareOutcomes) (total int) {
	for i, share := range shares {
		for _, bytes := range entryBytes[:share.Entries] {
			if !outcomes[i].Refused {
				total += bytes
			}
		}
		entryBytes = entryBytes[share.Entries:]
	}
	return total
}

var blocks = sync.Pool{New: func() any { return new(block.Block) }}

// board copies each share into its owner's delivery of the next beat. The seats have their outcomes once over is closed.
func (r *Relay) board(request *wire.SharedWrite, cells *block.Block) (seats []seat, over <-chan struct{}) {
	seats = make([]seat, len(request.Shares))

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next = &beat{tables: map[ids.Table]*tableBeat{}, afterLast: r.unanswered == 0}
	}
	b := r.next
	if b.writes++; b.tables[request.Table] == nil {
		b.tables[request.Table] = &tableBeat{over: make(chan struct{})}
	}
	span, sizes := block.Span{Block: cells}, request.Entries
	for i, share := range request.Shares {
		var own []int
		span.From, span.To = span.To, span.To+share.Entries
		if len(sizes) > 0 {
			own, sizes = sizes[:share.Entries], sizes[share.Entries:]
			span.To = span.From + sum(own)
		}
		if d := r.deliveryTo(b, share.BootID, request.Table); d != nil && d.add(share, request.Sum(i), span, own) {
			seats[i] = seat{d, len(d.shares) - 1}
		}
	}
	r.schedule(b)
	return seats, b.tables[request.Table].over
}

// open opens the request's cells, and checks that its entries and shares cover them exactly.
func open(request *wire.SharedWrite, cells *block.Block) error {
	if err := cells.OpenWrite(request.Cells); err != nil {
		return err
	}
	if cells.Size() > wire.MaxSharedBytes || cells.Len() > cell.MaxMutations {
		return errs.New(errs.Invalid, "it is too large to relay")
	}
	entries, covered := cells.Len(), cells.Len()
	if len(request.Entries) > 0 {
		entries, covered = len(request.Entries), 0
	}
	for _, size := range request.Entries {
		if size < 1 || size > cells.Len() {
			return errs.New(errs.Invalid, "an entry is empty, or runs past the last cell")
		}
		covered += size
	}
	for i := range request.Shares {
		entries -= request.Shares[i].Entries
	}
	if entries != 0 || covered != cells.Len() {
		return errs.New(errs.Invalid, "its cells, entries and shares do not match")
	}
	return nil
}

func sum(numbers []int) (total int) {
	for _, n := range numbers {
		total += n
	}
	return total
}

// schedule sees that the next beat is sent when it is due, which may be sooner for the write that has just joined it. It needs r.mu.
func (r *Relay) schedule(b *beat) {
	pause := beatEvery
	switch {
	case b.afterLast && b.writes >= r.lastWrites && (r.lastWrites == 1 || time.Since(r.answeredAt) < returnWithin):
		pause = 0 // The last beat's writers send batch after batch, and have nobody else to wait for.
	case r.usualWrites >= manyWrites && 2*float64(r.lastWrites) < r.usualWrites:
		pause = beatEvery / 2 // Most writers have just missed a beat, waiting for the one before.
	}
	// Beats that overlap cost as much as any, and would make a busy group slower still.
	pause = max(pause, time.Duration(min(r.unanswered, 2))*beatEvery)
	if b.timer == nil || pause < b.pause && b.timer.Stop() {
		b.pause, b.timer = pause, time.AfterFunc(time.Until(r.dueAt(pause)), r.sendBeat)
	}
}

// dueAt returns the first time after the last beat that is a multiple of pause, by the time of day and the group's phase.
// It keeps the monotonic reading, so no step of the clock makes a wait longer.
func (r *Relay) dueAt(pause time.Duration) time.Time {
	shifted := r.sentAt.Add(-time.Duration(r.group.phase * float64(pause)))
	return r.sentAt.Add(pause - shifted.Sub(shifted.Truncate(pause)))
}

// deliveryTo returns the beat's delivery for a table of the member that has a life, or nil if there can be none. It needs r.mu.
func (r *Relay) deliveryTo(b *beat, life uint64, table ids.Table) *delivery {
	m := r.group.byLife[life]
	if m == nil {
		return nil
	}
	for _, d := range m.boarding {
		if d.table == table {
			return d
		}
	}
	if m.deliveries >= maxDeliveries {
		return nil
	}
	d := newDelivery(m, table)
	m.deliveries++
	b.left++
	b.tables[table].left++
	m.boarding, b.deliveries = append(m.boarding, d), append(b.deliveries, d)
	return d
}

// sendBeat sends the deliveries of the next beat, and ends it.
func (r *Relay) sendBeat() {
	r.mu.Lock()
	b := r.next
	r.next, r.sentAt, r.lastWrites = nil, time.Now(), b.writes
	r.usualWrites += (float64(b.writes) - r.usualWrites) / 8
	r.unanswered++
	for _, d := range b.deliveries {
		d.to.boarding = nil
	}
	r.answerWriters(b)
	r.mu.Unlock()
	r.beats.Add(1)

	// The calls have no deadline, which would keep an owner from seeing its write through.
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	defer time.AfterFunc(wire.RelayTimeout-beatEvery, cancel).Stop()
	var calls sync.WaitGroup
	c := &carrier{relay: r, expected: len(b.deliveries)}
	for _, d := range b.deliveries {
		calls.Go(func() {
			r.deliver(ctx, d, c)
			r.mu.Lock()
			defer r.mu.Unlock()
			d.to.deliveries--
			d.to.lastShares = len(d.shares)
			r.group.hear(d.to, d.receipt.Reading)
			b.left--
			b.tables[d.table].left--
			r.answerWriters(b)
		})
	}
	calls.Wait()
}

// answerWriters ends a beat that has been sent for each table that has no delivery left. It needs r.mu.
func (r *Relay) answerWriters(b *beat) {
	for table, its := range b.tables {
		if its.left == 0 {
			close(its.over)
			delete(b.tables, table)
		}
	}
	if b.left > 0 {
		return
	}
	r.unanswered--
	if r.answeredAt = time.Now(); r.next != nil {
		r.schedule(r.next)
	}
}
