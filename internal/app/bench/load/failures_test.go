package load

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
)

// silent is a model that answers nothing until some time, and writes half of each batch meanwhile.
type silent struct {
	*model
	until time.Time
}

func (s silent) Scan(ctx context.Context, start, end []byte, check *fleet.Check) (int, error) {
	if time.Now().Before(s.until) {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return s.model.Scan(ctx, start, end, check)
}

func (s silent) NewBatch() Batch { return silentBatch{&modelBatch{m: s.model}, s.until} }

type silentBatch struct {
	*modelBatch
	until time.Time
}

func (b silentBatch) Send(ctx context.Context) error {
	if !time.Now().Before(b.until) {
		return b.modelBatch.Send(ctx)
	}
	b.rows = b.rows[:len(b.rows)/2]
	<-ctx.Done()
	return errors.Join(b.modelBatch.Send(ctx), ctx.Err())
}

func TestFailedRequestsAreCountedAndNoRowIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ws, dashboards := filled(t, fleet.Tidy{Fleet: small})
		store := silent{m, time.Now().Add(3 * callTimeout / 2)}
		var batches, scans atomic.Int64
		ws.store, ws.Batch, ws.OnFailure = store, 10, func(error) { batches.Add(1) }
		dashboards.Store, dashboards.OnFailure = store, func(error) { scans.Add(1) }
		onFakeClock(ws)
		did, err := dashboards.RunWithWriters(t.Context(), 20, 0.5, 3*callTimeout)
		if err != nil || batches.Load() == 0 || scans.Load() != 45 {
			t.Fatalf("%d batches and %d scans failed: %v", batches.Load(), scans.Load(), err)
		}
		if worst := did.Writes.Waits.Summary().Worst; worst < 2*callTimeout || did.Scans.Waits.Summary().Count != 90 {
			t.Errorf("the worst batch took %v, and the scans %+v", worst, did.Scans.Waits.Summary())
		}
		if got := ws.Acknowledged().Readings; got != int64(m.rows.Len()) || did.Writes.Readings != 3600 {
			t.Errorf("%d readings counted, %d of them in the run, and %d stored", got, did.Writes.Readings, m.rows.Len())
		}
	})
}

func TestAWrongAnswerEndsARunThatEnduresFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ws, dashboards := filled(t, fleet.Tidy{Fleet: small})
		onFakeClock(ws)
		m.rows.Clear(false)
		dashboards.OnFailure = func(err error) { t.Errorf("endured %v", err) }
		if _, err := dashboards.Run(t.Context(), 1, time.Minute); !errors.Is(err, fleet.ErrWrong) {
			t.Errorf("got %v", err)
		}
	})
}

func TestABacklogIsSentAtOnceAndTimedFromWhenItWasDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, ws, _ := filled(t, fleet.Tidy{Fleet: small})
		began := time.Now()
		var atOnce atomic.Int64
		ws.Batch, ws.Backlog, ws.OnAcknowledged = 1, 20*time.Second, func(_ int, _ time.Time, readings int64) {
			if time.Since(began) < 100*time.Millisecond {
				atOnce.Add(readings)
			}
		}
		did, err := onFakeClock(ws).Run(t.Context(), 8, 30*time.Second)
		if worst := did.Waits.Summary().Worst; err != nil || did.Readings != 240 || atOnce.Load() < 160 || atOnce.Load() > 168 || worst < 19*time.Second {
			t.Errorf("%d readings, %d of them at once, and the worst after %v: %v", did.Readings, atOnce.Load(), worst, err)
		}
	})
}
