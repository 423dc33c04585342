package wire

import (
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls about replicas, to the leading master. See docs/design/replicas.md.
const (
	// GetReplica describes a table, which need not be a replica.
	GetReplica = rpc.Method[GetReplicaRequest, ReplicaState]("get-replica")
	// ClaimReplica returns once no other follower can write, unless the reply names another.
	ClaimReplica = rpc.Method[ClaimReplicaRequest, ReplicaState]("claim-replica")
	// AdvanceReplica stores a follower's progress, and returns once every tablet has the families that go with it.
	AdvanceReplica = rpc.Method[AdvanceReplicaRequest, rpc.None]("advance-replica")
	// Promote makes a replica an ordinary table. A repeat gets the same reply.
	Promote = rpc.Method[PromoteRequest, Promotion]("promote")
	// ReportReplica goes to the source's master, which needs it only for consistency tokens.
	ReportReplica = rpc.Method[ReplicaReport, rpc.None]("report-replica")
	// Consistency makes a token, or checks the one that it is given.
	Consistency = rpc.Method[ConsistencyRequest, ConsistencyReply]("consistency")
)

// FollowerSilence is how long a follower must go unheard before another may take over. No promise rests on it.
const FollowerSilence = 5 * time.Second

// GetReplicaRequest also tells that a Follower is alive, or that it is Leaving.
type GetReplicaRequest struct {
	Name     string
	Follower schema.Follower `cbor:",omitempty"`
	Leaving  bool            `cbor:",omitempty"`
}

// ReplicaState is all that a follower needs to go on.
type ReplicaState struct {
	Table    schema.Table
	Progress stream.Progress
	Status   ReplicaStatus
	Promoted *Promotion `cbor:",omitempty"` // Nil unless the table has been a replica, and is none.
}

// ClaimReplicaRequest makes the table, if ID is zero. Otherwise it must be a replica of the Source, or else be read-only and have the Version.
type ClaimReplicaRequest struct {
	late.Carrier
	Name    string
	ID      ids.Table `cbor:",omitempty"`
	Version uint64    `cbor:",omitempty"`
	Cuts    Cuts      `cbor:",omitempty"`
	// Replica is what the table begins with. If it is a replica already, it takes only the Follower.
	Replica schema.Replica
}

// AdvanceReplicaRequest is refused unless it is from the table's follower, and no later Progress has been stored.
type AdvanceReplicaRequest struct {
	Name     string
	Follower schema.Follower
	Progress stream.Progress
	// Replica, unless it is nil, replaces the table's Seeding, Gaps, Families and Settings.
	Replica *schema.Replica `cbor:",omitempty"`
	// Offsets, unless nil, are Kafka's offsets of the source. The replica has the rows of all messages before them, or will when it has been seeded.
	Offsets *schema.Offsets `cbor:",omitempty"`
	// Drops are from the source's record, for a restore at this site to list. They count as landing now.
	Drops []Drop `cbor:",omitempty"`
}

// PromoteRequest is aimed at one table, as a TableName is.
type PromoteRequest struct {
	Name string
	ID   ids.Table
	// Closed, unless it is zero, is a version at which the source is read-only. The replica must have settled at it.
	Closed uint64 `cbor:",omitempty"`
}

// Promotion says what a table had when it was promoted.
type Promotion struct {
	Source string `json:"source"` // The ID of its cluster.
	// Lossless says that the source was closed to writes, and that the table has them all.
	Lossless bool `json:"lossless"`
	// CompleteUntil is by the source's clock. The table has every write that was acknowledged before it, and may lack any later one.
	CompleteUntil time.Time `json:"complete_until"`
	// LagS is how long before the promotion that was.
	LagS float64 `json:"lag_s"`
	// Broken, unless it is empty, says why the table may lack earlier writes too.
	Broken string `json:"broken,omitempty"`
}

// ReplicaStatus describes a table that follows one of another cluster.
type ReplicaStatus struct {
	Table  string `json:"table"`
	Source string `json:"source"` // The ID of its cluster.
	// LagS is how long ago the source may have acknowledged a write that the table lacks. While it is Seeding, it is how long that has stood still.
	LagS     float64 `json:"lag_s"`
	Seeding  bool    `json:"seeding"`
	Mending  bool    `json:"mending"`  // It cannot be read until its follower has made its rows whole.
	Followed bool    `json:"followed"` // Some follower has been heard from lately.
	// Broken, unless it is empty, says why the table may lack rows, and can be followed no further.
	Broken string `json:"broken,omitempty"`
}

// ReplicaReport tells the source of a stream how far the replica in some cluster has come, or that it is Gone.
type ReplicaReport struct {
	Name     string
	Stream   ids.Stream
	Cluster  string
	Complete stream.Stamp // See stream.Progress.
	Whole    stream.Stamp `cbor:",omitempty"` // Likewise. It is zero while the replica is seeding.
	Gone     bool         `cbor:",omitempty"`
}

// SiteTokenPrefix begins every token that a master makes.
const SiteTokenPrefix = "site"

// ConsistencyRequest has no Token to make one.
type ConsistencyRequest struct {
	Name  string
	ID    ids.Table
	Token string `cbor:",omitempty"`
}

// ConsistencyReply has the new Token, or else says whether the writes before the given one have arrived.
type ConsistencyReply struct {
	Token      string `cbor:",omitempty"`
	Consistent bool   `cbor:",omitempty"`
}
