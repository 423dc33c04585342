package replication

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// usageTimeout is how long a frozen node may hold up a round.
	usageTimeout = time.Second
	// spanFiles is about the most sorted files that a collection or a check has in
	// memory at once. A cluster with more takes several passes over its catalog.
	spanFiles = 2_000_000
)

var errDown = errors.New("it is not running")

// usageReport is what the storage nodes said of themselves at one time, in sum.
type usageReport struct {
	view    *files.View
	usage   map[string]*storerpc.UsageReply // By the name of each node that answered.
	refusal map[string]error                // Why a node does not serve, if it has said so instead.
	volumes map[ids.Volume]spread
}

// spread is where a volume's files are, and the most that any one node has of them.
type spread struct {
	nodes []*files.Node
	files int
	bytes int64
}

func (rm *Manager) usage(ctx context.Context, n *files.Node) (*storerpc.UsageReply, error) {
	if !n.Running() {
		return nil, errDown
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	return storerpc.Usage.Call(ctx, rm.files.Pool(), n.Addr, &n.To)
}

func (rm *Manager) collectUsage(ctx context.Context) *usageReport {
	return rm.collectUsageOf(ctx, maxCalls)
}

func (rm *Manager) collectUsageOf(ctx context.Context, atOnce int) *usageReport {
	s := &usageReport{view: rm.files.View(), usage: map[string]*storerpc.UsageReply{}, refusal: map[string]error{}, volumes: map[ids.Volume]spread{}}
	replies, refusals := make([]*storerpc.UsageReply, len(s.view.Nodes)), make([]error, len(s.view.Nodes))
	parallel.Each(atOnce, s.view.Nodes, func(i int, n *files.Node) {
		if reply, err := rm.usage(ctx, n); err == nil {
			replies[i] = reply
		} else if errs.Is(err, errs.NotServing) {
			refusals[i] = err
		}
	})
	for i, n := range s.view.Nodes {
		if replies[i] == nil {
			s.refusal[n.Name] = refusals[i]
			continue
		}
		s.usage[n.Name] = replies[i]
		for _, h := range replies[i].Holdings {
			v := s.volumes[h.Volume]
			s.volumes[h.Volume] = spread{append(v.nodes, n), max(v.files, h.Files), max(v.bytes, h.Bytes)}
		}
	}
	if ctx.Err() == nil {
		rm.latest.Store(s)
		running := slices.DeleteFunc(slices.Clone(s.view.Nodes), func(n *files.Node) bool { return !n.Running() })
		files.NoteAnswers(running, func(n *files.Node) bool { return s.usage[n.Name] != nil })
	}
	return s
}

// nodesOf returns a volume's members, and then all others that may have its files.
func (s *usageReport) nodesOf(v files.Volume) []*files.Node {
	nodes := slices.Clone(v.Keepers())
	for _, n := range s.volumes[v.ID].nodes {
		if !slices.ContainsFunc(nodes, func(known *files.Node) bool { return known.Name == n.Name }) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// WorkingRoom returns how many bytes of files can be rewritten before any is deleted.
// It is a third of what is free, since flushes and the catalog need room too.
func (rm *Manager) WorkingRoom() (bytes int64) {
	for _, usage := range rm.latest.Load().usage {
		bytes += usage.FreeBytes
	}
	return bytes / registry.Copies / 3
}

// Span is the volumes with IDs from First to Last.
type Span struct {
	First, Last ids.Volume
	Sieve       Sieve // What List leaves out. It may be nil.
}

// Everything returns the span of all the cluster's own volumes.
func Everything() Span { return Span{Last: ids.FirstOffsite - 1} }

// Offsite returns the span of the others, which are in off-site copies.
func Offsite() Span { return Span{First: ids.FirstOffsite, Last: math.MaxUint32} }

// Contains reports whether a file is in one of the volumes.
func (s Span) Contains(f ids.File) bool { return f.Volume >= s.First && f.Volume <= s.Last }

// ListsAll reports whether the span has a volume, and does not sift it.
func (s Span) ListsAll(id ids.Volume) bool {
	return s.Contains(ids.File{Volume: id}) && s.Sieve[id] == nil
}

func (s Span) of(view *files.View) []files.Volume {
	return slices.DeleteFunc(slices.Clone(view.Volumes), func(v files.Volume) bool { return !s.Contains(ids.File{Volume: v.ID}) })
}

// InBucket reports whether the span's files are in the bucket. If not, none is.
func (s Span) InBucket() bool { return s.First.InBucket() }

// Spans cuts Everything into parts whose files can be listed in memory, through a sieve that may be nil. Those in the
// bucket come last.
func (rm *Manager) Spans(ctx context.Context, sieve Sieve) []Span {
	s, spans, count := rm.latest.Load(), []Span{Everything()}, 0
	spans[0].Sieve = sieve
	add := func(id ids.Volume, files int) {
		if last := &spans[len(spans)-1]; count >= spanFiles || id == ids.FirstInBucket {
			next := Span{id, last.Last, sieve}
			last.Last = id - 1
			spans, count = append(spans, next), 0
		}
		count += max(files-sieve.of(id).files, 0)
	}
	for _, v := range rm.files.View().Volumes {
		add(v.ID, s.volumes[v.ID].files)
	}
	if each, found := rm.sampleBucket(ctx); found {
		for id := range ids.Volume(ids.VolumesInBucket) {
			add(ids.FirstInBucket+id, each)
		}
		spans[len(spans)-1].Last = ids.FirstInBucket + ids.VolumesInBucket - 1
	}
	return spans
}

// sampleBucket counts the files in one of the bucket's volumes, if there is a bucket. Files go to them at random, so one is like
// another. If that fails, a span is too large only if the bucket comes back in the next instant.
func (rm *Manager) sampleBucket(ctx context.Context) (count int, found bool) {
	bucket, _ := rm.files.Bucket() // Failing that, no file in it is collected, or passes a check.
	if bucket != nil {
		_, _ = bucket.List(ctx, ids.FirstInBucket, ids.FirstInBucket, func(ids.File, int64) bool { count++; return false })
	}
	rm.bucketSample.Store(&count)
	return count, bucket != nil
}
