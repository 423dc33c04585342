package tabletgroup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// deepestServed is the most slices that a read of a recovered tablet should touch.
// Only a log of many times its heirs' memory leaves more.
const deepestServed = 20

// bucketPatience is how long such tablets wait, all together, for compactions that may have to read from the bucket.
// It is also how long a save waits for the bucket alone, before it tries the storage nodes as well.
const bucketPatience = 10 * time.Second

// inheritance is the tablets that one heir has claimed from one log.
type inheritance struct {
	*Lane
	tablets  map[int]*held // By bequest.
	takeOver func(*catalog.Row)
	// bucketDeadline is bucketPatience after it is first called.
	bucketDeadline func() time.Time
}

// replayFor replays a dead server's log into slices, and serves each tablet as soon
// as it has its last.
func (l *Lane) replayFor(claimed []*held, plan *replay.Plan, duty *replay.Duty, takeOver func(*catalog.Row)) error {
	in := inheritance{Lane: l, tablets: map[int]*held{}, takeOver: takeOver}
	in.bucketDeadline = sync.OnceValue(func() time.Time { return time.Now().Add(bucketPatience) })
	byStart := map[tabletID]*held{}
	for _, h := range claimed {
		byStart[tabletID{h.table, string(h.keys.Start)}] = h
	}
	for i, b := range plan.Bequests {
		if h := byStart[tabletID{b.Table, string(b.Range.Start)}]; h != nil {
			in.tablets[i] = h
		}
	}
	ctx, giveUp := context.WithCancel(l.ctx)
	defer giveUp()
	stuck := func(err error) {
		l.note("recovering tablets", err)
		// Once their tables are dropped, the log may be deleted.
		if !slices.ContainsFunc(claimed, func(h *held) bool { return l.tablets(h.table).holding(h.keys.Start) == h }) {
			giveUp()
		}
	}
	_ = duty.Replay(ctx, stuck, in.save) // It fails only if ctx ends.
	l.note("recovering tablets", nil)
	return l.ctx.Err()
}

// save fails only when the lane ends.
func (in *inheritance) save(piles []replay.Pile, last bool) error {
	var batch []*held
	pileOf := map[*held]*replay.Pile{}
	for i := range piles {
		if h := in.tablets[piles[i].Bequest]; h != nil {
			batch, pileOf[h] = append(batch, h), &piles[i]
			h.clock.Resume(piles[i].Clock) // Nothing else sets it while the tablet is replayed.
		}
	}
	slices.SortFunc(batch, compareHeld)
	edit := func(r *revision, out *output) error { // It changes only r and out, since two attempts may run at once.
		err := in.writePile(r, pileOf[r.held], out)
		if last {
			in.takeOver(&r.next)
		}
		return err
	}
	// The log is on the storage nodes, and recovery need wait for nothing else: a bucket can be
	// slow in ways that never count as a failure. So that is tried only when the nodes have failed.
	onNodes := true
	left := [][]*held{batch}
	return backoff.Until(in.ctx, func() (failure error) {
		rewrite := func(some []*held) error { return in.tryRewrite(some, edit) }
		if !onNodes && !in.Vital && in.Creator.HasBucket() {
			nodesAt := time.Now().Add(bucketPatience) // One for all the tables, which take turns.
			rewrite = func(some []*held) error { return in.tryBucket(some, nodesAt, edit) }
		}
		var failed []*held
		for _, some := range left {
			if err := in.trySave(some, last, rewrite); err != nil {
				failed, failure = append(failed, some...), err
			}
		}
		in.note("recovering tablets", failure)
		left = byTable(failed) // One table that has no room must not keep the others from serving.
		onNodes = !onNodes || in.Creator.Refusal() != nil || in.hasTiered()
		return failure
	})
}

// byTable cuts tablets that are in the order of compareHeld where the table changes.
func byTable(batch []*held) (groups [][]*held) {
	for i, h := range batch {
		if i == 0 || h.table != batch[i-1].table {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], h)
	}
	return groups
}

// trySave locks the tablets for one attempt only, so that a table whose saves keep failing can be dropped.
func (in *inheritance) trySave(batch []*held, last bool, rewrite func([]*held) error) error {
	batch = lock(batch)
	defer unlock(batch)
	if err := rewrite(batch); err != nil || !last {
		return err
	}
	deep := tooDeepToServe(batch)
	in.serveAll(slices.DeleteFunc(slices.Clone(batch), func(h *held) bool { return slices.Contains(deep, h) }))
	for _, h := range deep {
		in.compactForReaders(h)
		if err := in.ctx.Err(); err != nil {
			return err
		}
		in.serveAll([]*held{h})
	}
	return nil
}

