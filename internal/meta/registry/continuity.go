package registry

import (
	"context"
	"log/slog"

	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Continuity is what a node knows of the history of the records, and how it makes sure that they have not gone back (rule 9).
// Package continuity implements it.
type Continuity interface {
	// Sighted returns what the node found while the last timeline awaited its vote, or zero. Only a master's has a record.
	Sighted() Sighting
	// Timeline returns the one that the node follows. It is zero if the node's last check did not find it confirmed,
	// as when the node is cut off from the masters.
	Timeline() timeline.ID

	// Unheard returns the node's timeline, and the failure domains that had no part in confirming it.
	Unheard() (timeline.ID, []string)

	// Seen returns how far the node knows its Timeline to have gone. It is zero if that is.
	Seen() wire.Seen

	// CheckHistory answers wire.CheckHistory. While clients ask, it has even a node without a disk check the masters every second.
	CheckHistory(ctx context.Context, caller *wire.HistoryRequest) (*wire.HistoryReply, error)

	// CheckCaller fails with errs.NotServing unless the node may answer a caller that is in a timeline.
	//
	// One that has ended here may go on in the cluster that this one was copied from. So its callers are told nothing
	// but the current timeline, which they can compare with what the other nodes that they know say.
	CheckCaller(ctx context.Context, caller uint64, method string) error

	// Vouch fails with errs.NotServing unless the node follows a timeline, and the masters that it asked last were in that one too.
	// A node on a copy of its folder may have forgotten that it left the timeline, so it vouches for none until it has caught up.
	Vouch(id uint64) error

	// FromBeforeALoss reports whether an ID was issued before a recovery with an accepted loss. Its records may be out of date.
	FromBeforeALoss(id uint64) bool

	// FromBeforeACopy reports whether an ID was issued before the cluster started from a copy of its folders. Its original may have gone further.
	FromBeforeACopy(id uint64) bool

	// CheckMasters fails unless the masters' records, read after the call, hold all that the node has seen.
	CheckMasters(ctx context.Context) error

	// CopyInDoubt fails with errs.NotServing while the node is on a copy of its folder, and has not caught up.
	CopyInDoubt() error

	// CaughtUp ends that doubt. Call it when storage nodes in half of the failure domains have vouched for the node's timeline, in this run.
	CaughtUp(ctx context.Context)

	// BeforeGoingBack is called with the record that a starting node is about to put. If that takes the node back to its confirmed folder,
	// and half of the failure domains have unconfirmed ones, it ends the timeline. Their nodes may have left these masters for others, which
	// their confirmed folders would not know, and those could vouch by themselves. In the vote such a folder makes no majority.
	BeforeGoingBack(ctx context.Context, s Store) error

	// Stamp returns a Position that comes after every change that was made before the call.
	Stamp(ctx context.Context) (timeline.Position, error)

	// LastStamp returns the latest that the node has seen or been handed.
	LastStamp() timeline.Position

	// CheckStamp fails with errs.NotServing if the records, read after the call, have lost another node's LastStamp within this timeline.
	CheckStamp(ctx context.Context, seen timeline.Position) error

	// Remember returns once this storage node's disk has a result of Stamp, or a later Position.
	// It needs the masters only if the node has not reached them during hundreds of stamps.
	Remember(ctx context.Context, p timeline.Position) error

	// RememberOrAsk is Remember for a caller that can ask the masters in the node's place. If the node is behind, it takes no
	// stamp, and returns what it has seen. The caller passes that to CheckFor, and then calls again with it as checked.
	RememberOrAsk(ctx context.Context, p, checked timeline.Position) (ask timeline.Position, _ error)

	// CheckFor does what a storage node would, if it could reach the masters, before it replaces what it has seen with a stamp:
	// it makes sure that the records hold both, and moves the node's pin.
	CheckFor(ctx context.Context, node string, seen, stamp timeline.Position) error

	// KeepTime returns once this storage node's disk has a copy, or one that supersedes it.
	KeepTime(ctx context.Context, c TimeCopy) error

	// SaveRecords runs on every storage node until ctx ends. While the node is one of the three
	// that keep a copy of the records, it passes a new copy to save soon after each change.
	SaveRecords(ctx context.Context, node string, log *slog.Logger, save func([]byte) error)

	// AwaitSaved returns once this storage node's copy of the records has a stamp, or could not be saved. A node that keeps none begins to.
	// One that has no place for a copy succeeds, since no recovery could go by an old one of its.
	// If now is set, the node does not rest before that save.
	AwaitSaved(ctx context.Context, stamp timeline.Position, now bool) error
}

// unguarded is the Continuity of a registry from New. It follows no timeline, keeps no snapshot, and passes every check.
type unguarded struct{}

func (unguarded) Timeline() timeline.ID                                     { return 0 }
func (unguarded) Unheard() (timeline.ID, []string)                          { return 0, nil }
func (unguarded) Seen() wire.Seen                                           { return wire.Seen{} }
func (unguarded) CheckCaller(context.Context, uint64, string) error         { return nil }
func (unguarded) Vouch(uint64) error                                        { return nil }
func (unguarded) FromBeforeALoss(uint64) bool                               { return false }
func (unguarded) FromBeforeACopy(uint64) bool                               { return false }
func (unguarded) CheckMasters(context.Context) error                        { return nil }
func (unguarded) LastStamp() timeline.Position                              { return timeline.Position{} }
func (unguarded) CheckStamp(context.Context, timeline.Position) error       { return nil }
func (unguarded) CopyInDoubt() error                                        { return nil }
func (unguarded) CaughtUp(context.Context)                                  {}
func (unguarded) BeforeGoingBack(context.Context, Store) error              { return nil }
func (unguarded) Stamp(context.Context) (timeline.Position, error)          { return timeline.Position{}, nil }
func (unguarded) Remember(context.Context, timeline.Position) error         { return nil }
func (unguarded) KeepTime(context.Context, TimeCopy) error                  { return nil }
func (unguarded) AwaitSaved(context.Context, timeline.Position, bool) error { return nil }

func (unguarded) SaveRecords(context.Context, string, *slog.Logger, func([]byte) error) {}

func (unguarded) CheckHistory(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error) {
	return &wire.HistoryReply{Continues: true}, nil
}

func (unguarded) RememberOrAsk(context.Context, timeline.Position, timeline.Position) (timeline.Position, error) {
	return timeline.Position{}, nil
}

func (unguarded) CheckFor(context.Context, string, timeline.Position, timeline.Position) error {
	return nil
}

func (unguarded) Sighted() Sighting { return Sighting{} }
