package registry

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Replica has what changes every second about a table that follows another, and so is not in the table's record. It goes with that.
type Replica struct {
	ID       uint64 // Tells in which generation of the records it was made.
	Table    string
	TableID  ids.Table
	Source   schema.Source
	Seeding  bool `json:",omitzero"` // As in the table's record.
	Mending  bool `json:",omitzero"` // Likewise.
	Progress stream.Progress
	Advanced int64 // This cluster's time, in microseconds, when the follower last got further.
	// Broken, unless it is empty, says why the table may lack rows that it has had.
	Broken   string          `json:",omitzero"`
	Promoted *wire.Promotion `json:",omitzero"`

	revision kv.Revision
}

// Replica returns the record of a table. Its ID is zero if there is none.
func (r *Registry) Replica(ctx context.Context, table string) (Replica, error) {
	replica, revision, err := get[Replica](ctx, r, keyspace.ReplicasPrefix+table)
	replica.revision = revision
	return r.JudgeReplica(replica), err
}

// JudgeReplica breaks one whose rows may be later than its record.
func (r *Registry) JudgeReplica(replica Replica) Replica {
	if replica.Broken == "" {
		replica.Broken = r.mayHaveGoneBack(replica.ID)
	}
	return replica
}

// MirrorReplicas follows the records as they are stored. They have yet to be judged.
func (r *Registry) MirrorReplicas(ctx context.Context) (*Mirror[Replica], error) {
	return mirror[Replica](ctx, r, keyspace.ReplicasPrefix)
}

// ReplicaOffsets returns those that a replica's follower has last stored, or nil.
func (r *Registry) ReplicaOffsets(ctx context.Context, table string) (*schema.Offsets, error) {
	offsets, revision, err := get[schema.Offsets](ctx, r, keyspace.ReplicaOffsetsPrefix+table)
	if revision == 0 {
		return nil, err
	}
	return &offsets, err
}

// PutReplica stores a record if neither it nor its table's has changed since they were read. The offsets may be nil.
// With alter it stores the table's record too, and returns that for the next change.
func (t *Term) PutReplica(ctx context.Context, replica Replica, offsets *schema.Offsets, table Table, alter bool) (_ Table, err error) {
	if replica.ID == 0 {
		if replica.ID, err = t.nextID(ctx); err != nil {
			return table, err
		}
	}
	key := keyspace.ReplicasPrefix + table.Name
	conditions, ops := []kv.Unchanged{{Key: key, Revision: replica.revision}}, []kv.Op{put(key, replica)}
	if replica.Promoted != nil {
		ops = append(ops, kv.Op{Key: keyspace.ReplicaOffsetsPrefix + table.Name})
	} else if offsets != nil {
		ops = append(ops, put(keyspace.ReplicaOffsetsPrefix+table.Name, offsets))
	}
	if alter {
		return t.putTableWith(ctx, table, conditions, ops)
	}
	return table, t.commit(ctx, append(conditions, kv.Unchanged{Key: keyspace.TablesPrefix + table.Name, Revision: table.revision}), ops...)
}

// breakReplicas tries again when a follower has come between.
func (t *Term) breakReplicas(ctx context.Context, why string) error {
	return backoff.Until(ctx, func() error {
		entries, _, err := t.kv.List(ctx, keyspace.ReplicasPrefix)
		for i := 0; err == nil && i < len(entries); i++ {
			var replica Replica
			if replica, err = decode[Replica](entries[i]); err == nil && replica.Broken == "" && replica.Promoted == nil {
				replica.Broken = why
				err = t.commit(ctx, []kv.Unchanged{{Key: entries[i].Key, Revision: entries[i].Revision}}, put(entries[i].Key, replica))
			}
		}
		return err
	})
}

// A table keeps so many of its definitions, unless they take more bytes. Its record is copied to every node.
const maxDefinitions, maxDefinitionsBytes = 100, 128 << 10

// NoteFamilies is for a table that has just been altered. If it has a stream, followers need to know of each change to its families.
func (t *Table) NoteFamilies(before schema.Families) {
	if t.Stream == 0 || t.Families.Equal(before) {
		return
	}
	h := &t.History
	h.Definitions = append(slices.Clip(h.Definitions), schema.Definition{Version: t.Version, Families: t.Families})
	for len(h.Definitions) > maxDefinitions || len(h.Definitions) > 1 && len(codec.Marshal(h.Definitions)) > maxDefinitionsBytes {
		h.Forgotten, h.Definitions = h.Definitions[0].Version, h.Definitions[1:]
	}
}