// compactForReaders gives up at the first failure. The tablet may have a file that cannot be read,
// and only while it serves can its other keys be read and that file's keys be dropped.
func (in *inheritance) compactForReaders(h *held) {
	ctx, cancel := in.ctx, func() {}
	if h.data.Contents().BucketBytes() > 0 {
		ctx, cancel = context.WithDeadline(ctx, in.bucketDeadline())
	}
	defer cancel()
	merge := func(r *revision, out *output) error { return mergeSlices(ctx, r, out) }
	for alone := []*held{h}; len(tooDeepToServe(alone)) > 0; {
		if in.tryRewrite(alone, merge) != nil {
			return // The background compaction tries again, and reports what fails.
		}
	}
}

func (in *inheritance) serveAll(batch []*held) {
	var replayed, serving []*held
	for _, h := range batch {
		if !h.gone {
			replayed, serving = append(replayed, h), append(serving, in.serve(h.row.Load()))
		}
	}
	in.replace(replayed, serving)
}

func tooDeepToServe(batch []*held) []*held {
	return slices.DeleteFunc(slices.Clone(batch), func(h *held) bool {
		return h.gone || compaction.Depth(h.data.Contents()) <= deepestServed
	})
}

// tryRewrite commits revisions of locked tablets, which share a file on the storage nodes.
func (in *inheritance) tryRewrite(batch []*held, edit func(*revision, *output) error) error {
	written, err := in.write(in.ctx, batch, true, edit)
	if err != nil {
		return err
	}
	defer written.out.release()
	return in.publish(written.revisions)
}

// tryBucket is tryRewrite with the file in the bucket. That may crawl for longer than the storage nodes need to mend.
// So from nodesAt on they are tried too, now and then, and the file that is finished first counts. The upload goes
// on meanwhile, since the nodes may never mend.
func (in *inheritance) tryBucket(batch []*held, nodesAt time.Time, edit func(*revision, *output) error) error {
	uploading, stopUpload := context.WithCancel(in.ctx)
	defer stopUpload()
	trying, stopTrying := context.WithCancel(in.ctx)
	defer stopTrying()
	var onNodes *rewritten
	var other sync.WaitGroup
	other.Go(func() {
		for wait := time.Until(nodesAt); ; wait = bucketPatience {
			select {
			case <-trying.Done():
				return
			case <-time.After(wait):
			}
			if written, err := in.write(trying, batch, true, edit); err == nil {
				onNodes = written
				stopUpload()
				return
			}
		}
	})
	written, err := in.write(uploading, batch, false, edit)
	if uploading.Err() == nil {
		stopTrying()
	}
	other.Wait()
	if onNodes != nil {
		defer onNodes.out.release()
	}
	switch {
	case err == nil:
		defer written.out.release()
		return in.publish(written.revisions)
	case onNodes != nil:
		return in.publish(onNodes.revisions)
	}
	return err
}

// rewritten is revisions whose file is durable, and has yet to be released.
type rewritten struct {
	revisions []revision
	out       *output
}

func (in *inheritance) write(ctx context.Context, batch []*held, onNodes bool, edit func(*revision, *output) error) (_ *rewritten, err error) {
	out := in.newOutput(storerpc.Urgent, onNodes)
	out.ctx = ctx
	defer func() {
		if err != nil {
			out.release()
		}
	}()
	revisions := make([]revision, len(batch))
	for i, h := range batch {
		revisions[i] = h.revise()
		if err := edit(&revisions[i], out); err != nil {
			return nil, err
		}
	}
	if err := out.finish(); err != nil {
		return nil, err
	}
	return &rewritten{revisions, out}, nil
}

func (in *inheritance) writePile(r *revision, pile *replay.Pile, out *output) error {
	r.next.Replay.After = max(r.next.Replay.After, pile.Through)
	r.next.Clock = max(r.next.Clock, pile.Clock)
	layers := pile.Layers()
	if len(layers) == 0 {
		return nil
	}
	file, err := out.open()
	if err != nil {
		return err
	}
	slice, wrote, err := r.data.WriteReplayed(in.ctx, layers, file)
	if wrote {
		r.next.Contents = r.next.Contents.WithFlushed(slice)
	}
	return err
}

// mergeSlices is a compaction that no limit slows, since readers are waiting.
func mergeSlices(ctx context.Context, r *revision, out *output) error {
	view := r.data.View(tablet.Latest)
	defer view.Close()
	plan, _ := compaction.Pick(view.Contents(), r.data.Horizon())
	file, err := out.open()
	if err != nil {
		return err
	}
	done, err := view.Compact(ctx, plan.Job, file)
	r.takeMerged([]merged{{r.table, r.keys, done}})
	return err
}
