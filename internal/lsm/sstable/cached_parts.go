package sstable

import (
	"context"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// AppendKnownParts appends a sample for every few blocks of s that a scan would read, as far as the cached indexes tell.
// It waits for no storage. The rows are read-only.
func (c *Cache) AppendKnownParts(ctx context.Context, parts []Sample, s Section, r keys.Range, wanted *cell.Bounds) []Sample {
	rd := reader{ctx: ctx, cache: c, section: s, noWait: true}
	f, err := rd.footer()
	if err != nil {
		return parts
	}
	partitions, _ := rd.partitions(f) // What is not known is left out.
	for _, p := range partitions.overlapping(r) {
		if p.misses(wanted) {
			continue
		}
		blocks, _ := rd.blocks(&p)
		blocks = blocks.overlapping(r)
		for i := 0; i < len(blocks); i += blocksPerPart {
			if first, last := &blocks[i], &blocks[min(i+blocksPerPart, len(blocks))-1]; !first.misses(wanted) {
				parts = append(parts, Sample{Row: first.first, Bytes: last.to - first.from})
			}
		}
		if len(parts) >= maxKnownParts {
			break
		}
	}
	return parts
}

const (
	blocksPerPart = 8
	maxKnownParts = 2048
)
