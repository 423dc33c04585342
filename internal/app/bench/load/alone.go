package load

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/backoff"
)

// alonePause parts one lone write from the next, so that each finds the store at rest.
const alonePause = 10 * time.Millisecond

// Alone sends readings one at a time for a while, with a pause after each, and
// returns how long they took.
func (ws *Writers) Alone(ctx context.Context, length time.Duration) (Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, length+callTimeout)
	defer cancel()
	var waits Waits
	batch, row := ws.store.NewBatch(), fleet.NewRow(ws.shape)
	for i, start := 0, time.Now(); time.Since(start) < length; i++ {
		w := &ws.each[i%len(ws.each)]
		if w.stream.Empty() {
			continue
		}
		s := span{from: w.sent}
		s.to, _ = w.stream.Take(s.from, never, 1, row, batch.Add)
		w.begin(s)
		sent := time.Now()
		if err := batch.Send(ctx); err != nil {
			return Summary{}, fmt.Errorf("writing a lone reading: %w", err)
		}
		waits.Add(time.Since(sent))
		w.finish(s)
		if err := backoff.Sleep(ctx, alonePause); err != nil {
			return Summary{}, err
		}
	}
	return waits.Summary(), nil
}
