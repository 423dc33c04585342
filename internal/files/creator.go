package files

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/storerpc"
)

// Creator names the files of one incarnation, which must have no other. It is
// safe for concurrent use.
type Creator struct {
	client      *Client
	incarnation ids.Incarnation

	mu   sync.Mutex // Guards the fields below.
	next uint64
	open map[uint64]struct{} // The Seqs of sorted files that are not yet released.
}

// NewCreator returns the Creator of an incarnation.
func (c *Client) NewCreator(incarnation ids.Incarnation) *Creator {
	return &Creator{client: c, incarnation: incarnation, next: 1, open: map[uint64]struct{}{}}
}

// NameSegment returns a name with a Seq above all earlier ones.
func (c *Creator) NameSegment(volume ids.Volume) ids.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.name(volume)
}

func (c *Creator) name(volume ids.Volume) ids.File {
	c.next++
	return ids.File{Volume: volume, Writer: c.incarnation, Seq: c.next - 1}
}

// Create begins a sorted file, and waits for a volume if there is none. The end of
// ctx fails the Writer, unless Finish has returned.
func (c *Creator) Create(ctx context.Context, priority storerpc.Priority) (*Writer, error) {
	volume, err := c.client.Pick(ctx)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	name := c.name(volume.ID)
	c.open[name.Seq] = struct{}{}
	c.mu.Unlock()
	return newWriter(ctx, c, volume, name, priority), nil
}

func (c *Creator) release(seq uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, seq)
}

// Writing tells which files may yet enter the catalog: those with a Seq of next or
// more, and those in open, which is sorted.
func (c *Creator) Writing() (next uint64, open []uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.next, slices.Sorted(maps.Keys(c.open))
}
