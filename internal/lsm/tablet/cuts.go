package tablet

import (
	"bytes"
	"context"
	"slices"

	"github.com/terntables/tern/internal/lsm/sstable"
)

// Cuts returns at most n distinct rows, in order, that cut the tablet into parts of
// about equal size. Each lies strictly inside the tablet's range. Unpacked cells count
// at their size before compression.
func (v *View) Cuts(ctx context.Context, n int) (cuts [][]byte, _ error) {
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
	slices.SortFunc(samples, func(a, b sstable.Sample) int { return bytes.Compare(a.Row, b.Row) })
	var total, passed int64
	for _, s := range samples {
		total += s.Bytes
	}
	step := max(1, total/int64(n+1))
	next := step
	for i, s := range samples {
		if passed >= next && len(cuts) < n && !bytes.Equal(s.Row, samples[i-1].Row) && v.t.r.Contains(s.Row) {
			cuts, next = append(cuts, bytes.Clone(s.Row)), (passed/step+1)*step
		}
		passed += s.Bytes
	}
	return cuts, nil
}
