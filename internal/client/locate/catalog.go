package locate

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Place is a key or, with Before, the keys just below it. It is then the end of
// a range, so an empty Key means the end of the table.
type Place struct {
	Key    []byte
	Before bool
}

// In reports whether the place lies in r.
func (p Place) In(r keys.Range) bool {
	if p.Before {
		return keys.Below(r.Start, p.Key) && keys.CompareEnds(p.Key, r.End) <= 0
	}
	return r.Contains(p.Key)
}

// CatalogOwner returns the address of the server that has a place in the
// catalog according to d, or "" if none has.
func CatalogOwner(d *wire.Directory, at Place) string {
	for i := range d.Catalog {
		if at.In(d.Catalog[i].Range) {
			return d.Catalog[i].Owner.Addr
		}
	}
	return ""
}

// reach returns the keys of a table that one look-up can answer for, around a place: an answer ends with its catalog tablet.
// It goes by the directory last heard, whose cuts may be out of date. The result always holds the place.
func (d *Directory) reach(table ids.Table, at Place) (reach keys.Range) {
	d.mu.Lock()
	latest := d.latest
	d.mu.Unlock()
	prefix := wire.CatalogKey(table, nil)
	for i := 0; latest != nil && i < len(latest.Catalog); i++ {
		cut, ok := bytes.CutPrefix(latest.Catalog[i].Range.Start, prefix)
		switch {
		case !ok || len(cut) == 0:
		case at.In(keys.Range{End: cut}):
			reach.End = cut
			return reach
		default:
			reach.Start = cut
		}
	}
	return reach
}

// lookUp asks the catalog. If that fails it refreshes the directory, and asks
// once more if the catalog turns out to have moved. The reply's Tablets may lie in room.
func (d *Directory) lookUp(ctx context.Context, request *wire.LocateRequest, room *wire.Hints) (*wire.LocateReply, error) {
	at := Place{Key: request.CatalogKey(), Before: request.Before}
	var failure error = errs.New(errs.NotServing, "no server has the catalog: check that a table server is running")
	var tried string
	for _, directory := range []func(context.Context) (*wire.Directory, error){d.Get, d.Refresh} {
		latest, err := directory(ctx)
		if err != nil {
			return nil, err
		}
		addr := CatalogOwner(latest, at)
		if addr == "" || addr == tried {
			continue
		}
		tried = addr
		reply, err := call(ctx, d, addr, wire.Locate, request)
		if err == nil {
			if len(reply.Hints) > 0 {
				if err := room.UnmarshalBinary(reply.Hints); err != nil {
					return nil, errs.New(errs.Unreachable, "cannot read the catalog: %v", err)
				}
				reply.Tablets = *room
			}
			return reply, checkReply(request, reply.Tablets)
		}
		if errs.KindOf(err).Final() {
			return nil, err
		}
		// Not wrapped: the call's own timeout must not pass for the caller's.
		failure = errs.New(errs.Unreachable, "cannot read the catalog: %v", err)
	}
	return nil, failure
}

// follow asks a tablet's last server where it has gone. It returns that, or nothing.
func (d *Directory) follow(from *Server, tablet wire.Location) []wire.Location {
	ctx, cancel := context.WithTimeout(context.Background(), wire.ForwardWithin+hedgeAfter)
	defer cancel()
	to, err := call(ctx, d, from.Addr, wire.Forward, &tablet)
	if errs.Is(err, errs.NotServing) { // It is in another timeline. The catalog's server may be late, and give no sign of that.
		_, _ = d.Refresh(ctx)
	}
	if err != nil || to.Addr == "" {
		return nil
	}
	tablet.Owner, tablet.Epoch = *to, tablet.Epoch+1
	return []wire.Location{tablet}
}

// checkReply makes sure of what a Map relies on.
func checkReply(request *wire.LocateRequest, tablets []wire.Location) error {
	sound := len(tablets) > 0 && Place{request.Key, request.Before}.In(tablets[0].Range)
	for i := 1; sound && i < len(tablets); i++ {
		r := tablets[i].Range
		sound = len(r.Start) > 0 && !r.Empty() && bytes.Equal(r.Start, tablets[i-1].Range.End)
	}
	if !sound {
		return errs.New(errs.NotServing, "the catalog has a gap near key %s of table %d: run `tern check`", keys.Quote(request.Key), request.Table)
	}
	return nil
}

// List returns all the table's tablets, read afresh from the catalog. They cover
// the table exactly, though not all as of one moment.
func (m *Map) List(ctx context.Context) ([]wire.Location, error) {
	directory, err := m.directory.Get(ctx)
	if err != nil {
		return nil, err
	}
	bounds := [][]byte{nil} // Each is a tablet's start, unless the directory is out of date.
	for _, root := range directory.Catalog {
		if cut, ok := bytes.CutPrefix(root.Range.Start, wire.CatalogKey(m.table, nil)); ok && len(cut) > 0 {
			bounds = append(bounds, cut)
		}
	}
	parts := make([][]wire.Location, len(bounds))
	bounds = append(bounds, nil)
	var listing errgroup.Group
	listing.SetLimit(maxFlights)
	for i := range parts {
		listing.Go(func() (err error) { parts[i], err = m.list(ctx, bounds[i], bounds[i+1]); return err })
	}
	if err := listing.Wait(); err != nil {
		if errors.Is(err, errMerged) {
			_, _ = m.directory.Refresh(ctx) // If this fails, so does the next listing, which asks again.
		}
		return nil, err
	}
	return slices.Concat(parts...), nil
}

var errMerged = errs.New(errs.NotServing, "tablets were merged while they were being listed")

func (m *Map) list(ctx context.Context, start, end []byte) (all []wire.Location, _ error) {
	for request := (wire.LocateRequest{Table: m.table, Key: start, Ahead: wire.MaxLocations - 1}); ; {
		reply, err := m.directory.lookUp(ctx, &request, new(wire.Hints))
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(reply.Tablets[0].Range.Start, request.Key) {
			return nil, errMerged
		}
		all = append(all, reply.Tablets...)
		request.Key = all[len(all)-1].Range.End
		if beyond := keys.CompareEnds(request.Key, end); beyond > 0 {
			return nil, errMerged
		} else if beyond == 0 {
			return all, nil
		}
	}
}
