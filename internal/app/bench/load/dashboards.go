package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/parallel"
)

// scanners bounds the scans in flight. At 5,000 a second, they are all busy only
// when scans take longer than the 10 ms allowed.
const scanners = 64

// A cell may be returned for expiresLate after it has expired, and may go early by
// as much as two machines' clocks differ.
const (
	expiresLate  = 3 * time.Second
	expiresEarly = 100 * time.Millisecond
)

// Dashboards scan the last day of devices, and check every answer.
type Dashboards struct {
	Store   Store
	Writers *Writers
	Pick    func() fleet.Device // Chooses among the ordinary devices.
	// Points makes each scan a read of one row, any that has been acknowledged.
	Points bool
	// Readings, if not nil, chooses up to a day's readings to scan in place of the last day's.
	Readings func(fleet.Device) (from, to int64)
	// MaxAge, if not zero, is how long after its timestamp a cell expires.
	MaxAge time.Duration
	// OnWait, if not nil, hears of each scan's wait.
	OnWait func(due time.Time, wait time.Duration)
	// OnFailure, if not nil, hears of each scan that gets no answer. Only a wrong one then ends the run.
	OnFailure func(error)
}

// Dashboards returns the usual ones for what ws write.
func (ws *Writers) Dashboards() Dashboards {
	return Dashboards{Store: ws.store, Writers: ws, Pick: fleet.NewZipf(ws.fleet).Next}
}

// Scans is what a run of Dashboards did.
type Scans struct {
	Elapsed   time.Duration // Until the last answer, and at least as long as was asked.
	Waits     Waits
	Lateness  Waits // How far the generator itself overslept.
	MostFiles int   // That one scan touched.
	Files     int64 // That all touched, summed.
	Behind    bool  // Whether scans that were due had to be given up.
}

// Merge adds what other dashboards did at the same time.
func (s *Scans) Merge(other *Scans) {
	s.MostFiles, s.Files = max(s.MostFiles, other.MostFiles), s.Files+other.Files
	s.Elapsed, s.Behind = max(s.Elapsed, other.Elapsed), s.Behind || other.Behind
	s.Waits.Merge(&other.Waits)
	s.Lateness.Merge(&other.Lateness)
}

type scanOrder struct {
	device fleet.Device
	due    time.Time
}

// Run starts perSecond evenly spaced scans a second, for the given time.
func (d Dashboards) Run(ctx context.Context, perSecond float64, length time.Duration) (*Scans, error) {
	var (
		result = new(Scans)
		mu     sync.Mutex // Guards the counts of files.
		orders = make(chan scanOrder)
		checks = d.reserveChecks(perSecond)
	)
	group, ctx := errgroup.WithContext(ctx)
	for range scanners {
		group.Go(func() error {
			for order := range orders {
				check := checks.take()
				files, err := d.scan(ctx, order, check, &result.Waits)
				if err != nil && d.OnFailure != nil && ctx.Err() == nil && !errors.Is(err, fleet.ErrWrong) {
					result.Waits.Add(time.Since(order.due))
					d.OnFailure(err)
				} else if err != nil {
					return fmt.Errorf("reading the rows of device %d: %w", order.device.ID, err)
				}
				checks.put(check)
				mu.Lock()
				result.MostFiles, result.Files = max(result.MostFiles, files), result.Files+int64(files)
				mu.Unlock()
			}
			return nil
		})
	}
	start := time.Now()
	group.Go(func() error {
		defer close(orders)
		return d.dispatch(ctx, orders, start, perSecond, length, result)
	})
	err := group.Wait()
	result.Elapsed = max(time.Since(start), length)
	return result, err
}

// Stint is what some writers and their dashboards did side by side.
type Stint struct {
	Writes *Writes
	Scans  *Scans
}

// Behind reports whether requests that were due had to be given up.
func (s Stint) Behind() bool { return s.Writes.Behind || s.Scans.Behind }

// RunWithWriters is Run, beside a Run of d.Writers.
func (d Dashboards) RunWithWriters(ctx context.Context, readingsPerS, scansPerS float64, length time.Duration) (s Stint, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) { s.Writes, err = d.Writers.Run(ctx, readingsPerS, length); return err })
	group.Go(func() (err error) { s.Scans, err = d.Run(ctx, scansPerS, length); return err })
	err = group.Wait()
	return s, err
}

