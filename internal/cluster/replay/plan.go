package replay

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/storage/wal"
)

// Plan divides the replay of one sealed log. Every worker gets the same one.
type Plan struct {
	ID          string // Chosen at random.
	Segments    []wal.Segment
	Workers     []string // Their addresses.
	Assignments []Assignment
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

// cutter returns the worker who cuts a segment. Each plan begins with another, or
// the first few would do all the work when many short logs are replayed at once.
func (p *Plan) cutter(segment int) int {
	return (segment + int(xxhash.Sum64String(p.ID)>>33)) % len(p.Workers)
}
