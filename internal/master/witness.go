package master

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/witness"
)

const reportDamageEvery = 250 * time.Millisecond

// bearWitness has the master keep notes for logs whose writers etcd has failed, as in an election, and tell them to seals.
// It returns what hands them in. A master that cannot only leaves those writes without a witness.
func (m *master) bearWitness(ctx context.Context, calls *rpc.Server) (handIn func()) {
	// Notes need not linger here: the disks that have them are as a rule etcd's own.
	book := witness.New(m.Notes, m.Registry, 0, func(_ any, failures ...error) error { return errors.Join(failures...) })
	var fenced sync.Map // Its keys are incarnations.
	storerpc.Fence.Handle(calls, func(_ context.Context, r *storerpc.FenceRequest) (*storerpc.FenceReply, error) {
		fenced.Store(r.Name.File.Writer, nil)
		noted, unread := book.Of(r.Name)
		return &storerpc.FenceReply{Noted: noted, Masters: m.countMembers()}, unread
	})
	var fates *registry.Mirror[registry.Incarnation]
	if m.Notes == nil || backoff.Until(ctx, func() (err error) { fates, err = m.Registry.MirrorIncarnations(ctx); return err }) != nil {
		return func() {}
	}
	if err := book.Load(ctx); err != nil {
		m.Log.Warn("cannot read the notes of earlier runs, so the logs begin new segments, and a recovery meanwhile may wait", "error", err)
	}
	storerpc.Witness.Handle(calls, func(ctx context.Context, r *storerpc.WitnessRequest) (*storerpc.WitnessReply, error) {
		if err := book.Keep(ctx, r.Name, r.Synced); err != nil {
			return nil, err
		}
		writer := r.Name.File.Writer
		alive := func(in registry.Incarnation) bool { return in.ID == writer && in.Fate == registry.Alive }
		if _, late := fenced.Load(writer); late || !slices.ContainsFunc(fates.All(), alive) { // The note may come too late for the seal.
			return nil, errs.New(errs.NotServing, "incarnation %d is not known to be alive", writer)
		}
		return &storerpc.WitnessReply{Masters: m.countMembers()}, nil
	})
	return func() {
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { m.reportDamagedNotes(ctx, book) })
		book.KeepHandingIn(ctx)
	}
}

// reportDamagedNotes keeps the master's record true until the book has given up what it could not read.
// Each campaign writes that record anew.
func (m *master) reportDamagedNotes(ctx context.Context, book *witness.Book) {
	for damaged := book.Damaged(); damaged && backoff.Sleep(ctx, reportDamageEvery) == nil; {
		damaged = book.Damaged()
		damaged = m.Registry.SetNotesDamaged(ctx, m.Name, damaged) != nil || damaged
	}
}

// countMembers returns zero with an outside etcd.
func (m *master) countMembers() int {
	if m.Members == nil {
		return 0
	}
	return len(m.Members.Names())
}
