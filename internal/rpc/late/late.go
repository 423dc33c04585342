// Package late keeps an attempt at a change from being applied once its sender has given it up.
//
// The network may hold a request for any time, and a sender may be paused just before it sends one. So each
// attempt carries terms (a Validity), and the receiver's Guard checks them at the moment at which the change takes its place
// in the order of writes. An attempt that fails them is refused. A sender that is still waiting makes another.
//
// Three things stop an attempt.
//
//   - Its sender cancels it, in every later attempt that it sends to that node, and the attempt is void for any tablet
//     that has come to the node since it was made. So it never lands after its sender's next write to the row,
//     wherever that went. No clock can undo this: a guard forgets an attempt only when it refuses it anyway.
//   - It runs out, by the receiver's own clock, before its call returns. That protects the writes of other processes,
//     for as long as that clock keeps pace with the sender's. Their times of day play no part. A call that is
//     cancelled returns sooner only if the receiver has answered Cancel, or the attempt has lapsed. See lapse.go.
//   - Another sender has written one of its rows since its caller was last known to be waiting. That protects the writes
//     that follow a sender's death. See turn.go.
//
// Package once sees that an attempt is applied at most once. journal/bugs/502-b2-abandoned-writes-landed-late.md has the argument.
package late

import (
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
)

// Ask is answered by any master or server.
const Ask = rpc.Method[rpc.None, ClockSample]("elapsed")

// Cancel is answered by any master or server, once the attempt with those terms can no longer begin to be applied there.
const Cancel = rpc.Method[Validity, rpc.None]("call-off")

// ClockSample is a moment in the life of a node's process.
type ClockSample struct {
	BootID          uint64        `cbor:"1,keyasint"` // Chosen at random when it starts.
	Elapsed         time.Duration `cbor:"2,keyasint"` // Since then.
	AssignmentEpoch uint64        `cbor:"3,keyasint"` // How often tablets have come to it.
	// Seen is set by a relay, which adds the sample's age to Elapsed. It is what the node itself said, whose clock may have stood still since.
	Seen time.Duration `cbor:"4,keyasint,omitempty"`
}

// Validity says until when an attempt may be applied.
type Validity struct {
	// BootID and AssignmentEpoch are those of a clock sample that the sender had before it gave the attempt up.
	BootID          uint64 `cbor:"1,keyasint"`
	AssignmentEpoch uint64 `cbor:"2,keyasint"`
	Name            Name   `cbor:"3,keyasint"`
	// Gateway, unless it is zero, is the incarnation whose gateway sends the attempt. It must not have ended.
	Gateway ids.Incarnation `cbor:"4,keyasint,omitempty"`
	// Cancelled has earlier attempts of the sender's, which must not be applied after this one.
	Cancelled []Name `cbor:"5,keyasint,omitempty"`
	// Stop, unless it is zero, is the receiver's Elapsed after which no part of the work may be applied. See Limit.
	Stop time.Duration `cbor:"6,keyasint,omitempty"`
	// Wanted, unless it is zero, is an Elapsed of the receiver's at or after which the change's caller was still waiting.
	// A sender that is killed cancels nothing, so the change must not undo a write that was made later than this.
	Wanted time.Duration `cbor:"7,keyasint,omitempty"`
	// Sender is random, and the same in all of a client's attempts at one address. Those need no Wanted to keep their order.
	// A gateway has one for each caller, or for each call that callers share.
	Sender uint64 `cbor:"8,keyasint,omitempty"`
	// Place, unless it is zero, is from the refusal of an earlier attempt of the same request. See Queue.
	Place time.Duration `cbor:"9,keyasint,omitempty"`
	// Lapses, unless it is zero, is the receiver's Elapsed from which the attempt is refused, unless it has been confirmed. See Confirm.
	Lapses time.Duration `cbor:"10,keyasint,omitempty"`
	// Patient says that an attempt which takes a place will last until those ahead of it have had their turns.
	Patient bool `cbor:"11,keyasint,omitempty"`
}

// EarliestEnd is the receiver's Elapsed before which the attempt's call returns only with an outcome, or after a cancellation.
func (t *Validity) EarliestEnd() time.Duration {
	if t.Lapses != 0 {
		return min(t.Name.Until, t.Lapses)
	}
	return t.Name.Until
}

// Name tells an attempt from all others.
type Name struct {
	_     struct{}      `cbor:",toarray"`
	ID    uint64        // Random, so that only its sender can cancel it.
	Until time.Duration // The receiver's Elapsed at which it runs out.
}

// Carrier is embedded in each request that can have terms.
type Carrier struct {
	Validity *Validity `cbor:"20,keyasint,omitempty" json:"-"`
}

// CarrierOf returns that of a request, or nil.
func CarrierOf(request any) *Carrier {
	if r, ok := request.(interface{ carrier() *Carrier }); ok {
		return r.carrier()
	}
	return nil
}

func (c *Carrier) carrier() *Carrier { return c }

// Overdue reports whether an attempt was refused for its terms alone, so that new ones may do.
func Overdue(err error) bool { return err != nil && errs.From(err).Overdue }

func overdue(why string) error {
	err := errs.New(errs.Busy, "the request %s, and was not applied: try again", why)
	err.Overdue = true
	return err
}