func (d Dashboards) dispatch(ctx context.Context, orders chan<- scanOrder, start time.Time, perSecond float64, length time.Duration, result *Scans) error {
	alarm, err := d.Writers.newAlarm(ctx)
	if err != nil {
		return err
	}
	defer alarm.close()
	for i := 0.0; i < perSecond*length.Seconds() && !d.Writers.over(); i++ {
		if time.Since(start) > length+grace {
			result.Behind = true
			break
		}
		order := scanOrder{d.Pick(), start.Add(time.Duration(i / perSecond * float64(time.Second)))}
		if !d.Writers.has(order.device) {
			continue // Another process writes it, and keeps the same schedule.
		}
		if err := await(alarm, order.due, &result.Lateness); err != nil {
			return err
		}
		select {
		case orders <- order:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// scan records a wait that ends with the last row, before the rows are checked.
// If waits is nil, it records none.
func (d Dashboards) scan(ctx context.Context, order scanOrder, check *fleet.Check, waits *Waits) (files int, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	w := &d.Writers.each[order.device.Writer()]
	acked := w.acknowledged(order.device)
	start, end := check.Begin(order.device, acked)
	if d.Points {
		n := rand.Int64N(acked)
		start, end = check.BeginReadings(order.device, acked, n, n+1)
	}
	if d.Readings != nil {
		from, to := d.Readings(order.device)
		start, end = check.BeginReadings(order.device, acked, from, to)
	}
	sent := time.Now()
	if files, err = d.Store.Scan(ctx, start, end, check); err != nil {
		return 0, err
	}
	if waits != nil {
		waits.since(order.due, sent, d.OnWait)
	}
	if d.MaxAge > 0 {
		check.Expired, check.Expiring = sent.Add(-d.MaxAge-expiresLate).UnixMicro(), time.Now().Add(-d.MaxAge+expiresEarly).UnixMicro()
	}
	return files, check.End(w.begun(order.device))
}

// ReadBack checks the last day of some devices, evenly spaced, and that the reading
// after it is absent. The writers must be at rest. It returns how many rows it read.
func (d Dashboards) ReadBack(ctx context.Context, devices int) (rows int64, err error) {
	f, check, waits := d.Writers.fleet, fleet.NewCheck(d.Writers.shape), new(Waits)
	d.Readings = func(device fleet.Device) (from, to int64) {
		to = d.Writers.each[device.Writer()].begun(device) + 1
		return max(0, to-fleet.DayRows), to
	}
	devices = min(devices, f.Devices)
	for i := range devices {
		device := f.Device(i * f.Devices / devices)
		if _, err := d.scan(ctx, scanOrder{device, time.Now()}, check, waits); err != nil {
			return 0, fmt.Errorf("reading back the rows of device %d: %w", device.ID, err)
		}
		rows += int64(check.Rows())
	}
	return rows, nil
}

// ReadBackChatty checks every reading of the writers' chatty devices, which Run never
// picks. The writers must be at rest. It returns how many rows it read.
func (d Dashboards) ReadBackChatty(ctx context.Context) (int64, error) {
	const readers = 16
	devices := slices.DeleteFunc(d.Writers.fleet.Chatty(), func(device fleet.Device) bool { return !d.Writers.has(device) })
	checks := sync.Pool{New: func() any { return fleet.NewCheck(d.Writers.shape) }}
	var rows atomic.Int64
	err := parallel.Try(ctx, readers, devices, func(ctx context.Context, device fleet.Device) error {
		check := checks.Get().(*fleet.Check)
		defer checks.Put(check)
		n, err := d.readWhole(ctx, device, check)
		if err != nil {
			return fmt.Errorf("reading back the rows of device %d: %w", device.ID, err)
		}
		rows.Add(n)
		return nil
	})
	return rows.Load(), err
}

// readWhole checks all of a device's readings, and that the next one is absent. It asks
// for as many at a time as a Check can hold. Scattered readings cannot be asked for by number,
// so of those it checks one stretch of keys.
func (d Dashboards) readWhole(ctx context.Context, device fleet.Device, check *fleet.Check) (rows int64, _ error) {
	if _, scattered := d.Writers.shape.(fleet.Scattered); scattered {
		_, err := d.scan(ctx, scanOrder{device, time.Now()}, check, nil)
		return int64(check.Rows()), err
	}
	end := d.Writers.each[device.Writer()].begun(device) + 1
	for from := int64(0); from < end; from += fleet.DayRows {
		d.Readings = func(fleet.Device) (int64, int64) { return from, min(from+fleet.DayRows, end) }
		if _, err := d.scan(ctx, scanOrder{device, time.Now()}, check, nil); err != nil {
			return 0, err
		}
		rows += int64(check.Rows())
	}
	return rows, nil
}
