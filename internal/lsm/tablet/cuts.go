package tablet

import (
	"bytes"
	"context"
	"slices"

	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Cuts returns at most n distinct rows, in order, that cut the tablet into parts of
// about equal size. Each lies strictly inside the tablet's range. Unpacked cells count
// at their size before compression.
func (v *View) Cuts(ctx context.Context, n int) ([][]byte, error) {
	const oversampling = 8 // Evens out the errors of the layers.
	var samples []sstable.Sample
	for _, s := range v.edition.Slices {
		found, err := v.samples(ctx, &s, oversampling*(n+1))
		if err != nil {
			return nil, err
		}
		samples = append(samples, found...)
	}
	for i := range v.buffers {
		for row, size := range v.buffers[i].Samples(v.t.r, oversampling*(n+1)) {
			samples = append(samples, sstable.Sample{Row: row, Bytes: size})
		}
	}
	return evenCuts(samples, v.t.r, n, 1), nil
}

// ScanCuts returns at most n rows that cut a scan of r into parts of about equal size, and of at least
// so many bytes. It waits for no storage, and so overlooks the files whose indexes are not cached.
func (v *View) ScanCuts(ctx context.Context, r keys.Range, wanted *cell.Bounds, n int, leastBytes int64) [][]byte {
	var samples []sstable.Sample
	for i := range v.edition.Slices {
		if s := &v.edition.Slices[i]; s.Range.Overlaps(r) && !s.Suffix.Excludes(r) && !s.misses(wanted) {
			samples = v.t.env.cache.AppendKnownParts(ctx, samples, s.Section, r.Intersect(s.Range), wanted)
		}
	}
	return evenCuts(samples, r, n, leastBytes)
}

func evenCuts(samples []sstable.Sample, r keys.Range, n int, leastBytes int64) (cuts [][]byte) {
	slices.SortFunc(samples, func(a, b sstable.Sample) int { return bytes.Compare(a.Row, b.Row) })
	var total, passed int64
	for _, s := range samples {
		total += s.Bytes
	}
	n = int(max(min(int64(n), total/leastBytes-1), 0))
	step := max(1, total/int64(n+1))
	next := step
	for i, s := range samples {
		if passed >= next && len(cuts) < n && !bytes.Equal(s.Row, samples[i-1].Row) && r.Contains(s.Row) && !bytes.Equal(s.Row, r.Start) {
			cuts, next = append(cuts, bytes.Clone(s.Row)), (passed/step+1)*step
		}
		passed += s.Bytes
	}
	return cuts
}
