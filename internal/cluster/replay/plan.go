package replay

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/storage/wal"
)

// Plan divides the replay of one sealed log. Every heir gets the same one.
type Plan struct {
	ID       string // Chosen at random.
	Segments []wal.Segment
	Heirs    []string // Their addresses.
	Bequests []Bequest
}

// Bequest is one tablet of a Plan.
type Bequest struct {
	_     struct{} `cbor:",toarray"`
	Table ids.Table
	Range keys.Range
	After ids.Position // The records up to here are in its files.
	Heir  int
}

// Valid reports whether heir, and the heir of every bequest, is one of the plan's.
func (p *Plan) Valid(heir int) bool {
	stranger := func(heir int) bool { return heir < 0 || heir >= len(p.Heirs) }
	return !stranger(heir) && !slices.ContainsFunc(p.Bequests, func(b Bequest) bool { return stranger(b.Heir) })
}

// cutter returns the heir who cuts a segment. Each plan begins with another, or
// the first few would do all the work when many short logs are replayed at once.
func (p *Plan) cutter(segment int) int {
	return (segment + int(xxhash.Sum64String(p.ID)>>33)) % len(p.Heirs)
}
