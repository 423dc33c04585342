package wire

import (
	"github.com/klauspost/compress/zstd"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
)

// ListDrops asks the leading master for the record of a table's drops of rows.
const ListDrops = rpc.Method[ListDropsRequest, ListDropsReply]("list-drops")

// ListDropsRequest asks for the drops of the table that has a name or, if none has, of those that had it.
type ListDropsRequest struct {
	Name string
	// Since, unless it is zero, asks instead for those that may have landed after a time, in all tables that have had the name.
	Since int64 `cbor:",omitempty"`
	// ForSite, unless it is empty, is the ID of a cluster that is making a replica. The reply has the drops that it needs, without their callers.
	ForSite string `cbor:",omitempty"`
}

// ListDropsReply has the drops oldest first.
type ListDropsReply struct {
	Table   ids.Table // That has the name now, if any.
	Drops   []Drop
	Holders []Holder
	// WaitsFor says why an erasure of the table that has begun has not ended.
	WaitsFor string `cbor:",omitempty"`
}

// Drop is the record of one drop of rows. Its times are the cluster's, in microseconds.
type Drop struct {
	Table ids.Table
	// ID is its first ticket. Zero stands for all the table's drops that have no record of their own.
	ID ids.Ticket `json:",omitzero"`
	// Ticket is its last.
	Ticket ids.Ticket `json:",omitzero"`
	// Forgotten is how many of the drops that ID zero stands for once had a record.
	Forgotten   int        `json:",omitzero"`
	Token, Host string     `json:",omitzero"` // Of its caller. The token is given by name.
	Rows        PackedRows `json:",omitzero"`

	Began int64
	// Ended is when its last request did. If the master died during that, it is when the next one found the record.
	Ended int64 `json:",omitzero"`
	// Complete says that all the rows were dropped. Otherwise some may have been.
	Complete bool `json:",omitzero"`
	// Erased is when the bytes of the rows that were dropped had left the table's files, the logs and the caches.
	Erased int64 `json:",omitzero"`
}

// Holder is something beside a table that may have copies of its rows.
type Holder struct {
	Kind HolderKind
	Name string
	// Since is the earliest time whose state of the table it may have. For a stream, it is that of its oldest change.
	Since  int64
	Stream ids.Stream `cbor:",omitempty"`
	Table  ids.Table  `cbor:",omitempty"`
	// SinceOf, unless it is zero, is the only table of that name for which Since holds. That was restored, and may have any rows of the earlier ones.
	SinceOf ids.Table `cbor:",omitempty"`
}

// HolderKind says what a Holder is.
type HolderKind uint8

// The kinds.
const (
	InBackup HolderKind = iota
	InTable             // That was restored from a backup.
	InOffsite
	InStream
	InDeadLetters
)

// MayHold reports whether h may have bytes of the rows of a drop. A copy that is made between a drop and its erasure hides them, but has them.
func (h Holder) MayHold(d *Drop) bool {
	if h.Kind == InStream { // It has its ID from the same sequence as tickets.
		return d.Ended == 0 || h.Since <= d.Ended && uint64(h.Stream) < uint64(d.Ticket)
	}
	return d.Erased == 0 || !d.Complete || h.Since <= d.Erased || h.SinceOf != 0 && h.SinceOf != d.Table
}

// PackedRows is a keys.Set as CBOR, in one Zstandard frame.
type PackedRows []byte

// maxUnpackedBytes is many times what MaxDropBytes allows.
const maxUnpackedBytes = 64 << 20

// These are safe for concurrent use. Their options are constant, so making them cannot fail.
var (
	rowPacker, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true))
	rowUnpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxUnpackedBytes))
)

// CheckPackable refuses rows that Unpack might, for their bytes or their number.
func CheckPackable(rows []keys.Range) error {
	const limit = maxUnpackedBytes / 4
	bytes := 0
	for _, r := range rows {
		bytes += len(r.Start) + len(r.End) + DropRangeBytes
	}
	if bytes > limit {
		return errs.New(errs.Invalid, "the ranges of one request take %d bytes, and the limit is %d: send them in parts", bytes, limit)
	}
	return nil
}

// PackRows is the inverse of Unpack, for rows that have passed CheckPackable.
func PackRows(rows keys.Set) PackedRows { return rowPacker.EncodeAll(codec.Marshal(rows), nil) }

// Unpack fails with errs.Corrupt.
func (p PackedRows) Unpack() (rows keys.Set, _ error) {
	plain, err := rowUnpacker.DecodeAll(p, nil)
	if err == nil {
		err = codec.Unmarshal(plain, &rows)
	}
	if err != nil {
		return nil, errs.New(errs.Corrupt, "the rows of a drop cannot be read: %w", err)
	}
	return keys.NewSet(rows...), nil
}
