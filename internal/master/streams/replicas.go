package streams

import (
	"context"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// This file has what a source knows of its replicas. No stream waits for a replica.

// maxReplicas and maxClusterID bound what followers can put into a stream's record.
const maxReplicas, maxClusterID = 16, 64

type replicaKey struct {
	stream  ids.Stream
	cluster string
}

// maxMilestones is as many as a table keeps of its definitions.
const maxMilestones = 100

// noteVersion adds a milestone for a version that has come into force, if the table has replicas. The caller has claimed the name.
func (m *Manager) noteVersion(ctx context.Context, table *registry.Table, s registry.Stream) (registry.Stream, error) {
	n := len(s.Milestones)
	if len(s.Replicas) == 0 || table.Altering || n > 0 && s.Milestones[n-1].Version == table.Version {
		return s, nil
	}
	waiting, cancel := context.WithTimeout(ctx, 2*roundEvery)
	defer cancel()
	through, err := m.rounds.complete(waiting)
	if err != nil { // A stream that stands still must not hold the name.
		return s, ctx.Err()
	}
	s.Milestones = append(slices.Clip(s.Milestones[max(n+1-maxMilestones, 0):]), stream.Milestone{Version: table.Version, Through: through})
	return m.AsLeader.PutStream(ctx, s)
}

// Report answers wire.ReportReplica, for the sake of consistency tokens.
// The record is written only when a replica comes or goes, and a few times within the retention.
func (m *Manager) Report(ctx context.Context, report *wire.ReplicaReport) (*rpc.None, error) {
	if report.Cluster == "" || len(report.Cluster) > maxClusterID {
		return nil, errs.New(errs.Invalid, "malformed report: it needs the ID of a cluster")
	}
	s, err := m.readable(ctx, report.Name)
	if err != nil || s.ID != report.Stream {
		return nil, err
	}
	if report.Complete == 0 { // It is about to take its place in the stream.
		report.Complete, _ = m.rounds.watermark()
	}
	key := replicaKey{s.ID, report.Cluster}
	stored, known := s.Replicas[report.Cluster]
	if known {
		m.reports.Store(key, *report)
	}
	if known != report.Gone && (!known || report.Complete-stored < stream.Stamp(s.Keep.Microseconds()/8)) {
		return nil, nil
	}
	if err := m.changing.Take(ctx, report.Name); err != nil {
		return nil, err
	}
	defer m.changing.Release(report.Name)
	if s, err = m.readable(ctx, report.Name); err != nil || s.ID != report.Stream {
		return nil, err
	}
	replicas := map[string]stream.Stamp{}
	for cluster, complete := range s.Replicas {
		if _, inReach := m.progressOf(&s, cluster); inReach {
			replicas[cluster] = complete
		} else {
			m.reports.Delete(replicaKey{s.ID, cluster})
		}
	}
	if replicas[report.Cluster] = report.Complete; report.Gone {
		delete(replicas, report.Cluster)
		defer m.reports.Delete(key)
	} else if len(replicas) > maxReplicas {
		return nil, errs.New(errs.Invalid, "table %s has replicas in %d other clusters, which is the limit", report.Name, maxReplicas)
	}
	if maps.Equal(replicas, s.Replicas) {
		return nil, nil
	}
	s.Replicas = replicas
	_, err = m.AsLeader.PutStream(ctx, s)
	return nil, lead.Halfway(err)
}

// progressOf returns the stamp up to which a replica is known to have all changes, and whether the stream still has those that it needs next.
func (m *Manager) progressOf(s *registry.Stream, cluster string) (has stream.Stamp, inReach bool) {
	needs := s.Replicas[cluster] + stream.Stamp(s.Keep.Microseconds()/8) // The record may be that far behind.
	if heard, found := m.reports.Load(replicaKey{s.ID, cluster}); found {
		report := heard.(wire.ReplicaReport)
		has, needs = report.Whole, report.Complete
	}
	return has, needs+1 >= s.Generations[0].From
}

// Replicated reports whether every replica of a table has its changes up to a stamp. One that has fallen behind the retention counts no more.
func (m *Manager) Replicated(ctx context.Context, name string, id ids.Stream, through stream.Stamp) (bool, error) {
	s, err := m.readable(ctx, name)
	if err != nil {
		return false, err
	}
	if s.ID != id {
		return false, errs.New(errs.Precondition, "the token is of an earlier change stream of table %s: generate another", name)
	}
	for cluster := range s.Replicas {
		if has, inReach := m.progressOf(&s, cluster); inReach && has < through {
			return false, nil
		}
	}
	return true, nil
}
