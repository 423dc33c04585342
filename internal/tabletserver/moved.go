package tabletserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc/wire"
)

// forwardFor is how long a server remembers where a tablet went. Clients that stay
// away for longer do not all come at once, and can ask the catalog.
const forwardFor = 5 * time.Second

// movedTablets answers wire.Forward. The zero value is ready.
//
// Without it, every client that is refused polls the catalog until the tablet has an
// owner again, and so holds up the write to the catalog that would give it one.
type movedTablets struct {
	mu      sync.Mutex
	tablets map[ownership]*movedTablet
}

// ownership is a tablet for as long as it has one owner and one range.
type ownership struct {
	table ids.Table
	start string
	epoch uint64
}

func tenureOf(at *wire.Location) ownership {
	return ownership{at.Table, string(at.Range.Start), at.Epoch}
}

type movedTablet struct {
	over chan struct{}
	to   wire.Owner // Set before over is closed, unless the tablet did not arrive.
}

// begin announces that some tablets are about to leave. Call end with the indexes of
// those that have arrived. Only its first call counts.
func (d *movedTablets) begin(tablets []wire.Location, to wire.Owner) (end func(arrived []int)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.tablets == nil {
		d.tablets = map[ownership]*movedTablet{}
	}
	each, over := make([]movedTablet, len(tablets)), make(chan struct{})
	for i := range tablets {
		each[i].over, d.tablets[tenureOf(&tablets[i])] = over, &each[i]
	}
	var ended atomic.Bool
	return func(arrived []int) {
		if ended.Swap(true) {
			return
		}
		for _, i := range arrived {
			each[i].to = to
		}
		close(over)
		time.AfterFunc(forwardFor, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			for i := range tablets {
				if key := tenureOf(&tablets[i]); d.tablets[key] == &each[i] {
					delete(d.tablets, key)
				}
			}
		})
	}
}

func (d *movedTablets) forward(ctx context.Context, at *wire.Location) (*wire.Owner, error) {
	d.mu.Lock()
	leaving := d.tablets[tenureOf(at)]
	d.mu.Unlock()
	if leaving != nil {
		select {
		case <-leaving.over:
			return &leaving.to, nil
		case <-time.After(wire.ForwardWithin):
		case <-ctx.Done():
		}
	}
	return &wire.Owner{}, nil
}
