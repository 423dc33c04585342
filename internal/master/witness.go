package master

import (
	"context"
	"errors"
	"slices"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/witness"
)

// bearWitness has the master keep notes for logs whose writers etcd has failed, as in an election. It returns what hands them in.
// A master that cannot only leaves those writes without a witness.
func (m *master) bearWitness(ctx context.Context, calls *rpc.Server) (handIn func()) {
	if m.Notes == nil {
		return func() {}
	}
	var fates *registry.Mirror[registry.Incarnation]
	if backoff.Until(ctx, func() (err error) { fates, err = m.Registry.MirrorIncarnations(ctx); return err }) != nil {
		return func() {}
	}
	book := witness.New(m.Notes, m.Registry, func(_ any, failures ...error) error { return errors.Join(failures...) })
	storerpc.Witness.Handle(calls, func(ctx context.Context, r *storerpc.WitnessRequest) (*rpc.None, error) {
		err := book.Keep(ctx, r.Name, r.Synced)
		alive := func(in registry.Incarnation) bool { return in.ID == r.Name.File.Writer && in.Fate == registry.Alive }
		if err == nil && !slices.ContainsFunc(fates.All(), alive) { // The note may come too late for the seal.
			err = errs.New(errs.NotServing, "incarnation %d is not known to be alive", r.Name.File.Writer)
		}
		return nil, err
	})
	entries, err := m.Notes.List()
	if err := errors.Join(err, book.Load(entries)); err != nil {
		m.Log.Warn("cannot read the notes of earlier runs", "error", err)
	}
	return func() { book.KeepHandingIn(ctx) }
}
