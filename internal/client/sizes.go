package client

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// unflushedTimeout is how long an estimate waits for the servers. It is no worse than before without one of them.
	unflushedTimeout = 2 * time.Second
	unflushedAtOnce  = 64
)

// Sizes is Tablets, except that their Bytes also count what has not been flushed, as far as their servers say so in time.
func (t *Table) Sizes(ctx context.Context) ([]wire.Location, error) {
	tablets, err := t.Tablets(ctx)
	if err != nil {
		return nil, err
	}
	servers := map[string]bool{}
	for _, tablet := range tablets {
		servers[tablet.Owner.Addr] = true
	}
	delete(servers, "")
	ctx, cancel := context.WithTimeout(ctx, unflushedTimeout)
	defer cancel()
	replies := parallel.Map(unflushedAtOnce, slices.Collect(maps.Keys(servers)), func(addr string) []wire.Location {
		reply, err := wire.Unflushed.Call(ctx, t.client.pool, addr, &wire.UnflushedRequest{Table: tablets[0].Table})
		if err != nil {
			return nil
		}
		return *reply
	})
	for _, found := range slices.Concat(replies...) { // It may have split or merged since the look-up.
		after := sort.Search(len(tablets), func(i int) bool { return bytes.Compare(tablets[i].Range.Start, found.Range.Start) > 0 })
		tablets[max(after-1, 0)].Bytes += found.Bytes
	}
	return tablets, nil
}
