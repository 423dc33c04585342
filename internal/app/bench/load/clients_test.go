package load

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
)

// scripted is a Store that keeps nothing, and its own Batch.
type scripted struct {
	Store
	send func(context.Context)
}

func (s scripted) NewBatch() Batch                { return s }
func (scripted) Add(*fleet.Row)                   {}
func (s scripted) Send(ctx context.Context) error { s.send(ctx); return nil }

// oneDevice returns writers of which only one has anything to send, with its number.
func oneDevice(store Store) (*Writers, int) {
	f := fleet.Fleet{Seed: 2, Devices: 1}
	return onFakeClock(NewWriters(f, fleet.Tidy{Fleet: f}, store)), f.Device(0).Writer()
}

func TestClientsTakeTurnsAndDoNotWaitForEachOther(t *testing.T) {
	// A batch is due every 10 ms, so ten clients keep up only if nine or so can have one in flight.
	for clients, took := range map[int]time.Duration{2: 25 * time.Millisecond, 10: 85 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			ws, writer := oneDevice(nil)
			sent := make([]atomic.Int64, clients)
			for i := range sent {
				ws.Clients[writer] = append(ws.Clients[writer], scripted{send: func(context.Context) { sent[i].Add(1); time.Sleep(took) }})
			}
			ws.Batch = 10
			got, err := ws.Run(t.Context(), 1000, time.Second)
			if worst := got.Waits.Summary().Worst; err != nil || worst != took {
				t.Errorf("%d clients: the worst wait was %v: %v", clients, worst, err)
			}
			for i := range sent {
				if n := sent[i].Load(); n != int64(100/clients) {
					t.Errorf("client %d of %d sent %d batches of 100", i, clients, n)
				}
			}
		})
	}
}

func TestAReadingWaitsOnlyForItsOwnAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, slow = time.Millisecond, 900 * time.Millisecond
		ws, _ := oneDevice(scripted{send: func(ctx context.Context) {
			time.Sleep(quick)
			Acknowledge(ctx, BatchRows-5)
			time.Sleep(slow - quick)
		}})
		ws.TimeReadings = true
		got, err := ws.Run(t.Context(), BatchRows, 3*time.Second)
		if readings := got.ReadingWaits.Summary(); err != nil || readings.Count != 3*BatchRows || readings.P99 != quick || readings.Worst != slow {
			t.Errorf("got %+v, %v", readings, err)
		}
	})
}

func TestAReadingIsChargedForTheBatchesBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const took = 100 * time.Millisecond
		ws, _ := oneDevice(scripted{send: func(ctx context.Context) { time.Sleep(took); Acknowledge(ctx, BatchRows) }})
		ws.TimeReadings = true
		got, err := ws.Run(t.Context(), 1e9, took)
		if worst := got.ReadingWaits.Summary().Worst; err != nil || worst < grace || worst != got.Waits.Summary().Worst {
			t.Errorf("the worst wait was %v: %v", worst, err)
		}
	})
}
