package schemas

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
)

const (
	maxBatch = 1000
	// batchesPerS is how often a writer sends what it has, unless that is more than maxBatch.
	batchesPerS = 10
	dashboards  = 64
)

// seriesWriter sends the readings of one stream. It is the stream's Shape, so as to hear which they are.
type seriesWriter struct {
	fleet.Tidy
	design
	stream       *fleet.Stream
	acknowledged atomic.Int64 // A fleet.Position.
}

func (w *seriesWriter) Fill(_ *fleet.Row, d fleet.Device, n int64) { w.add(d, n) }

// send writes up to so many readings from before a position.
func (w *seriesWriter) send(ctx context.Context, table api.Cells, end fleet.Position, readings int) error {
	w.reset()
	next, _ := w.stream.Take(fleet.Position(w.acknowledged.Load()), end, readings, new(fleet.Row), func(*fleet.Row) {})
	err := table.Write(ctx, w.cells)
	if err == nil {
		w.acknowledged.Store(int64(next))
	}
	return err
}

// series returns the work of a design that keeps every reading: a day of them, and then more while dashboards read last days.
func (o *Options) series(table api.Cells) (fill, steady []*flow) {
	var writers [fleet.Writers]*seriesWriter
	var busy []*seriesWriter
	for i := range writers {
		w := &seriesWriter{design: design{name: o.Schema, fleet: o.Fleet}}
		w.stream = &o.Fleet.Streams(w, func(d fleet.Device) bool { return d.Writer() == i })[i]
		if writers[i] = w; !w.stream.Empty() {
			busy = append(busy, w)
		}
	}
	day := &flow{callers: len(busy), call: func(ctx context.Context, caller int) (err error) {
		w := busy[caller]
		for end := w.stream.At(fleet.Epoch + fleet.Day); err == nil && fleet.Position(w.acknowledged.Load()) < end; {
			err = w.send(ctx, table, end, maxBatch)
		}
		return err
	}}
	batch := min(max(int(o.Rate)/len(busy)/batchesPerS, 1), maxBatch)
	writes := &flow{name: "batch", perS: o.Rate / float64(batch), readings: batch, callers: len(busy), call: func(ctx context.Context, caller int) error {
		return busy[caller].send(ctx, table, math.MaxInt64, batch)
	}}
	popular := fleet.NewZipf(o.Fleet)
	scans := &flow{name: "day scan", perS: o.Scans, callers: dashboards, call: func(ctx context.Context, _ int) error {
		device := o.pick(popular)
		w := writers[device.Writer()]
		to := w.stream.Begun(device, fleet.Position(w.acknowledged.Load()))
		q, want := (&design{name: o.Schema, fleet: o.Fleet}).read(device, to-fleet.DayRows, to)
		return api.Expect(ctx, table, q, want)
	}}
	return []*flow{day}, []*flow{writes, scans}
}
