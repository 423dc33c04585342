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
type Span struct{ First, Last ids.Volume }

// Everything returns the span of all the cluster's own volumes.
func Everything() Span { return Span{0, ids.FirstOffsite - 1} }

// Offsite returns the span of the others, which are in off-site copies.
func Offsite() Span { return Span{ids.FirstOffsite, math.MaxUint32} }

// Contains reports whether a file is in one of the volumes.
func (s Span) Contains(f ids.File) bool { return f.Volume >= s.First && f.Volume <= s.Last }

func (s Span) of(view *files.View) []files.Volume {
	return slices.DeleteFunc(slices.Clone(view.Volumes), func(v files.Volume) bool { return !s.Contains(ids.File{Volume: v.ID}) })
}

// InBucket reports whether the span's files are in the bucket. If not, none is.
func (s Span) InBucket() bool { return s.First.InBucket() }

// Spans cuts Everything into parts whose files can be listed in memory. Those in the
// bucket come last.
func (rm *Manager) Spans(ctx context.Context) []Span {
	s, spans, count := rm.latest.Load(), []Span{Everything()}, 0
	for _, v := range rm.files.View().Volumes {
		if count >= spanFiles {
			last := &spans[len(spans)-1]
			next := Span{v.ID, last.Last}
			last.Last = v.ID - 1
			spans, count = append(spans, next), 0
		}
		count += s.volumes[v.ID].files
	}
	bucket, _ := rm.files.Bucket() // Failing that, no file in it is collected, or passes a check.
	if bucket == nil {
		return spans
	}
	spans[len(spans)-1].Last = ids.FirstInBucket - 1
	// Files go to the bucket's volumes at random, so one is like another. Had this
	// failed, a span would be too large only if the bucket came back in the next instant.
	sample, _ := bucket.List(ctx, ids.FirstInBucket, ids.FirstInBucket)
	step := ids.Volume(max(spanFiles/(len(sample)+1), 1))
	for first := ids.FirstInBucket; first < ids.FirstInBucket+ids.VolumesInBucket; first += step {
		spans = append(spans, Span{first, first + step - 1})
	}
	return spans
}
