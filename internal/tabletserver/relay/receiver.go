package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/wal"
)

// A Receiver remembers the shares of the last keptFor, but no more than maxKept. A writer asks within a second, unless it has been paused.
const keptFor, maxKept = 10 * time.Second, 1 << 17

// distrustFor keeps a relay that cannot reach the storage nodes from delaying more than a few beats in a hundred.
const distrustFor = time.Second

// Apply writes those shares of a delivery whose terms hold, and returns once they are durable. It lists the others, in ascending order.
// It must refuse a share that lasts beyond latest. It calls carry if the relay is to carry their record.
type Apply func(ctx context.Context, delivery *wire.SharedWrite, latest time.Duration, carry func(*wal.Carriage)) (refused []int, _ wire.LogMark, _ error)

// Receiver is the owner's end.
type Receiver struct {
	guard *late.Guard
	apply Apply
	rows  atomic.Int64
	// distrustUntil is the Elapsed until which no relay gets a record to carry, because one has failed to.
	distrustUntil atomic.Int64

	mu     sync.Mutex // Guards the fields below.
	recent []*arrival // Oldest first.
	kept   int        // Their shares.
	// forgotten is no sooner than the Until of any share that may have been applied, and is not in recent.
	forgotten time.Duration
}

// arrival is a delivery that has come.
type arrival struct {
	came    time.Duration
	ids     []uint64 // Of its shares.
	done    chan struct{}
	receipt Receipt // Set when it is done.
}

// latest bounds the Until of the shares that are applied, and so how long an arrival casts doubt once it has been forgotten.
func (a *arrival) latest() time.Duration { return a.came + 2*late.RelayWindow }

// NewReceiver answers the relays' deliveries, and the writers' questions about them.
func NewReceiver(calls *rpc.Server, guard *late.Guard, apply Apply) *Receiver {
	r := &Receiver{guard: guard, apply: apply}
	carryingDeliver.Handle(calls, func(ctx context.Context, request *wire.SharedWrite, relay *rpc.Peer) error {
		receipt, err := r.receive(ctx, request, relay)
		if err == nil {
			relay.SendLast(codec.Marshal(receipt))
		}
		return err
	})
	calls.ForClients(string(Deliver))
	wire.AskOutcome.Handle(calls, r.outcome)
	return r
}

// Measure reports the receiver's metrics.
func (r *Receiver) Measure(report metrics.Report) {
	report("tern_server_relayed_rows_total", "Rows that came through a relay, and were applied here.", float64(r.rows.Load()))
}

// receive fails if the outcome of the shares is unknown, and is then counted as a direct write would be.
func (r *Receiver) receive(ctx context.Context, request *wire.SharedWrite, relay *rpc.Peer) (*Receipt, error) {
	if len(request.Shares) == 0 {
		return &Receipt{Reading: r.guard.Read()}, nil
	}
	a := r.remember(request.Shares) // Before any terms are checked: see outcome.
	defer close(a.done)
	request.Carries = request.Carries && a.came >= time.Duration(r.distrustUntil.Load())
	carry := func(c *wal.Carriage) { c.End(r.entrust(&c.Parcel, relay)) }
	var err error
	if a.receipt.Refused, a.receipt.Logged, err = r.apply(ctx, request, a.latest(), carry); err != nil {
		if a.receipt = receiptOf(err, len(request.Shares)); !errs.KindOf(err).Refused() {
			return nil, err
		}
	}
	rows := 0
	for i := range request.Shares {
		if a.receipt.outcome(i).Logged.Position != 0 {
			rows += request.Shares[i].Entries
		}
	}
	r.rows.Add(int64(rows))
	a.receipt.Reading = r.guard.Read()
	return &a.receipt, nil
}

// entrust gives the relay a parcel, and returns what it has heard from the holders in time.
func (r *Receiver) entrust(p *storerpc.Parcel, relay *rpc.Peer) (acknowledged []int64) {
	var message []byte
	err := relay.Send(codec.Marshal(p))
	if err == nil {
		message, err = relay.RecvBy(time.Now().Add(2 * carryTimeout))
	}
	if err != nil || codec.Unmarshal(message, &acknowledged) != nil {
		acknowledged = nil
	}
	if lacksQuorum(p, acknowledged, 1) { // A node that has only declined the parcel still says what it has.
		r.distrustUntil.Store(int64(r.guard.Elapsed() + distrustFor))
	}
	return acknowledged
}

func (r *Receiver) remember(shares wire.Shares) *arrival {
	a := &arrival{came: r.guard.Elapsed(), ids: make([]uint64, len(shares)), done: make(chan struct{})}
	for i := range shares {
		a.ids[i] = shares[i].Name.ID
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent, r.kept = append(r.recent, a), r.kept+len(a.ids)
	for old := r.recent[0]; r.kept > maxKept || a.came-old.came > keptFor; old = r.recent[0] {
		r.forgotten, r.kept = max(r.forgotten, old.latest()), r.kept-len(old.ids)
		r.recent[0], r.recent = nil, r.recent[1:]
	}
	return a
}

// outcome cancels the share before it looks for it. So one that it does not find will fail its terms whenever it comes.
func (r *Receiver) outcome(ctx context.Context, request *wire.OutcomeRequest) (*wire.ShareOutcome, error) {
	if err := r.guard.Cancel(ctx, request.BootID, request.Share); err != nil {
		return nil, err
	}
	r.mu.Lock()
	recent, forgotten := slices.Clone(r.recent), r.forgotten
	r.mu.Unlock()
	for _, a := range slices.Backward(recent) {
		if i := slices.Index(a.ids, request.Share.ID); i >= 0 {
			select {
			case <-a.done:
				return new(a.receipt.outcome(i)), nil
			case <-ctx.Done():
				return nil, errs.New(errs.Unknown, "the write may or may not have been stored: %w", ctx.Err())
			}
		}
	}
	return &wire.ShareOutcome{Refused: request.Share.Until > forgotten}, nil
}
