package tabletgroup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A table that is tiered by age writes its flushes and compactions to the storage nodes. All its
// background work that needs the bucket is done here, one step at a time, by one goroutine. A step
// holds no lock or reservation of its tablet while it waits, so a bucket that hangs delays only
// later steps. If a compaction takes the same slices meanwhile, the second to commit is discarded.
//
// An upload writes an object, reads it back, and commits it in place of the slice. Nothing here
// deletes the local file: the collector does, once no row names it. After a crash before the
// commit it deletes the object instead, and the tablet's next owner starts again.

const (
	// The pause between two passes over the tablets grows with their number, up to replanEvery.
	minTieringPause       = time.Second
	tieringPausePerTablet = 5 * time.Millisecond
)

func (h *held) tiered() bool { return h.row.Load().Contents.Tiered() }

// hasTiered reports whether any tablet is of a tiered table. All the lane's flushes then go to
// the storage nodes: a memtable that waited for the bucket would take that table's memory.
func (l *Lane) hasTiered() bool {
	for h := range l.all() {
		if h.tiered() {
			return true
		}
	}
	return false
}

// tieringStep is one copy or merge.
type tieringStep struct {
	tablet.Job
	kind tieringKind
}

type tieringKind int

const (
	noStep tieringKind = iota
	uploadStep
	downloadStep
	mergeStep
)

// tieringPass is one visit to each tiered tablet.
type tieringPass struct {
	*Lane
	onlyUploads bool
	// uploadFailed stops further uploads, and the merges that read the bucket. With a bucket
	// that can only be read, their outputs would fill the storage nodes.
	uploadFailed bool
}

func (l *Lane) tierInBackground() {
	for pause := minTieringPause; backoff.Sleep(l.ctx, pause) == nil; {
		tablets, err := l.tierAll()
		l.note("moving files to or from the bucket", err)
		if err != nil {
			pause = min(2*pause, replanEvery)
		} else {
			pause = min(minTieringPause+time.Duration(tablets)*tieringPausePerTablet, replanEvery)
		}
	}
}

// tierAll makes a pass. It returns the number of tiered tablets, and the first failure.
func (l *Lane) tierAll() (tablets int, failure error) {
	if !l.Creator.HasBucket() {
		return 0, nil
	}
	var due []*held
	for h := range l.all() {
		if h.replaying || !h.tiered() {
			h.misplaced.Store(0)
			h.tieringFails.Store(false)
			continue
		}
		tablets++
		plan := h.planTiering(h.data.Contents())
		if len(plan.Upload)+len(plan.Download) > 0 || plan.Merge != nil {
			due = append(due, h)
		}
	}
	pass := tieringPass{Lane: l}
	// The order is random, so that a tablet whose upload always fails does not stop the others.
	for _, h := range some(due, len(due)) {
		if err := l.tieringTurn.Acquire(l.ctx, 1); err != nil {
			return tablets, err
		}
		err := pass.visit(h)
		h.tieringFails.Store(err != nil)
		l.tieringTurn.Release(1)
		if failure == nil {
			failure = err
		}
	}
	return tablets, failure
}

// planTiering adds the vacating of objects to the policy's plan, and records how many bytes are in the wrong place.
func (h *held) planTiering(c tablet.Contents) compaction.Tiering {
	plan := compaction.PlanTiering(c, h.data.Horizon(), h.data.Now())
	if leaving, due := compaction.Vacate(c, h.merging.toVacate(ids.Volume.InBucket)); due && plan.Merge == nil {
		plan.Merge = &leaving.Job
	}
	var misplaced int64
	for _, i := range slices.Concat(plan.Upload, plan.Download) {
		misplaced += c.Slices[i].Bytes
	}
	h.misplaced.Store(misplaced)
	return plan
}

// visit does steps until the tablet needs none. It gives up after two for each slice,
// since compactions may be spoiling them. The caller has l.tieringTurn.
func (p *tieringPass) visit(h *held) error {
	for range 2*len(h.data.Contents().Slices) + 1 {
		if stepped, err := p.step(h); !stepped || err != nil {
			return err
		}
	}
	return nil
}

