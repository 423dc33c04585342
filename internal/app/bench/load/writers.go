package load

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// BatchRows is the usual size of a batch, except for a writer's last in a run.
	BatchRows = 1000
	// InFlight is the usual Writers.InFlight.
	InFlight = 4
	// leadBatches is how far a writer may get ahead of the slowest. Writers have
	// unequal shares, so without it devices would drift hours apart when flat out.
	leadBatches = 16

	// singlesTick is how often a writer wakes for single writes. To sleep before each would take longer than their gaps.
	// They are still timed from when they were due.
	singlesTick = 250 * time.Microsecond

	// never is the simulated time of a writer that has nothing to send.
	never = math.MaxInt64
)

// Writers send a fleet's readings. Each Run goes on where the last one stopped.
type Writers struct {
	// Pushback is how long the store is expected to take less than it is offered. A
	// batch may then take that much longer, and each writer keeps its own time: if
	// they waited for the slowest, they would all rush on whenever it moved.
	Pushback time.Duration
	// Callers, if not zero, is how many calls may be in flight, over all writers and
	// at least one for each. A call then has one reading.
	Callers int
	// Batch is how many readings a batch has.
	Batch int
	// InFlight is how many batches one writer may have unacknowledged.
	InFlight int
	// Clients has, for each writer, the stores that take turns at its batches in place of the common
	// one. A writer that has more than InFlight of them may have a batch unacknowledged in each.
	Clients [fleet.Writers][]Store
	// TimeReadings fills in Writes.ReadingWaits.
	TimeReadings bool
	// Over, if not nil, can end a run early, and one of their Dashboards too.
	Over func() bool
	// OnWait, if not nil, hears of each batch's wait.
	OnWait func(due time.Time, wait time.Duration)
	// OnAcknowledged, if not nil, hears of each batch, with the number of its writer.
	OnAcknowledged func(writer int, due time.Time, readings int64)
	// OnFailure, if not nil, hears of each batch that fails. That is then sent again, and does not end the run.
	OnFailure func(error)
	// Backlog is how long before a Run its schedule began.
	Backlog time.Duration
	// ReadingsOf, if not nil, may name more waits to which TimeReadings adds those of a batch's readings.
	ReadingsOf func(due time.Time) *Waits

	fleet fleet.Fleet
	shape fleet.Shape
	store Store
	has   func(fleet.Device) bool // Whether a device is one of theirs.
	each  [fleet.Writers]writer

	newAlarm func(context.Context) (alarm, error) // Tests give one that follows a fake clock.

	readings, bytes atomic.Int64 // Acknowledged, in all runs.
}

type writer struct {
	number int
	stream *fleet.Stream
	// Of the run under way. They are not shared with other writers, whose single writes would all wait for one lock.
	waits, readingWaits, lateness Waits

	clock atomic.Int64 // The simulated time of the next reading, or never.

	mu sync.Mutex // Guards the fields below.
	// Invariant: what is before sent and not in pending has been acknowledged.
	sent    fleet.Position
	pending []span // In order.
}

// span is the positions [from, to) of one batch.
type span struct{ from, to fleet.Position }

// NewWriters returns writers that stand at fleet.Epoch.
func NewWriters(f fleet.Fleet, shape fleet.Shape, store Store) *Writers {
	return NewWritersOf(f, shape, store, fleet.Every, fleet.Epoch)
}

// NewWritersOf returns writers for some of the devices, which go at the pace of the
// whole fleet. They take all readings before a simulated time to be acknowledged.
func NewWritersOf(f fleet.Fleet, shape fleet.Shape, store Store, has func(fleet.Device) bool, at int64) *Writers {
	ws := &Writers{Batch: BatchRows, InFlight: InFlight, fleet: f, shape: shape, store: store, has: has, newAlarm: newAlarm}
	streams := f.Streams(shape, has)
	for i := range ws.each {
		ws.each[i].number, ws.each[i].stream, ws.each[i].sent = i, &streams[i], streams[i].At(at)
	}
	return ws
}

