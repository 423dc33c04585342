// Package storerpc is the protocol that storage nodes answer.
package storerpc

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// Append writes a new segment. The caller sends its bytes, cut anywhere. The
	// node sends a Number, first zero, whenever more of them are durable, or an
	// empty message if no more will be. An errs.Busy after the first says that it has no room,
	// and that ending the log would make some.
	Append = rpc.Stream[WriteRequest]("store.append")
	// Ping echoes each message for as long as the file's writer is not fenced.
	// It never waits for the disk.
	Ping = rpc.Stream[WriteRequest]("store.ping")
	// Put writes a sorted file. The caller sends its bytes, trailer included, and
	// then an empty message. The call ends once the file is durable.
	Put = rpc.Stream[WriteRequest]("store.put")
	// Read answers with one message, which is short if the copy is, or with
	// errs.NotFound.
	Read = rpc.Stream[ReadRequest]("store.read")

	// Fence makes the node refuse the segment's writer from now on, whichever file
	// it names. That writer must have been declared dead in the registry.
	Fence = rpc.Method[FenceRequest, FenceReply]("store.fence")
	// Witness succeeds once the registry knows how much of a segment its holders have synced, or is sure to be told.
	Witness = rpc.Method[WitnessRequest, WitnessReply]("store.witness")
	// Verify fails with errs.Corrupt or errs.NotFound unless the copy is sound.
	// List shows the verdict from then on.
	Verify = rpc.Method[CopyRequest, rpc.None]("store.verify")
	// Mend makes the node's copy as complete as the sources allow, and durable.
	// For a segment, it tells how far that is.
	Mend = rpc.Method[CopyRequest, storefmt.End]("store.mend")
	// KeepTail looks for records beyond the end of a segment that is no longer needed. If the node's copy
	// has any, it gets a name that ends in KeptSuffix, and only a person removes it.
	KeepTail = rpc.Method[KeepTailRequest, KeepTailReply]("store.keep-tail")
	// List tells which of a volume's files the node has.
	List = rpc.Method[ListRequest, ListReply]("store.list")
	// Usage tells how full the node is.
	Usage = rpc.Method[To, UsageReply]("store.usage")
	// Delete removes files, which need not exist.
	Delete = rpc.Method[DeleteRequest, rpc.None]("store.delete")
	// Probe succeeds if the node's disk takes writes.
	Probe = rpc.Method[To, rpc.None]("store.probe")
	// Reach tells whether another storage node answers this one within a second.
	Reach = rpc.Method[ReachRequest, ReachReply]("store.reach")
	// ConfirmTimeline succeeds if the node follows a timeline, and has heard of no later one.
	ConfirmTimeline = rpc.Method[ConfirmTimelineRequest, ConfirmTimelineReply]("store.vouch")
	// Remember succeeds once the node would object to masters whose records lack a stamp, even after a power cut.
	Remember = rpc.Method[RememberRequest, RememberReply]("store.remember")
	// PassOn has the node call Remember on another, which the caller may not reach.
	PassOn = rpc.Method[PassOnRequest, RememberReply]("store.pass-on")
	// KeepTime succeeds once the node would hand a record of the time to masters that lack it, even after a power cut.
	KeepTime = rpc.Method[KeepTimeRequest, rpc.None]("store.keep-time")
	// AwaitSaved succeeds once the node's copy of the masters' records has a stamp.
	AwaitSaved = rpc.Method[AwaitSavedRequest, rpc.None]("store.await-saved")
)

// To begins every request. Addresses are reused, even between clusters, so a node
// refuses what was meant for a disk other than its own.
type To struct{ Disk string }

// Addressee returns the disk that the request is meant for.
func (t To) Addressee() string { return t.Disk }

// Node is where to find a storage node.
type Node struct {
	To
	Name string
	Addr string
}

// NodeOf returns where to find s.
func NodeOf(s registry.Store) Node { return Node{To{s.Disk}, s.Name, s.Addr} }

// Priority says how far into a full node's reserve a write may reach. One that
// may not is refused with errs.Busy.
type Priority uint8

// The priorities, lowest first.
const (
	Routine        Priority = iota // Compactions and repairs.
	Urgent                         // Flushes, without which no log is freed and no tablet recovered.
	SystemPriority                 // The catalog's log and files, and the ends of other logs in a seal.
)

// WriteRequest opens a stream from the writer of a file.
type WriteRequest struct {
	To
	Name     storefmt.Name
	Run      registry.Run // For a segment: any other run of the node refuses.
	Priority Priority     // For a sorted file.
	// FinalMark has the node make its high-water mark final when the stream ends, since only two disks may know of a record.
	FinalMark bool `cbor:"LeavesOut,omitempty"`
	// Quiet lets the node make a segment's small appends durable in its journal.
	// Each message then begins with Alone, OnTheBeat or SkipTo.
	Quiet bool `cbor:",omitempty"`
}

