package registry

// This file lets a node tell a client whether the cluster has the client's last writes. A copy of the cluster
// may have every revision that the client has heard of, since a write to an open segment changes no record.

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/wire"
)

const (
	// A key here holds the wire.LogMark at which a data log was sealed. It outlasts the log's other records.
	endsPrefix = root + "ends/"
	// keptEnds bounds those keys: an incarnation takes the place of any other with the same remainder.
	keptEnds = 2048
	// sealPatience is how long after a start of the masters a log that is not sealed keeps its clients waiting.
	// The lease of its server has run out long before.
	sealPatience = 20 * time.Second
)

func endKey(writer ids.Incarnation) string { return numbered(endsPrefix, uint64(writer)%keptEnds) }

// checkWrites says in a reply whether the logs reach some marks. A log whose end is no longer known counts as doing so.
func (r *Registry) checkWrites(ctx context.Context, marks []wire.LogMark, entered time.Time, reply *wire.HistoryReply) error {
	for _, mark := range marks[:min(len(marks), wire.MaxLogMarks)] {
		fate, err := r.Fate(ctx, mark.Writer) // First, since the end is recorded before the fate is Sealed.
		if err != nil {
			return err
		}
		end, _, err := get[wire.LogMark](ctx, r, endKey(mark.Writer))
		switch {
		case err != nil:
			return err
		case end.Writer == mark.Writer && end.Position < mark.Position:
			reply.LacksWrites = true
		case end.Writer != mark.Writer && (fate == Alive || fate == Dead) && time.Since(entered) < sealPatience:
			reply.Undecided = true
		}
	}
	return nil
}