// Part returns writers that carry on with some of the devices, at the pace of the
// whole fleet. All readings before a simulated time, and no others, must be acknowledged.
func (ws *Writers) Part(has func(fleet.Device) bool, at int64) *Writers {
	part := NewWritersOf(ws.fleet, ws.shape, ws.store, has, at)
	part.Callers, part.Batch, part.InFlight, part.Clients, part.TimeReadings = ws.Callers, ws.Batch, ws.InFlight, ws.Clients, ws.TimeReadings
	part.OnFailure = ws.OnFailure
	return part
}

// Times returns the simulated times of the writers that are furthest behind and
// furthest ahead. No run may be under way.
func (ws *Writers) Times() (earliest, latest int64) {
	earliest = never
	for i := range ws.each {
		if w := &ws.each[i]; !w.stream.Empty() {
			earliest, latest = min(earliest, w.stream.Time(w.sent)), max(latest, w.stream.Time(w.sent)+1)
		}
	}
	return earliest, latest
}

func (ws *Writers) over() bool { return ws.Over != nil && ws.Over() }

// NewExport returns a check for a scan of the whole table that begins after now.
func (ws *Writers) NewExport() *fleet.Export {
	return fleet.NewExport(ws.fleet, ws.shape,
		func(d fleet.Device) int64 { return ws.each[d.Writer()].acknowledged(d) },
		func(d fleet.Device) int64 { return ws.each[d.Writer()].begun(d) })
}

// AcknowledgedTurns returns how many of a device's turns are acknowledged with no gap.
func (ws *Writers) AcknowledgedTurns(d fleet.Device) int64 {
	return ws.each[d.Writer()].acknowledged(d)
}

// Acknowledged returns the sum of all runs so far. It may be called during one.
func (ws *Writers) Acknowledged() fleet.Tally {
	return fleet.Tally{Readings: ws.readings.Load(), Bytes: ws.bytes.Load()}
}

// Sent calls add with every row of all runs so far. None may be under way.
func (ws *Writers) Sent(add func(*fleet.Row)) {
	for i := range ws.each {
		if w := &ws.each[i]; !w.stream.Empty() {
			w.stream.Take(0, w.sent, math.MaxInt, fleet.NewRow(ws.shape), add)
		}
	}
}

// Writes is what a run of Writers did.
type Writes struct {
	fleet.Tally
	Elapsed  time.Duration // Until the last acknowledgement.
	Waits    Waits         // Of batches. Flat out, a batch is due when it is sent.
	Lateness Waits         // How far the generator itself overslept.
	Behind   bool          // Whether batches that were due had to be given up.

	ReadingWaits Waits // From when its batch was due until each reading was acknowledged.
}

// Merge adds what other writers did at the same time.
func (w *Writes) Merge(other *Writes) {
	w.Readings, w.Bytes = w.Readings+other.Readings, w.Bytes+other.Bytes
	w.Elapsed, w.Behind = max(w.Elapsed, other.Elapsed), w.Behind || other.Behind
	w.Waits.Merge(&other.Waits)
	w.ReadingWaits.Merge(&other.ReadingWaits)
	w.Lateness.Merge(&other.Lateness)
}

// run is the schedule of one call of Fill or Run.
type run struct {
	start  time.Time
	origin int64     // The simulated time at start.
	pace   float64   // Real nanoseconds to a simulated millisecond; 0 is flat out.
	until  int64     // The simulated time at which to stop, or never.
	cutoff time.Time // The real time at which to stop, if not zero.

	result Writes
	behind atomic.Bool
}

// Fill writes the first day, flat out.
func (ws *Writers) Fill(ctx context.Context) (*Writes, error) {
	return ws.FillUntil(ctx, fleet.Epoch+fleet.Day)
}

// FillUntil writes, flat out, the readings taken before a simulated time.
func (ws *Writers) FillUntil(ctx context.Context, until int64) (*Writes, error) {
	return ws.execute(ctx, &run{start: time.Now(), until: until})
}

