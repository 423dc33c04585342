package registry

// This file has what is known of the ends of logs, apart from the storage nodes' own disks.

import (
	"context"
	"fmt"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

const (
	// Followed by writer and tablet group. These change as often as the counts, and an older value is as true.
	progressPrefix = keyspace.CountsPrefix + "logs/"
)

// Progress is what the holders of a log's open segment are known to have had. It only grows.
type Progress struct {
	Seq    uint64        // Of the segment.
	Synced [Copies]int64 // Each holder has synced at least so many bytes.
	// CutShort says that a holder's copy was found to lack some of those. It may have been mended since,
	// but nobody knows how much more it had.
	CutShort [Copies]bool `json:",omitzero"`
}

func progressOf(writer ids.Incarnation) string {
	return keyspace.Numbered(progressPrefix, writer) + "/"
}

// progressRecord is the value of a log's key. Earlier versions know nothing of Next.
type progressRecord struct {
	Progress
	// Next is that of a segment which takes records while its roll is still on its way.
	Next Progress `json:",omitzero"`
}

func (p progressRecord) of(seq uint64) Progress {
	switch seq {
	case p.Seq:
		return p.Progress
	case p.Next.Seq:
		return p.Next
	}
	return Progress{Seq: seq}
}

// AddProgress adds to what is known of a segment that is open, or is about to be, and returns the sum. It
// writes nothing unless there is news. Of seg it needs only the name.
func (r *Registry) AddProgress(ctx context.Context, seg Segment, more Progress) (Progress, error) {
	key := fmt.Sprintf("%s%d", progressOf(seg.File.Writer), seg.Group)
	all, revision, err := get[progressRecord](ctx, r, key)
	known := all.of(seg.File.Seq)
	sum := known
	for i := range Copies {
		sum.Synced[i], sum.CutShort[i] = max(known.Synced[i], more.Synced[i]), known.CutShort[i] || more.CutShort[i]
	}
	if err != nil || sum == known {
		return sum, err
	}
	record, listed, err := get[Segment](ctx, r, seg.key())
	basis := kv.Unchanged{Key: seg.key(), Revision: listed}
	if err == nil && listed == 0 {
		var head uint64
		last := kv.Unchanged{Key: headKey(ids.Log{Writer: seg.File.Writer, Group: seg.Group})}
		head, last.Revision, err = get[uint64](ctx, r, last.Key)
		if err == nil && last.Revision != 0 && head < seg.File.Seq {
			return sum, r.putProgress(ctx, key, revision, last, progressRecord{all.of(head), sum})
		} else if err == nil { // The roll may have landed between those two reads.
			record, basis.Revision, err = get[Segment](ctx, r, seg.key())
		}
	}
	if err != nil || basis.Revision == 0 || record.Closed {
		return sum, err
	}
	if all.Progress = sum; all.Next.Seq <= sum.Seq {
		all.Next = Progress{}
	}
	return sum, r.putProgress(ctx, key, revision, basis, all)
}

func (r *Registry) putProgress(ctx context.Context, key string, revision kv.Revision, basis kv.Unchanged, p progressRecord) error {
	done, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}, basis}, put(key, p))
	if err == nil && done == 0 {
		err = errs.New(errs.Busy, "what is known of the end of a log has changed meanwhile")
	}
	return err
}

// Witness is AddProgress for records that are about to be acknowledged. If it succeeds, every seal
// will know of them. It fails with errs.Fenced if one may have begun already.
func (r *Registry) Witness(ctx context.Context, seg Segment, more Progress) error {
	err := backoff.While(ctx, func(err error) bool { return errs.Is(err, errs.Busy) }, func() error {
		_, err := r.AddProgress(ctx, seg, more)
		return err
	})
	if err == nil {
		_, err = r.whileAlive(ctx, seg.File.Writer)
	}
	return err
}

// Tail says that a log was sealed without the disk of one of its last segment's holders, whose copy may
// go on beyond the end. It outlives the log's other records, and nothing deletes that copy while it lasts.
type Tail struct {
	Node, Disk string
	File       ids.File
	Group      ids.TabletGroup `json:"Lane"`
	Last       ids.Position    // As in Segment.
	Bytes      int64           // The same.

	// Records, unless zero, is how many more the copy has been found to have. It has been set aside.
	Records      int  `json:",omitzero"`
	Acknowledged bool `json:",omitzero"` // They show that the first of them was.
}

func (t Tail) key() string {
	return fmt.Sprintf("%s/%d/%s", keyspace.Numbered(keyspace.TailsPrefix, t.File.Writer), t.Group, t.Node)
}

// Tails returns all that are recorded.
func (r *Registry) Tails(ctx context.Context) ([]Tail, error) {
	return list[Tail](ctx, r, keyspace.TailsPrefix)
}

// PutTail records what has been found of a tail.
func (t *Term) PutTail(ctx context.Context, tail Tail) error {
	return t.commit(ctx, nil, put(tail.key(), tail))
}

// ForgetTail removes the record of a tail.
func (t *Term) ForgetTail(ctx context.Context, tail Tail) error {
	return t.commit(ctx, nil, kv.Op{Key: tail.key()})
}
