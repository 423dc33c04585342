package changes

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
)

// Partition has one partition's changes in a window, in order. No other partition has any of their rows.
type Partition []*Page

// Changes yields them. One that is Continued has more cells in the next.
func (p Partition) Changes() iter.Seq[stream.Change] {
	return func(yield func(stream.Change) bool) {
		for _, page := range p {
			for change := range page.Changes() {
				if !yield(change) {
					return
				}
			}
		}
	}
}

// Batches returns the names of those that have some piece in the partitions, in order.
func Batches(partitions []Partition) (names []stream.Stamp) {
	for _, page := range slices.Concat(partitions...) {
		for _, r := range page.rows {
			names = append(names, r.key.Batch)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ErrTooLarge is what ReadWindow fails with as soon as it has passed its limit. It then returns what it has read.
var ErrTooLarge = errors.New("the window has too many changes")

// ReadWindow returns all the changes in some batches of one generation, which are at or below the watermark, and their size in memory.
// It reads all partitions at once, so a long round trip counts only once.
func ReadWindow(ctx context.Context, c *client.Client, g *stream.Generation, after, through stream.Stamp, limit int64) ([]Partition, int64, error) {
	partitions := make([]Partition, g.Partitions())
	var size atomic.Int64
	err := parallel.Times(ctx, len(partitions), len(partitions), func(ctx context.Context, p int) (failure error) {
		keep := func(page *Page, _ stream.Key) bool {
			if failure = page.decode(); failure == nil && size.Add(page.size()) > limit {
				failure = ErrTooLarge
			}
			partitions[p] = append(partitions[p], page)
			return failure == nil
		}
		sink := &pager{page: new(Page), turn: keep}
		first, end := stream.Key{Partition: uint8(p), Batch: after + 1}, stream.Key{Partition: uint8(p), Batch: through + 1}
		pieces := keys.Range{Start: first.Append(nil), End: end.Append(nil)}
		if _, err := c.Generation(g).Read(ctx, client.Query{Ranges: keys.Set{pieces}, Once: true}, sink); failure == nil && err != nil {
			return err
		} else if failure == nil {
			keep(sink.page, stream.Key{})
		}
		return failure
	})
	return partitions, size.Load(), err
}

func (p *Page) size() (bytes int64) {
	for i := range p.pieces {
		bytes += int64(p.pieces[i].Size())
	}
	return bytes
}
