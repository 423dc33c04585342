package replicas

import (
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc/wire"
)

// lagging is the lag at which the status calls for a person. A recovery at either site holds a follower up, but not for so long.
const lagging = time.Minute

// followed reports whether a table's follower has been heard from lately, or may have been by an earlier leader.
func (m *Manager) followed(table ids.Table) bool {
	last := m.began
	if heard, found := m.heard.Load(table); found {
		last = heard.(time.Time)
	}
	return time.Since(last) < wire.FollowerSilence
}

// lagOf compares the two sites' clocks. In case the source's is ahead, it is at least the time for which nothing has been applied.
func (m *Manager) lagOf(record *registry.Replica) time.Duration {
	since := record.Advanced
	if !record.Seeding {
		since = min(since, record.Progress.AsOf)
	}
	return max(m.Time.Now().Sub(time.UnixMicro(since)), 0)
}

func (m *Manager) statusOf(record *registry.Replica) wire.ReplicaStatus {
	return wire.ReplicaStatus{
		Table: record.Table, Source: record.Source.Cluster, LagS: m.lagOf(record).Seconds(),
		Seeding: record.Seeding, Mending: record.Mending, Followed: m.followed(record.TableID), Broken: record.Broken,
	}
}

func (m *Manager) statuses() (statuses []wire.ReplicaStatus) {
	if all := m.all.Load(); all != nil {
		for _, record := range all.All() {
			if record.Promoted == nil {
				statuses = append(statuses, m.statusOf(new(m.Registry.JudgeReplica(record))))
			}
		}
	}
	return statuses
}

// AddTo adds the replicas to the status.
func (m *Manager) AddTo(status *wire.Status) {
	status.Replicas = m.statuses()
	for _, r := range status.Replicas {
		switch lag := time.Duration(r.LagS) * time.Second; {
		case r.Broken != "":
			status.Need(fmt.Sprintf("table %s may lack rows of its source, since %s: drop it, and run 'tern follow' again", r.Table, r.Broken))
		case lag >= lagging && !r.Followed:
			status.Need(fmt.Sprintf("table %s is %v behind its source, and no follower is at work: start 'tern follow', or see what it says", r.Table, lag))
		case lag >= lagging:
			status.Need(fmt.Sprintf("table %s is %v behind its source: see what 'tern follow' says, and the source's status", r.Table, lag))
		}
	}
}

// Measure reports the replicas' metrics.
func (m *Manager) Measure(report metrics.Report) {
	var count, seeding, lag float64
	for _, r := range m.statuses() {
		count, seeding, lag = count+1, seeding+metrics.Flag(r.Seeding), max(lag, r.LagS)
	}
	report("tern_replicas", "Tables that follow one of another cluster.", count)
	report("tern_replicas_seeding", "Those of them whose first copy is unfinished.", seeding)
	report("tern_replica_lag_seconds", "How far the slowest of them is behind its source, or how long its first copy has stood still.", lag)
}
