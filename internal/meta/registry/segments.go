package registry

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Holder is a storage node that was chosen for a segment.
type Holder struct {
	Name string
	Disk string
	// Run is the only run of the node that accepts the segment's appends. Zero
	// says that the writer goes on without this node, and will ask it nothing.
	Run Run
}

// WitnessFolder is a witness's disk and run when a segment began.
type WitnessFolder struct {
	Disk        string `json:",omitzero"`
	Run         Run    `json:",omitzero"`
	Unconfirmed bool   `json:",omitzero"`
}

// Segment is the record of one stretch of a log.
type Segment struct {
	File    ids.File
	Group   ids.TabletGroup `json:"Lane"`
	Holders [Copies]Holder  // Never changes.
	First   ids.Position
	// Unconfirmed marks the holders whose folders were, when the segment began. Those alone acknowledge none of its records.
	Unconfirmed [Copies]bool `json:",omitzero"`
	// Witnesses names the storage nodes that the writer asks to keep notes of its progress.
	Witnesses [Copies]string `json:",omitzero"`
	// WitnessFolders says where each of those keeps them. Up to cluster version 6 it was always a confirmed folder, and was not recorded.
	WitnessFolders [Copies]WitnessFolder `json:",omitzero"`
	// OnlyNamed says that it asks no others. Earlier versions did, and nobody knows of a segment that was adopted.
	OnlyNamed bool `json:",omitzero"`
	// Masters says that those are too few, so it may ask the masters too, or go without.
	Masters bool `json:",omitzero"`

	// Closed says that the fields below are set, and will never change.
	Closed bool
	Last   ids.Position // First-1 if the segment is empty.
	Bytes  int64        // Whatever a copy holds beyond this is not part of the log.

	// GivenUp, unless it is zero, is the first record that a replay leaves out, with all after it
	// in this segment. Only tern accept-loss sets it, once the log is sealed.
	GivenUp ids.Position `json:",omitempty"`
	// Flushed says that no replay needs the segment, which is kept only for a change stream.
	Flushed bool `json:",omitzero"`
}

// LeavesOut reports whether the writer went on without one of the holders. Both others then have every acknowledged record.
func (s Segment) LeavesOut() bool {
	return slices.ContainsFunc(s.Holders[:], func(h Holder) bool { return h.Run == 0 })
}

// MayLackWitness reports whether the writer may acknowledge a record of which only two disks know.
func (s Segment) MayLackWitness() bool { return s.LeavesOut() || s.Masters || !s.OnlyNamed }

func writerPrefix(id ids.Incarnation) string {
	return keyspace.Numbered(keyspace.SegmentsPrefix, id) + "/"
}

func logPrefix(log ids.Log) string { return fmt.Sprintf("%s%d/", writerPrefix(log.Writer), log.Group) }

func headKey(log ids.Log) string {
	return fmt.Sprintf("%s/%d", keyspace.Numbered(keyspace.HeadsPrefix, log.Writer), log.Group)
}

func (s Segment) key() string {
	return keyspace.Numbered(logPrefix(ids.Log{Writer: s.File.Writer, Group: s.Group}), s.File.Seq)
}

// Segments returns the segments of a log in order. Only the last can be open.
func (r *Registry) Segments(ctx context.Context, log ids.Log) ([]Segment, error) {
	return list[Segment](ctx, r, logPrefix(log))
}

// SegmentsOf returns the segments of some logs, each as of a moment of its own.
func (r *Registry) SegmentsOf(ctx context.Context, logs []ids.Log) ([]Segment, error) {
	const listsAtOnce = 8
	lists := make([][]Segment, len(logs))
	err := parallel.Times(ctx, listsAtOnce, len(logs), func(ctx context.Context, i int) (err error) {
		lists[i], err = r.Segments(ctx, logs[i])
		return err
	})
	return slices.Concat(lists...), err
}

// AllSegments returns the segments of all logs. In a large cluster that is megabytes, so it is not for a thing that every node does.
func (r *Registry) AllSegments(ctx context.Context) ([]Segment, error) {
	return list[Segment](ctx, r, keyspace.SegmentsPrefix)
}

