// Package relay merges the small shares of many writers' batches, so that each server of a group gets one call a beat.
//
// Every table server has both ends. A Relay passes shares on to their owners, once, and keeps nothing. A Receiver applies each
// at most once, so a writer that has no answer sends the same share through another relay.
package relay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
)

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
	// Own takes the shares that a writer sends to their owner itself.
	Own *Receiver
}

// Relay is the end that writers call. It has no goroutine or timer while none does.
type Relay struct {
	Config
	ctx context.Context

	mu    sync.Mutex // Guards the fields below, the members, and the deliveries that have not been sent.
	group group
	beats schedule
	// revived is closed, and replaced, when a member that had failed a call has answered one.
	revived chan struct{}

	moves     MoveLog
	copyTimes wal.CopyTimes
	held      atomic.Int64 // See maxHeldBytes.

	counts struct{ beats, rows, refused, unknown, carried atomic.Int64 }
}

// NewRelay answers the writers' calls until ctx ends.
func NewRelay(ctx context.Context, calls *rpc.Server, c Config) *Relay {
	r := &Relay{Config: c, ctx: ctx, revived: make(chan struct{})}
	wire.RelayGroups.Handle(calls, r.groups)
	wire.RelayReadings.HandleWithPeer(calls, r.readings)
	wire.RelayWrite.HandleWithPeer(calls, r.write)
	return r
}

// Measure reports the relay's metrics.
func (r *Relay) Measure(report metrics.Report) {
	report("tern_relay_beats_total", "Times that the server has passed writes on to its group.", float64(r.counts.beats.Load()))
	report("tern_relay_carried_records_total", "Log records that the server has taken to the storage nodes for its group.", float64(r.counts.carried.Load()))
	report("tern_relay_rows_total", "Rows that the server has passed on, and that their owners applied.", float64(r.counts.rows.Load()))
	report("tern_relay_refused_rows_total", "Rows that the server has handed back, refused by their owners or not sent to them.", float64(r.counts.refused.Load()))
	report("tern_relay_unanswered_rows_total", "Rows that the server has passed on, and had no answer for.", float64(r.counts.unknown.Load()))
}

var (
	errUnfit     = errs.New(errs.NotServing, "this server relays no writes, because it is stopping or has lost its lease")
	errFull      = errs.New(errs.Busy, "the relay has no room for more writes")
	errUnreached = errs.New(errs.Unreachable, "not sent, because the rows' server does not answer its relay")
)

// seat is where a share is in a delivery, or why the relay has declined it.
type seat struct {
	delivery *delivery
	index    int
	declined error
}

func (s seat) pending() bool { return s.delivery != nil && !s.delivery.ended.Load() }

// outcomesOf returns what is known so far, and how many seats are pending.
func outcomesOf(seats []seat) (_ *wire.ShareOutcomes, pending int) {
	outcomes := &wire.ShareOutcomes{Logged: make(wire.LogMarks, len(seats))}
	for i, s := range seats {
		switch {
		case s.declined != nil:
			outcomes.Fail(i, s.declined)
		case s.pending():
			pending++
		default:
			receipt := s.delivery.receipt
			outcomes.Logged[i] = receipt.Logged[s.index]
			if at, found := slices.BinarySearchFunc(receipt.Failures, s.index, func(f wire.ShareFailure, share int) int { return f.Share - share }); found {
				failure := receipt.Failures[at]
				failure.Share = i
				outcomes.Failures = append(outcomes.Failures, failure)
			}
		}
	}
	return outcomes, pending
}

// answer returns the outcomes of all the seats. While some are pending it tells the writer of the others, at growing intervals.
// A slow relay must not add to its own load, so a message without news is sent only as a sign of life.
func (r *Relay) answer(request *wire.SharedWrite, seats []seat, writer *rpc.Peer) *wire.ShareOutcomes {
	var toldAt time.Time
	for pause, nextMove, told := beatEvery, request.NextMove, 0; ; pause = min(2*pause, wire.RelayPulse) {
		outcomes, pending := outcomesOf(seats)
		if pending != told || time.Since(toldAt) >= wire.RelayPulse || pending == 0 {
			outcomes.Moves, nextMove = r.moves.since(nextMove, request.Table)
			if outcomes.NextMove = nextMove; pending == 0 {
				return outcomes
			}
			_ = writer.Send(codec.Marshal(outcomes)) // The last answer repeats the outcomes.
			told, toldAt = pending, time.Now()
		}
		limit := time.NewTimer(min(pause, wire.RelayPulse-time.Since(toldAt)))
		awaitSeats(seats, limit.C)
		limit.Stop()
	}
}

