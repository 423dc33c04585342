package offsitemgr

// An exact clone of the cluster has its record, and so its folder. Whichever of the two finds a point of the other's stops.

import (
	"context"
	"errors"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/registry"
)

// maxTried bounds registry.Offsite.Tried. A write that lands after so many later ones have failed passes for a clone's.
const maxTried = 256

// reserve records a point that is about to be written after another.
func reserve(o *registry.Offsite, token uint64, after offsite.PointName) {
	if len(o.Tried) == 0 { // An earlier version's last write may yet land.
		o.Tried = []uint64{o.Token}
	}
	o.Number, o.Token, o.Seen = o.Number+1, token, max(o.Seen, after.Number)
	tried := append(slices.Clip(o.Tried), token)
	o.Tried = tried[max(len(tried)-int(min(o.Number-o.Seen, maxTried)), 0):]
}

// isForeign reports whether a point is one that the record does not account for.
func isForeign(record registry.Offsite, p offsite.PointName) bool {
	if p.Number >= record.Number {
		return p.Number > record.Number || p.Token != record.Token
	}
	return len(record.Tried) > 0 && p.Number > record.Seen && !slices.Contains(record.Tried, p.Token)
}

func firstForeign(record registry.Offsite, points []offsite.PointName) (_ offsite.PointName, found bool) {
	for _, p := range points {
		if isForeign(record, p) {
			return p, true
		}
	}
	return offsite.PointName{}, false
}

// pointsSince returns the newest point, and then those that the record has yet to account for, up to one more than it could.
func pointsSince(ctx context.Context, folder offsite.Folder, record registry.Offsite) (recent []offsite.PointName, _ error) {
	for p, err := range folder.Points(ctx) {
		if err != nil {
			return nil, err
		} else if len(recent) > 0 && p.Number <= record.Seen || len(recent) > len(record.Tried) {
			break
		}
		recent = append(recent, p)
	}
	return recent, nil
}

func errForeign(folder offsite.Folder, p offsite.PointName) error {
	return errs.New(errs.Precondition, "%s has a point of %s that this cluster does not know. Either a clone of the cluster writes there, or "+
		"the masters' records have gone back. If this cluster is the one to copy, run tern offsite start again", folder.URL, offsite.Timestamp(p.Ended))
}

// newestOwn returns the newest point, or the zero name if there is none. It fails if a recent one is foreign.
func (m *Manager) newestOwn(ctx context.Context, folder offsite.Folder) (offsite.PointName, error) {
	recent, err := pointsSince(ctx, folder, m.lastRecord())
	if err != nil || len(recent) == 0 {
		return offsite.PointName{}, err
	}
	record, err := m.readRecord(ctx) // Afterwards, since a point is recorded before it is written.
	if p, found := firstForeign(record, recent); err == nil && found {
		err = errForeign(folder, p)
	}
	return recent[0], err
}

// requireNewest sees that a restore would find a point that has just been written. If a clone has written one since the round
// began, it may have confirmed that, and this one is taken back so as not to hide it.
func requireNewest(ctx context.Context, record registry.Offsite, folder offsite.Folder, name offsite.PointName) error {
	recent, err := pointsSince(ctx, folder, record)
	if err != nil {
		return errs.New(errs.Busy, "the new point cannot be listed: %w", err)
	}
	if p, found := firstForeign(record, recent); found { // The next round says whether that is a clone's, or a later leader's.
		return errors.Join(errs.New(errs.Busy, "%s was written during the round", p), folder.Delete(ctx, []string{name.String()}))
	}
	if slices.Index(recent, name) != 0 {
		return errs.New(errs.Busy, "the new point is not listed as the newest")
	}
	return nil
}
