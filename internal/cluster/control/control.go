// Package control is the protocol by which the leading master directs table
// servers. Every call is safe to repeat, to delay, and to get from a master that
// no longer leads, because it names the very state that it is meant for.
package control

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/balance"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// The calls. A server that is not the incarnation named says errs.NotServing.
const (
	// Poll asks how a server is doing.
	Poll = rpc.Method[For[PollRequest], Report]("control.poll")
	// Open gives tablets to a server, and returns once it serves them. It passes
	// over those whose rows have changed.
	Open = rpc.Method[For[OpenRequest], rpc.None]("control.open")
	// Prepare asks whether a server could Open a tablet now, and takes about as long. It changes nothing.
	Prepare = rpc.Method[For[wire.Location], rpc.None]("control.prepare")
	// Do has a server act on some of its tablets.
	Do = rpc.Method[For[Order], OrderReply]("control.do")
	// Elapsed is late.Ask in a form that CallVia can send, for the terms of an Order.
	Elapsed = rpc.Method[For[rpc.None], late.ClockSample]("control.elapsed")
	// Renew is late.Renew in that form.
	Renew = rpc.Method[For[late.Validity], rpc.None]("control.renew")
	// Close returns once a server refuses the writes that any registry.Closing would take.
	Close = rpc.Method[For[rpc.None], rpc.None]("control.close")
	// Discard makes a server forget a table whose catalog rows are gone.
	Discard = rpc.Method[For[ids.Table], rpc.None]("control.discard")
	// ExpireLog has a server rid the disks of all that its data log now has. It does not wait for that.
	ExpireLog = rpc.Method[For[rpc.None], rpc.None]("control.expire-log")
	// LogEnd asks how far a server's data log is durable.
	LogEnd = rpc.Method[For[rpc.None], ids.Position]("control.log-end")
	// Uncache has a server drop from memory what it has cached of the files that it no longer uses.
	Uncache = rpc.Method[For[rpc.None], rpc.None]("control.uncache")
	// Writing asks which of a server's files may be on their way into the catalog.
	Writing = rpc.Method[For[rpc.None], WritingReply]("control.writing")
	// InUse asks which files a server may still read, of those that a filter has at length zero, or of all if it is nil.
	InUse = rpc.Method[For[*storerpc.Filter], []ids.File]("control.in-use")
	// LogRows succeeds once a server's own log has the rows of all its tablets, but for those of the catalog.
	LogRows = rpc.Method[For[rpc.None], rpc.None]("control.log-rows")
	// Held returns the rows, as last committed, of those of a server's tablets whose catalog keys are in some ranges.
	Held = rpc.Method[For[[]keys.Range], []catalog.Row]("control.held")
	// Verify has a server read a file in the bucket through. It says errs.Corrupt if the
	// file is damaged or missing.
	Verify = rpc.Method[For[ids.File], rpc.None]("control.verify")
	// Seal has a server run wal.Seal on a dead incarnation, for a leader that cannot reach the storage nodes.
	Seal = rpc.Method[For[ids.Incarnation], rpc.None]("control.seal")
	// RewriteSparse tells a server of files that are mostly dead. It is only advice.
	RewriteSparse = rpc.Method[For[[]compaction.Sparse], rpc.None]("control.vacate")
)

// CallPrepare says errs.Unreachable if the server does not answer before ctx ends, and errs.Busy if it is not ready.
func CallPrepare(ctx context.Context, pool *rpc.Pool, to wire.Owner, at wire.Location) error {
	_, err := Prepare.Call(ctx, pool, to.Addr, &For[wire.Location]{Incarnation: to.Incarnation, Request: at})
	switch {
	case err == nil:
		return nil
	case errs.Silent(err):
		return errs.New(errs.Unreachable, "%s is slow to answer, or the catalog is: %w", to.Name, err)
	}
	return errs.New(errs.Busy, "%s cannot take a tablet just now: %w", to.Name, err)
}

// For addresses a request to one incarnation.
type For[Request any] struct {
	Incarnation ids.Incarnation
	Request     Request
}

// LongestHold bounds PollRequest.Hold.
const LongestHold = 2 * time.Second

// PollRequest is what the master tells every server.
type PollRequest struct {
	Settings wire.Settings
	MeanLoad float64      // Of all servers, as in balance.Weight.
	Time     clock.Sample `cbor:",omitzero"` // The cluster time.
	// Hold is how long to wait before answering. So a call is always open, and the
	// master hears of a crash at once, however seldom it wants a report.
	Hold time.Duration
	// MoreOffers is how many tablets to offer beyond the usual few. It is zero
	// unless the server is giving tablets away.
	MoreOffers int `cbor:",omitempty"`
	// Shunned says that the server is cut off, and will get no tablets. So it may still declare itself unused.
	Shunned bool `cbor:",omitempty"`
	// PulseAfter, unless it is nil, asks for a Pulse. It is the Mark of the last, or zero.
	PulseAfter *uint64 `cbor:",omitempty"`
	// Quotas is nil until the master has heard from the servers.
	Quotas *quota.Ruling `cbor:",omitempty"`
}

