package wire

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls to the leading master; the others say errs.NotServing. Each returns
// when its work is done and every later read or write will see it.
const (
	CreateTable = rpc.Method[CreateTableRequest, schema.Table]("create-table")
	AlterTable  = rpc.Method[AlterTableRequest, schema.Table]("alter-table")
	DropTable   = rpc.Method[TableName, rpc.None]("drop-table")
	ListTables  = rpc.Method[rpc.None, []schema.Table]("list-tables")
	DropTicket  = rpc.Method[TableName, ids.Ticket]("drop-ticket")
	DropRows    = rpc.Method[DropRowsRequest, DropRowsReply]("drop-rows")
	CancelDrops = rpc.Method[DropRowsRequest, rpc.None]("call-off-drops") // Those up to Ticket, in Rows.
	Flush       = rpc.Method[TableName, rpc.None]("flush")
	Compact     = rpc.Method[CompactRequest, rpc.None]("compact")
	Split       = rpc.Method[TabletRequest, rpc.None]("split")
	Move        = rpc.Method[TabletRequest, rpc.None]("move")
	Merge       = rpc.Method[TabletRequest, rpc.None]("merge")
	Check       = rpc.Method[rpc.None, CheckReply]("check")
	GetSettings = rpc.Method[rpc.None, Settings]("get-settings")
	SetSettings = rpc.Method[Settings, rpc.None]("set-settings") // Servers follow within a second.
	// ChangeSettings leaves the other settings alone, and returns all as they are afterwards.
	ChangeSettings = rpc.Method[SettingsChange, Settings]("change-settings")
	ForgetStore    = rpc.Method[NodeName, rpc.None]("forget-store")
	ForgetDisk     = rpc.Method[NodeName, rpc.None]("forget-disk")
	Drain          = rpc.Method[DrainRequest, Drainage]("drain") // Returns at once.
	RemoveMaster   = rpc.Method[NodeName, rpc.None]("remove-master")
	AcceptLoss     = rpc.Method[NodeName, rpc.None]("accept-loss")
	ConfirmTime    = rpc.Method[ConfirmTimeRequest, Overdue]("confirm-time")
	GetStatus      = rpc.Method[rpc.None, Status]("status")
	// GetStatusBeforeStop is the same call with the name of a node, for tern safe-to-stop.
	GetStatusBeforeStop = rpc.Method[NodeName, Status](GetStatus)

	ConfirmRecovery = rpc.Method[rpc.None, rpc.None]("confirm-recovery")
	ClaimBucket     = rpc.Method[rpc.None, rpc.None]("claim-bucket")
)

// CreateTableRequest makes a table with one more tablet than it has cuts.
type CreateTableRequest struct {
	late.Carrier
	Name      string
	Families  []schema.Change
	Cuts      Cuts // In any order.
	Protected bool
	Instance  schema.Instance `cbor:",omitempty"` // That it is to belong to.
	// Origin names the table whose rows it is to be filled with, for the record of drops.
	Origin string `cbor:",omitempty"`

	NoBloomFilters bool          `cbor:",omitempty"`
	TierAfter      time.Duration `cbor:",omitempty"`
	MaxBytes       int64         `cbor:",omitempty"`
	MaxFuture      time.Duration `cbor:",omitempty"`
}

// MaxCuts bounds what a request of few bytes can make a master allocate.
const MaxCuts = 1 << 21

// MaxDefinitionBytes bounds a new table's encoded families times its cuts. Each tablet's row has a copy, and the master holds them all at once.
const MaxDefinitionBytes = 256 << 20

// Cuts travel as one byte string, each after its length, since there may be more
// of them than a message may have elements.
// They stay packed until their table is being made, since a list of them can take 24 times as much.
type Cuts []byte

// Append adds keys, like the built-in function.
func (c Cuts) Append(cuts ...[]byte) Cuts {
	for _, cut := range cuts {
		c = append(binary.AppendUvarint(c, uint64(len(cut))), cut...)
	}
	return c
}

// Each calls f with each key, and stops at the first error. It refuses keys that no row could have.
func (c Cuts) Each(f func(cut []byte)) error {
	for seen := 0; len(c) > 0; seen++ {
		size, n := binary.Uvarint(c)
		if n <= 0 || size > uint64(len(c)-n) || seen == MaxCuts {
			return errs.New(errs.Invalid, "the table's cuts are damaged, or more than %d", MaxCuts)
		}
		end := n + int(size)
		if err := schema.CheckRowKey(c[n:end]); err != nil {
			return errs.New(errs.Invalid, "bad key to cut at: %w", err)
		}
		f(c[n:end:end])
		c = c[end:]
	}
	return nil
}

// AlterTableRequest makes all its changes or none.
type AlterTableRequest struct {
	late.Carrier
	Name      string
	ID        ids.Table `cbor:",omitempty"` // As in TableName.
	Changes   []schema.Change
	Protected *bool // Nil leaves it as it is.

	NoBloomFilters *bool          `cbor:",omitempty"` // Likewise.
	TierAfter      *time.Duration `cbor:",omitempty"` // Likewise.
	MaxBytes       *int64         `cbor:",omitempty"` // Likewise.
	MaxFuture      *time.Duration `cbor:",omitempty"` // Likewise.
	ReadOnly       *bool          `cbor:",omitempty"` // Likewise.

	// Version, unless it is zero, is the one that the table must still have. If it has
	// another, the answer is errs.Precondition.
	Version uint64 `cbor:",omitempty"`
}

