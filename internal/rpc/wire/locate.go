// Package wire is the native protocol between clients and the cluster: each
// call with its messages and its meaning. Calls between nodes are elsewhere.
package wire

import (
	"encoding/binary"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls that tell a client where to go.
const (
	// GetDirectory is answered by every master and server.
	GetDirectory = rpc.Method[rpc.None, Directory]("directory")
	// CheckHistory is answered by every master and server, whatever the caller's timeline.
	CheckHistory = rpc.Method[HistoryRequest, HistoryReply]("history")
	// Departed is answered by every master and server, with the addresses of the servers whose tablets are being given to others.
	Departed = rpc.Method[rpc.None, []string]("departed")
	// Describe is answered by every master and server, and is never stale unless Lately is set. What it says is
	// in force on every server, unless Lately or Unfinished is set. Until that is so it fails with errs.Busy.
	Describe = rpc.Method[TableName, schema.Table]("describe")
	// DescribeFully is the same method, with all of its reply.
	DescribeFully = rpc.Method[TableName, Description](Describe)
	// Locate is answered by the owner of the catalog tablet that holds the
	// request's CatalogKey (or, with Before, the keys just below it). It fails
	// with errs.NotFound if the table has been dropped.
	Locate = rpc.Method[LocateRequest, LocateReply]("locate")
	// Forward asks a server that has refused a tablet where it has sent it. It answers
	// once the tablet is served there, in its next epoch. It names nobody if it does not
	// know, or if that takes longer than ForwardWithin.
	Forward = rpc.Method[Location, Owner]("forward")
	// Unflushed asks a server for those of its tablets of a table that have cells in memory. The Bytes of
	// each are about what those would take in a file. It fails with errs.NotServing while one of them is being recovered.
	Unflushed = rpc.Method[UnflushedRequest, []Location]("unflushed")
)

// EtcdMembers has a storage node give the addresses of etcd that it has last heard of. It answers nodes of any timeline in its past.
const EtcdMembers = rpc.Method[rpc.None, []string]("store.etcd-members")

// UnflushedRequest names the table.
type UnflushedRequest struct {
	Table ids.Table
	Owner ids.Incarnation `cbor:",omitempty"` // Unless it is zero, no other may answer.
}

// ForwardWithin is several times what a move usually pauses a tablet for.
const ForwardWithin = 200 * time.Millisecond

// TableName is a request about a whole table.
type TableName struct {
	late.Carrier
	Name string
	// ID, unless it is zero, says which table of that name is to be changed. A call may
	// arrive long after its sender has given up, and has made another.
	ID ids.Table `cbor:",omitempty"`
	// Lately lets Describe answer from memory, without waiting for etcd. The table may
	// then have been altered since, or dropped, which Locate will tell.
	Lately bool `cbor:",omitempty"`
	// Unfinished lets Describe answer while a change or a drop is unfinished. It is
	// for aiming the next change or drop, which may be the only way to finish it.
	Unfinished bool `cbor:",omitempty"`
	// Cutoffs asks DescribeFully for those.
	Cutoffs bool `cbor:",omitempty"`
}

// Description is a table, and how far its cells have expired.
type Description struct {
	schema.Table
	Cutoffs map[string]int64 `cbor:",omitempty"` // As from schema.Families.Cutoffs.
}

// Owner is the server that a tablet was last given to. It may have died since.
// The zero Owner is nobody.
type Owner struct {
	_           struct{} `cbor:",toarray"`
	Incarnation ids.Incarnation
	Name        string
	Addr        string
}

// Location says where a tablet is.
type Location struct {
	Table ids.Table  `cbor:"1,keyasint"`
	Range keys.Range `cbor:"2,keyasint"`
	// Epoch rises with every open, split and merge: of two locations that
	// overlap, the one with the higher epoch is the newer.
	Epoch uint64 `cbor:"3,keyasint"`
	Owner Owner  `cbor:"4,keyasint"`
	Bytes int64  `cbor:"5,keyasint,omitempty"` // In sorted files, of one copy.
	// BucketBytes is the part of Bytes that is in the cluster's bucket.
	BucketBytes int64 `cbor:"15,keyasint,omitempty" json:",omitzero"`
}

// Directory is where every look-up starts. It may be a little stale.
type Directory struct {
	Catalog []Location // The catalog's own tablets, in key order; none at first.
	Leader  string     // The leading master's address, if there is one.
	// Timeline names the cluster, and the history of it that this is from. A client says it on every connection.
	Timeline uint64 `cbor:",omitempty"`
	// Cluster and Revision make a Seen with it. A node that leaves them out does not answer CheckHistory.
	Cluster  string `cbor:",omitempty"`
	Revision int64  `cbor:",omitempty"`
}

// Seen is how far a node or a client knows the masters' records to have gone.
type Seen struct {
	Cluster  string
	Timeline uint64
	Revision int64
}

// LogMark is a place in the data log of a server.
type LogMark struct {
	Writer   ids.Incarnation `cbor:"1,keyasint"`
	Position ids.Position    `cbor:"2,keyasint"`
}

// MaxLogMarks is the most that a HistoryRequest has. It is well above the number of servers in any cluster.
const MaxLogMarks = 4096

// HistoryRequest is what a client has seen.
type HistoryRequest struct {
	Seen
	Writes []LogMark `cbor:",omitempty"` // The furthest that it has written or read in each log, in that timeline.
	// Offered, if set, is a timeline that another node has named. The reply then has only Overtaken.
	Offered uint64 `cbor:",omitempty"`
}

// HistoryReply is how a node's history relates to what the caller has seen.
type HistoryReply struct {
	Seen      Seen // By the node, within about a second.
	Continues bool // It has all that the caller has seen, the rest is known not to matter, or a person has recovered the masters since.
	Forgotten bool // The caller's timeline is older than any that it lists.

	LacksWrites bool `cbor:",omitempty"` // A log was sealed before one of the caller's writes.
	Undecided   bool `cbor:",omitempty"` // One of those logs has yet to be sealed.
	// Overtaken says that the node is in the caller's timeline only because it is late: its storage nodes have gone on to the one that was offered.
	Overtaken bool `cbor:",omitempty"`
}

// MaxLocations is the most that one LocateReply holds.
const MaxLocations = 1024

// LocateRequest asks for the tablet that holds Key.
type LocateRequest struct {
	Table ids.Table
	Key   []byte
	// Before asks instead for the tablet that holds the keys just below Key,
	// which is then the end of a range: if empty, the end of the table.
	Before bool
	// Ahead asks for up to this many of the tablets that follow, too.
	Ahead int
	// End, unless it is empty, is where the caller needs no more of those.
	End []byte `cbor:",omitempty"`
	// Hints lets the reply have Hints in place of Tablets.
	Hints bool `cbor:",omitempty"`
	// Stretches asks, with Hints, for the owners of other tablets too.
	Stretches []Stretch `cbor:",omitempty"`
}

// CatalogKey returns the place in the catalog at which the look-up starts.
func (r *LocateRequest) CatalogKey() []byte {
	if r.Before && len(r.Key) == 0 {
		return CatalogKey(r.Table+1, nil)
	}
	return CatalogKey(r.Table, r.Key)
}

// CatalogKey returns the key of the catalog row of a tablet that starts at start.
func CatalogKey(table ids.Table, start []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(start)), uint64(table)), start...)
}

// SplitCatalogKey undoes CatalogKey. A key that is too short is taken to go on with zeros.
func SplitCatalogKey(key []byte) (table ids.Table, start []byte) {
	var id [8]byte
	n := copy(id[:], key)
	return ids.Table(binary.BigEndian.Uint64(id[:])), key[n:]
}

// LocateReply has the tablet asked for and then others, adjacent and ascending.
type LocateReply struct {
	Tablets []Location
	Hints   []byte `cbor:",omitempty"` // Hints, packed.
	// Tenures are those of the request's first stretches. Each is empty unless the server had its tablets at hand, with just those bounds.
	Tenures []Tenures `cbor:",omitempty"`
	Addrs   []string  `cbor:",omitempty"`
}
