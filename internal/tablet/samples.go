package tablet

import (
	"bytes"
	"context"
	"slices"
)

// Sample is a place where a tablet could be cut.
type Sample struct {
	Row   []byte
	Bytes int64 // About how much of the tablet comes before Row.
}

// Samples returns at most n distinct rows, in order, that cut the tablet into
// parts of about equal size, and the size of the whole. Each lies strictly inside
// the tablet's range. Buffered cells count at their size before compression.
func (v *View) Samples(ctx context.Context, n int) (samples []Sample, total int64, err error) {
	const oversampling = 8 // Evens out the errors of the layers.
	// Until they are summed, each point has only the bytes that it stands for.
	var points []Sample
	for _, s := range v.edition.Slices {
		found, err := v.t.env.cache.Samples(ctx, s.Section, s.Range, oversampling*(n+1))
		if err != nil {
			return nil, 0, err
		}
		for _, p := range found {
			points = append(points, Sample(p))
		}
	}
	for i := range v.buffers {
		for row, size := range v.buffers[i].Samples(v.t.r, oversampling*(n+1)) {
			points = append(points, Sample{row, size})
		}
	}
	slices.SortFunc(points, func(a, b Sample) int { return bytes.Compare(a.Row, b.Row) })
	for i := range points {
		points[i].Bytes, total = total, total+points[i].Bytes
	}
	step := max(1, total/int64(n+1))
	next := step
	for i, p := range points {
		if p.Bytes >= next && len(samples) < n && !bytes.Equal(p.Row, points[i-1].Row) && v.t.r.Contains(p.Row) {
			samples = append(samples, Sample{bytes.Clone(p.Row), p.Bytes})
			next = (p.Bytes/step + 1) * step
		}
	}
	return samples, total, nil
}
