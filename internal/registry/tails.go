package registry

// This file has what is known of the ends of logs, apart from the storage nodes' own disks.

import (
	"context"
	"fmt"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/kv"
)

const (
	// Followed by writer and lane. These change as often as the counts, and an older value is as true.
	progressPrefix = countsPrefix + "logs/"
	// Followed by writer, lane and the name of a storage node.
	tailsPrefix = root + "tails/"
)

// Progress is what the holders of a log's open segment are known to have had. It only grows.
type Progress struct {
	Seq    uint64        // Of the segment.
	Synced [Copies]int64 // Each holder has synced at least so many bytes.
	// CutShort says that a holder's copy was found to lack some of those. It may have been mended since,
	// but nobody knows how much more it had.
	CutShort [Copies]bool `json:",omitzero"`
}

func progressOf(writer ids.Incarnation) string { return numbered(progressPrefix, writer) + "/" }

// AddProgress adds to what is known of an open segment, and returns the sum. It writes nothing unless there is news.
func (r *Registry) AddProgress(ctx context.Context, seg Segment, more Progress) (Progress, error) {
	key := fmt.Sprintf("%s%d", progressOf(seg.File.Writer), seg.Lane)
	known, revision, err := get[Progress](ctx, r, key)
	if known.Seq != seg.File.Seq {
		known = Progress{Seq: seg.File.Seq}
	}
	sum := known
	for i := range Copies {
		sum.Synced[i], sum.CutShort[i] = max(known.Synced[i], more.Synced[i]), known.CutShort[i] || more.CutShort[i]
	}
	if err != nil || sum == known {
		return sum, err
	}
	record, listed, err := get[Segment](ctx, r, seg.key())
	if err != nil || listed == 0 || record.Closed {
		return sum, err
	}
	done, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}, {Key: seg.key(), Revision: listed}}, put(key, sum))
	if err == nil && done == 0 {
		err = errs.New(errs.Busy, "what is known of segment %v has changed meanwhile", seg.File)
	}
	return sum, err
}

// Tail says that a log was sealed without the disk of one of its last segment's holders, whose copy may
// go on beyond the end. It outlives the log's other records, and nothing deletes that copy while it lasts.
type Tail struct {
	Node, Disk string
	File       ids.File
	Lane       ids.Lane
	Last       ids.Position // As in Segment.
	Bytes      int64        // The same.

	// Records, unless zero, is how many more the copy has been found to have. It has been set aside.
	Records      int  `json:",omitzero"`
	Acknowledged bool `json:",omitzero"` // They show that the first of them was.
}

func (t Tail) key() string {
	return fmt.Sprintf("%s/%d/%s", numbered(tailsPrefix, t.File.Writer), t.Lane, t.Node)
}

// Tails returns all that are recorded.
func (r *Registry) Tails(ctx context.Context) ([]Tail, error) { return list[Tail](ctx, r, tailsPrefix) }

// PutTail records what has been found of a tail.
func (t *Term) PutTail(ctx context.Context, tail Tail) error {
	return t.commit(ctx, nil, put(tail.key(), tail))
}

// ForgetTail removes the record of a tail.
func (t *Term) ForgetTail(ctx context.Context, tail Tail) error {
	return t.commit(ctx, nil, kv.Op{Key: tail.key()})
}