// Roll is a change of segment that has been prepared but not yet sent.
type Roll struct {
	registry *Registry
	alive    kv.Unchanged
	// The head outlives the segments, so that a late attempt cannot revive one.
	head kv.Unchanged
}

// PrepareRoll does the reading that a roll needs, and changes nothing. It fails
// with errs.Fenced unless the log's writer is Alive.
func (r *Registry) PrepareRoll(ctx context.Context, log ids.Log) (*Roll, error) {
	alive, err := r.whileAlive(ctx, log.Writer)
	if err != nil {
		return nil, err
	}
	key := headKey(log)
	_, revision, err := get[uint64](ctx, r, key)
	return &Roll{registry: r, alive: alive, head: kv.Unchanged{Key: key, Revision: revision}}, err
}

// Commit records the end of one segment, unless closed is nil, and the beginning
// of the next, in one step. After errs.Fenced or errs.Exists the log cannot go
// on. After any other error, call it again with the same arguments: of all such
// calls only one has an effect, however late the others land.
func (roll *Roll) Commit(ctx context.Context, closed *Segment, next Segment) error {
	r := roll.registry
	ops := []kv.Op{put(roll.head.Key, next.File.Seq), put(next.key(), next)}
	if closed != nil {
		ops = append(ops, put(closed.key(), closed))
	} else if roll.head.Revision != 0 {
		return errs.New(errs.Exists, "tablet group %d of incarnation %d has a log already", next.Group, next.File.Writer)
	}
	done, err := r.kv.Txn(ctx, []kv.Unchanged{roll.alive, roll.head}, ops...)
	if err != nil || done != 0 {
		return err
	}
	if _, err := r.whileAlive(ctx, next.File.Writer); err != nil {
		return err
	}
	head, _, err := get[uint64](ctx, r, roll.head.Key)
	if err == nil && head != next.File.Seq {
		err = errs.New(errs.Exists, "tablet group %d of incarnation %d has another writer", next.Group, next.File.Writer)
	}
	return err
}

// Confirm fails with errs.Fenced if the records lack a roll that was committed, and the log then cannot go on.
// Call it after Stamp: an outside etcd may have been restored between the two.
func (roll *Roll) Confirm(ctx context.Context, next Segment) error {
	head, _, err := get[uint64](ctx, roll.registry, roll.head.Key)
	if err == nil && head < next.File.Seq {
		err = errs.New(errs.Fenced, "the masters' records lack segment %v: they have gone back, or its writer has been declared dead", next.File)
	}
	return err
}

// CloseWholeLog records the end of a dead writer's last segment, unless one has been. That end is after all that was acknowledged,
// and is kept for CheckHistory. With it goes a Tail for each holder whose disk had no say in it.
func (r *Registry) CloseWholeLog(ctx context.Context, closed Segment, unheard ...Holder) error {
	return r.closeLog(ctx, closed, unheard, closed.Last)
}

// CloseLogAtALoss is CloseWholeLog for a log that may have gone further. The loss is accepted, so to CheckHistory it reaches every mark.
func (r *Registry) CloseLogAtALoss(ctx context.Context, closed Segment, unheard ...Holder) error {
	return r.closeLog(ctx, closed, unheard, math.MaxUint64)
}

func (r *Registry) closeLog(ctx context.Context, closed Segment, unheard []Holder, reaches ids.Position) error {
	old, revision, err := get[Segment](ctx, r, closed.key())
	if err != nil || revision == 0 || old.Closed {
		return err
	}
	ops := []kv.Op{put(closed.key(), closed)}
	if closed.Group == ids.DataGroup {
		ops = append(ops, put(keyspace.EndKey(closed.File.Writer), wire.LogMark{Writer: closed.File.Writer, Position: reaches}))
	}
	for _, h := range unheard {
		tail := Tail{Node: h.Name, Disk: h.Disk, File: closed.File, Group: closed.Group, Last: closed.Last, Bytes: closed.Bytes}
		ops = append(ops, put(tail.key(), tail))
	}
	_, err = r.kv.Txn(ctx, []kv.Unchanged{{Key: closed.key(), Revision: revision}}, ops...)
	return err
}

