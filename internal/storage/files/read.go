package files

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const mendTimeout = 10 * time.Minute

// ReadAt fills p from a sorted file, with bytes that verify accepts. It calls
// verify, in the caller's goroutine, on p once for each copy that it tries. The
// error is errs.Corrupt if every copy is damaged or missing on a confirmed folder, and otherwise
// errs.Unreachable, or that of WithBucketLimit.
func (c *Client) ReadAt(ctx context.Context, f ids.File, off int64, p []byte, verify func([]byte) error) error {
	if f.Volume.InBucket() {
		store, name, err := c.objectOf(ctx, f)
		if err != nil {
			return err
		}
		err = c.withinBucketLimit(ctx, func() error { return store.ReadAt(ctx, name, off, p, verify) })
		if errs.Is(err, errs.Corrupt) {
			c.damagedReads.Add(1)
		}
		return err
	}
	volume, err := c.Volume(ctx, f.Volume)
	if err != nil {
		return err
	}
	return c.startRead(ctx, volume.Keepers(), storefmt.Sorted(f), off, len(p)).Finish(p, verify)
}

// CheckName is that of sstable.Named. Storage nodes check a file's trailer by themselves, so it asks only a bucket.
func (c *Client) CheckName(ctx context.Context, f ids.File) error {
	if !f.Volume.InBucket() {
		return nil
	}
	trailer := make([]byte, storefmt.TrailerBytes)
	return c.ReadAt(ctx, f, -storefmt.TrailerBytes, trailer, func(p []byte) error { return storefmt.CheckNamed(p, f) })
}

// DamagedReads counts those of ReadAt that have found a file in the bucket damaged or missing. No storage node tells of such a file.
func (c *Client) DamagedReads() int64 { return c.damagedReads.Load() }

// StartedRead is a ReadAt under way. One of its methods must be called, once.
type StartedRead = interface {
	Finish(p []byte, verify func([]byte) error) error
	Abandon()
}

// StartRead sends the request of a ReadAt of n bytes. It returns nil for a file in the bucket, and if it would have to wait.
func (c *Client) StartRead(ctx context.Context, f ids.File, off int64, n int) StartedRead {
	volume, known := c.View().Volume(f.Volume)
	if f.Volume.InBucket() || !known {
		return nil
	}
	r := c.newRead(ctx, volume.Keepers(), storefmt.Sorted(f), off, n)
	if calls, ok := ctx.Value(sharedCallsKey{}).(*sharedCalls); ok {
		return calls.add(r)
	}
	if r.first = r.trySend(r.message(r.order[0])); r.first == nil {
		return nil
	}
	return r
}

// Holders returns the nodes of a segment, as they are now.
func (c *Client) Holders(ctx context.Context, seg registry.Segment) (nodes [registry.Copies]*Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	_, err = c.await(ctx, func(v *View) bool {
		for i, h := range seg.Holders {
			if nodes[i] = v.Node(h.Name); nodes[i] == nil || nodes[i].Run < h.Run {
				return false
			}
		}
		return true
	})
	if err != nil {
		err = errs.New(errs.Unreachable, "the masters have not told of the nodes of segment %v: %w", seg.File, err)
	}
	return nodes, err
}

// Keepers returns the nodes that may have a copy of a closed segment: those that it
// was written to, and then those that have joined its volume since.
func (c *Client) Keepers(ctx context.Context, seg registry.Segment) ([]*Node, error) {
	holders, err := c.Holders(ctx, seg)
	if err != nil {
		return nil, err
	}
	volume, err := c.Volume(ctx, seg.File.Volume)
	if err != nil {
		return nil, err
	}
	nodes := holders[:]
	for _, n := range volume.Keepers() {
		if !slices.ContainsFunc(holders[:], func(h *Node) bool { return h.Name == n.Name }) {
			nodes = append(nodes, n)
		}
	}
	return nodes, nil
}

// SegmentReaders returns the ways to read a closed segment, in the order to try
// them: from whichever copy answers first, and then from each copy in turn.
func (c *Client) SegmentReaders(ctx context.Context, seg registry.Segment) ([]io.ReaderAt, error) {
	nodes, err := c.Keepers(ctx, seg)
	if err != nil {
		return nil, err
	}
	return c.ReadersOn(ctx, nodes, seg), nil
}

// ReadersOn is SegmentReaders for some of the segment's Keepers.
func (c *Client) ReadersOn(ctx context.Context, nodes []*Node, seg registry.Segment) []io.ReaderAt {
	name := storefmt.Segment(seg.File, seg.Group)
	readers := []io.ReaderAt{storerpc.ReaderFunc(func(p []byte, off int64) (int, error) {
		if c.startRead(ctx, nodes, name, off, len(p)).Finish(p, func([]byte) error { return nil }) != nil {
			return 0, io.EOF // The other readers will find what there is, or say why not.
		}
		return len(p), nil
	})}
	for _, n := range readOrder(nodes, seg.File) {
		readers = append(readers, storerpc.Reader(ctx, c.pool, n.Node, name))
	}
	return readers
}

// readOrder sends all reads of a file to the same copy while that is well, so
// that the file is in only one node's cache. Nodes after the first three come last.
func readOrder(nodes []*Node, f ids.File) []*Node {
	const scatter = 0x9e3779b97f4a7c15 // Seqs often come in strides.
	first := int((f.Seq + uint64(f.Writer)) * scatter >> 48)
	order, usual := slices.Clone(nodes), min(len(nodes), registry.Copies)
	for i := range usual {
		order[i] = nodes[(first+i)%usual]
	}
	slices.SortStableFunc(order, func(a, b *Node) int { return a.reluctance() - b.reluctance() })
	return order
}

// mend has a node replace its copy of a sorted file if that is indeed damaged.
// One repair runs at a time: damage that matters will be read again.
func (c *Client) mend(damaged *Node, nodes []*Node, name storefmt.Name, why error) {
	if !c.mending.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer c.mending.Store(false)
		ctx, cancel := context.WithTimeout(c.ctx, mendTimeout)
		defer cancel()
		request := &storerpc.CopyRequest{To: damaged.To, Name: name, Sources: Sources(nodes, name.File, damaged)}
		_, err := storerpc.Mend.Call(ctx, c.pool, damaged.Addr, request)
		c.log.Warn("a copy failed a check", "store", damaged.Name, "file", name, "check", why, "repaired", err == nil)
	}()
}

// Sources returns the nodes from which one of them can have a file mended, best
// first. That differs from file to file, so that repairs draw on all of them.
func Sources(nodes []*Node, f ids.File, except *Node) (sources []storerpc.Node) {
	for _, n := range readOrder(nodes, f) {
		if n != except && n.Running() {
			sources = append(sources, n.Node)
		}
	}
	return sources
}
