package tablet

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Job says what a compaction merges, and how it divides the result.
type Job struct {
	// The inputs are Slices[From:To], less those at the indexes in Skip, which lie
	// strictly inside. They must be of one rule version, unless From is 0 and none is skipped:
	// then the rule versions that they complete are retired. Blockers says what may be skipped.
	From, To int
	Skip     []int
	// Cuts are ascending timestamps. The puts between two of them become a slice of their
	// own. Each slice takes a pass over the blocks of the inputs that have its times.
	Cuts []int64
	// Check, unless it is nil, judges an output that has been cut. If it refuses that, the job is done again without cuts.
	Check CutCheck
	// Thorough makes each pass count the versions in later passes too, and so read more.
	Thorough bool
}

// CutCheck judges the contents that a job would leave.
type CutCheck interface {
	Accepts(before, after Contents) bool
}

// Takes reports whether the slice with an index is among the job's inputs.
func (j Job) Takes(i int) bool {
	_, skipped := slices.BinarySearch(j.Skip, i)
	return i >= j.From && i < j.To && !skipped
}

// Inputs returns the slices that the job merges.
func (j Job) Inputs(list []Slice) (inputs []Slice) {
	for i := j.From; i < j.To; i++ {
		if j.Takes(i) {
			inputs = append(inputs, list[i])
		}
	}
	return inputs
}

// Bytes returns the size of the job's inputs.
func (j Job) Bytes(list []Slice) (n int64) {
	for i := j.From; i < j.To; i++ { // Planning asks this of every candidate, so it copies no slices.
		if j.Takes(i) {
			n += list[i].Bytes
		}
	}
	return n
}

// commute reports whether the order of two neighbouring layers makes no difference:
// neither has a delete, and no put of one can overwrite a put of the other.
func commute(a, b *Slice) bool {
	apart := a.MaxTimestamp < b.MinTimestamp || b.MaxTimestamp < a.MinTimestamp || !a.Range.Overlaps(b.Range)
	return a.Deletes == 0 && b.Deletes == 0 && apart
}

// bound returns the skipped slices that must stay on one side of some input: those that do
// not commute with an input met before them on the walk, or with another such slice.
func (j Job) bound(list []Slice, start, step int) (bound []int) {
	if len(j.Skip) == 0 {
		return nil
	}
	var held []*Slice
	for i := start; i >= j.From && i < j.To; i += step {
		s := &list[i]
		if j.Takes(i) {
			held = append(held, s)
		} else if slices.ContainsFunc(held, func(h *Slice) bool { return !commute(h, s) }) {
			held, bound = append(held, s), append(bound, i)
		}
	}
	return bound
}

// Blockers returns the skipped slices that must stay newer than one input and older than
// another. A job is legal if it has none, which it has once they are no longer skipped.
// The other skipped slices can then be moved to either side of the output.
func (j Job) Blockers(list []Slice) []int {
	older := j.bound(list, j.To-1, -1)
	slices.Reverse(older)
	return slices.DeleteFunc(j.bound(list, j.From, +1), func(i int) bool {
		_, found := slices.BinarySearch(older, i)
		return !found
	})
}

// around returns the slices that will be older than the output of a legal job, and those newer.
func (j Job) around(list []Slice) (older, newer []Slice) {
	older = slices.Clone(list[:j.From])
	staysNewer := j.bound(list, j.From, +1)
	for _, i := range j.Skip {
		if slices.Contains(staysNewer, i) {
			newer = append(newer, list[i])
		} else {
			older = append(older, list[i])
		}
	}
	return older, append(newer, list[j.To:]...)
}

func (j Job) check(list []Slice) error {
	outside := func(i int) bool { return i <= j.From || i >= j.To-1 }
	switch {
	case j.From < 0 || j.To <= j.From || j.To > len(list) || !slices.IsSorted(j.Skip) || slices.ContainsFunc(j.Skip, outside) || !slices.IsSorted(j.Cuts):
		return errs.New(errs.Invalid, "cannot compact %+v of %d slices", j, len(list))
	case !j.mayRetire() && list[j.From].RuleVersion != list[j.To-1].RuleVersion:
		return errs.New(errs.Invalid, "cannot compact %+v: choose slices of one rule version, or start at the oldest", j)
	case len(j.Blockers(list)) > 0:
		return errs.New(errs.Invalid, "cannot compact %+v: that would change the order of writes", j)
	}
	return nil
}

