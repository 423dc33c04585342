package schemas

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/model/cell"
)

const (
	stateWriters = 1000
	writesPerGet = 4
	multiGetRows = 100
)

// states is a table of each device's latest reading. A device has one writer, which has one call out at a time.
type states struct {
	fleet        fleet.Fleet
	table        api.Cells
	acknowledged []atomic.Int64 // How many readings of each device.
}

func (s *states) write(ctx context.Context, id int) error {
	d := design{name: latestState, fleet: s.fleet}
	d.add(s.fleet.Device(id), s.acknowledged[id].Load())
	err := s.table.Write(ctx, d.cells)
	if err == nil {
		s.acknowledged[id].Add(1)
	}
	return err
}

// read checks that the row of each device has one whole reading, which is no older than the last acknowledged.
func (s *states) read(ctx context.Context, devices ...fleet.Device) error {
	type wanted struct {
		device      fleet.Device
		least, seen int64
	}
	d, q, rows := design{name: latestState, fleet: s.fleet}, new(api.Query), map[string]*wanted{}
	for _, device := range devices {
		q.Keys = append(q.Keys, d.key(device, 0, 0))
		rows[string(q.Keys[len(q.Keys)-1])] = &wanted{device, s.acknowledged[device.ID].Load() - 1, -1}
	}
	var got, want api.Digest
	err := s.table.Read(ctx, q, func(c *cell.Cell) {
		got.Add(c)
		if w := rows[string(c.Row)]; w != nil {
			w.seen = w.device.ReadingsBefore(c.Timestamp / 1000)
		}
	})
	if err != nil {
		return err
	}
	for _, w := range rows {
		if w.seen < w.least || w.seen > s.acknowledged[w.device.ID].Load() {
			return fmt.Errorf("%w: device %d has reading %d, after %d was acknowledged", fleet.ErrWrong, w.device.ID, w.seen, w.least)
		}
		d.add(w.device, w.seen)
	}
	for i := range d.cells {
		want.Add(&d.cells[i])
	}
	if got != want {
		return fmt.Errorf("%w: a row does not hold just one reading", fleet.ErrWrong)
	}
	return nil
}

// latest returns the work of the table of states: a row for each device, and then more writes of one row, gets and multi-gets.
func (o *Options) latest(table api.Cells) (fill, steady []*flow) {
	s := &states{o.Fleet, table, make([]atomic.Int64, o.Fleet.Devices)}
	callers := min(stateWriters, o.Fleet.Devices)
	first := &flow{callers: callers, call: func(ctx context.Context, caller int) (err error) {
		for id := caller; id < o.Fleet.Devices && err == nil; id += callers {
			err = s.write(ctx, id)
		}
		return err
	}}
	writes := &flow{name: "write", perS: o.Rate, readings: 1, callers: callers, call: func(ctx context.Context, caller int) error {
		own := (o.Fleet.Devices - caller + callers - 1) / callers
		return s.write(ctx, caller+callers*rand.IntN(1+rand.IntN(own))) // The first are the busiest.
	}}
	popular := fleet.NewZipf(o.Fleet)
	gets := &flow{name: "get", perS: o.Rate / writesPerGet, callers: stateWriters / writesPerGet, call: func(ctx context.Context, _ int) error {
		return s.read(ctx, o.pick(popular))
	}}
	multiGets := &flow{name: "multi-get", perS: o.Scans, callers: dashboards, call: func(ctx context.Context, _ int) error {
		devices := make([]fleet.Device, multiGetRows)
		for i := range devices {
			devices[i] = o.Fleet.Device(rand.IntN(o.Fleet.Devices))
		}
		return s.read(ctx, devices...)
	}}
	return []*flow{first}, []*flow{writes, gets, multiGets}
}
