package replay

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/storage/wal"
)

// Plan divides the replay of one sealed log. Every worker gets the same one.
type Plan struct {
	ID          string // Chosen at random.
	Segments    []wal.Segment
	Workers     []string // Their addresses.
	Assignments []Assignment
	// Unannounced says that the workers do not tell their relays of each tablet, since there are too many.
	Unannounced bool `cbor:",omitempty"`

	encoded []byte // Nil until Freeze.
}

// Freeze encodes the plan once for all its workers. It must not be changed afterwards.
func (p *Plan) Freeze() { p.encoded = codec.Marshal(p) }

// MarshalCBOR implements cbor.Marshaler.
func (p *Plan) MarshalCBOR() ([]byte, error) {
	if p.encoded != nil {
		return p.encoded, nil
	}
	type plain Plan
	return codec.Marshal((*plain)(p)), nil
}

// Assignment is one tablet of a Plan.
type Assignment struct {
	_           struct{} `cbor:",toarray"`
	Table       ids.Table
	Range       keys.Range
	After       ids.Position // The records up to here are in its files.
	WorkerIndex int
}

// Valid reports whether worker, and the worker of every assignment, is one of the plan's.
func (p *Plan) Valid(worker int) bool {
	outOfRange := func(worker int) bool { return worker < 0 || worker >= len(p.Workers) }
	return !outOfRange(worker) && !slices.ContainsFunc(p.Assignments, func(a Assignment) bool { return outOfRange(a.WorkerIndex) })
}

// shortBytes of a log are about half a second of one core, for all its workers together.
const shortBytes = 16 << 20

// Pacer returns the scheduler that is to pace the plan's work, which is none for a short log. On full cores each turn given away
// goes mostly to the retries of those who wait for these very tablets, and so costs many times what it spares.
func (p *Plan) Pacer(s *workclass.Scheduler) *workclass.Scheduler {
	if p.Bytes() <= shortBytes {
		return nil
	}
	return s
}

// Bytes is the length of the segments.
func (p *Plan) Bytes() (bytes int64) {
	for _, segment := range p.Segments {
		bytes += segment.Bytes
	}
	return bytes
}

// cutter returns the worker who cuts a segment. Each plan begins with another, or
// the first few would do all the work when many short logs are replayed at once.
func (p *Plan) cutter(segment int) int {
	return (segment + int(xxhash.Sum64String(p.ID)>>33)) % len(p.Workers)
}
