package relay

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Deliver is a relay's call to an owner. Only nodes may make it, so the relay must have checked each writer's rights.
// With no shares it only fetches a reading.
const Deliver = rpc.Method[wire.SharedWrite, Receipt]("relay.deliver")

// carryingDeliver is the same call. If the request offers it, the owner may send a storerpc.Parcel before the Receipt.
// The relay then tells it how many bytes each holder has acknowledged.
const carryingDeliver = rpc.Stream[wire.SharedWrite](Deliver)

// maxDeliveries bounds those to one owner that have not been answered. Each table has one in a beat.
const maxDeliveries = 32

// Receipt says what became of the shares of a delivery.
type Receipt struct {
	_       struct{}     `cbor:",toarray"`
	Refused []int        // Ascending.
	Logged  wire.LogMark // The record of all the others. It is zero if their outcome is unknown.
	Reading late.ClockSample
}

func (r *Receipt) outcome(share int) wire.ShareOutcome {
	if _, refused := slices.BinarySearch(r.Refused, share); refused {
		return wire.ShareOutcome{Refused: true}
	}
	return wire.ShareOutcome{Logged: r.Logged}
}

// receiptOf returns that of so many shares whose write has failed as a whole.
func receiptOf(err error, shares int) (r Receipt) {
	if errs.KindOf(err).Refused() {
		for i := range shares {
			r.Refused = append(r.Refused, i)
		}
	}
	return r
}

// delivery is the shares of one beat for one table at one owner.
type delivery struct {
	to      *member
	table   ids.Table
	cells   *block.Block // Nil once it has been sent.
	entries []int        // Empty while each has one cell.
	shares  wire.Shares
	sums    []uint64
	receipt Receipt // Set before the beat is over.
}

func newDelivery(to *member, table ids.Table) *delivery {
	return &delivery{to: to, table: table, cells: blocks.Get().(*block.Block), shares: make(wire.Shares, 0, to.lastShares*5/4)}
}

// add adds a share, whose entries have some sizes or else one cell each. It reports false if there is no room.
func (d *delivery) add(share wire.Share, checksum uint64, cells block.Span, sizes []int) bool {
	// A share adds no more than the write that it came in.
	if len(d.shares) == wire.MaxShares || d.cells.Size()+cells.Block.Size() > wire.MaxSharedBytes || d.cells.Len()+cells.To-cells.From > cell.MaxMutations {
		return false
	}
	if len(d.entries) > 0 || cells.To-cells.From > share.Entries {
		if len(d.entries) == 0 {
			d.entries = slices.Repeat([]int{1}, d.cells.Len())
		}
		d.entries = append(d.entries, sizes...)
		for range share.Entries - len(sizes) {
			d.entries = append(d.entries, 1)
		}
	}
	d.cells.AddSpan(cells)
	d.shares, d.sums = append(d.shares, share), append(d.sums, checksum)
	return true
}

// outcome returns that of a share, once the beat is over. Without a delivery it was never sent.
func (d *delivery) outcome(share int) wire.ShareOutcome {
	if d == nil {
		return wire.ShareOutcome{Refused: true}
	}
	o := d.receipt.outcome(share)
	if now := d.receipt.Reading; o.Refused && now.BootID == d.shares[share].BootID {
		o.AssignmentEpoch = now.AssignmentEpoch
	}
	return o
}

// deliver makes the one attempt at a delivery.
func (r *Relay) deliver(ctx context.Context, d *delivery, c *carrier) {
	request := wire.SharedWrite{Table: d.table, Cells: d.cells.Encode(nil, block.Fast), Entries: d.entries, Shares: d.shares, Sums: d.sums, Carries: true}
	d.cells.Reset()
	blocks.Put(d.cells)
	d.cells = nil
	receipt, err := r.exchange(ctx, d.to.addr, &request, c)
	if err != nil {
		d.receipt = receiptOf(err, len(d.shares))
	} else {
		d.receipt = *receipt
	}
}

// exchange is Deliver.Call, and carries the owner's record if it is asked to.
func (r *Relay) exchange(ctx context.Context, addr string, request *wire.SharedWrite, c *carrier) (*Receipt, error) {
	began := time.Now()
	call, err := carryingDeliver.Open(ctx, r.Pool, addr, request)
	if err != nil {
		c.add(nil)
		return nil, err
	}
	defer call.Close()
	var p parcel
	message, err := call.Recv()
	if err != nil || call.Ended() || codec.Unmarshal(message, &p.Parcel) != nil {
		c.add(nil)
	} else {
		c.add(&p)
		_ = call.Send(codec.Marshal(p.acknowledged)) // The owner may have answered without it.
		if message, err = call.Recv(); time.Since(began) < 2*carryTimeout {
			call.AllTaken() // The owner cannot have stopped waiting.
		}
		if err != nil { // The owner has logged the shares, so nothing is a refusal now.
			err = errs.New(errs.Unknown, "no receipt from %s: %v", addr, err)
		}
	}
	if err != nil {
		return nil, err
	}
	receipt := new(Receipt)
	if !call.Ended() || codec.Unmarshal(message, receipt) != nil {
		return nil, errs.New(errs.Unknown, "%s has sent a malformed receipt", addr)
	}
	return receipt, nil
}
