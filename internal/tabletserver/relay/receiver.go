package relay

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/late/once"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

const (
	// distrustFor keeps a relay that cannot reach the storage nodes from delaying more than a few beats in a hundred.
	distrustFor = time.Second
	// answerWithin is how long an owner keeps a relay waiting for its log. The shares behind the delivery then still come in time.
	answerWithin = late.RelayWindow / 2
)

// Apply writes the chosen shares of a delivery, and returns once they are durable. It lists those of them that it has refused, in ascending order.
type Apply func(ctx context.Context, delivery *wire.SharedWrite, chosen []bool, by tabletgroup.Relay) ([]wire.ShareFailure, wire.LogMark, error)

// Receiver is the owner's end.
type Receiver struct {
	Guard    *late.Guard
	Names    *once.Memory
	Arrivals *MoveLog
	Apply    Apply

	rows atomic.Int64
	// distrustUntil is the Elapsed until which no relay gets a record to carry, because one has failed to.
	distrustUntil atomic.Int64
}

// Handle answers the relays' deliveries.
func (r *Receiver) Handle(calls *rpc.Server) {
	carryingDeliver.Handle(calls, func(ctx context.Context, request *wire.SharedWrite, relay *rpc.Peer) error {
		request.Carries = request.Carries && r.Guard.Elapsed() >= time.Duration(r.distrustUntil.Load())
		outcomes, err := r.receive(ctx, request, relay)
		if err != nil {
			return err
		}
		relay.SendLast(r.receipt(request, outcomes))
		return nil
	})
	calls.ForClients(string(Deliver))
}

func (r *Receiver) receipt(request *wire.SharedWrite, outcomes *wire.ShareOutcomes) []byte {
	outcomes.Moves, outcomes.NextMove = r.Arrivals.since(request.NextMove, 0)
	return codec.Marshal(&Receipt{ShareOutcomes: *outcomes, Reading: r.Guard.Read()})
}

// Measure reports the receiver's metrics.
func (r *Receiver) Measure(report metrics.Report) {
	report("tern_server_relayed_rows_total", "Rows that came through a relay, and were applied here.", float64(r.rows.Load()))
}

var (
	errLastsTooLong = errs.New(errs.Invalid, "the terms of a share last too long")
	errNoShare      = errs.New(errs.Unknown, "the share has the name of a write of another kind")
	// errLogging is no refusal, so the writer keeps to the share's name.
	errLogging = errs.From(errs.New(errs.Unknown, "the write waits for its server's log"))
)

// receive applies the shares that come for the first time, and recalls what became of the others.
// It fails if the outcome of the first is unknown, and is then counted as a direct write would be. The relay is nil if the shares' writer has sent them itself.
func (r *Receiver) receive(ctx context.Context, request *wire.SharedWrite, relay *rpc.Peer) (*wire.ShareOutcomes, error) {
	outcomes := &wire.ShareOutcomes{Logged: make(wire.LogMarks, len(request.Shares))}
	first, now := make([]bool, len(request.Shares)), r.Guard.Read()
	var repeated []int
	for i := range request.Shares {
		share := &request.Shares[i]
		var declined error = errLastsTooLong
		if share.Name.Until <= now.Elapsed+2*late.RelayWindow || share.BootID != now.BootID {
			first[i], declined = r.Names.Claim(ctx, share.BootID, share.Name)
		}
		if declined != nil {
			outcomes.Fail(i, declined)
		} else if !first[i] {
			repeated = append(repeated, i)
		}
	}
	var by tabletgroup.Relay
	answerBy := time.Now().Add(answerWithin)
	if relay != nil {
		by = tabletgroup.Relay{
			Carry:   func(c *wal.Carriage) { c.End(r.entrust(&c.Parcel, relay)) },
			WaitsTo: answerBy,
			Release: func(refused []wire.ShareFailure) { // If that fails, copies will ask again.
				_ = relay.Send(r.receipt(request, r.soFar(ctx, request.Shares, first, repeated, slices.Concat(outcomes.Failures, refused))))
			},
		}
	}
	if slices.Contains(first, true) {
		if err := r.apply(ctx, request, first, by, outcomes); err != nil {
			return nil, err
		}
	}
	r.conclude(ctx, request.Shares, repeated, min(time.Until(answerBy), wire.RelayPulse), outcomes)
	return outcomes, nil
}

// soFar returns the outcomes of a delivery whose record is not durable yet, given the copies that have done nothing.
func (r *Receiver) soFar(ctx context.Context, shares wire.Shares, first []bool, repeated []int, declined []wire.ShareFailure) *wire.ShareOutcomes {
	outcomes := &wire.ShareOutcomes{Logged: make(wire.LogMarks, len(shares)), Failures: declined}
	logging := slices.Clone(first)
	for _, f := range declined {
		logging[f.Share] = false
	}
	for i := range shares {
		if logging[i] {
			outcomes.Failures = append(outcomes.Failures, wire.ShareFailure{Share: i, Error: errLogging, Logging: true})
		}
	}
	r.conclude(ctx, shares, repeated, 0, outcomes)
	return outcomes
}

// conclude adds the outcomes of the repeated shares. It comes after the others are in the log, or two deliveries could wait for each other.
func (r *Receiver) conclude(ctx context.Context, shares wire.Shares, repeated []int, wait time.Duration, outcomes *wire.ShareOutcomes) {
	if len(repeated) > 0 {
		r.recall(ctx, shares, repeated, wait, outcomes)
	}
	slices.SortFunc(outcomes.Failures, func(a, b wire.ShareFailure) int { return a.Share - b.Share })
	for i := range outcomes.Failures {
		outcomes.Failures[i].AssignmentEpoch = r.Guard.Read().AssignmentEpoch
	}
}

// apply settles the names that have been claimed.
func (r *Receiver) apply(ctx context.Context, request *wire.SharedWrite, first []bool, by tabletgroup.Relay, outcomes *wire.ShareOutcomes) error {
	refused, logged, err := r.Apply(ctx, request, first, by)
	rows := 0
	for i := range request.Shares {
		switch name := request.Shares[i].Name; {
		case !first[i]:
		case err != nil:
			outcomes.Fail(i, r.Names.Settle(name, wire.Done{}, err))
		case len(refused) > 0 && refused[0].Share == i:
			refused[0].Error = errs.From(r.Names.Settle(name, wire.Done{}, refused[0].Error))
			outcomes.Failures, refused = append(outcomes.Failures, refused[0]), refused[1:]
		default:
			_ = r.Names.Settle(name, wire.Done{Logged: logged}, nil) // It returns only the error that it is given.
			outcomes.Logged[i], rows = logged, rows+request.Shares[i].Entries
		}
	}
	r.rows.Add(int64(rows))
	if errs.KindOf(err).Refused() {
		return nil
	}
	return err
}

// recall does not wait long for an earlier copy that is still at work, since the other shares' answers wait too.
func (r *Receiver) recall(ctx context.Context, shares wire.Shares, repeated []int, wait time.Duration, outcomes *wire.ShareOutcomes) {
	admit.Of(ctx).Pause()
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for _, i := range repeated {
		switch done, err := r.Names.Await(ctx, shares[i].Name); {
		case err != nil:
			outcomes.Fail(i, err)
		case done.Reply != nil || done.Logged.Position == 0:
			outcomes.Fail(i, errNoShare)
		default:
			outcomes.Logged[i] = done.Logged
		}
	}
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
		r.distrustUntil.Store(int64(r.Guard.Elapsed() + distrustFor))
	}
	return acknowledged
}
