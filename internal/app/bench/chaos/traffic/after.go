package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

const retryEvery = 50 * time.Millisecond

// AwaitService waits, while Run goes on, until every slot has taken a new write,
// and every tablet has answered a read. When ctx ends it says what has not.
func (t *Traffic) AwaitService(ctx context.Context) error {
	since := t.record.Now()
	for {
		err := t.serves(ctx, since)
		if err == nil {
			return nil
		}
		if sleep(ctx, retryEvery); ctx.Err() != nil {
			return err
		}
	}
}

func (t *Traffic) serves(ctx context.Context, since time.Duration) error {
	for i := range t.slots {
		s := &t.slots[i]
		s.mu.Lock()
		served, acknowledged := s.served, s.acknowledged
		s.mu.Unlock()
		if served < since {
			return fmt.Errorf("row %s has taken no write since %.3f s", s.row(), acknowledged.Seconds())
		}
	}
	for _, table := range []string{t.Contested, t.Ledger} {
		tablets, err := t.Admin().Tablets(ctx, table)
		if err != nil {
			return fmt.Errorf("listing the tablets of %s: %w", table, err)
		}
		for _, tablet := range tablets {
			key := tablet.Start
			if len(key) == 0 {
				key = []byte{0}
			}
			if _, err := t.Admin().Table(table).Get(ctx, key); err != nil {
				return fmt.Errorf("reading %s at %q: %w", table, key, err)
			}
		}
	}
	return nil
}

// LongestOutage is the longest that any slot went without an acknowledged write,
// or that a read of one ledger row waited. Ask when Run has just returned.
func (t *Traffic) LongestOutage() time.Duration {
	longest := t.longestProbe
	for i := range t.slots {
		s := &t.slots[i]
		s.mu.Lock()
		longest = max(longest, s.longestGap, t.record.Now()-s.acknowledged)
		s.mu.Unlock()
	}
	return longest
}

// ReadBack reads both tables whole into the record: forward through the Go client,
// or else backward through the Bigtable API. It fails if some part cannot be read
// within timeout.
func (t *Traffic) ReadBack(ctx context.Context, bigtable bool, timeout time.Duration) error {
	const piece = 4 * history.DeviceSpan
	r := rand.New(rand.NewPCG(t.options.Seed, 0))
	insist := func(what string, read func(api) history.Call) error {
		for deadline := time.Now().Add(timeout); ; sleep(ctx, retryEvery) {
			call := read(t.pick(r, bigtable))
			if call.Outcome == history.OK {
				return nil
			}
			if ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("%s: %v", what, call)
			}
		}
	}
	for i := range t.slots {
		q := query{keys: t.slots[i].rows(), reverse: bigtable}
		if err := insist(fmt.Sprint("rows ", q.keys), func(via api) history.Call { return t.readRows(ctx, via, timeout, q) }); err != nil {
			return err
		}
	}
	for from := history.Key(0); from < history.KeysEnd; from += piece {
		s := history.Scan{From: from, Until: from + piece, Reverse: bigtable}
		if err := insist(fmt.Sprint("the ledger from ", from), func(via api) history.Call { return t.scan(ctx, via, timeout, s, func(int) {}).Call }); err != nil {
			return err
		}
	}
	return nil
}