// choose puts uploads first, since they make the room that the other steps need.
func (p *tieringPass) choose(h *held, c tablet.Contents) tieringStep {
	plan := h.planTiering(c)
	only := func(i int) tablet.Job { return tablet.Job{From: i, To: i + 1} }
	switch {
	case len(plan.Upload) > 0 && !p.uploadFailed:
		return tieringStep{only(plan.Upload[0]), uploadStep}
	case p.onlyUploads:
	case len(plan.Download) > 0 && p.Log.MaxWrite() == 0 && !p.Log.OutOfRoom():
		return tieringStep{only(plan.Download[len(plan.Download)-1]), downloadStep}
	case plan.Merge != nil && (!p.uploadFailed || !anyInBucket(plan.Merge.Inputs(c.Slices))):
		return tieringStep{*plan.Merge, mergeStep}
	}
	return tieringStep{}
}

func anyInBucket(list []tablet.Slice) bool {
	return slices.ContainsFunc(list, func(s tablet.Slice) bool { return s.InBucket() })
}

// step does the tablet's next step, and reports whether there was one.
func (p *tieringPass) step(h *held) (stepped bool, err error) {
	view := h.data.CompactionView()
	if view == nil {
		return false, nil
	}
	defer view.Close()
	contents := view.Contents()
	if _, expired := contents.WithoutExpired(h.data.Horizon()); expired {
		return true, p.commitMerged([]merged{{table: h.table, keys: h.keys}}) // What can be dropped unread goes first.
	}
	if !contents.Tiered() {
		return false, nil
	}
	step := p.choose(h, contents)
	if step.kind == noStep {
		return false, nil
	}
	out := p.newOutput(storerpc.Routine, step.kind != uploadStep)
	defer out.release()
	done, err := p.write(view, step, out)
	if err != nil {
		p.uploadFailed = p.uploadFailed || step.kind == uploadStep
		return false, err
	}
	return true, p.commitMerged([]merged{{h.table, h.keys, done}})
}

// write returns once the step's file is durable and, if it is in the bucket, has been read back.
func (l *Lane) write(view *tablet.View, step tieringStep, out *output) (done tablet.Compacted, _ error) {
	file, err := out.open()
	if err != nil {
		return done, err
	}
	if step.kind == mergeStep {
		done, err = view.Compact(l.ctx, step.Job, file)
	} else {
		done, err = view.Copy(l.ctx, step.From, file)
	}
	if err != nil {
		return done, err
	}
	if err := out.finish(); err != nil {
		return done, err
	}
	if step.kind == uploadStep && len(done.Outputs) > 0 {
		if err := file.ReadBack(l.ctx); err != nil {
			return done, fmt.Errorf("an upload could not be read back, so the storage nodes keep the file: %w", err)
		}
	}
	return done, nil
}

// compactWhole merges all that the tablets have. For a tiered table it keeps the background steps
// away, since one would spoil it. If it reads from the bucket it also uploads its output
// before it returns, so that the storage nodes never hold more than one batch.
func (l *Lane) compactWhole(ctx context.Context, batch []*held) error {
	tiered := slices.ContainsFunc(batch, (*held).tiered)
	if tiered {
		if err := l.tieringTurn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer l.tieringTurn.Release(1)
	}
	defer l.compactDue.Raise() // Background merges have passed these tablets over meanwhile.
	if err := reserveAll(ctx, batch); err != nil {
		return err
	}
	fromBucket := slices.ContainsFunc(batch, func(h *held) bool { return anyInBucket(h.data.Contents().Slices) })
	if err := l.compact(batch, true); err != nil || !tiered || !fromBucket {
		return err
	}
	pass := tieringPass{Lane: l, onlyUploads: true}
	for _, h := range batch {
		if err := pass.visit(h); err != nil {
			return err
		}
	}
	return nil
}