func (j Job) mayRetire() bool { return j.From == 0 && len(j.Skip) == 0 }

// Compacted is a finished compaction, for Contents.WithCompacted.
type Compacted struct {
	Inputs  []Slice
	Outputs []Slice // Oldest first. There are none if nothing survived.

	r           keys.Range // Of the tablet that was compacted.
	ruleVersion int        // Whose rules were applied last,
	horizon     int64      // and as of when.
}

// Compact does a job on the view's slices, and appends the resulting sections to out.
func (v *View) Compact(ctx context.Context, job Job, out Output) (Compacted, error) {
	c := v.edition.Contents
	if err := job.check(c.Slices); err != nil {
		return Compacted{}, err
	}
	inputs := job.Inputs(c.Slices)
	older, newer := job.around(c.Slices)
	last := inputs[len(inputs)-1]
	ruleVersion := last.RuleVersion
	if job.mayRetire() && len(newer) == 0 {
		ruleVersion = c.RuleVersion
	} else if job.mayRetire() {
		ruleVersion = newer[0].RuleVersion
	}

	rules := c.rules(ruleVersion, clock.Horizon{Micros: v.horizon.Micros})
	if v.hasDeletes(newer) {
		// One of them may have lowered a rank before the cell grew old.
		rules.RankedHorizon = last.Judged
		if last.Judged > v.horizon.Micros { // An earlier version has set the horizon back since, so it says nothing.
			rules.RankedHorizon = 0
		}
	}
	keepDeletes := slices.ContainsFunc(inputs, func(s Slice) bool { return s.Deletes > 0 && overlaps(older, s.Range) })
	done := Compacted{Inputs: inputs, r: v.t.r, ruleVersion: ruleVersion, horizon: rules.Horizon}
	if ruleVersion < c.RuleVersion {
		done.horizon = c.retired(ruleVersion).Horizon
	}
	section := sectionOptions{merging: true, noFilters: c.NoBloomFilters, room: v.t.env.roomForMerge(ctx)}
	backfill, rewrites, deletedAt := int64(0), int32(0), int64(0)
	for _, s := range inputs {
		backfill, rewrites = max(backfill, s.Backfill), max(rewrites, s.Rewrites+1)
		if s.Deletes > 0 {
			deletedAt = max(deletedAt, s.LastDelete())
		}
	}
	if len(job.Cuts) > 0 {
		largest := slices.MaxFunc(inputs, func(a, b Slice) int { return cmp.Compare(a.Bytes, b.Bytes) })
		section.partOf, backfill = largest.Suffix, 0
	}
	write := func(cuts []int64) error {
		done.Outputs = nil
		for _, p := range passes(cuts, keepDeletes) {
			o := ScanOptions{Bulk: true, Wanted: p.puts, Room: section.room}
			if p.puts != nil && !p.deletes && (job.Thorough || inputs[0].RuleVersion < ruleVersion) {
				o.Wanted = c.needed(p.puts) // A rule version's last judgement must be exact.
			}
			cells := mergeiter.New(ctx, v.layers(ctx, inputs, ruleVersion, v.t.r, o), mergeiter.Options{Rules: rules, KeepDeletes: p.deletes})
			s, wrote, err := v.t.env.writeSection(p.filter(cells), rules, out, section)
			if err != nil {
				return err
			}
			s.RuleVersion, s.LastDrop, s.Retention = ruleVersion, c.LastDrop, c.Retention()
			s.Backfill, s.Rewrites = backfill, rewrites
			if s.Deletes > 0 {
				s.DeletedAt = deletedAt
			}
			if wrote {
				done.Outputs = append(done.Outputs, s)
			}
		}
		return nil
	}
	err := write(job.Cuts)
	if err == nil && job.Check != nil && len(done.Outputs) > 1 {
		if after, _ := c.WithCompacted(v.t.r, done); !job.Check.Accepts(c, after) {
			err = write(nil) // The first outputs stay in the file, as dead sections.
		}
	}
	if err != nil {
		return Compacted{}, err
	}
	return done, nil
}

// hasDeletes reports whether the slices or the memtables hold a delete, even one
// that is not yet durable.
func (v *View) hasDeletes(list []Slice) bool {
	return slices.ContainsFunc(list, func(s Slice) bool { return s.Deletes > 0 }) ||
		v.memtableDeletes
}

