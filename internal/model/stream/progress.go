package stream

import (
	"cmp"
	"time"

	"github.com/terntables/tern/internal/model/keys"
)

// Progress is how far a replica has followed a stream. It is stored before anything that it describes is begun: see docs/design/replicas.md.
type Progress struct {
	Number uint64 // Counts the times that it has been stored.

	// After says that the batches named up to it have been applied. It is zero until seeding begins.
	After Stamp `json:",omitempty"`
	// Through, unless it is zero, ends a window that may have been applied in part. Dropped says that the window's drops of rows have been.
	Through Stamp `json:",omitempty"`
	Dropped bool  `json:",omitempty"`

	// Whole is at most Complete. The replica has also taken the alterations up to it, and has the cells that those have saved. Tokens go by it.
	Whole Stamp `json:",omitempty"`
	// AsOf is the same by the source's clock, in microseconds: the replica has all that was acknowledged before it. Stamps may be ahead of that clock.
	AsOf int64 `json:",omitempty"`

	// Only the changes of the source's versions From to Known are applied. All those versions have the same families.
	From, Known uint64 `json:",omitempty"`
	// Rewind, unless it is zero, is what After was when the first change of a later version was passed over.
	Rewind Stamp `json:",omitempty"`

	// Uncopied has the rows that seeding has yet to scan. Scanned is zero until there are none, and then covers every change that the scan has seen.
	Uncopied []keys.Range `json:",omitempty"`
	Scanned  Stamp        `json:",omitempty"`

	// Outlived lists the families in which the replica may have expired cells that its source keeps. Uncopied then tells of the first of them.
	Outlived []OutlivedAge `json:",omitempty"`

	// The replica has every write that was acknowledged at some moment when the source had the version Settled, and Number was already SettledAfter.
	Settled, SettledAfter uint64 `json:",omitempty"`
}

// OutlivedAge is an age limit that the source has since lengthened or lifted.
type OutlivedAge struct {
	Family string
	Age    time.Duration
}

// Complete returns a stamp up to which every batch has been applied, with nothing passed over.
func (p *Progress) Complete() Stamp { return cmp.Or(p.Rewind, p.After) }