// GiveUpRecords sets a closed segment's GivenUp, unless it is set to an earlier record.
func (r *Registry) GiveUpRecords(ctx context.Context, s Segment, from ids.Position) error {
	now, revision, err := get[Segment](ctx, r, s.key())
	if err != nil || revision == 0 || now.GivenUp != 0 && now.GivenUp <= from {
		return err
	}
	now.GivenUp = from
	done, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: s.key(), Revision: revision}}, put(s.key(), now))
	if err == nil && done == 0 {
		err = errs.New(errs.Busy, "the record of segment %v has changed meanwhile", s.File)
	}
	return err
}

// MarkFlushed sets that field of a closed segment of an Alive writer, unless the segment has been forgotten.
func (r *Registry) MarkFlushed(ctx context.Context, s Segment) error {
	alive, err := r.whileAlive(ctx, s.File.Writer)
	if err != nil {
		return err
	}
	now, revision, err := get[Segment](ctx, r, s.key())
	if err != nil || !now.Closed {
		return err
	}
	now.Flushed = true
	done, err := r.kv.Txn(ctx, []kv.Unchanged{alive, {Key: s.key(), Revision: revision}}, put(s.key(), now))
	if err == nil && done == 0 {
		err = errs.New(errs.Busy, "the record of segment %v, or of its writer, has changed meanwhile", s.File)
	}
	return err
}

// ForgetSegments removes the records of up to kv.MaxOps closed segments of an
// Alive writer. What recovery finds of a dead one's log therefore stays put.
func (r *Registry) ForgetSegments(ctx context.Context, writer ids.Incarnation, segments []Segment) error {
	alive, err := r.whileAlive(ctx, writer)
	if err != nil {
		return err
	}
	ops := make([]kv.Op, len(segments))
	for i, s := range segments {
		ops[i] = kv.Op{Key: s.key()}
	}
	done, err := r.kv.Txn(ctx, []kv.Unchanged{alive}, ops...)
	if err == nil && done == 0 {
		err = errs.New(errs.Fenced, "incarnation %d has been declared dead", writer)
	}
	return err
}

// ForgetDeletedSegment removes the record of a segment whose file is gone. Its writer must be dead and not yet sealed.
func (r *Registry) ForgetDeletedSegment(ctx context.Context, s Segment) error {
	_, err := r.kv.Txn(ctx, nil, kv.Op{Key: s.key()})
	return err
}

// Head returns the Seq of the last segment that was recorded for a log, or zero.
func (r *Registry) Head(ctx context.Context, log ids.Log) (uint64, error) {
	seq, _, err := get[uint64](ctx, r, headKey(log))
	return seq, err
}

// AdoptSegment records a roll that the records have lost, unless the log's head is no longer
// the one given. closed may be nil. The writer must be dead and not yet sealed.
func (r *Registry) AdoptSegment(ctx context.Context, head uint64, closed *Segment, next Segment) error {
	key := headKey(ids.Log{Writer: next.File.Writer, Group: next.Group})
	now, revision, err := get[uint64](ctx, r, key)
	if err != nil {
		return err
	}
	ops := []kv.Op{put(key, next.File.Seq), put(next.key(), next)}
	if closed != nil {
		ops = append(ops, put(closed.key(), closed))
	}
	var done kv.Revision
	if now == head {
		done, err = r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, ops...)
	}
	if err == nil && done == 0 {
		err = errs.New(errs.Busy, "another master is adopting the segments of incarnation %d", next.File.Writer)
	}
	return err
}

// ForgetLogs removes all records of the logs of an incarnation that is not Alive.
func (r *Registry) ForgetLogs(ctx context.Context, id ids.Incarnation) error {
	_, err := r.kv.Txn(ctx, nil,
		kv.Op{Key: writerPrefix(id), Prefix: true},
		kv.Op{Key: progressOf(id), Prefix: true},
		kv.Op{Key: keyspace.Numbered(keyspace.HeadsPrefix, id) + "/", Prefix: true})
	return err
}