const (
	// MaxDropBytes is the most that a client puts into one drop. A tablet that has caught up with its drops has room for that much.
	MaxDropBytes = 448 << 10
	// DropRangeBytes is what each range counts for beside its bounds.
	DropRangeBytes = 16
)

// CheckBounds refuses a range that is too long to drop: its bounds stay in the catalog. One may be just after the longest key.
func CheckBounds(r keys.Range) error {
	if n := max(len(r.Start), len(r.End)); n > cell.MaxRowKeyBytes+1 {
		return errs.New(errs.Invalid, "a bound of the range has %d bytes: shorten it to %d or fewer", n, cell.MaxRowKeyBytes)
	}
	return nil
}

// DropRowsRequest deletes every row in some ranges, atomically within each tablet.
type DropRowsRequest struct {
	late.Carrier
	Name string
	ID   ids.Table    `cbor:",omitempty"` // As in TableName.
	Rows []keys.Range // At least one.
	// Ticket is from DropTicket, and is for one request. A caller may send none, and the
	// master takes one for them when the request arrives.
	Ticket ids.Ticket `cbor:",omitempty"`
	// Version is as in AlterTableRequest. A tablet that gets a later one meanwhile is left, as Overtaken.
	Version uint64 `cbor:",omitempty"`
	// Follower is as in a WriteRequest.
	Follower schema.Follower `cbor:",omitempty"`
	// Record, unless it is zero, is that of the reply whose Overtaken rows these are.
	Record ids.Ticket `cbor:",omitempty"`
}

// DropRowsReply says what is left of a drop.
type DropRowsReply struct {
	// Overtaken has the keys that were not dropped, because a drop with a higher ticket
	// reached their tablet first, or the Stop of the terms came. A caller that is still waiting asks again with a new ticket.
	Overtaken keys.Set `cbor:",omitempty"`
	// Stalled says that the Stop came before any tablet had carried the drop out, and Slow that it cut work short.
	Stalled bool `cbor:",omitempty"`
	Slow    bool `cbor:",omitempty"`
	// Record is the ID of the Drop.
	Record ids.Ticket `cbor:",omitempty"`
}

// CompactRequest names a table, and the rows whose files are to be merged. Without any, it is for all.
type CompactRequest struct {
	Name string
	Rows []keys.Range `cbor:",omitempty"`
}

// TabletRequest names the tablet that holds Key. Split cuts it at Key, Move
// gives it to Server, and Merge joins it with its right neighbour.
type TabletRequest struct {
	Name   string
	Key    []byte
	Server string
}

// Settings are what can be changed in a running cluster.
type Settings struct {
	// Automatic lets tablets split, move and merge by themselves.
	Automatic bool `json:"automatic"`
	// TabletBytes is the size at which a tablet splits. Neighbours that are under
	// an eighth of it together merge, once neither has been used for MergeAfter.
	TabletBytes int64         `json:"tablet_bytes"`
	MergeAfter  time.Duration `json:"merge_after_ns"`
	// CompactionBytesPerS limits what each server's merging writes, unless it is zero.
	CompactionBytesPerS int64 `json:"compaction_bytes_per_s"`
	// Pushback slows the writers to tablets whose merging is behind. Without it,
	// reads are slowed instead.
	Pushback bool `json:"pushback"`
}

// DefaultSettings are those of a new cluster.
func DefaultSettings() Settings {
	return Settings{Automatic: true, TabletBytes: 1 << 30, MergeAfter: 5 * time.Minute, Pushback: true}
}

// SettingsChange has a new value for each of the Settings that is to change, and nil for the others.
type SettingsChange struct {
	Automatic           *bool
	TabletBytes         *int64
	MergeAfter          *time.Duration
	CompactionBytesPerS *int64
	Pushback            *bool
}

// Changed returns s with a change.
func (s Settings) Changed(c SettingsChange) Settings {
	s.Automatic = *cmp.Or(c.Automatic, &s.Automatic)
	s.TabletBytes = *cmp.Or(c.TabletBytes, &s.TabletBytes)
	s.MergeAfter = *cmp.Or(c.MergeAfter, &s.MergeAfter)
	s.CompactionBytesPerS = *cmp.Or(c.CompactionBytesPerS, &s.CompactionBytesPerS)
	s.Pushback = *cmp.Or(c.Pushback, &s.Pushback)
	return s
}

// NodeName names a node.
type NodeName struct{ Name string }

// DrainRequest begins to empty a server or a storage node, unless that has begun.
type DrainRequest struct {
	Name   string
	Cancel bool // Instead, put the node to use again.
	Follow bool // Instead, change nothing, and fail unless the node is being drained.
}

// Drainage is what is left on a node that is being drained.
type Drainage struct {
	Tablets int   `json:"tablets"`
	Volumes int   `json:"volumes"`
	Files   int   `json:"files"`
	Bytes   int64 `json:"bytes"`
	Empty   bool  `json:"empty"` // It can be stopped for good.
	// WaitsFor, unless it is empty, says what a person must do before the drain can end.
	WaitsFor string `json:"waits_for,omitempty"`
}
