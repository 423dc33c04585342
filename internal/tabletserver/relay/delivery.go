package relay

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/admit"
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
// The relay then tells it how many bytes each holder has acknowledged. An owner whose log is slow sends a Receipt before the call ends.
const carryingDeliver = rpc.Stream[wire.SharedWrite](Deliver)

// maxDeliveries bounds those to one owner that wait or are in flight. Each flow has one that waits, unless its shares fill that.
const maxDeliveries = 32

// Receipt says what became of the shares of a delivery.
type Receipt struct {
	wire.ShareOutcomes
	Reading late.ClockSample `cbor:"10,keyasint"`
}

// receiptOf returns that of so many shares whose call has failed.
func receiptOf(err error, shares int) *Receipt {
	r := &Receipt{ShareOutcomes: wire.ShareOutcomes{Logged: make(wire.LogMarks, shares), Failures: make([]wire.ShareFailure, shares)}}
	failure := errs.From(err)
	for i := range r.Failures {
		r.Failures[i] = wire.ShareFailure{Share: i, Error: failure}
	}
	return r
}

// declined reports whether the owner has had no room for the call. That gives no reading, but shows that it is there.
func (r *Receipt) declined() bool {
	return r.Reading.BootID == 0 && len(r.Failures) > 0 && errs.Is(r.Failures[0].Error, errs.Busy)
}

// flow is what an owner admits deliveries by. Each has its own, so that one which the owner keeps waiting holds up no other.
type flow struct {
	table      ids.Table
	background bool // See admit.Background.
}

// delivery is the shares of one call, of one flow at one owner.
type delivery struct {
	to *member
	flow
	cells   *block.Block // Nil once it has been sent.
	entries []int        // Empty while each has one cell.
	shares  wire.Shares
	sums    []uint64
	sentAt  time.Time // Zero while it waits.

	receipt *Receipt // Set before ended is, and done is closed.
	ended   atomic.Bool
	done    chan struct{}
}

func newDelivery(to *member, f flow) *delivery {
	return &delivery{to: to, flow: f, cells: blocks.Get().(*block.Block), shares: make(wire.Shares, 0, to.lastShares*5/4), done: make(chan struct{})}
}

// fits reports whether there is room for a share. That adds no more bytes than the write that it came in.
func (d *delivery) fits(cells block.Span) bool {
	return len(d.shares) < wire.MaxShares && d.cells.Size()+cells.Block.Size() <= wire.MaxSharedBytes && d.cells.Len()+cells.To-cells.From <= cell.MaxMutations
}

// add adds a share, whose entries have some sizes or else one cell each.
func (d *delivery) add(share wire.Share, checksum uint64, cells block.Span, sizes []int) (index int) {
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
	return len(d.shares) - 1
}

// end lets the delivery's writers see its receipt. It needs Relay.mu.
func (d *delivery) end(receipt *Receipt) {
	d.to.deliveries = slices.DeleteFunc(d.to.deliveries, func(other *delivery) bool { return other == d })
	d.to.lastShares, d.receipt = len(d.shares), receipt
	d.ended.Store(true)
	close(d.done)
}

// deliver makes the one attempt at a delivery.
func (r *Relay) deliver(d *delivery, c *carrier) *Receipt {
	request := wire.SharedWrite{
		Table: d.table, Cells: d.cells.Encode(nil, block.Fast), Entries: d.entries, Shares: d.shares, Sums: d.sums, Carries: true, NextMove: d.to.nextMove.Load(),
	}
	d.cells.Reset()
	blocks.Put(d.cells)
	d.cells = nil
	receipt, err := r.exchange(d, &request, c)
	if err != nil {
		return receiptOf(err, len(d.shares))
	}
	return receipt
}

// exchange is Deliver.Call, and carries the owner's record if it is asked to. It gives the owner up after a silence of late.RelayWindow.
// If the owner is far, a new connection costs the next shares much of their time. So this one is kept if it can be.
func (r *Relay) exchange(d *delivery, request *wire.SharedWrite, c *carrier) (*Receipt, error) {
	ctx, cancel := context.WithCancel(r.ctx) // A deadline would keep the owner from seeing its write through.
	if d.background {
		ctx = admit.Background(ctx)
	}
	began, silence := time.Now(), time.AfterFunc(late.RelayWindow, cancel)
	call, err := carryingDeliver.Open(ctx, r.Pool, d.to.addr, request)
	end := func() {
		if silence.Stop(); call != nil {
			call.Close()
		}
		cancel()
	}
	if err != nil {
		end()
		c.add(nil)
		return nil, err
	}
	message, err := awaitReceipt(call, c, began, silence)
	receipt := new(Receipt)
	if err == nil && (codec.Unmarshal(message, receipt) != nil || len(receipt.Logged) != len(request.Shares)) {
		err = errs.New(errs.Unknown, "%s has sent a malformed receipt", d.to.addr)
	}
	if err != nil || call.Ended() {
		end()
		return receipt, err
	}
	silence.Reset(callTimeout)
	go func() {
		defer end()
		_, _ = call.Recv() // The writers have asked again by then.
	}()
	return receipt, nil
}

// awaitReceipt returns the owner's first message that is no parcel.
func awaitReceipt(call *rpc.Call, c *carrier, began time.Time, silence *time.Timer) ([]byte, error) {
	silence.Reset(late.RelayWindow)
	var p parcel
	message, err := call.Recv()
	if err != nil || call.Ended() || codec.Unmarshal(message, &p.Parcel) != nil {
		c.add(nil)
		return message, err
	}
	silence.Reset(late.RelayWindow)
	if time.Since(began) < 2*carryTimeout {
		c.add(&p)
		_ = call.Send(codec.Marshal(p.acknowledged)) // The owner may have answered without it.
	} else { // The owner has probably stopped waiting, and a message that it does not take costs the connection.
		c.add(nil)
	}
	if message, err = call.Recv(); err != nil { // The owner has logged the shares, so nothing is a refusal now.
		return nil, errs.New(errs.Unknown, "no receipt: %v", err)
	}
	if time.Since(began) < 2*carryTimeout {
		call.AllTaken() // The owner cannot have stopped waiting.
	}
	return message, nil
}
