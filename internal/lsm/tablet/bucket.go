package tablet

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/keys"
)

// InBucket reports whether the slice's file is in the cluster's bucket.
func (s *Slice) InBucket() bool { return s.Section.File.Volume.InBucket() }

// Tiered reports whether the table keeps its recent slices on the storage nodes and the
// others in the bucket. Its writes, splits and drops must then not wait for the bucket.
func (c Contents) Tiered() bool { return c.TierAfter > 0 }

// BucketBytes is the part of Bytes that is in the bucket.
func (c Contents) BucketBytes() (total int64) {
	for i := range c.Slices {
		if s := &c.Slices[i]; s.InBucket() {
			total += s.Bytes
		}
	}
	return total
}

// cutAtBucket cuts each range where a scan would meet the first row that may be in the bucket. A scan
// opens the ranges of a set in turn, so one that starts at the newest rows and stops early leaves the bucket alone.
func (c Contents) cutAtBucket(set keys.Set, reverse bool) (parts keys.Set) {
	for _, r := range set {
		if r.IsSingle() {
			parts = append(parts, r)
			continue
		}
		cold := c.hullInBucket(r)
		at := cold.Start
		if reverse {
			at = cold.End
		}
		if bytes.Compare(at, r.Start) > 0 && keys.Below(at, r.End) {
			parts = append(parts, keys.Range{Start: r.Start, End: at})
			r.Start = at
		}
		parts = append(parts, r)
	}
	return parts
}

// hullInBucket returns a part of r that holds all its rows that are in the bucket. If there are none it returns r.
func (c Contents) hullInBucket(r keys.Range) keys.Range {
	hull, found := r, false
	for i := range c.Slices {
		s := &c.Slices[i]
		if !s.InBucket() || s.Suffix.Excludes(r) {
			continue
		}
		part := s.Suffix.Narrow(r).Intersect(s.Range)
		if part.Empty() {
			continue
		}
		if !found || bytes.Compare(part.Start, hull.Start) < 0 {
			hull.Start = part.Start
		}
		if !found || keys.CompareEnds(part.End, hull.End) > 0 {
			hull.End = part.End
		}
		found = true
	}
	return hull
}

// Copy is Compact for one slice that only has to change its place. It checks every block that
// it reads and leaves out what is dead. The policy sees the copy as it saw the original.
func (v *View) Copy(ctx context.Context, index int, out Output) (Compacted, error) {
	done, err := v.Compact(ctx, Job{From: index, To: index + 1}, out)
	if err != nil || len(done.Outputs) == 0 {
		return done, err
	}
	from, to := &done.Inputs[0], &done.Outputs[0]
	to.Written, to.Retention, to.Rewrites = from.Written, from.Retention, from.Rewrites
	if to.Suffix == nil { // Too few rows are left to show it, but the old bounds still hold.
		to.Suffix = from.Suffix
	}
	return done, nil
}

// MeasurePart is Measure for what a split or a drop leaves of the whole. For a tiered table
// it reads nothing from the bucket. A window there has about the same devices as the slices
// on the storage nodes, so it is taken to shrink as they do.
func (e *Env) MeasurePart(ctx context.Context, whole, part Contents) (Contents, error) {
	if !whole.Tiered() {
		return e.Measure(ctx, part)
	}
	// Both are measured in the same way, or an error would be multiplied by each of many drops.
	before, err := e.Measure(ctx, whole.onNodes())
	if err != nil {
		return Contents{}, err
	}
	local, err := e.Measure(ctx, part.onNodes())
	if err != nil {
		return Contents{}, err
	}
	localBefore := before.Bytes()
	share := min(1, float64(local.Bytes())/float64(max(localBefore, 1)))

	part.Slices = slices.Clone(part.Slices)
	for i := range part.Slices {
		s := &part.Slices[i]
		if !s.InBucket() {
			s.Bytes = local.Slices[0].Bytes
			local.Slices = local.Slices[1:]
			continue
		}
		if localBefore == 0 || s.timeFirst() {
			continue // The guess from the keys is all that there is.
		}
		for _, was := range whole.Slices {
			if was.Section == s.Section && was.Range.Covers(s.Range) {
				s.Bytes = int64(math.Ceil(share * float64(was.Bytes)))
			}
		}
	}
	return part, nil
}

func (c Contents) onNodes() Contents {
	c.Slices = slices.DeleteFunc(slices.Clone(c.Slices), func(s Slice) bool { return s.InBucket() })
	return c
}

// timeFirst reports whether the keys begin with the time, so that each window has a range of its own.
func (s *Slice) timeFirst() bool { return s.Suffix != nil && s.Suffix.Anchor == 0 }

// samples is sstable.Cache.Samples for a slice. A tiered table's slices on the
// storage nodes speak for those in the bucket, if it has any.
func (v *View) samples(ctx context.Context, s *Slice, n int) ([]sstable.Sample, error) {
	c := v.edition.Contents
	switch {
	case !c.Tiered() || !s.InBucket() || c.BucketBytes() == c.Bytes():
		return v.t.env.cache.Samples(ctx, s.Section, s.Range, n)
	case s.timeFirst():
		return []sstable.Sample{{Row: s.Range.Start, Bytes: s.Bytes}}, nil
	}
	return nil, nil
}
