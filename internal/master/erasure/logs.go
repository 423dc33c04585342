package erasure

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// checkpointTime is for the storage nodes to remove the journals that have records of a deleted segment. They begin that at once.
const checkpointTime = 3 * time.Second

// outlastLogs returns once no storage node has a segment with a record of a data log from before the call. A row is in the log of whichever
// server had its tablet when it was written, so this goes for all. That takes up to an hour, unless they are hurried into flushing all their tablets.
func (e *Eraser) outlastLogs(ctx context.Context, hurry bool, waits func(error)) error {
	var old func(storefmt.Name) bool
	err := lead.Persist(ctx, waits, func() (err error) {
		old, err = e.presentSegments(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if hurry {
		_ = e.Tables.ExpireLogs(ctx) // They expire by age in any case.
	}
	if err := lead.Persist(ctx, waits, func() error { return e.Replication.LacksSegments(ctx, old) }); err != nil {
		return err
	}
	return backoff.Sleep(ctx, checkpointTime)
}

// presentSegments returns a test for the segments that have records now. An empty one may stay open for ever.
func (e *Eraser) presentSegments(ctx context.Context) (func(storefmt.Name) bool, error) {
	limit, err := e.Registry.TicketLimit(ctx) // Incarnations are numbered from the same sequence.
	if err != nil {
		return nil, err
	}
	before, err := e.Servers.ReadMembership(ctx)
	if err != nil {
		return nil, err
	}
	ends, err := servermgr.AskAll(ctx, e.Servers, control.LogEnd, rpc.None{})
	if err != nil {
		return nil, err
	}
	segments, err := e.Registry.AllSegments(ctx)
	if err != nil {
		return nil, err
	}
	after, err := e.Servers.ReadMembership(ctx)
	if err != nil {
		return nil, err
	}
	clean := map[ids.Incarnation]uint64{} // For each that is running, the Seq from which its segments have no such record.
	for _, id := range before.Unsealed {
		if !after.Sealed[id] {
			clean[id] = 0
		}
	}
	for _, s := range segments {
		seq, running := clean[s.File.Writer]
		if end := ends[s.File.Writer]; !running || end == nil || s.Group != ids.DataGroup {
			continue
		} else if s.First <= *end {
			clean[s.File.Writer] = max(seq, s.File.Seq+1)
		} else if seq == 0 { // They are listed in order. Earlier ones have been trimmed, and may have copies left.
			clean[s.File.Writer] = s.File.Seq
		}
	}
	return func(name storefmt.Name) bool {
		from, running := clean[name.File.Writer]
		return name.Log().Group == ids.DataGroup && (running && name.File.Seq < from || !running && name.File.Writer <= ids.Incarnation(limit))
	}, nil
}