// pass is the cells that go into one output.
type pass struct {
	puts    *cell.Bounds // Nil is all of them.
	deletes bool
}

// passes puts the deletes of a divided output first, where they hide none of its puts.
func passes(cuts []int64, keepDeletes bool) (all []pass) {
	if len(cuts) == 0 {
		return []pass{{deletes: keepDeletes}}
	}
	if keepDeletes {
		all = append(all, pass{puts: &cell.Bounds{}, deletes: true})
	}
	from := int64(math.MinInt64)
	for _, until := range append(slices.Clip(cuts), cell.Forever) {
		all = append(all, pass{puts: &cell.Bounds{From: from, Until: until}})
		from = until
	}
	return all
}

func (p pass) filter(cells block.Cursor) block.Cursor {
	if p.puts == nil {
		return cells
	}
	return &passCursor{Cursor: cells, puts: p.puts}
}

// passCursor leaves out the puts that lie outside some times.
type passCursor struct {
	block.Cursor
	puts *cell.Bounds
	rest block.Span
	cell cell.Cell
}

func (c *passCursor) Next() (_ block.Span, err error) {
	for {
		if c.rest.From == c.rest.To {
			if c.rest, err = c.Cursor.Next(); err != nil {
				return block.Span{}, err
			}
			if s := c.rest.Block.Summary(); !s.Deletes && c.puts.Misses(s.MinTimestamp, s.MaxTimestamp) {
				c.rest.From = c.rest.To
				continue
			}
			if err := c.rest.Block.LoadKeys(); err != nil {
				return block.Span{}, err
			}
		}
		c.skipWhile(false)
		from := c.rest.From
		c.skipWhile(true)
		if from < c.rest.From {
			return block.Span{Block: c.rest.Block, From: from, To: c.rest.From}, nil
		}
	}
}

func (c *passCursor) skipWhile(kept bool) {
	for ; c.rest.From < c.rest.To; c.rest.From++ {
		c.rest.Block.Cell(c.rest.From, &c.cell)
		if left := c.cell.Kind == cell.Put && c.puts.Misses(c.cell.Timestamp, c.cell.Timestamp); left == kept {
			return
		}
	}
}

// WithCompacted replaces the inputs of a compaction by its outputs, both cut to
// r, the range of the tablet that now has contents c. It reports false if the
// inputs are no longer there just as the compaction saw them.
func (c Contents) WithCompacted(r keys.Range, done Compacted) (Contents, bool) {
	inputs := cut(done.Inputs, r)
	if len(inputs) == 0 {
		return c, true
	}
	job, found := locate(c.Slices, inputs)
	if !found || len(job.Skip) > 0 && (c.Slices[job.From].RuleVersion != done.ruleVersion || job.check(c.Slices) != nil) {
		return c, false
	}
	if done.ruleVersion > c.RuleVersion || done.ruleVersion < c.RuleVersion && done.horizon > c.retired(done.ruleVersion).Horizon {
		return c, false // It applied the rules of a rule version after that rule version's end.
	}
	outputs := cut(done.Outputs, r)
	if !done.r.Covers(r) || done.ruleVersion < c.RuleVersion {
		for i := range outputs {
			outputs[i].Judged = 0 // As in Join and endRuleVersion.
		}
	}
	for i := range outputs {
		if outputs[i].LastDrop < c.LastDrop { // It may have rows that were dropped while it was written.
			outputs[i].DroppedAt = firstDrop(job.Inputs(c.Slices))
		}
	}
	older, newer := job.around(c.Slices)
	return c.withSlices(slices.Concat(older, outputs, newer)), true
}

// locate returns the job that has just these inputs, in this order.
func locate(list, inputs []Slice) (job Job, found bool) {
	job.From = slices.IndexFunc(list, func(s Slice) bool { return sameSlice(s, inputs[0]) })
	if job.From < 0 {
		return job, false
	}
	for job.To = job.From; job.To < len(list) && len(inputs) > 0; job.To++ {
		if sameSlice(list[job.To], inputs[0]) {
			inputs = inputs[1:]
		} else {
			job.Skip = append(job.Skip, job.To)
		}
	}
	return job, len(inputs) == 0
}