// Report has a size that does not depend on the number of tablets.
type Report struct {
	Load    wire.Load
	Elapsed time.Duration  // From before the rest was read. It orders reports, and is the After of the next poll's Time.
	Leaving bool           // It wants to be relieved of its tablets, and takes no more.
	Notes   []string       // What a person should know.
	Time    clock.Standing `cbor:",omitzero"`
	// Releases counts the orders that left tablets with no owner. They may have come from a master that no longer leads.
	Releases uint64 `cbor:",omitempty"`
	// MissedStores has the addresses of running storage nodes that the server needs, and of which none answers: those of a
	// volume that it has had to read, or those without which it cannot change a tablet of the catalog.
	MissedStores  []string     `cbor:",omitempty"`
	AvoidedStores []string     `cbor:",omitempty"` // As in files.Client.Avoided.
	DamagedReads  int64        `cbor:",omitempty"` // As in files.Client.DamagedReads.
	MissedBucket  BucketFaults `cbor:",omitzero"`
	Quotas        quota.Usage  `cbor:",omitempty"`
	// Unpublished says that its log is held for some batch of a change stream, which only a Round can end.
	Unpublished bool                        `cbor:",omitempty"`
	HeldBack    map[ids.Table]wire.HeldBack `cbor:",omitempty"`

	Pulse *Pulse `cbor:",omitempty"`

	Weight  balance.Weight
	Movable []Offer         // The busiest tablets, and a few others.
	Cold    []wire.Location // A few that could be merged with a neighbour like them.
}

// DataTablets counts the server's tablets, the catalog's aside.
func (r *Report) DataTablets() int { return r.Load.Tablets - r.Load.CatalogTablets }

// Offer is a tablet that could be moved.
type Offer struct {
	At     wire.Location
	Weight balance.Weight
}

// OpenRequest holds rows that the caller saw to have no owner, or a sealed one. Or the caller is
// their owner, and they are what it would commit to release the tablets, with the versions that are stored.
type OpenRequest struct {
	Tables []schema.Table // The definitions for Rows.
	Rows   []catalog.Row
	// Outlines may take the place of Rows. The server then reads those from the catalog.
	Outlines []catalog.Outline `cbor:",omitempty"`
	// Plan is nil if there is nothing to replay. Otherwise all of Rows point to
	// the plan's log, and are its assignments to WorkerIndex.
	Plan        *replay.Plan
	WorkerIndex int
	// Watermark is no older than that of the rows' last owner. If it is nil, the server asks etcd.
	Watermark *registry.Watermark `cbor:",omitempty"`
}

// Verb is what an Order asks for.
type Verb uint8

// The verbs.
const (
	Probe    Verb = iota // Nothing: the reply says which tablets are served.
	Cold                 // Nothing: the reply says which are as in Report.Cold.
	Flush                // Write the buffers to files.
	Compact              // Flush, and merge the files that have keys of Order.Rows into one.
	Alter                // Go over to the families of Order.Table.
	DropRows             // Delete Order.Rows.
	Release              // Flush, and give the tablets up. Only one flush's worth is done.
	Split                // Cut one tablet at Order.Keys.
	Merge                // Join two adjacent tablets.
	Cancel               // Raise the epoch and record Order.Ticket, as DropRows does, but delete nothing.
	Vacate               // Cut off the rowless start of one tablet, unless its first row begins so. Done says that the caller is to merge that leftwards.
)

// Order applies to a tablet only if the server has it with just that range and
// epoch. DropRows raises the epoch, so that a late copy of it deletes nothing.
type Order struct {
	Verb    Verb
	Tablets []wire.Location // Of one table, in key order.
	Table   schema.Table    `cbor:",omitzero"`
	Rows    keys.Set        `cbor:",omitempty"` // Of a DropRows, a Cancel or a Compact.
	Ticket  ids.Ticket      `cbor:",omitempty"` // Of a DropRows or a Cancel. It goes into the tablets' rows.
	Keys    [][]byte
	// ByRange has the server compare the Ticket, and only with those of the same rows. It may then take the order though other drops have raised the epoch.
	ByRange bool `cbor:",omitempty"`
	// Series is random for each leader. Of two orders of one series, that with the lower Ticket was begun before the other was given.
	// Between leaders that may not hold: tickets go back if the masters lose their last revisions.
	Series uint64 `cbor:",omitempty"`
	// Version, unless it is zero, keeps a DropRows from a tablet that has a later version of the table.
	Version uint64 `cbor:",omitempty"`
	// Validity says until when a DropRows may be applied, if its client has set a late.Limit.
	Validity *late.Validity `cbor:",omitempty"`
	// To is the next server of the tablets of a Release, if they have one. It opens them under Table.
	To wire.Owner `cbor:",omitzero"`
	// Direct has the owner hand the tablets over to To itself, so that they wait for no master. It says errs.Unreachable
	// if To did not answer Prepare in time. Without Direct the rows are left with no owner, and the caller opens them.
	Direct bool `cbor:",omitempty"`
	// Optional says that a Release can wait, and is not worth a long pause.
	Optional bool `cbor:",omitempty"`
}

// ErrOvertaken refuses a drop ByRange that needs a new ticket.
var ErrOvertaken = errs.New(errs.Busy, "a later drop of rows has overtaken this one")

// OrderReply lists the tablets for which the order was carried out, by index.
type OrderReply struct {
	Done  []int
	Error *errs.Error // Why some were not, if it is known.
	// Advancing says that the others wait for work which has got further since the order was last given.
	Advancing bool `cbor:",omitempty"`
	// Overtaken says that Error is ErrOvertaken.
	Overtaken bool `cbor:",omitempty"`
}

// WritingReply covers the files numbered Open, and all from Next on.
type WritingReply struct {
	First uint64 `cbor:",omitempty"` // The number with which the server began. Zero if it does not say.
	Next  uint64
	Open  []uint64
	// Receivers have been offered tablets of this server, and their claims could still land.
	Receivers []ids.Incarnation `cbor:",omitempty"`
}
