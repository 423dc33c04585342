package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"unique"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
)

// Get takes ascending keys of the catalog. It returns the stored rows of the first few, at least one, with nil for a key that has none.
const Get = rpc.Method[[][]byte, [][]byte]("catalog.get")

// Outline is a Row without its contents, which is all that it takes to choose the tablet's next owner.
// A master can hold every tablet's, and each new owner reads the rows that it gets.
type Outline struct {
	Head
	Replay Replay `cbor:"8,keyasint,omitzero"`
}

// Outline returns the row's outline. The outlines of one owner share its name and address.
func (r *Row) Outline() Outline {
	o := Outline{Head: r.Head, Replay: r.Replay}
	o.shareOwner()
	return o
}

func (h *Head) shareOwner() { h.Owner = unique.Make(h.Owner).Value() }

// Outlines lists a whole table. It leaves out the catalog's tablets that fail with errs.Corrupt, and returns one such failure.
func (c *Client) Outlines(ctx context.Context, table ids.Table, skip Skip) (_ []Outline, damage, _ error) {
	return collect(ctx, c, table, keys.Range{}, skip, func(o *Outline) *Head { return &o.Head })
}

// Complete returns the rows of some outlines, in their order. It leaves out those that have changed or gone.
// It also leaves out those that make no sense, so that each costs only its own tablet, and returns one such failure as damage.
func (c *Client) Complete(ctx context.Context, outlines []Outline) (_ []Row, damage, _ error) {
	rows, failures := make([]Row, len(outlines)), make([]error, len(outlines))
	byTablet := map[string][]wanted{}
	for i := range outlines {
		key := outlines[i].Key()
		at, _ := c.lastHeard(key)
		byTablet[string(at.Range.Start)] = append(byTablet[string(at.Range.Start)], wanted{key, &outlines[i], &rows[i], &failures[i]})
	}
	err := parallel.Try(ctx, callsAtOnce, slices.Collect(maps.Values(byTablet)), func(ctx context.Context, some []wanted) error {
		if some[0].outline.Table != ids.Catalog {
			return c.getTogether(ctx, some)
		}
		return c.getEach(ctx, some)
	})
	if err != nil {
		return nil, nil, fmt.Errorf("reading the catalog: %w", err)
	}
	unchanged := rows[:0]
	for i, row := range rows {
		was := &outlines[i]
		if failures[i] != nil {
			damage = fmt.Errorf("tablet %.200v of table %d: %w", was.Range, was.Table, failures[i])
		} else if row.Version == was.Version && row.Range.Equal(was.Range) && row.Owner == was.Owner && row.Replay == was.Replay {
			unchanged = append(unchanged, row)
		}
	}
	return unchanged, damage, nil
}

// wanted is a row to be read. It stays zero if there is none.
type wanted struct {
	key     []byte
	outline *Outline
	row     *Row
	damage  *error
}

func (c *Client) getTogether(ctx context.Context, left []wanted) error {
	slices.SortFunc(left, func(a, b wanted) int { return slices.Compare(a.key, b.key) })
	hopeful := func(err error) bool {
		return !errs.KindOf(err).Final() && !errs.Is(err, errs.Corrupt)
	}
	for len(left) > 0 {
		var request [][]byte
		for _, w := range left[:min(len(left), maxSwap)] {
			request = append(request, w.key)
		}
		var reply *[][]byte
		err := backoff.While(ctx, hopeful, func() error {
			return c.withOwner(ctx, request[0], func(ctx context.Context, addr string) (err error) {
				reply, err = hedged(ctx, c, Get, addr, &request)
				return err
			})
		})
		if err != nil {
			return err
		}
		if n := len(*reply); n == 0 || n > len(request) {
			return errs.New(errs.Corrupt, "the catalog answered %d keys with %d rows", len(request), n)
		}
		for i, stored := range *reply {
			if len(stored) == 0 {
				continue
			}
			w := left[i]
			if *w.row, *w.damage = Decode[Row](stored); *w.damage == nil && !w.row.Contents.Valid() {
				*w.damage = errs.New(errs.Corrupt, "the rule versions in its catalog row are out of order")
			}
		}
		left = left[len(*reply):]
	}
	return nil
}

func (c *Client) getEach(ctx context.Context, all []wanted) error {
	return parallel.Try(ctx, callsAtOnce, all, func(ctx context.Context, w wanted) error {
		found, err := c.Rows(ctx, w.outline.Table, keys.Single(w.outline.Range.Start), Skip{Damage: true})
		if len(found) > 0 {
			*w.row = found[0]
		}
		if errs.Is(err, errs.NotFound) {
			return nil
		} else if errs.Is(err, errs.Corrupt) {
			*w.damage = err
			return nil
		}
		return err
	})
}
