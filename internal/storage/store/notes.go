package store

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// notesLinger is how long a note is kept once the registry has it. The masters may share the disks of
// the two holders, and the registry then goes back with the one that undoes its last syncs.
const notesLinger = 30 * time.Second

// witness keeps a note, or tells the registry at once. After a restart the node hands in its notes before it answers
// any call. A fence reports those of this run.
func (s *store) witness(ctx context.Context, r *storerpc.WitnessRequest) (*storerpc.WitnessReply, error) {
	if !r.Name.Segment {
		return nil, errs.New(errs.Invalid, "%v is no segment of a log", r.Name)
	}
	if !r.Keep {
		return new(storerpc.WitnessReply), s.Registry.Witness(ctx, registry.Segment{File: r.Name.File, Group: r.Name.Group}, registry.Progress{Synced: r.Synced})
	}
	if err := s.notes.Keep(ctx, r.Name, r.Synced); err != nil {
		return nil, err
	}
	s.appended.Store(true) // Or an old copy of the folder would pass for one that has had no notes.
	if s.fences.dead(r.Name.File.Writer) {
		return nil, fenced(r.Name.File.Writer) // The note may come too late for the seal.
	}
	return new(storerpc.WitnessReply), nil
}
