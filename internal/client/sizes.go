package client

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// unflushedTimeout is how long a server may take before its tablets are looked up again.
	unflushedTimeout = 2 * time.Second
	unflushedAtOnce  = 64
)

// Sizes is Tablets, except that their Bytes also count what has not been flushed. Like a read, it waits until they are all served.
func (t *Table) Sizes(ctx context.Context) ([]wire.Location, error) {
	var unflushed []wire.Location
	err := t.client.retrying(ctx, func() (err error) {
		unflushed, err = t.unflushed(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	tablets, err := t.Tablets(ctx) // Afterwards, so that a flush in between hides no rows.
	if err != nil {
		return nil, err
	}
	for _, found := range unflushed { // It may have split or merged since.
		after := sort.Search(len(tablets), func(i int) bool { return bytes.Compare(tablets[i].Range.Start, found.Range.Start) > 0 })
		tablets[max(after-1, 0)].Bytes += found.Bytes
	}
	return tablets, nil
}

// unflushed asks each of the table's servers once.
func (t *Table) unflushed(ctx context.Context) ([]wire.Location, error) {
	tablets, err := t.Tablets(ctx)
	if err != nil {
		return nil, err
	}
	replies := map[wire.Owner]*[]wire.Location{}
	for _, tablet := range tablets {
		if tablet.Owner.Addr == "" {
			return nil, errs.New(errs.NotServing, "a tablet has no server")
		}
		replies[tablet.Owner] = new([]wire.Location)
	}
	err = parallel.Try(ctx, unflushedAtOnce, slices.Collect(maps.Keys(replies)), func(ctx context.Context, owner wire.Owner) error {
		ctx, cancel := context.WithTimeout(ctx, unflushedTimeout)
		defer cancel()
		reply, err := wire.Unflushed.Call(ctx, t.client.pool, owner.Addr, &wire.UnflushedRequest{Table: tablets[0].Table, Owner: owner.Incarnation})
		if err == nil {
			*replies[owner] = *reply
		}
		return harmless(err)
	})
	var all []wire.Location
	for _, reply := range replies {
		all = append(all, *reply...)
	}
	return all, err
}