func awaitSeats[T any](seats []seat, limit <-chan T) {
	for _, s := range seats {
		if s.pending() {
			select {
			case <-s.delivery.done:
			case <-limit:
				return
			}
		}
	}
}

func (r *Relay) write(ctx context.Context, request *wire.SharedWrite, writer *rpc.Peer) (*wire.ShareOutcomes, error) {
	if r.Unfit() && !request.Own {
		return nil, errUnfit
	}
	cells := blocks.Get().(*block.Block)
	if err := open(request, cells); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	weight := int64(cells.Size() + cells.Len()*cellOverheadBytes)
	defer r.held.Add(-weight)
	if r.held.Add(weight) > maxHeldBytes {
		return nil, errFull
	}
	if err := cells.Load(); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	account := r.Quotas.Account(ctx)
	paid, err := account.Admit(cmp.Or(len(request.Entries), cells.Len()), cells.Size())
	if err != nil {
		return nil, err
	}
	var entryBytes []int
	if account.Limited() {
		entryBytes = quota.EntryBytes(cells, request.Entries)
	}
	if request.Own {
		request.Carries = false
		return r.Own.receive(ctx, request, nil)
	}
	seats, beat := r.board(request, flow{request.Table, admit.Of(ctx).InBackground()}, cells)
	cells.Reset()
	blocks.Put(cells)
	admit.Of(ctx).Pause()
	beat.await(seats)
	outcomes := r.answer(request, seats, writer)

	refused := r.count(request.Shares, outcomes.Failures)
	if account.Limited() && len(refused) > 0 {
		paid.Settle(notRefused(entryBytes, request.Shares, refused))
	}
	return outcomes, nil
}

// count adds a write to the metrics, and returns the shares that have been handed back.
func (r *Relay) count(shares wire.Shares, failures []wire.ShareFailure) (refused []int) {
	applied := 0
	for i := range shares {
		applied += shares[i].Entries
	}
	for _, f := range failures {
		rows := shares[f.Share].Entries
		if applied -= rows; f.Error != nil && f.Error.Kind.Refused() {
			refused = append(refused, f.Share)
			r.counts.refused.Add(int64(rows))
		} else {
			r.counts.unknown.Add(int64(rows))
		}
	}
	r.counts.rows.Add(int64(applied))
	return refused
}

func notRefused(entryBytes []int, shares wire.Shares, refused []int) (rows, bytes int) {
	for i, share := range shares {
		if _, found := slices.BinarySearch(refused, i); !found {
			rows, bytes = rows+share.Entries, bytes+sum(entryBytes[:share.Entries])
		}
		entryBytes = entryBytes[share.Entries:]
	}
	return rows, bytes
}

var blocks = sync.Pool{New: func() any { return new(block.Block) }}

// board copies each share into its owner's next delivery. Most seats have their outcomes once the beat is over.
func (r *Relay) board(request *wire.SharedWrite, f flow, cells *block.Block) (seats []seat, _ *beat) {
	seats = make([]seat, len(request.Shares))

	r.mu.Lock()
	defer r.mu.Unlock()
	span, sizes := block.Span{Block: cells}, request.Entries
	for i, share := range request.Shares {
		var own []int
		span.From, span.To = span.To, span.To+share.Entries
		if len(sizes) > 0 {
			own, sizes = sizes[:share.Entries], sizes[share.Entries:]
			span.To = span.From + sum(own)
		}
		d, err := r.deliveryTo(share.BootID, f, span)
		if seats[i].declined = err; err == nil {
			seats[i].delivery, seats[i].index = d, d.add(share, request.Sum(i), span, own)
		}
	}
	r.beats.writes++
	return seats, r.wantBeat()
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
