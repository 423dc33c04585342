package wire

import (
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls by which a batch for many servers reaches them through a few. Every table server answers them. docs/design/relays.md explains them.
const (
	// RelayGroups returns the addresses of each group's servers, in the order in which writers take them for its relay.
	RelayGroups = rpc.Method[rpc.None, [][]string]("relay-groups")
	// RelayReadings returns the members of the server's own group.
	RelayReadings = rpc.Method[ReadingsRequest, Readings]("relay-readings")
	// RelayWrite passes each share on to its owner, once. If it is refused, no share was passed on.
	// While some owners are slow, it sends the outcomes so far ahead of its reply, so it is opened as a stream.
	RelayWrite = rpc.Method[SharedWrite, ShareOutcomes]("relay-write")
)

const (
	// RelayPulse is the longest that a relay leaves a write without a message.
	RelayPulse = 100 * time.Millisecond
	// ReadingsWait is the longest that it holds a ReadingsRequest. A share that waits looks for a way more often than that.
	ReadingsWait = 2500 * time.Millisecond
	// MaxSharedBytes bounds the cells of a SharedWrite.
	MaxSharedBytes = 1 << 20
	// MaxShares bounds its shares.
	MaxShares = 4096
)

// Relayable reports whether a mutation may be in a share.
func Relayable(c *cell.Cell) bool { return c.Kind == cell.Put && !c.NeedsStamp() }

// ReadingsRequest may name servers that the writer waits for. The relay then answers once it hears from one of them, or its group changes.
type ReadingsRequest struct {
	Awaited []string `cbor:"1,keyasint,omitempty"`
}

// Readings is what a relay knows of its group.
type Readings struct {
	Members []Member      `cbor:"1,keyasint"`           // In the order of RelayGroups.
	Waited  time.Duration `cbor:"2,keyasint,omitempty"` // For the request's Awaited.
	// Writers is about how many clients the relay has. The more there are, the longer each waits before it calls an owner itself.
	Writers int `cbor:"3,keyasint,omitempty"`
}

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
	// Own says that the server which is called owns all the shares, so it passes none on.
	Own bool `cbor:"7,keyasint,omitempty"`
	// NextMove is from the last ShareOutcomes that the server has sent the caller, for this table if that is a writer.
	NextMove uint64 `cbor:"8,keyasint,omitempty"`
}

// Head implements rpc.Headed.
func (w *SharedWrite) Head() rpc.Head { return rpc.Head{Table: w.Table} }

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

// ShareOutcomes says what became of the shares of a write. One that is neither logged nor among the failures is still under way.
type ShareOutcomes struct {
	Logged   LogMarks       `cbor:"1,keyasint"`           // For each share: its record, or zero.
	Failures []ShareFailure `cbor:"2,keyasint,omitempty"` // By ascending share.
	// Moves are the tablets that have arrived since the request's NextMove: at the group in a relay's answer, and at itself in an owner's.
	Moves    []Arrival `cbor:"3,keyasint,omitempty"`
	NextMove uint64    `cbor:"4,keyasint,omitempty"`
}

// Fail adds a failure.
func (o *ShareOutcomes) Fail(share int, err error) {
	o.Failures = append(o.Failures, ShareFailure{Share: share, Error: errs.From(err)})
}

// ShareFailure is the answer to a copy of a share that is not known to have been applied.
type ShareFailure struct {
	Share int `cbor:"1,keyasint"`
	// Error is sorted by once.AnswerOf. If its kind is final, only a direct write can apply the entries, or say what is wrong with each.
	Error *errs.Error `cbor:"2,keyasint"`
	// Entry, unless it is zero, counts from 1 to the share's first entry that the owner does not serve.
	Entry int `cbor:"3,keyasint,omitempty"`
	// AssignmentEpoch, unless it is zero, is one that the owner has reached.
	AssignmentEpoch uint64 `cbor:"4,keyasint,omitempty"`
	// Logging says that this copy has reached its owner, whose log is slow. A later copy will be told the outcome.
	Logging bool `cbor:"5,keyasint,omitempty"`
}

// Arrival says that a tablet has come to a server. Like all locations it is a hint.
type Arrival struct {
	Table ids.Table  `cbor:"1,keyasint"`
	Range keys.Range `cbor:"2,keyasint"`
	Epoch uint64     `cbor:"3,keyasint"` // As in Location.
	// A relay adds the server's address, and a reading that lets shares for the tablet pass.
	Addr            string `cbor:"4,keyasint,omitempty"`
	BootID          uint64 `cbor:"5,keyasint,omitempty"`
	AssignmentEpoch uint64 `cbor:"6,keyasint,omitempty"`
}

// LogMarks are packed as two varints each.
type LogMarks []LogMark

// MarshalBinary implements encoding.BinaryMarshaler.
func (marks LogMarks) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, 8*len(marks))
	for _, m := range marks {
		b = appendNumbers(b, uint64(m.Writer), uint64(m.Position))
	}
	return b, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (marks *LogMarks) UnmarshalCBOR(data []byte) error { return codec.Unpack(data, marks) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (marks *LogMarks) UnmarshalBinary(b []byte) error {
	*marks = make(LogMarks, 0, min(len(b)/2, MaxShares))
	r := unpacker{rest: b}
	for len(r.rest) > 0 && len(*marks) < MaxShares {
		*marks = append(*marks, LogMark{ids.Incarnation(r.number()), ids.Position(r.number())})
	}
	return r.end()
}