// Run writes perSecond readings a second for the given time; 0 is flat out.
func (ws *Writers) Run(ctx context.Context, perSecond float64, length time.Duration) (*Writes, error) {
	r := &run{start: time.Now().Add(-ws.Backlog), origin: never, until: never}
	r.cutoff = r.start.Add(length)
	if perSecond > 0 {
		r.origin, _ = ws.Times()
		r.pace = float64(time.Second) * float64(ws.fleet.PerCycle()) / fleet.Cycle / perSecond
		r.until = r.origin + int64(math.Ceil(float64(length)/r.pace))
		r.cutoff = r.cutoff.Add(grace)
	}
	result, err := ws.execute(ctx, r)
	result.Elapsed = max(result.Elapsed, length)
	return result, err
}

func (ws *Writers) execute(ctx context.Context, r *run) (*Writes, error) {
	before := ws.Acknowledged()
	for i := range ws.each {
		w := &ws.each[i]
		w.clock.Store(never)
		if !w.stream.Empty() {
			w.clock.Store(w.stream.Time(w.sent))
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range ws.each {
		if w := &ws.each[i]; !w.stream.Empty() {
			stores := ws.Clients[i]
			if len(stores) == 0 {
				stores = []Store{ws.store}
			}
			rows, senders := ws.Batch, max(ws.InFlight, len(stores))
			if ws.Callers > 0 {
				rows, senders = 1, (ws.Callers+i)/fleet.Writers
			}
			group.Go(func() error { return ws.write(ctx, group, w, r, stores, rows, senders) })
		}
	}
	err := group.Wait()
	for i := range ws.each {
		w := &ws.each[i]
		r.result.Waits.Merge(&w.waits)
		r.result.Lateness.Merge(&w.lateness)
		r.result.ReadingWaits.Merge(&w.readingWaits)
		w.waits, w.readingWaits, w.lateness = Waits{}, Waits{}, Waits{}
	}
	after := ws.Acknowledged()
	r.result.Tally = fleet.Tally{Readings: after.Readings - before.Readings, Bytes: after.Bytes - before.Bytes}
	r.result.Elapsed, r.result.Behind = time.Since(r.start), r.behind.Load()
	return &r.result, err
}

// parcel is a batch on its way from a writer to one of its senders.
type parcel struct {
	Batch
	span
	tally fleet.Tally
	due   time.Time // Zero means when it is sent.
}

// write is the loop of one writer. It makes each batch before that is due, and
// hands it to one of its senders.
func (ws *Writers) write(ctx context.Context, group *errgroup.Group, w *writer, r *run, stores []Store, rows, senders int) error {
	defer w.clock.Store(never)
	alarm, err := ws.newAlarm(ctx)
	if err != nil {
		return err
	}
	defer alarm.close()
	// Each store has as many batches as the next. Unless each has a sender, one is to spare, for filling.
	batches := senders
	if len(stores) <= ws.InFlight {
		batches = (senders/len(stores) + 1) * len(stores)
	}
	full, empty := make(chan parcel), make(chan Batch, batches)
	defer close(full)
	for i := range batches {
		empty <- stores[i%len(stores)].NewBatch()
	}
	for range senders {
		group.Go(func() error { return ws.send(ctx, w, full, empty) })
	}

	end, row, origin := fleet.Position(never), fleet.NewRow(ws.shape), r.origin
	if ws.Pushback > 0 && r.pace > 0 {
		origin = w.stream.Time(w.sent)
	}
	if r.until != never {
		end = w.stream.At(r.until + origin - r.origin)
	}
	for w.sent < end && !ws.over() {
		if !r.cutoff.IsZero() && time.Now().After(r.cutoff) {
			r.behind.Store(r.pace > 0)
			break
		}
		if err := ws.keepTogether(ctx, w); err != nil {
			return err
		}
		p := parcel{span: span{from: w.sent}}
		select {
		case p.Batch = <-empty:
		case <-ctx.Done():
			return ctx.Err()
		}
		p.to, p.tally = w.stream.Take(p.from, end, rows, row, p.Add)
		if r.pace > 0 { // A batch is due when its last reading is taken.
			p.due = r.start.Add(time.Duration(float64(w.stream.Time(p.to-1)-origin) * r.pace))
			wake := p.due
			if rows == 1 {
				wake = wake.Add(singlesTick - wake.Sub(wake.Truncate(singlesTick)))
			}
			if err := await(alarm, wake, &w.lateness); err != nil {
				return err
			}
		}
		w.begin(p.span)
		select {
		case full <- p:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// keepTogether holds w back while it is too far ahead of another writer.
func (ws *Writers) keepTogether(ctx context.Context, w *writer) error {
	clock := w.stream.Time(w.sent)
	w.clock.Store(clock)
	lead := leadBatches * int64(ws.Batch) * fleet.Writers * fleet.Cycle / ws.fleet.PerCycle()
	for i := range ws.each {
		for ws.Pushback == 0 && clock-lead > ws.each[i].clock.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	return ctx.Err()
}

func (ws *Writers) send(ctx context.Context, w *writer, full <-chan parcel, empty chan<- Batch) error {
	// Each call's context locks its parent twice, so the senders must not share one.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for p := range full {
		sent := time.Now()
		if p.due.IsZero() {
			p.due = sent
		}
		if p.tally.Bytes > 0 { // A run's last batch may find only readings held back.
			if err := ws.deliver(ctx, w, p); err != nil {
				return fmt.Errorf("writing a batch: %w", err)
			}
			if w.waits.since(p.due, sent, ws.OnWait); ws.OnAcknowledged != nil {
				ws.OnAcknowledged(w.number, p.due, p.tally.Readings)
			}
		}
		w.finish(p.span)
		ws.readings.Add(p.tally.Readings)
		ws.bytes.Add(p.tally.Bytes)
		empty <- p.Batch
	}
	return nil
}

// deliver sends a batch. One that fails stays pending, so what must be in the table is still known exactly.
func (ws *Writers) deliver(ctx context.Context, w *writer, p parcel) (err error) {
	for began, first := time.Now(), true; ; first = false {
		call, cancel := context.WithTimeout(ctx, callTimeout+ws.Pushback)
		if ws.TimeReadings && first {
			err = p.sendTimed(call, &w.readingWaits, ws.ReadingsOf)
		} else {
			err = p.Send(call)
		}
		cancel()
		if err == nil || ws.OnFailure == nil || ctx.Err() != nil || time.Since(began) > resendFor {
			return err
		}
		if first {
			ws.OnFailure(err)
		}
		if backoff.Sleep(ctx, resendAfter) != nil {
			return err
		}
		w.stream.Take(p.from, p.to, math.MaxInt, fleet.NewRow(ws.shape), p.Add)
	}
}

func (w *writer) begin(s span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent, w.pending = s.to, append(w.pending, s)
}

func (w *writer) finish(s span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at := slices.Index(w.pending, s); at > 0 { // Thousands may be pending, and the oldest are mostly answered first.
		copy(w.pending[1:], w.pending[:at])
	}
	w.pending = w.pending[1:]
}

// acknowledged returns how many of d's turns are acknowledged with no gap. They
// may reach beyond a pending batch that has nothing of d's.
func (w *writer) acknowledged(d fleet.Device) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.pending {
		n := w.whole(d, s.from)
		if from, _ := w.stream.Turn(d, n); from < s.to {
			return n
		}
	}
	return w.whole(d, w.sent)
}

// whole returns how many of d's turns lie wholly before p.
func (w *writer) whole(d fleet.Device, p fleet.Position) int64 {
	n := w.stream.Begun(d, p)
	if n > 0 {
		if _, to := w.stream.Turn(d, n-1); to > p {
			n--
		}
	}
	return n
}

// begun returns how many of d's turns have been sent, in whole or in part.
func (w *writer) begun(d fleet.Device) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stream.Begun(d, w.sent)
}