// The first byte of a message to a quiet segment.
const (
	Alone     byte = iota // Its commit must begin as soon as it can.
	OnTheBeat             // Its commit may wait a moment for other logs, which send on the same beat.
	SkipTo                // A Number follows, and no bytes: the offset of the next. The node has acknowledged all before it to a relay.
)

// ReadRequest asks for a range of a file.
type ReadRequest struct {
	_ struct{} `cbor:",toarray"`
	To
	Name   storefmt.Name
	Offset int64
	Bytes  int
	// More has ranges of sorted files whose bytes are to follow, of MaxSharedBytes in all. The call fails unless every range is whole.
	More []SortedRange
}

// SortedRange is a range of a sorted file.
type SortedRange struct {
	_      struct{} `cbor:",toarray"`
	File   ids.File
	Offset int64
	Bytes  int
}

// The limits of a ReadRequest that has More, with its first range.
const (
	MaxSharedReads = 16
	MaxSharedBytes = 256 << 10
)

// FenceRequest names the segment that the caller wants to close.
type FenceRequest struct {
	To
	Name storefmt.Name
}

// FenceReply is a promise: this run of the node has not acknowledged more than
// so many bytes of the segment, and never will. It says nothing of other runs.
type FenceReply struct {
	Run          registry.Run
	Acknowledged int64
	IntactSince  registry.Run // As in registry.Store.
	Unreadable   bool         // Its disk hangs, reads of the segment have failed or waited for seconds, or a journal has yet to be replayed.
	Missing      bool         // It has no file for the segment, not even an empty one.
	Marked       int64        `cbor:",omitempty"` // An earlier run had synced so many bytes, by its high-water mark.
	Final        bool         `cbor:",omitempty"` // That run never acknowledged more, whatever the disk has undone since.
	// Seen is the node's last stamp. Records that lack it may lack a later segment.
	Seen timeline.Position `cbor:",omitzero"`
	// Noted is what the node has borne witness to, and has yet to tell the registry.
	Noted [registry.Copies]int64
	// Unread, unless it is empty, says why Noted may lack notes of earlier runs.
	Unread string `cbor:",omitempty"`
	// Masters is as in WitnessReply. A master answers a fence with only this and Noted.
	Masters int `cbor:",omitempty"`
}

// WitnessRequest is from the writer of a segment.
type WitnessRequest struct {
	To
	Name   storefmt.Name
	Synced [registry.Copies]int64 // As in registry.Progress.
	// Keep has the node answer once its own disk has that, and tell the registry when it can. Otherwise it tells the registry first.
	Keep bool
}

// WitnessReply says that a note is safe.
type WitnessReply struct {
	// Masters is, from a master that embeds etcd, how many there are, running or not.
	Masters int `cbor:",omitempty"`
}

// AsSynced is a Limit for an open segment: as much as this run of the node has synced.
const AsSynced = -1

// CopyRequest names the node's copy of a file.
type CopyRequest struct {
	To
	Name     storefmt.Name
	First    ids.Position // Of a segment.
	Limit    int64        // A segment's length, or a bound on it, or storefmt.NoLimit, or AsSynced.
	Sources  []Node       // For Mend: the other copies.
	Priority Priority     // For Mend. Unless it is SystemPriority, the node paces the work.
}

// KeptSuffix follows the name of a segment's copy that KeepTail has set aside.
const KeptSuffix = ".kept"

// KeepTailRequest names a segment, and where it was sealed.
type KeepTailRequest struct {
	To
	Name  storefmt.Name
	Last  ids.Position
	Bytes int64
	Known bool // The copy has been set aside, and the caller asks only whether it is still there.
}

// KeepTailReply tells what a copy has beyond the end.
type KeepTailReply struct {
	Kept         bool
	Records      int  // Zero if the request says Known.
	Acknowledged bool // A later record shows that the first was.
}

// ListRequest asks for a volume's segments, and for some of its sorted files. Volume zero stands for the segments of all volumes.
type ListRequest struct {
	To
	Volume  ids.Volume
	InParts bool    `cbor:",omitempty"` // The caller knows ListReply.More.
	Pages   []uint8 `cbor:",omitempty"` // Whose sorted files are wanted.
	// Except leaves out the sorted files that it has at their lengths, unless they are damaged.
	Except *Filter `cbor:",omitempty"`
	Sums   bool    `cbor:",omitempty"` // ListReply.Sums is wanted.
}

// Covers reports whether a file is of the request's volume.
func (r *ListRequest) Covers(name storefmt.Name) bool {
	return name.File.Volume == r.Volume || r.Volume == 0 && name.Segment
}

// Entry describes a node's copy of a file.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Name    storefmt.Name
	Bytes   int64
	Writing bool // It is still arriving from its writer.
	Damaged bool // It failed its latest check.
}

