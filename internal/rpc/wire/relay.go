package wire

import (
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls by which a batch for many servers reaches them through a few. Every table server answers them. docs/design/relays.md explains them.
const (
	// RelayGroups returns the addresses of each group's servers. The first is its relay, and the second its deputy.
	RelayGroups = rpc.Method[rpc.None, [][]string]("relay-groups")
	// RelayReadings returns the members of the server's own group, in that order.
	RelayReadings = rpc.Method[rpc.None, []Member]("relay-readings")
	// RelayWrite passes each share on to its owner, once. It answers within RelayTimeout. If it is refused, no share was passed on.
	RelayWrite = rpc.Method[SharedWrite, ShareOutcomes]("relay-write")
	// AskOutcome asks the owner of a share what became of it. The owner first cancels it, so a share that is refused stays so.
	AskOutcome = rpc.Method[OutcomeRequest, ShareOutcome]("relay-outcome")
	// RelayOutcomes has a relay make that call for each share of a write, which needs no cells. It answers within OutcomesTimeout.
	RelayOutcomes = rpc.Method[SharedWrite, ShareOutcomes]("relay-outcomes")
)

const (
	// RelayTimeout is how long a relay waits for the owners. It is several times what a storage node's hiccup costs them.
	RelayTimeout = 300 * time.Millisecond
	// OutcomesTimeout is as long as an owner waits for a relay that has its log record, and a sync.
	OutcomesTimeout = 120 * time.Millisecond
	// MaxSharedBytes bounds the cells of a SharedWrite.
	MaxSharedBytes = 1 << 20
	// MaxShares bounds its shares.
	MaxShares = 4096
)

// Relayable reports whether a mutation may be in a share.
func Relayable(c *cell.Cell) bool { return c.Kind == cell.Put && !c.NeedsStamp() }

// Member is a server of a group, with a reading that it has reached. That is zero if the relay cannot pass shares on to it just now.
type Member struct {
	_       struct{} `cbor:",toarray"`
	Addr    string
	Reading late.ClockSample
}

// SharedWrite is a WriteRequest whose entries are divided into shares. Those of a writer are for many owners, and those of a relay from many writers.
type SharedWrite struct {
	Table   ids.Table `cbor:"1,keyasint"`
	Cells   []byte    `cbor:"2,keyasint"`
	Entries []int     `cbor:"3,keyasint,omitempty"` // None is negative.
	Shares  Shares    `cbor:"4,keyasint"`
	Carries bool      `cbor:"5,keyasint,omitempty"` // A relay offers to carry the owner's log record.
	// Sums has a Summer's checksum for each share. One that is zero or absent is not checked.
	Sums []uint64 `cbor:"6,keyasint,omitempty"`
}

// Sum returns the checksum of a share, or zero.
func (w *SharedWrite) Sum(share int) uint64 {
	if share < len(w.Sums) {
		return w.Sums[share]
	}
	return 0
}

// Share is some adjacent entries of one writer for one owner, which the BootID of its terms names. They are all applied, or none.
type Share struct {
	late.ShareValidity
	Entries      int
	Milliseconds bool // As in WriteRequest.
}

// Shares are packed as eight varints each. The last is twice Entries, and one more for Milliseconds.
type Shares []Share

// MarshalBinary implements encoding.BinaryMarshaler.
func (shares Shares) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, 48*len(shares))
	for i := range shares {
		s := &shares[i]
		entries := 2 * uint64(s.Entries)
		if s.Milliseconds {
			entries++
		}
		b = appendNumbers(b, s.Sender, s.BootID, s.AssignmentEpoch, s.Name.ID, uint64(s.Name.Until-s.Wanted), uint64(s.Gateway), uint64(s.Wanted), entries)
	}
	return b, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (shares *Shares) UnmarshalCBOR(data []byte) error { return codec.Unpack(data, shares) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (shares *Shares) UnmarshalBinary(b []byte) error {
	*shares = make(Shares, 0, min(len(b)/38, MaxShares))
	r := unpacker{rest: b}
	for len(r.rest) > 0 && len(*shares) < MaxShares {
		var s Share
		s.Sender, s.BootID, s.AssignmentEpoch, s.Name.ID, s.Name.Until = r.number(), r.number(), r.number(), r.number(), time.Duration(r.number())
		s.Gateway, s.Wanted = ids.Incarnation(r.number()), time.Duration(r.number())
		entries := r.number()
		s.Entries, s.Milliseconds = int(entries/2), entries%2 == 1
		if s.Name.Until += s.Wanted; s.Entries < 1 || s.Entries > cell.MaxMutations {
			return errBadPacking
		}
		*shares = append(*shares, s)
	}
	return r.end()
}

// OutcomeRequest names a share.
type OutcomeRequest struct {
	Table  ids.Table
	BootID uint64 `cbor:"Life"`
	Share  late.Name
}

// ShareOutcome is what became of a share. The zero ShareOutcome is unknown.
type ShareOutcome struct {
	Logged LogMark // Its record, if it was applied.
	// Refused says that it never was or will be. The writer sends it straight to the owner, and so learns why.
	Refused bool
	// AssignmentEpoch, unless it is zero, is one that the owner of a refused share has reached. It is sent in the place of Logged.Writer.
	AssignmentEpoch uint64
}

// Known reports whether the share was applied or refused.
func (o ShareOutcome) Known() bool { return o.Refused || o.Logged.Position != 0 }

// ShareOutcomes has one for each share, packed as three varints.
type ShareOutcomes []ShareOutcome

// MarshalBinary implements encoding.BinaryMarshaler.
func (outcomes ShareOutcomes) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, 8*len(outcomes))
	for _, o := range outcomes {
		if o.Refused {
			b = appendNumbers(b, o.AssignmentEpoch, 0, 1)
		} else {
			b = appendNumbers(b, uint64(o.Logged.Writer), uint64(o.Logged.Position), 0)
		}
	}
	return b, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (outcomes *ShareOutcomes) UnmarshalCBOR(data []byte) error { return codec.Unpack(data, outcomes) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (outcomes *ShareOutcomes) UnmarshalBinary(b []byte) error {
	*outcomes = make(ShareOutcomes, 0, min(len(b)/3, MaxShares))
	r := unpacker{rest: b}
	for len(r.rest) > 0 && len(*outcomes) < MaxShares {
		first, position := r.number(), r.number()
		o := ShareOutcome{Logged: LogMark{ids.Incarnation(first), ids.Position(position)}}
		if r.number() == 1 {
			o = ShareOutcome{Refused: true, AssignmentEpoch: first}
		}
		*outcomes = append(*outcomes, o)
	}
	return r.end()
}
