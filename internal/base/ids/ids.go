// Package ids names the things that nodes talk about, so that one kind of
// number cannot be passed for another.
package ids

import "fmt"

// Table identifies a table. A name can be used again; an ID never is.
type Table uint64

// Catalog is the table that lists the tablets of all the others.
const Catalog Table = 1

// Stream identifies a change stream. An ID is never used again, and zero means none.
type Stream uint64

// Incarnation is one life of a table server, from registering until being
// fenced. Later incarnations have higher numbers, and zero means nobody.
type Incarnation uint64

// Volume is a set of storage nodes that hold copies of the same files.
type Volume uint32

// FirstInBucket and the volumes after it are in the cluster's bucket, and on no storage
// node. They only cut its files into parts that can be listed one at a time. All have
// as many digits, so that their files list in their order.
const FirstInBucket Volume = 1_000_000_000

// VolumesInBucket is how many those are.
const VolumesInBucket = 256

// InBucket reports whether the volume is one of those.
func (v Volume) InBucket() bool { return v >= FirstInBucket }

// File names an immutable file or a log segment. The name says where the file
// is and whose fence covers it, so no central record of it is needed.
type File struct {
	_      struct{} `cbor:",toarray"`
	Volume Volume
	Writer Incarnation
	Seq    uint64 // Unique among all that Writer creates, on any volume.
}

func (f File) String() string { return fmt.Sprintf("%d/%d-%d", f.Volume, f.Writer, f.Seq) }

// TabletGroup tells an incarnation's logs apart. The catalog has a tablet group of its own, so
// that it never queues behind, or is recovered after, the tables that need it.
type TabletGroup uint8

// The tablet groups of every table server.
const (
	DataGroup TabletGroup = iota
	CatalogGroup
	TabletGroups = 2
)

// Group returns the tablet group that carries the table's writes.
func (t Table) Group() TabletGroup {
	if t == Catalog {
		return CatalogGroup
	}
	return DataGroup
}

// Log names one log.
type Log struct {
	Writer Incarnation
	Group  TabletGroup `json:"Lane"` // The key is stored, in CBOR too.
}

func (l Log) String() string { return fmt.Sprintf("%d.%d", l.Writer, l.Group) }

// Position counts the records of one log, from 1. Zero comes before them all.
type Position uint64

// Ticket orders drops of rows. A client takes one before it sends a drop, and each is higher
// than all that were taken before. A tablet keeps the highest that it has seen, and a drop
// with a lower one passes it over. So a delayed drop cannot take effect after its repeat.
type Ticket uint64
