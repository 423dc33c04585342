package load

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/btree"
	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
)

// model is a Store in memory.
type model struct {
	columns []string
	before  func(rows int) (apply bool) // Called at the start of each write.

	mu   sync.RWMutex
	rows *btree.BTreeG[*fleet.Row]
}

func newModel(shape fleet.Shape) *model {
	return &model{
		columns: shape.Columns(),
		before:  func(int) bool { return true },
		rows:    btree.NewG(32, func(a, b *fleet.Row) bool { return bytes.Compare(a.Key, b.Key) < 0 }),
	}
}

func (m *model) Scan(_ context.Context, start, end []byte, check *fleet.Check) (files int, err error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.rows.AscendRange(&fleet.Row{Key: start}, &fleet.Row{Key: end}, func(r *fleet.Row) bool {
		for i := 0; i < len(r.Values) && err == nil; i++ {
			err = check.Cell(r.Key, fleet.Family, []byte(m.columns[i]), r.Micros, r.Values[i])
		}
		return err == nil
	})
	return 3, err
}

type modelBatch struct {
	m    *model
	rows []*fleet.Row
}

func (m *model) NewBatch() Batch { return &modelBatch{m: m} }

func (b *modelBatch) Add(row *fleet.Row) {
	kept := &fleet.Row{Key: bytes.Clone(row.Key), Micros: row.Micros}
	for _, v := range row.Values {
		kept.Values = append(kept.Values, bytes.Clone(v))
	}
	b.rows = append(b.rows, kept)
}

func (b *modelBatch) Send(context.Context) error {
	if b.m.before(len(b.rows)) {
		b.m.mu.Lock()
		defer b.m.mu.Unlock()
		for _, row := range b.rows {
			b.m.rows.ReplaceOrInsert(row)
		}
	}
	b.rows = b.rows[:0]
	return nil
}

// fakeAlarm follows the clock of synctest, which the kernel's timers do not.
type fakeAlarm struct{ ctx context.Context }

func (a fakeAlarm) sleep(d time.Duration) error { return backoff.Sleep(a.ctx, d) }
func (fakeAlarm) close()                        {}

func onFakeClock(ws *Writers) *Writers {
	ws.newAlarm = func(ctx context.Context) (alarm, error) { return fakeAlarm{ctx}, nil }
	return ws
}

var small = fleet.Fleet{Seed: 2, Devices: 8}

func filled(t *testing.T, shape fleet.Shape) (*model, *Writers, Dashboards) {
	m := newModel(shape)
	ws := NewWriters(small, shape, m)
	if _, err := ws.Fill(t.Context()); err != nil {
		t.Fatal(err)
	}
	return m, ws, ws.Dashboards()
}

func TestScansAreRightWhileBatchesLandOutOfOrder(t *testing.T) {
	for _, shape := range []fleet.Shape{fleet.Tidy{Fleet: small}, fleet.Messy{Fleet: small}} {
		m, ws, dashboards := filled(t, shape)
		m.before = func(rows int) bool {
			if rows > BatchRows {
				t.Errorf("a batch has %d rows", rows)
			}
			time.Sleep(testkit.N(80 * time.Millisecond))
			return true
		}
		var group errgroup.Group
		group.Go(func() error { _, err := ws.Run(t.Context(), 0, 300*time.Millisecond); return err })
		scans, err := dashboards.Run(t.Context(), 100, 300*time.Millisecond)
		if err := errors.Join(err, group.Wait()); err != nil {
			t.Fatalf("%T: %v", shape, err)
		}
		if got := ws.Acknowledged().Readings; got != int64(m.rows.Len()) || scans.MostFiles != 3 {
			t.Errorf("%T: %d readings counted, %d stored; %d files", shape, got, m.rows.Len(), scans.MostFiles)
		}
	}
}

func TestALostWriteFailsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ws, dashboards := filled(t, fleet.Tidy{Fleet: small})
		m.before = func(int) bool { return false }
		if _, err := onFakeClock(ws).Run(t.Context(), 1000, 20*time.Millisecond); err != nil {
			t.Fatal(err)
		}
		if _, err := dashboards.Run(t.Context(), 100, time.Hour); !errors.Is(err, fleet.ErrWrong) {
			t.Errorf("got %v", err)
		}
	})
}

func TestALostWriteOfAChattyDeviceFailsTheReadBack(t *testing.T) {
	const readings = 2*fleet.DayRows + 100
	f := fleet.Fleet{Seed: 2, Devices: 200}
	mine := f.Chatty()[1]
	for _, shape := range []fleet.Shape{fleet.Tidy{Fleet: f}, fleet.Messy{Fleet: f}} {
		m := newModel(shape)
		ws := NewWritersOf(f, shape, m, func(d fleet.Device) bool { return d == mine }, fleet.Epoch)
		if _, err := ws.FillUntil(t.Context(), mine.Time(readings)); err != nil {
			t.Fatal(err)
		}
		if rows, err := ws.Dashboards().ReadBackChatty(t.Context()); err != nil || rows != int64(m.rows.Len()) {
			t.Fatalf("%T: read %d rows of %d: %v", shape, rows, m.rows.Len(), err)
		}
		for _, n := range []int64{0, fleet.DayRows - 1, fleet.DayRows, readings - 1} {
			row := fleet.NewRow(shape)
			shape.Fill(row, mine, n)
			lost, found := m.rows.Delete(row)
			if !found {
				t.Fatalf("%T: reading %d was not written", shape, n)
			}
			if _, err := ws.Dashboards().ReadBackChatty(t.Context()); !errors.Is(err, fleet.ErrWrong) {
				t.Errorf("%T: without reading %d, got %v", shape, n, err)
			}
			m.rows.ReplaceOrInsert(lost)
		}
	}
}

func TestARunSendsItsRateAndNoFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fleet.Fleet{Seed: 2, Devices: 1000}
		shape := fleet.Tidy{Fleet: f}
		start := time.Now()
		got, err := onFakeClock(NewWriters(f, shape, newModel(shape))).Run(t.Context(), 119_000, 200*time.Millisecond)
		if err != nil {
			t.Fatal(err)
		}
		if got.Readings != 23_800 || got.Bytes != 96*23_800 || time.Since(start) < 190*time.Millisecond {
			t.Errorf("sent %+v in %v", got.Tally, time.Since(start))
		}
	})
}

func TestOverloadEndsAndIsChargedFromWhenBatchesWereDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one := fleet.Fleet{Seed: 2, Devices: 1}
		m := newModel(fleet.Tidy{Fleet: one})
		const service = 100 * time.Millisecond
		room := make(chan struct{}, InFlight)
		m.before = func(int) bool {
			select {
			case room <- struct{}{}:
				time.Sleep(service)
				<-room
			default:
				t.Error("too many batches are in flight")
			}
			return false
		}
		got, err := onFakeClock(NewWriters(one, fleet.Tidy{Fleet: one}, m)).Run(t.Context(), 1e9, service)
		if err != nil {
			t.Fatal(err)
		}
		if waits := got.Waits.Summary(); !got.Behind || waits.Worst < grace {
			t.Errorf("behind: %v, waits: %+v", got.Behind, waits)
		}
		if slowest := got.Waits.SlowestCall(); slowest != service {
			t.Errorf("the slowest call took %v from when it was sent", slowest)
		}
	})
}

func TestWritersAdvanceTogetherWhenFlatOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fleet.Fleet{Seed: 2, Devices: 1000}
		ws := NewWriters(f, fleet.Tidy{Fleet: f}, nil)
		for i := range ws.each {
			ws.each[i].clock.Store(never)
		}
		ws.each[1].clock.Store(fleet.Epoch)
		ahead := &ws.each[0]
		for cycles, held := range map[int64]bool{100: false, 1000: true} {
			ahead.sent = ahead.stream.At(fleet.Epoch + cycles*fleet.Cycle)
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			if err := ws.keepTogether(ctx, ahead); (err != nil) != held {
				t.Errorf("%d cycles ahead: got %v", cycles, err)
			}
			cancel()
		}
	})
}

func TestAcknowledgedStopsAtTheDevicesOwnFirstGap(t *testing.T) {
	f := fleet.Fleet{Seed: 2, Devices: 1000}
	d := f.Device(7)
	w := &NewWriters(f, fleet.Tidy{Fleet: f}, nil).each[d.Writer()]
	from, to := w.stream.Turn(d, 5)
	_, end := w.stream.Turn(d, 8)
	for _, c := range []struct {
		pending []span
		want    int64
	}{
		{nil, 9},
		{[]span{{from - 6, from}, {to, to + 6}}, 9},
		{[]span{{from - 6, from + 1}}, 5},
		{[]span{{from - 9, from - 6}, {to - 1, end}}, 5},
		{[]span{{to, end}}, 6},
	} {
		w.sent, w.pending = end, c.pending
		if got := w.acknowledged(d); got != c.want || w.begun(d) != 9 {
			t.Errorf("turn 5 is [%d, %d), pending %v: got %d, want %d; %d begun", from, to, c.pending, got, c.want, w.begun(d))
		}
	}
}

func TestTheRealAlarmIsNeverEarly(t *testing.T) {
	a, err := newAlarm(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer a.close()
	for range 3 {
		due := time.Now().Add(20 * time.Millisecond)
		if err := await(a, due, new(Waits)); err != nil || time.Now().Before(due) {
			t.Errorf("woke with %v to go: %v", time.Until(due), err)
		}
	}
}

func TestCancellingEndsARun(t *testing.T) {
	_, ws, dashboards := filled(t, fleet.Tidy{Fleet: small})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := ws.Run(ctx, 1, time.Hour); err == nil {
		t.Error("the writers did not fail")
	}
	if _, err := dashboards.Run(ctx, 0.001, time.Hour); err == nil {
		t.Error("the dashboards did not fail")
	}
}

func TestWaits(t *testing.T) {
	var w Waits
	for i := range 1000 {
		w.Add(time.Duration(i+1) * time.Microsecond)
	}
	const us = time.Microsecond
	if got, want := w.Summary(), (Summary{1000, 500 * us, 990 * us, 999 * us, 1000 * us, 1000 * us}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
