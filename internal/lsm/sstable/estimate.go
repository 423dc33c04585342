package sstable

import (
	"bytes"
	"context"

	"github.com/terntables/tern/internal/model/keys"
)

// Sample is a place at which a section could be divided.
type Sample struct {
	Row   []byte
	Bytes int64 // Stored from Row up to the next sample, or the end of the range.

	partial bool // It is a block that sticks out of the range.
}

// BytesIn estimates how many of the stored bytes of s belong to rows in r. It
// reads indexes only, so it is right to within a block at either end.
func (c *Cache) BytesIn(ctx context.Context, s Section, r keys.Range) (int64, error) {
	rd := reader{ctx: ctx, cache: c, section: s}
	parts, err := rd.survey(r, 0)
	return totalBytes(parts), err
}

// BytesWithin is BytesIn for the blocks that lie wholly in r, so it never says too much.
func (c *Cache) BytesWithin(ctx context.Context, s Section, r keys.Range) (total int64, _ error) {
	rd := reader{ctx: ctx, cache: c, section: s}
	parts, err := rd.survey(r, 0)
	for _, part := range parts {
		if !part.partial {
			total += part.Bytes
		}
	}
	return total, err
}

// Samples returns at most n rows of r, in order and about evenly spaced by
// stored bytes. Their Bytes add up to what BytesIn returns. They come from the
// indexes, so there is at most one for each block.
func (c *Cache) Samples(ctx context.Context, s Section, r keys.Range, n int) ([]Sample, error) {
	rd := reader{ctx: ctx, cache: c, section: s}
	return rd.samples(r, n)
}

func (r *reader) samples(rows keys.Range, n int) ([]Sample, error) {
	parts, err := r.survey(rows, n)
	if err != nil || n <= 0 {
		return nil, err
	}
	var samples []Sample
	total, passed := totalBytes(parts), int64(0)
	for _, part := range parts {
		have := len(samples)
		if have == 0 || passed*int64(n) >= total*int64(have) && !bytes.Equal(part.Row, samples[have-1].Row) {
			samples = append(samples, Sample{Row: bytes.Clone(part.Row)})
		}
		samples[len(samples)-1].Bytes += part.Bytes
		passed += part.Bytes
	}
	return samples, nil
}

func totalBytes(parts []Sample) (total int64) {
	for _, part := range parts {
		total += part.Bytes
	}
	return total
}

// survey divides the given rows of the section into whole partitions if there are enough of
// those to choose n from, and otherwise into blocks.
func (r *reader) survey(rows keys.Range, n int) ([]Sample, error) {
	if rows.Empty() {
		return nil, nil
	}
	f, err := r.footer()
	if err != nil {
		return nil, err
	}
	partitions, err := r.partitions(f)
	if err != nil {
		return nil, err
	}
	partitions = partitions.overlapping(rows)
	var parts []Sample
	for i := range partitions {
		p := &partitions[i]
		if p.within(rows) && len(partitions) >= 2*n {
			parts = append(parts, Sample{Row: p.first, Bytes: p.length()})
			continue
		}
		blocks, err := r.blocks(p)
		if err != nil {
			return nil, err
		}
		parts = appendBlocks(parts, p, blocks, rows)
	}
	return parts, nil
}

// appendBlocks appends the blocks of a partition that overlap r, each with its
// share of the filter and index. A block that sticks out of r counts as half.
func appendBlocks(parts []Sample, partition *entry, blocks index, r keys.Range) []Sample {
	scale := func(offset int64) int64 {
		return int64(float64(offset-partition.from) / float64(partition.blocks().length()) * float64(partition.length()))
	}
	for _, b := range blocks.overlapping(r) {
		part := Sample{Row: b.first, Bytes: scale(b.to) - scale(b.from), partial: !b.within(r)}
		if part.partial {
			part.Bytes = (part.Bytes + 1) / 2
		}
		if !r.Contains(b.first) {
			part.Row = r.Start
		}
		parts = append(parts, part)
	}
	return parts
}