// ListReply is in no order.
type ListReply struct {
	Entries []Entry
	More    [][]Entry `cbor:",omitempty"` // The rest, if they are over PartEntries and the request allows.
	Sums    []PageSum `cbor:",omitempty"` // Of all the volume's pages that are not empty.
}

// PartEntries is well within the longest array that codec decodes.
const PartEntries = 1 << 18

// ReachRequest names the node to call.
type ReachRequest struct {
	To
	Other Node
	// Probe says that only an answer to Probe counts.
	Probe bool `cbor:",omitempty"`
}

// ReachReply says how that went.
type ReachReply struct{ Answered bool }

// ConfirmTimelineReply has the node's last stamp.
type ConfirmTimelineReply struct {
	Seen timeline.Position `cbor:",omitzero"`
}

// ConfirmTimelineRequest names the timeline of the caller.
type ConfirmTimelineRequest struct {
	To
	Timeline uint64
}

// RememberRequest has a result of registry.Registry.Stamp.
type RememberRequest struct {
	To
	Stamp timeline.Position
	// Checks says that the caller can ask the masters in the node's place. Checked is the Ask for which it has done so.
	Checks  bool              `json:",omitzero"`
	Checked timeline.Position `json:",omitzero"`
}

// PassOnRequest is a request for the node at an address.
type PassOnRequest struct {
	To
	Name     string
	Addr     string
	Remember RememberRequest
}

// RememberReply is zero if the node has the stamp.
type RememberReply struct {
	Ask timeline.Position `json:",omitzero"` // As from registry.Registry.RememberOrAsk. Only a caller that Checks gets one.
}

// AwaitSavedRequest has one too.
type AwaitSavedRequest struct {
	To
	Stamp timeline.Position
	Now   bool // The node is not to rest first, however large the records are.
}

// KeepTimeRequest has what the caller is about to publish.
type KeepTimeRequest struct {
	To
	Copy registry.TimeCopy
}

// UsageReply tells how full a node is.
type UsageReply struct {
	UsedBytes int64
	FreeBytes int64
	Holdings  []Holding
}

// Holding says that a node has files of a volume, and sums up the sorted ones.
type Holding struct {
	_      struct{} `cbor:",toarray"`
	Volume ids.Volume
	Files  int
	Bytes  int64
}

// DeleteRequest names the files to remove.
type DeleteRequest struct {
	To
	Names []storefmt.Name
	// SpareIn, if set, says that the files are still needed, and that this volume's members
	// have them. The node refuses if the volume has other members by now: it may be one.
	SpareIn *registry.Volume `cbor:",omitempty"`
}

// Number encodes a message of Append or Ping.
func Number(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }

// RecvNumber receives what Number made.
func RecvNumber(call *rpc.Call) (int64, error) {
	message, err := call.Recv()
	if err != nil {
		return 0, err
	}
	if len(message) != 8 {
		return 0, errs.New(errs.Unknown, "the storage node takes no more: its disk has failed, or the writer is fenced")
	}
	return int64(binary.LittleEndian.Uint64(message)), nil
}

// Fetch reads a range of one copy, and passes use what there is of it. The bytes
// are valid only until use returns.
func Fetch(ctx context.Context, pool *rpc.Pool, node Node, name storefmt.Name, off int64, n int, use func([]byte)) error {
	ctx, cancel := context.WithTimeout(ctx, FetchTimeout(n))
	defer cancel()
	call, err := Read.Open(ctx, pool, node.Addr, &ReadRequest{To: node.To, Name: name, Offset: off, Bytes: n})
	if err != nil {
		return err
	}
	return FinishFetch(call, use)
}

// FetchTimeout is how long a read of n bytes may take. A node that manages less is as good as gone.
func FetchTimeout(n int) time.Duration {
	const timeout, perMiB = 5 * time.Second, 200 * time.Millisecond
	return timeout + perMiB*time.Duration(n>>20)
}

// FinishFetch is the rest of Fetch, for a call of Read that is open. It closes the call.
func FinishFetch(call *rpc.Call, use func([]byte)) error {
	defer call.Close()
	data, err := call.Recv()
	if err != nil && err != io.EOF { // Only the bare io.EOF is a call's good end.
		return err
	}
	use(data)
	return nil
}

// ReaderFunc makes a function an io.ReaderAt.
type ReaderFunc func(p []byte, off int64) (int, error)

// ReadAt calls f.
func (f ReaderFunc) ReadAt(p []byte, off int64) (int, error) { return f(p, off) }

// Reader reads one copy of a file. A missing copy reads as an empty one.
func Reader(ctx context.Context, pool *rpc.Pool, node Node, name storefmt.Name) io.ReaderAt {
	return ReaderFunc(func(p []byte, off int64) (n int, err error) {
		err = Fetch(ctx, pool, node, name, off, len(p), func(data []byte) { n = copy(p, data) })
		if errs.Is(err, errs.NotFound) || err == nil && n < len(p) {
			err = io.EOF
		}
		return n, err
	})
}
